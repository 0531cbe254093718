package archive

import (
	"archive/tar"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// maxSkipped bounds the inode numbers that one archive may have skipped, at some
// microseconds each. Files past that get other numbers than they had.
const maxSkipped = 20000

// Unpack is the inverse of Pack and PackInUse. What it makes belongs to owner, as
// user and group. If that is negative it belongs to the caller, and gets only plain
// permissions. It replaces no file.
func Unpack(r io.Reader, root *os.Root, owner int) error { return UnpackFor(r, root, owner, owner) }

// UnpackFor is Unpack for an owner whose group has another number.
func UnpackFor(r io.Reader, root *os.Root, owner, group int) error {
	u := unpacker{root: root, owner: owner, group: group, buffer: make([]byte, 128<<10)}
	defer u.leave()
	var folders []*tar.Header
	for in := tar.NewReader(r); ; {
		header, err := in.Next()
		if err == io.EOF {
			break
		}
		if err != nil {
			return err
		}
		if err := u.make(header, in); err != nil {
			return fmt.Errorf("unpacking %s: %w", header.Name, err)
		}
		if header.Typeflag == tar.TypeDir {
			folders = append(folders, header)
		}
	}
	for _, header := range folders { // filling them has changed their times
		if err := root.Chtimes(header.Name, header.AccessTime, header.ModTime); err != nil {
			return err
		}
	}
	return nil
}

// An unpacker keeps the folder of the last entry open. A node's first clone
// waits for it, and node_modules has thousands of files.
type unpacker struct {
	root   *os.Root
	owner  int
	group  int
	buffer []byte
	dir    *os.File
	dirOf  string

	inodes, skipped uint64 // numbers used up: all, and those of no file
}

func (u *unpacker) leave() {
	if u.dir != nil {
		u.dir.Close()
	}
}

func (u *unpacker) make(header *tar.Header, content io.Reader) (err error) {
	// A name may have any bytes, and ValidPath wants UTF-8.
	if !fs.ValidPath(strings.ToValidUTF8(header.Name, "?")) || header.Name == "." {
		return errors.New("the name is not a plain relative path")
	}
	if header.Typeflag == tar.TypeLink {
		return u.root.Link(header.Linkname, header.Name)
	}
	parent, name := path.Dir(header.Name), path.Base(header.Name)
	if parent != u.dirOf {
		u.leave()
		if u.dir, err = u.root.OpenFile(parent, os.O_RDONLY|unix.O_DIRECTORY, 0); err != nil {
			return err
		}
		u.dirOf = parent
	}
	dir := int(u.dir.Fd())
	inode, _ := strconv.ParseUint(header.PAXRecords[inodeRecord], 10, 64)
	if err := u.skipTo(dir, inode); err != nil {
		return err
	}
	switch header.Typeflag {
	case tar.TypeSymlink:
		err = unix.Symlinkat(header.Linkname, dir, name)
	case tar.TypeDir:
		err = unix.Mkdirat(dir, name, 0o700)
	case tar.TypeFifo:
		err = unix.Mkfifoat(dir, name, 0o600)
	case tar.TypeReg, typeSparse:
		err = u.write(dir, name, header, content)
	default:
		err = errors.New("it is not a folder, a regular file, a pipe or a link")
	}
	if err != nil {
		return err
	}
	u.inodes++
	return u.describe(dir, name, header)
}

// skipTo uses up a new tmpfs's inode numbers until the one that is wanted is next.
func (u *unpacker) skipTo(dir int, inode uint64) error {
	const rootInode = 1
	for ; rootInode+u.inodes+1 < inode && u.skipped < maxSkipped; u.inodes, u.skipped = u.inodes+1, u.skipped+1 {
		fd, err := unix.Openat(dir, ".", unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
		if err != nil {
			return err
		}
		unix.Close(fd)
	}
	return nil
}

func (u *unpacker) write(dir int, name string, header *tar.Header, content io.Reader) error {
	fd, err := unix.Openat(dir, name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(fd), name)
	defer file.Close()
	if header.Typeflag == typeSparse {
		return readWithHoles(file, header, content)
	}
	_, err = io.CopyBuffer(struct{ io.Writer }{file}, content, u.buffer) // hiding ReadFrom, which would allocate
	return err
}

// describe sets the owner, mode and times of what has just been made.
func (u *unpacker) describe(dir int, name string, header *tar.Header) (err error) {
	mode := uint32(header.Mode & 0o777)
	if u.owner >= 0 {
		mode, err = uint32(header.Mode&0o7777), unix.Fchownat(dir, name, u.owner, u.group, unix.AT_SYMLINK_NOFOLLOW)
	}
	if header.Typeflag != tar.TypeSymlink {
		err = errors.Join(err, unix.Fchmodat(dir, name, mode, 0))
	}
	accessed, modified := cmp.Or(header.AccessTime, header.ModTime), header.ModTime
	times := []unix.Timespec{{Sec: accessed.Unix(), Nsec: int64(accessed.Nanosecond())}, {Sec: modified.Unix(), Nsec: int64(modified.Nanosecond())}}
	return errors.Join(err, unix.UtimesNanoAt(dir, name, times, unix.AT_SYMLINK_NOFOLLOW))
}
