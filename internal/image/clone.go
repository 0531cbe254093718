package image

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/snapshot"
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
	select {
	case <-img.whole:
		return GuardNone
	default:
	}
	if img.dense {
		return GuardAll
	}
	return GuardHoles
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
func MapPrivate(memory *os.File, addr uintptr, size int64, guard Guard) (uffd *os.File, err error) {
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
	fd, err := register(addr, size, guard)
	if err != nil {
		// Unregistered, a stray touch would put zeros into the shared image.
		unix.Syscall(unix.SYS_MPROTECT, addr, uintptr(size), unix.PROT_NONE)
		return nil, err
	}
	return os.NewFile(uintptr(fd), "userfaultfd"), nil
}

// A watch serves the faults of one mapping in one clone.
type watch struct {
	img  *Image
	uffd *os.File
	raw  syscall.RawConn
	base uintptr

	revealed snapshot.Bitmap // of a dense image; the image's mutex guards it
}

// Watch runs in the node. It serves the faults of a mapping that a clone made
// at base with MapPrivate, until stop is called. It works on a duplicate of
// uffd, so the caller still has to close that, and may do so at once.
func (img *Image) Watch(uffd *os.File, base uintptr) (stop func(), err error) {
	if err := img.Err(); err != nil {
		return nil, err
	}
	w := &watch{img: img, base: base, revealed: snapshot.NewBitmap(img.manifest.Chunks())}
	if w.uffd, err = duplicateForPolling(uffd); err != nil {
		return nil, fmt.Errorf("taking over a clone's userfaultfd: %w", err)
	}
	if w.raw, err = w.uffd.SyscallConn(); err != nil {
		w.uffd.Close()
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
	var buf [16 * uffdMessageSize]byte
	for {
		n, err := w.uffd.Read(buf[:])
		if err != nil {
			return
		}
		for message := range slices.Chunk(buf[:n], uffdMessageSize) {
			if len(message) == uffdMessageSize && message[0] == uffdEventPageFault {
				w.fault(uintptr(binary.NativeEndian.Uint64(message[uffdAddressOffset:])))
			}
		}
	}
}

// fault has the clone woken once the chunk at addr is in the shared file. The
// clone then retries, and finds the page there.
func (w *watch) fault(addr uintptr) {
	img := w.img
	offset := uint64(addr - w.base)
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
		_ = wakeRange(int(fd), w.base+uintptr(offset), int(roundToPages(int64(size))))
	})
}

func (w *watch) stop() {
	w.uffd.Close()
	w.img.mu.Lock()
	defer w.img.mu.Unlock()
	for i, sleepers := range w.img.sleepers {
		w.img.sleepers[i] = slices.DeleteFunc(sleepers, func(other *watch) bool { return other == w })
	}
}
