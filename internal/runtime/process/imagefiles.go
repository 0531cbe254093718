package process

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime/process/criu"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/oci"
	"github.com/forktree/forktree/internal/runtime/process/rootfs"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// The contents of a container image's files are part of a snapshot's memory, after
// the server's pages. So they are stored, verified and sent as those are, and a lazy
// clone waits only for what it reads. The snapshot's code has these two files for them.
const (
	indexPath      = criu.Images + "/files.index"
	savedImagePath = criu.Images + "/image.json"
)

// A savedImage is what clones need to know of a container image.
type savedImage struct {
	Start       int64 // of the contents in the snapshot's memory, on a chunk's boundary
	BundleBytes int64 // the contents begin with the bundle that was deployed
	InodeShift  uint  // see rootfs.Serve

	// See warden.Order.
	Inodes     map[uint64]warden.Path
	Copies     [][]warden.Path
	ReadOnly   []string
	Writable   []string
	StopSignal unix.Signal

	index rootfs.Index // once it is mounted
}

// save puts the files, with the stopped parent's changes, after its pages. It leaves in
// the jail what the snapshot's code needs to find them.
func (c *container) save(j *jail.Jail, parent *jail.Cell, pages *os.File, held []warden.HeldFile, limit int64, warn func(string)) error {
	size, err := pages.Seek(0, io.SeekEnd)
	if err := errors.Join(err, c.keepChanges(j, parent, limit)); err != nil {
		return err
	}
	c.start = nextChunk(size)
	c.memory = join(io.NewSectionReader(pages, 0, size), c.start, c.contents)
	c.clonesRead.from = c.memory
	inodes, copies := planCopies(parent, held, warn)
	saved := savedImage{
		Start: c.start, BundleBytes: c.original.Size(), InodeShift: rootfs.InodeShift,
		Inodes: inodes, Copies: copies, ReadOnly: c.readOnly, Writable: c.writable, StopSignal: c.stopSignal,
	}
	return errors.Join(writeJSON(j.Root, savedImagePath, saved), j.Root.WriteFile(indexPath, c.index, 0o600))
}

// addTo completes a snapshot's contents. What trial clones have read is sent first.
func (c *container) addTo(contents *snapshot.Contents) {
	contents.Layers = oci.Layers(c.original, c.start)
	contents.Hot = append(c.clonesRead.stop(), contents.Hot...)
}

// mount reads s from a jail with a snapshot's code, and mounts the files, if there are any.
func (s *savedImage) mount(j *jail.Jail, memory io.ReaderAt) error {
	if err := s.read(j); err != nil || s.index == nil {
		return err
	}
	return rootfs.Serve(s.index, s.InodeShift, io.NewSectionReader(memory, s.Start, snapshot.MaxChunks*snapshot.ChunkSize), j.MountImage)
}

func (s *savedImage) read(j *jail.Jail) (err error) {
	if err := readJSON(j.Root, savedImagePath, s); err != nil {
		return ignoreMissing(err)
	}
	s.index, err = j.Root.ReadFile(indexPath)
	return errors.Join(err, j.Root.Remove(indexPath))
}

// reopen reads s as mount does, and returns the container as it was saved. The caller closes it, also after an error.
func (s *savedImage) reopen(j *jail.Jail, memory *io.SectionReader, own warden.Account) (*container, error) {
	if err := s.read(j); err != nil {
		return nil, err
	}
	c, err := openBundle(io.NewSectionReader(memory, s.Start, s.BundleBytes), own)
	if err != nil {
		return nil, err
	}
	added := io.NewSectionReader(memory, s.Start+s.BundleBytes, memory.Size()-s.Start-s.BundleBytes)
	if _, err = c.added.Seek(0, io.SeekStart); err == nil {
		_, err = io.Copy(c.added, added)
	}
	c.index, c.contents, c.restored = s.index, join(c.original, s.BundleBytes, added), true
	return c, err
}

// readAhead has a cell read what the deploy's trial clones did of the files, which a node's first clone would wait for.
func (s *savedImage) readAhead(ctx context.Context, cell *jail.Cell, hot func(chunk int) bool) {
	if s.index == nil {
		return
	}
	var parts []warden.FilePart
	s.index.EachPart(func(chunk int, name string, offset, size int64) {
		if hot(int(s.Start/snapshot.ChunkSize) + chunk) {
			parts = append(parts, warden.FilePart{Name: warden.Path(name), Offset: offset, Size: size})
		}
	})
	if len(parts) > 0 {
		_, _ = cell.Run(ctx, warden.Order{ReadAhead: parts}) // fails only if the cell is gone
	}
}

// An imageReader reads an image's memory, and waits for chunks that have not come.
type imageReader struct {
	ctx context.Context
	img *image.Image
}

// killTime is how long a read that has failed keeps quiet about it. That happens only
// when the image is lost or the node stops, and both kill every clone. None should live
// to act on the error.
const killTime = time.Second

func (r imageReader) ReadAt(p []byte, offset int64) (n int, err error) {
	first, last := int(offset/snapshot.ChunkSize), int((offset+int64(len(p))-1)/snapshot.ChunkSize)
	for chunk := first + 1; chunk <= last; chunk++ {
		r.img.Want(r.img.Manifest().CodeChunks() + chunk) // so that all take one round trip
	}
	for chunk := first; n < len(p) && err == nil; chunk++ {
		err = r.img.WithMemory(r.ctx, chunk, func(plain []byte) { n += copy(p[n:], plain[(offset+int64(n))%snapshot.ChunkSize:]) })
	}
	if err != nil {
		time.Sleep(killTime)
	}
	return n, err
}

// A chunkRecorder notes which chunks are read through it.
type chunkRecorder struct {
	mu      sync.Mutex // guards the rest, and is held while from is read
	from    io.ReaderAt
	seen    map[int64]bool
	offsets []int64 // in the order of their first reads
}

func (r *chunkRecorder) ReadAt(p []byte, offset int64) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.from == nil {
		return 0, os.ErrClosed
	}
	if r.seen == nil {
		r.seen = map[int64]bool{}
	}
	for at := offset - offset%snapshot.ChunkSize; at < offset+int64(len(p)); at += snapshot.ChunkSize {
		if !r.seen[at] {
			r.seen[at], r.offsets = true, append(r.offsets, at)
		}
	}
	return r.from.ReadAt(p, offset)
}

// stop ends all reading, since the kernel's read-ahead may outlast what is read from.
// It returns the chunks' offsets.
func (r *chunkRecorder) stop() []int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.from = nil
	return r.offsets
}

func nextChunk(offset int64) int64 { return offset + -offset&(snapshot.ChunkSize-1) }

func sectionOf(content []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
}

// join returns first, zeros up to an offset, and then second.
func join(first *io.SectionReader, offset int64, second *io.SectionReader) *io.SectionReader {
	return io.NewSectionReader(joined{first, second, offset}, 0, offset+second.Size())
}

type joined struct {
	first, second *io.SectionReader
	at            int64
}

func (j joined) ReadAt(p []byte, offset int64) (int, error) {
	before := p[:min(int64(len(p)), max(j.at-offset, 0))]
	n, err := j.first.ReadAt(before, offset)
	if err != nil && err != io.EOF {
		return n, err
	}
	if clear(before[n:]); len(before) == len(p) {
		return len(p), nil
	}
	n, err = j.second.ReadAt(p[len(before):], max(offset-j.at, 0))
	return len(before) + n, err
}
