package image

import (
	"fmt"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/uffd"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A Guard says which touches of an image's memory a clone must leave to the node.
type Guard int

const (
	GuardAll   Guard = iota // the first of each page; the zero value is the one that is always safe
	GuardHoles              // those of pages that do not exist
	GuardNone               // the image is whole
)

// Guard returns what a mapping that is made from now on needs.
func (img *Image) Guard() Guard {
	switch {
	case poll.Closed(img.whole):
		return GuardNone
	case img.dense:
		return GuardAll
	}
	return GuardHoles
}

// IsQuickToMap reports whether an image is whole, and was made of huge pages as far as the kernel had any.
func (img *Image) IsQuickToMap() bool { return img.dense && poll.Closed(img.whole) }

func (g Guard) catches() uffd.Catch {
	if g == GuardHoles {
		return uffd.Missing
	}
	return uffd.Missing | uffd.Minor
}

// MapPrivate runs in a clone. It maps an image's memory copy-on-write at addr,
// in place of whatever was there, with the guard that the image asked for. If it
// returns a userfaultfd, that must be passed to the node's Watch.
//
// The clone must keep its own copy of that userfaultfd open for as long as the
// mapping lives. Once the last copy closes, as it would if the node held the
// only one and died, the kernel answers every fault with zeros.
//
// A system call that is handed an untouched page may fail with EFAULT instead of
// waiting, so touch or copy the bytes first.
func MapPrivate(memory *os.File, addr uintptr, size int64, guard Guard) (faults *os.File, err error) {
	size = roundToPages(size)
	const flags = unix.MAP_PRIVATE | unix.MAP_FIXED | unix.MAP_NORESERVE
	_, _, errno := unix.Syscall6(unix.SYS_MMAP, addr, uintptr(size), unix.PROT_READ|unix.PROT_WRITE, flags, memory.Fd(), 0)
	if errno != 0 {
		return nil, fmt.Errorf("mapping the image: %w", errno)
	}
	if guard == GuardNone {
		return nil, nil
	}
	// A core dump would read the holes. Failing to say so is harmless, as the
	// kernel then skips them for being registered.
	unix.Syscall(unix.SYS_MADVISE, addr, uintptr(size), unix.MADV_DONTDUMP)
	fd, err := uffd.Open(uint64(addr), uint64(size), guard.catches())
	if err != nil {
		// Unregistered, a stray touch would put zeros into the shared image.
		unix.Syscall(unix.SYS_MPROTECT, addr, uintptr(size), unix.PROT_NONE)
		return nil, err
	}
	return os.NewFile(uintptr(fd), "userfaultfd"), nil
}

// MapPageByPage runs in a clone, on a mapping that needs no guard. Until the result
// is closed, a touch maps only its own page, so the page table shows what was
// touched. Otherwise one touch may map 2 MiB. The result is nil if the kernel cannot
// do that (before Linux 5.19), which only makes the table coarser.
func MapPageByPage(addr uintptr, size int64) *os.File {
	size = roundToPages(size)
	unix.Syscall(unix.SYS_MADVISE, addr, uintptr(size), unix.MADV_NOHUGEPAGE)
	// The kernel maps no neighbours where pages may be write-protected. None ever
	// is, so no fault is reported.
	fd, err := uffd.Open(uint64(addr), uint64(size), uffd.Protected)
	if err != nil {
		return nil
	}
	return os.NewFile(uintptr(fd), "userfaultfd")
}

// A watch serves the faults of one mapping in one clone.
type watch struct {
	img    *Image
	faults *os.File // the userfaultfd
	raw    syscall.RawConn
	base   uint64

	revealed snapshot.Bitmap // of a dense image; the image's mutex guards it
}

// Watch runs in the node. It serves the faults of a mapping that a clone made
// at base with MapPrivate, until stop is called. It works on a duplicate of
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
	if offset >= uint64(roundToPages(img.manifest.MemoryBytes)) {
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
		_ = uffd.FD(fd).Wake(w.base+uint64(offset), uint64(roundToPages(int64(size))))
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
