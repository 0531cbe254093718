package image

import (
	"fmt"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/memfile"
	"github.com/forktree/forktree/internal/memory/image/private"
	"github.com/forktree/forktree/internal/memory/image/uffd"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/poll"
)

// Guard returns what a mapping that is made from now on needs.
func (img *Image) Guard() private.Guard {
	switch {
	case poll.Closed(img.whole):
		return private.GuardNone
	case img.dense:
		return private.GuardAll
	}
	return private.GuardHoles
}

// IsQuickToMap reports whether an image is whole, and was made of huge pages as far as the kernel had any.
func (img *Image) IsQuickToMap() bool { return img.dense && poll.Closed(img.whole) }

// A watch serves the faults of one mapping in one clone.
type watch struct {
	img    *Image
	faults *os.File // the userfaultfd
	raw    syscall.RawConn
	base   uint64

	revealed snapshot.Bitmap // of a dense image; the image's mutex guards it
}

// Watch runs in the node. It serves the faults of a mapping that a clone made
// at base with private.Map, until stop is called. It works on a duplicate of
// faults, so the caller still has to close that, and may do so at once.
func (img *Image) Watch(faults *os.File, base uintptr) (stop func(), err error) {
	if err := img.Err(); err != nil {
		return nil, err
	}
	w := &watch{img: img, base: uint64(base), revealed: snapshot.NewBitmap(img.manifest.Chunks())}
	if w.faults, err = duplicateForPolling(faults); err != nil {
		return nil, fmt.Errorf("taking over a clone's userfaultfd: %w", err)
	}
	if w.raw, err = w.faults.SyscallConn(); err != nil {
		w.faults.Close()
		return nil, err
	}
	go w.serve()
	return w.stop, nil
}

func duplicateForPolling(f *os.File) (*os.File, error) {
	fd, err := unix.FcntlInt(f.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(fd, true); err != nil {
		unix.Close(fd)
		return nil, err
	}
	return os.NewFile(uintptr(fd), "userfaultfd"), nil
}

func (w *watch) serve() {
	if w.img.dense {
		stopped := make(chan struct{})
		defer close(stopped)
		go w.liftOnceWhole(stopped)
	}
	var buf [16 * uffd.MessageBytes]byte
	for {
		n, err := w.faults.Read(buf[:])
		if err != nil {
			return
		}
		for m := range slices.Chunk(uffd.Message(buf[:n]), uffd.MessageBytes) {
			if len(m) == uffd.MessageBytes && m.Event() == uffd.Fault {
				w.fault(m.Address())
			}
		}
	}
}

// fault has the clone woken once the chunk at addr is in the shared file. The
// clone then retries, and finds the page there.
func (w *watch) fault(addr uint64) {
	img := w.img
	offset := addr - w.base
	if offset >= uint64(memfile.RoundToPages(img.manifest.MemoryBytes)) {
		return // the descriptor came from a clone, and is not trusted
	}
	i := img.manifest.CodeChunks() + int(offset/snapshot.ChunkSize)
	img.mu.Lock()
	present := img.wantLocked(i)
	if !present && !slices.Contains(img.sleepers[i], w) {
		img.sleepers[i] = append(img.sleepers[i], w)
	}
	img.mu.Unlock()
	if present {
		w.wake(i)
	}
}

func (w *watch) wake(i int) {
	if w.img.dense {
		w.reveal(i)
		return
	}
	_, offset, size := w.img.manifest.Extent(i)
	// Both calls fail only when the clone is gone.
	_ = w.raw.Control(func(fd uintptr) {
		_ = uffd.FD(fd).Wake(w.base+uint64(offset), uint64(memfile.RoundToPages(int64(size))))
	})
}

func (w *watch) stop() {
	w.faults.Close()
	w.img.mu.Lock()
	defer w.img.mu.Unlock()
	for i, sleepers := range w.img.sleepers {
		w.img.sleepers[i] = slices.DeleteFunc(sleepers, func(other *watch) bool { return other == w })
	}
}
