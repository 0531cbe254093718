package rootfs

import (
	"fmt"
	"io"
	"log"
	"math"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// Supported returns what the machine lacks for serving an image's files, or nil.
func Supported() error {
	fd, err := openDevice()
	if err == nil {
		unix.Close(fd)
	}
	return err
}

func openDevice() (int, error) {
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("a container image needs /dev/fuse, and this node cannot open it (%w); run `modprobe fuse`, or give the node's container that device", err)
	}
	return fd, nil
}

// forever is how many seconds the kernel may keep an answer. Nothing ever changes,
// so a node is asked once for each name and page, whatever the number of its clones.
const forever = math.MaxInt32

// InodeShift spaces the inode numbers that files show. An overlay sets their top bit, and
// from there on a float, the form in which Node.js has them, holds only every 2,048th number.
const InodeShift = 11

// Serve answers for the files until their last mount is gone. mount must mount a file
// system of the kind "fuse" with the given options. A read of contents may wait, and
// is made from several goroutines. One that fails gives its reader EIO or SIGBUS. shift
// is InodeShift, or what that was when a snapshot was taken.
//
// This process must never look a name up in the mount. If it were killed meanwhile, it
// would wait for its own answer and never end.
func Serve(index Index, shift uint, contents io.ReaderAt, mount func(options string) error) error {
	fd, err := openDevice()
	if err != nil {
		return err
	}
	if err := mount(fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other,default_permissions", fd)); err != nil {
		unix.Close(fd)
		return fmt.Errorf("mounting the image's files: %w", err)
	}
	server, err := fuse.NewServer(&fileSystem{fuse.NewDefaultRawFileSystem(), index, shift, contents}, fmt.Sprint("/dev/fd/", fd), &fuse.MountOptions{
		// Reading further ahead would make a lazy clone wait for chunks that it does not need.
		MaxReadAhead: snapshot.ChunkSize,
		// Readers that wait for the network must not hold up those whose chunks are here.
		MaxBackground:        1024,
		EnableSymlinkCaching: true, ExplicitDataCacheControl: true, DisableReadDirPlus: true, DisableSplice: true,
		Logger: log.New(io.Discard, "", 0), // it complains of each answer to a clone that was killed
	})
	if err != nil {
		return fmt.Errorf("serving the image's files: %w", err)
	}
	go server.Serve()
	return nil
}

// A fileSystem answers ENOSYS to whatever it has no method for. The kernel then stops
// asking, also to open a file or a folder, and caches what is read from them.
type fileSystem struct {
	fuse.RawFileSystem
	index    Index
	shift    uint
	contents io.ReaderAt
}

func (f *fileSystem) attributes(number uint64) fuse.Attr {
	const blockSize, sectorSize = 4096, 512
	in := f.index.inode(number)
	if in.Mode&unix.S_IFMT == unix.S_IFDIR {
		in.Size = blockSize
	}
	seconds := uint64(in.Seconds)
	return fuse.Attr{
		Ino: number << f.shift, Mode: in.Mode, Nlink: in.Links, Owner: fuse.Owner{Uid: in.UID, Gid: in.GID},
		Size: uint64(in.Size), Blocks: uint64(in.Size+sectorSize-1) / sectorSize, Blksize: blockSize,
		Atime: seconds, Mtime: seconds, Ctime: seconds, Atimensec: in.Nanos, Mtimensec: in.Nanos, Ctimensec: in.Nanos,
	}
}

func (f *fileSystem) Lookup(_ <-chan struct{}, folder *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	// Inode 0 says that there is no such file, in a way that the kernel remembers.
	*out = fuse.EntryOut{NodeId: f.index.lookup(f.index.inode(folder.NodeId), name), EntryValid: forever, AttrValid: forever}
	if out.NodeId != 0 {
		out.Attr = f.attributes(out.NodeId)
	}
	return fuse.OK
}

func (f *fileSystem) GetAttr(_ <-chan struct{}, request *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	*out = fuse.AttrOut{AttrValid: forever, Attr: f.attributes(request.NodeId)}
	return fuse.OK
}

func (f *fileSystem) Readlink(_ <-chan struct{}, request *fuse.InHeader) ([]byte, fuse.Status) {
	in := f.index.inode(request.NodeId)
	return f.index.text(in.Start, in.Size), fuse.OK
}

func (f *fileSystem) Open(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status {
	return fuse.ENOSYS
}

func (f *fileSystem) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

// Read does not give up when its caller gets a signal: in a page fault that would be SIGBUS.
func (f *fileSystem) Read(_ <-chan struct{}, request *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	in := f.index.inode(request.NodeId)
	offset := int64(min(request.Offset, uint64(in.Size)))
	buffer = buffer[:min(int64(request.Size), in.Size-offset)]
	if n, _ := f.contents.ReadAt(buffer, in.Start+offset); n < len(buffer) {
		return nil, fuse.EIO
	}
	return fuse.ReadResultData(buffer), fuse.OK
}

func (f *fileSystem) ReadDir(_ <-chan struct{}, request *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	folder := f.index.inode(request.NodeId)
	dots := []fuse.DirEntry{{Name: ".", Ino: request.NodeId}, {Name: "..", Ino: uint64(folder.Parent)}}
	for k := request.Offset; k < uint64(folder.Size)+2; k++ {
		var e fuse.DirEntry
		if k < 2 {
			e = dots[k]
		} else {
			name, number := f.index.entry(folder, int(k-2))
			e = fuse.DirEntry{Name: string(name), Ino: number}
		}
		if e.Mode, e.Off, e.Ino = f.index.inode(e.Ino).Mode, k+1, e.Ino<<f.shift; !out.AddDirEntry(e) {
			break
		}
	}
	return fuse.OK
}

func (f *fileSystem) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	out.NameLen = unix.NAME_MAX // an overlay takes its own limit from this
	return fuse.OK
}
