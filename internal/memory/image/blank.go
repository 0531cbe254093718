package image

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/memfile"
	"github.com/forktree/forktree/internal/memory/snapshot"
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

// A Blank is memory for an image that has not been chosen yet. A new one holds
// only zeros, and a recycled one the bytes of its last image. It is not safe for
// concurrent use.
type Blank struct {
	size    Size
	touched Size
	region  *region  // nil once it has gone to an image
	fresh   *os.File // the region's file for as long as it is not sealed
	arena   []byte
}

// NewBlank returns a blank that has no pages yet.
func NewBlank(size Size) (_ *Blank, err error) {
	if err := denseSupported(); err != nil {
		return nil, err
	}
	b := &Blank{size: Size{Memory: size.Memory}, region: &region{}}
	if b.fresh, err = memfile.New(memoryName, capacityFor(size.Memory)); err != nil {
		return nil, err
	}
	if b.region.mem, err = mapShared(b.fresh, capacityFor(size.Memory)); err != nil || !b.Resize(size) {
		b.Close()
		return nil, cmp.Or(err, errors.New("mapping memory for compressed chunks failed"))
	}
	return b, nil
}

// Suits reports whether an image's memory of the given size may use the blank,
// and hold at most maxSurplus bytes for nothing. A blank that is over twice too
// large is better kept for an image of its own size.
func (b *Blank) Suits(memory, maxSurplus int64) bool {
	if b.fresh == nil {
		return b.region.suits(memory, maxSurplus)
	}
	return memory <= b.size.Memory && memory >= b.size.Memory/2
}

// Floor returns the bytes of memory that the blank cannot give up one by one.
func (b *Blank) Floor() int64 { return b.region.extent }

// Resize keeps the memory's pages and reports true, if it can take on the size.
func (b *Blank) Resize(size Size) bool {
	if size.Memory < b.Floor() || size.Memory > int64(len(b.region.mem)) || b.fresh != nil && size.Memory != b.size.Memory {
		return false
	}
	if size.Arena != b.size.Arena {
		arena, err := newArena(size.Arena)
		if err != nil {
			return false
		}
		_ = unix.Madvise(arena, unix.MADV_HUGEPAGE) // Touch makes them in a system call, which holds nobody up
		unmap(b.arena)
		b.arena, b.touched.Arena = arena, 0
	}
	b.size = size
	return true
}

// Size returns the size that the blank has once it is touched.
func (b *Blank) Size() Size { return b.size }

// Touched returns how many of its bytes have pages, or may have.
func (b *Blank) Touched() int64 { return max(b.Floor(), b.touched.Memory) + b.touched.Arena }

// Finished reports whether Touch has nothing left to do.
func (b *Blank) Finished() bool { return b.touched == b.size }

// Touch creates the next few megabytes of pages.
func (b *Blank) Touch() error {
	if at := b.touched.Memory; at < b.size.Memory {
		at -= at % hugePageSize
		b.touched.Memory = min(at+touchStep, b.size.Memory)
		if b.fresh == nil {
			b.region.extent = max(b.region.extent, b.touched.Memory)
		}
		return populateHuge(b.region.mem[at:roundUp(b.touched.Memory, hugePageSize)])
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

// takeRegion turns the blank's memory into a dense region for the given size.
func (b *Blank) takeRegion(size int64) (*region, error) {
	r := b.region
	if b.fresh != nil {
		// Only now can the pages past the image's end be freed.
		err := errors.Join(b.fresh.Truncate(size), b.fresh.Truncate(int64(len(r.mem))))
		if err = errors.Join(err, r.seal(b.fresh)); err != nil {
			return nil, fmt.Errorf("fitting blank memory to an image: %w", err)
		}
	}
	b.region = nil
	return r, nil
}

// takeArena returns the blank's arena, without the pages past size.
func (b *Blank) takeArena(size int64) []byte {
	arena := b.arena
	b.arena = nil
	growBySmallPages(arena) // the blank may not be finished
	if keep := memfile.RoundToPages(size); keep < int64(len(arena)) {
		_ = unix.Madvise(arena[keep:], unix.MADV_DONTNEED) // at worst they go with the image
	}
	return arena
}

// Close frees whatever no image has taken.
func (b *Blank) Close() {
	if b.region != nil {
		b.region.close()
	}
	unmap(b.arena)
	if b.fresh != nil {
		b.fresh.Close()
	}
	*b = Blank{}
}

// MakeHugePages has a dense image make the pages that its blank lacked, as huge ones, when the first chunk for each comes.
// That takes no more processor time than small ones, and spares every clone its faults. But that chunk takes a
// millisecond, so it is for images whose chunks come in order.
func (img *Image) MakeHugePages() { img.wantsHuge.Store(true) }
