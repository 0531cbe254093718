package image

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/snapshot"
)

// A region is one in-memory file, and the only way to write to it.
type region struct {
	file *os.File // read-only, for clones
	mem  []byte   // the node's shared mapping, in whole pages
	uffd int      // registered on mem; -1 if the image is dense or no clone can be lazy
}

// newRegion returns a region that is all holes.
func newRegion(name string, size int64, useUffd bool) (_ *region, err error) {
	fd, err := newMemoryFile(name, size)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	r := &region{uffd: -1}
	if size > 0 {
		r.mem, err = mapShared(fd, roundToPages(size))
	}
	if err == nil && size > 0 && useUffd {
		r.uffd, err = register(uintptr(unsafe.Pointer(&r.mem[0])), int64(len(r.mem)), GuardHoles)
	}
	if err == nil {
		r.file, err = sealAndReopen(fd)
	}
	if err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func newMemoryFile(name string, size int64) (int, error) {
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return -1, fmt.Errorf("creating an in-memory file: %w", err)
	}
	if err := unix.Ftruncate(fd, size); err != nil {
		unix.Close(fd)
		return -1, fmt.Errorf("sizing an in-memory file: %w", err)
	}
	return fd, nil
}

// sealAndReopen returns a read-only descriptor. From here on only the mappings
// that exist can write, even if a clone reopens its descriptor for writing.
func sealAndReopen(fd int) (*os.File, error) {
	const seals = unix.F_SEAL_SHRINK | unix.F_SEAL_GROW | unix.F_SEAL_FUTURE_WRITE | unix.F_SEAL_SEAL
	if _, err := unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, seals); err != nil {
		return nil, fmt.Errorf("sealing an in-memory file: %w", err)
	}
	return os.Open(fmt.Sprintf("/proc/self/fd/%d", fd))
}

var scratches = sync.Pool{New: func() any { return new([snapshot.ChunkSize]byte) }}

// fill puts a chunk at offset.
//
// It must not use write or a plain store while clones rely on holes. Where shared
// memory has huge pages those create 2 MiB at once, and a clone would read the
// rest as zeros without a fault. UFFDIO_COPY creates only the pages it is
// given, and tells us if one is there already.
func (r *region) fill(offset int64, c snapshot.Chunk) error {
	if r.uffd < 0 {
		return c.CopyTo(r.mem[offset:])
	}
	scratch := scratches.Get().(*[snapshot.ChunkSize]byte)
	defer scratches.Put(scratch)
	data, err := c.Plain(scratch)
	if err != nil {
		return err
	}
	if padded := roundToPages(int64(len(data))); padded != int64(len(data)) {
		data = append(make([]byte, 0, padded), data...)[:padded]
	}
	err = copyPages(r.uffd, r.mem[offset:], data)
	if errors.Is(err, unix.EEXIST) {
		return ErrPoisoned
	}
	return err
}

func (r *region) close() {
	unmap(r.mem)
	if r.uffd >= 0 {
		unix.Close(r.uffd)
	}
	if r.file != nil {
		r.file.Close()
	}
}

// mapShared maps a file for writing, on a huge page's boundary.
func mapShared(fd int, size int64) ([]byte, error) {
	const nothing = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_NORESERVE
	room, err := unix.MmapPtr(-1, 0, nil, uintptr(size+hugePageSize), unix.PROT_NONE, nothing)
	if err != nil {
		return nil, fmt.Errorf("finding addresses for an in-memory file: %w", err)
	}
	all, skip := unsafe.Slice((*byte)(room), size+hugePageSize), int64(-uintptr(room)%hugePageSize)
	mem := all[skip:][:size:size]
	if _, err := unix.MmapPtr(fd, 0, unsafe.Pointer(&mem[0]), uintptr(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED); err != nil {
		unmap(all)
		return nil, fmt.Errorf("mapping an in-memory file: %w", err)
	}
	unmap(all[:skip])
	unmap(all[skip+size:])
	// A core dump would read the holes, and so fill them with zeros.
	_ = unix.Madvise(mem, unix.MADV_DONTDUMP)
	return mem, nil
}

func unmap(mapping []byte) {
	if len(mapping) > 0 {
		_ = unix.MunmapPtr(unsafe.Pointer(&mapping[0]), uintptr(len(mapping))) // fails only on bad arguments
	}
}
