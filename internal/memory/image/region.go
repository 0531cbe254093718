package image

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/memfile"
	"github.com/forktree/forktree/internal/memory/image/uffd"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// A region is one in-memory file, and the only way to write to it.
type region struct {
	file   *os.File // read-only, for clones
	mem    []byte   // the node's shared mapping, in whole pages
	filler *uffd.FD // registered on mem; nil if the image is dense or no clone can be lazy
	slots  []slot
	huge   []sync.Once // by huge page: makeHugePage has seen to it
	extent int64       // the size of the largest image that it has held
}

// newRegion returns a region that is all holes.
func newRegion(name string, size int64, useUffd bool) (*region, error) {
	file, err := memfile.New(name, size)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r := &region{}
	if size > 0 {
		r.mem, err = mapShared(file, memfile.RoundToPages(size))
	}
	if err == nil && size > 0 && useUffd {
		err = r.openFiller()
	}
	if err == nil {
		err = r.seal(file)
	}
	if err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func (r *region) openFiller() error {
	fd, err := uffd.Open(addressOf(r.mem), uint64(len(r.mem)), uffd.Missing)
	if err == nil {
		r.filler = &fd
	}
	return err
}

// closeFiller lets plain stores create pages.
func (r *region) closeFiller() error {
	filler := r.filler
	if filler == nil {
		return nil
	}
	r.filler = nil
	defer filler.Close() // not enough by itself, while a new process has a copy
	return filler.Unregister(addressOf(r.mem), uint64(len(r.mem)))
}

// seal leaves mem as the only way to write to the file.
func (r *region) seal(file *os.File) (err error) {
	r.slots = make([]slot, roundUp(int64(len(r.mem)), snapshot.ChunkSize)/snapshot.ChunkSize)
	r.huge = make([]sync.Once, len(r.mem)/hugePageSize)
	if err = memfile.Seal(file); err == nil {
		r.file, err = memfile.Reopen(file)
	}
	return err
}

var scratches = sync.Pool{New: func() any { return new([snapshot.ChunkSize]byte) }}

// fill puts a chunk of the given size at offset, and leaves nothing foreign in its slot.
func (r *region) fill(offset int64, size int, c snapshot.Chunk, mend bool) error {
	s := &r.slots[offset/snapshot.ChunkSize]
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := r.write(offset, c, mend); err != nil {
		s.holds = foreign // whatever part was written
		return err
	}
	if s.holds == foreign {
		clear(r.mem[offset:][size:snapshot.ChunkSize])
	}
	s.holds = own
	return nil
}

// write puts a chunk at offset.
//
// It must not use write(2) or a plain store while clones rely on holes. Where shared
// memory has huge pages those create 2 MiB at once, and a clone would read the
// rest as zeros without a fault. UFFDIO_COPY creates only the pages it is
// given, and tells us if one is there already. With mend, that one is overwritten.
func (r *region) write(offset int64, c snapshot.Chunk, mend bool) error {
	if r.filler == nil {
		return c.CopyTo(r.mem[offset:])
	}
	scratch := scratches.Get().(*[snapshot.ChunkSize]byte)
	defer scratches.Put(scratch)
	data, err := c.Plain(scratch)
	if err != nil {
		return err
	}
	if padded := memfile.RoundToPages(int64(len(data))); padded != int64(len(data)) {
		data = append(make([]byte, 0, padded), data...)[:padded]
	}
	err = r.copyPages(offset, data)
	if !errors.Is(err, unix.EEXIST) {
		return err
	}
	if !mend {
		return ErrPoisoned
	}
	for page := range slices.Chunk(data, unix.Getpagesize()) {
		if err := r.copyPages(offset, page); errors.Is(err, unix.EEXIST) {
			copy(r.mem[offset:], page)
		} else if err != nil {
			return err
		}
		offset += int64(len(page))
	}
	return nil
}

// makeHugePage gives a dense region the huge page around an offset, which a blank
// would have had. Others wait meanwhile, as their stores would make it fail.
func (r *region) makeHugePage(offset int64) {
	if n := offset / hugePageSize; (n+1)*hugePageSize <= r.extent {
		r.huge[n].Do(func() {
			_ = populateHuge(r.mem[n*hugePageSize:][:hugePageSize]) // the store that follows makes small ones
		})
	}
}

// copyPages creates whole pages. It fails with EEXIST on one that exists.
func (r *region) copyPages(offset int64, data []byte) error {
	for at := addressOf(r.mem[offset:]); len(data) > 0; {
		done, err := r.filler.Copy(at, data, uffd.DontWake)
		if err != unix.EAGAIN && err != unix.EINTR {
			return err
		}
		at, data = at+done, data[done:] // cut short; the next call says why, or carries on
	}
	return nil
}

func (r *region) close() {
	unmap(r.mem)
	if r.filler != nil {
		r.filler.Close()
	}
	if r.file != nil {
		r.file.Close()
	}
}

// mapShared maps a file for writing, on a huge page's boundary.
func mapShared(file *os.File, size int64) ([]byte, error) {
	const nothing = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_NORESERVE
	room, err := unix.MmapPtr(-1, 0, nil, uintptr(size+hugePageSize), unix.PROT_NONE, nothing)
	if err != nil {
		return nil, fmt.Errorf("finding addresses for an in-memory file: %w", err)
	}
	all, skip := unsafe.Slice((*byte)(room), size+hugePageSize), int64(-uintptr(room)%hugePageSize)
	mem := all[skip:][:size:size]
	if _, err := unix.MmapPtr(int(file.Fd()), 0, unsafe.Pointer(&mem[0]), uintptr(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED); err != nil {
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

func addressOf(mapping []byte) uint64 { return uint64(uintptr(unsafe.Pointer(&mapping[0]))) }

func roundUp(size, unit int64) int64 { return (size + unit - 1) / unit * unit }
