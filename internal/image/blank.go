package image

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/image/memfile"
	"github.com/forktree/forktree/internal/snapshot"
)

const (
	hugePageSize = 2 << 20
	// touchStep is how much one Touch creates, which is how long it keeps a
	// blank from being used.
	touchStep = 2 * hugePageSize
)

// A Size is what an image needs of the two large kinds of memory, in bytes.
type Size struct {
	Memory int64
	Arena  int64 // for compressed payloads
}

// SizeOf returns the size of a snapshot's image.
func SizeOf(m snapshot.Manifest) Size { return Size{m.MemoryBytes, m.PackedBytes} }

// Bytes returns the total.
func (s Size) Bytes() int64 { return s.Memory + s.Arena }

// Union returns the least size that holds either of two.
func (s Size) Union(other Size) Size {
	return Size{max(s.Memory, other.Memory), max(s.Arena, other.Arena)}
}

// A Blank is memory for an image that has not been chosen yet. It holds only
// zeros. It is not safe for concurrent use.
type Blank struct {
	size    Size
	file    *os.File // nil once it has gone to an image
	memory  []byte   // the file's shared mapping, on a huge page's boundary
	arena   []byte
	touched Size
}

// NewBlank returns a blank that has no pages yet.
func NewBlank(size Size) (_ *Blank, err error) {
	if err := denseSupported(); err != nil {
		return nil, err
	}
	b := &Blank{size: size}
	mapped := (max(size.Memory, 1) + hugePageSize - 1) / hugePageSize * hugePageSize
	if b.file, err = memfile.New("forktree-memory", mapped); err != nil {
		return nil, err
	}
	if b.memory, err = mapShared(b.file, mapped); err == nil {
		b.arena, err = newArena(size.Arena)
	}
	if err != nil {
		b.Close()
		return nil, err
	}
	_ = unix.Madvise(b.arena, unix.MADV_HUGEPAGE) // Touch makes them in a system call, which holds nobody up
	return b, nil
}

// Size returns the largest image that the blank can hold.
func (b *Blank) Size() Size { return b.size }

// Touched returns how many of its bytes have pages.
func (b *Blank) Touched() int64 { return b.touched.Bytes() }

// Touch creates the next few megabytes of pages.
func (b *Blank) Touch() error {
	if at := b.touched.Memory; at < b.size.Memory {
		b.touched.Memory = min(at+touchStep, b.size.Memory)
		return populateHuge(b.memory[at:min(at+touchStep, int64(len(b.memory)))])
	}
	at := b.touched.Arena
	b.touched.Arena = min(at+touchStep, b.size.Arena)
	return populate(b.arena[at:b.touched.Arena])
}

// populateHuge makes the pages of a shared mapping, as huge ones if it can. A
// clone then maps 2 MiB with one fault. Most systems turn huge pages off for
// shared memory, but grant them to whoever asks with MADV_COLLAPSE (Linux 6.1),
// wherever there is at least one small page to start from.
func populateHuge(mapping []byte) error {
	for at := 0; at < len(mapping); at += hugePageSize {
		if err := populate(mapping[at:][:unix.Getpagesize()]); err != nil {
			return err
		}
	}
	_ = unix.Madvise(mapping, unix.MADV_COLLAPSE) // small pages will do
	return populate(mapping)
}

// populate makes pages and maps them for writing, without writing to them.
func populate(mapping []byte) error {
	if len(mapping) == 0 {
		return nil
	}
	if err := unix.Madvise(mapping, unix.MADV_POPULATE_WRITE); err != nil {
		return fmt.Errorf("touching memory (it needs Linux 5.14): %w", err)
	}
	return nil
}

// takeRegion turns the blank's file into a dense region of the given size.
func (b *Blank) takeRegion(size int64) (*region, error) {
	r, file := &region{mem: b.memory}, b.file
	b.memory, b.file = nil, nil
	defer file.Close()
	err := file.Truncate(size)
	if err == nil {
		err = r.seal(file)
	}
	if err != nil {
		r.close()
		return nil, fmt.Errorf("fitting blank memory to an image: %w", err)
	}
	return r, nil
}

// takeArena returns the blank's arena, without the pages past size.
func (b *Blank) takeArena(size int64) []byte {
	arena := b.arena
	b.arena = nil
	growBySmallPages(arena) // the blank may not be finished
	if keep := roundToPages(size); keep < int64(len(arena)) {
		_ = unix.Madvise(arena[keep:], unix.MADV_DONTNEED) // at worst they go with the image
	}
	return arena
}

// Close frees whatever no image has taken.
func (b *Blank) Close() {
	unmap(b.memory)
	unmap(b.arena)
	if b.file != nil {
		b.file.Close()
	}
	*b = Blank{}
}
