package image

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A region is one sparse in-memory file, and the only way to write to it.
type region struct {
	file *os.File // read-only, for clones
	mem  []byte   // the node's shared mapping, in whole pages
	uffd int      // registered on mem; -1 without userfaultfd
}

func newRegion(name string, size int64, useUffd bool) (_ *region, err error) {
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, fmt.Errorf("creating an in-memory file: %w", err)
	}
	defer unix.Close(fd)
	r := &region{uffd: -1}
	defer func() {
		if err != nil {
			r.close()
		}
	}()
	if err := unix.Ftruncate(fd, size); err != nil {
		return nil, fmt.Errorf("sizing an in-memory file: %w", err)
	}
	if size > 0 {
		if r.mem, err = unix.Mmap(fd, 0, int(roundToPages(size)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
			return nil, fmt.Errorf("mapping an in-memory file: %w", err)
		}
		// A core dump would read the holes, and so fill them with zeros.
		_ = unix.Madvise(r.mem, unix.MADV_DONTDUMP)
	}
	if size > 0 && useUffd {
		if r.uffd, err = registerMissing(uintptr(unsafe.Pointer(&r.mem[0])), int64(len(r.mem))); err != nil {
			return nil, err
		}
	}
	// From here on only the mapping above can write, even if a clone reopens
	// its descriptor for writing.
	const seals = unix.F_SEAL_SHRINK | unix.F_SEAL_GROW | unix.F_SEAL_FUTURE_WRITE | unix.F_SEAL_SEAL
	if _, err := unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, seals); err != nil {
		return nil, fmt.Errorf("sealing an in-memory file: %w", err)
	}
	if r.file, err = os.Open(fmt.Sprintf("/proc/self/fd/%d", fd)); err != nil {
		return nil, err
	}
	return r, nil
}

// fill makes the pages at offset appear, holding data.
//
// It must not use write or a plain store while clones can be lazy. Where shared
// memory has huge pages those create 2 MiB at once, and a clone would read the
// rest as zeros without a fault. UFFDIO_COPY creates only the pages it is
// given, and tells us if one is there already.
func (r *region) fill(offset int64, data []byte) error {
	if r.uffd < 0 {
		copy(r.mem[offset:], data)
		return nil
	}
	if padded := roundToPages(int64(len(data))); padded != int64(len(data)) {
		data = append(make([]byte, 0, padded), data...)[:padded]
	}
	err := copyPages(r.uffd, r.mem[offset:], data)
	if errors.Is(err, unix.EEXIST) {
		return ErrPoisoned
	}
	return err
}

func (r *region) close() {
	if r.mem != nil {
		unix.Munmap(r.mem)
	}
	if r.uffd >= 0 {
		unix.Close(r.uffd)
	}
	if r.file != nil {
		r.file.Close()
	}
}

// newArena returns memory outside the Go heap, where it neither delays the
// collector nor doubles the heap's allowance, and is freed with the image.
func newArena(size int64) ([]byte, error) {
	arena, err := unix.Mmap(-1, 0, int(max(size, 1)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("mapping memory for compressed chunks: %w", err)
	}
	_ = unix.Madvise(arena, unix.MADV_HUGEPAGE) // only saves page faults
	return arena, nil
}
