// Package reserve keeps memory touched ahead of a spike.
//
// On a virtual machine, memory that has never been used, or was handed back to
// the host, takes several times longer to fill, and every page of it stops the
// processor that touches it. A reserve pays that price beforehand. It holds
// nothing but zeros, and the kernel may take it back whenever it is short. When
// an image is about to arrive the reserve is freed, and the kernel hands the
// same pages out again first.
package reserve

import (
	"context"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	blockSize = 32 << 20
	// calm is how long after memory was last needed the reserve is topped up.
	// Doing so earlier would compete with the spike.
	calm = 15 * time.Second
	// rest is how many times as long as a block took is waited before the next.
	rest = 1
)

// A Reserve is safe for concurrent use.
type Reserve struct {
	changed chan struct{}

	mu       sync.Mutex
	blocks   [][]byte
	target   int // blocks
	neededAt time.Time
}

// New returns an empty reserve that lasts until ctx ends.
func New(ctx context.Context) *Reserve {
	r := &Reserve{changed: make(chan struct{}, 1)}
	go r.run(ctx)
	return r
}

// Keep sets how much to hold.
func (r *Reserve) Keep(bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if target := blocksFor(bytes); target != r.target {
		r.target = target
		r.signal()
	}
}

// Release frees up to that much at once, for the caller to use.
func (r *Reserve) Release(bytes int64) {
	r.mu.Lock()
	r.neededAt = time.Now()
	freed := r.take(blocksFor(bytes))
	r.signal()
	r.mu.Unlock()
	unmap(freed)
}

// Bytes returns what is held, and what is still to be touched.
func (r *Reserve) Bytes() (held, missing int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return int64(len(r.blocks)) * blockSize, int64(max(0, r.target-len(r.blocks))) * blockSize
}

func blocksFor(bytes int64) int { return int((max(0, bytes) + blockSize - 1) / blockSize) }

func (r *Reserve) signal() {
	select {
	case r.changed <- struct{}{}:
	default:
	}
}

func (r *Reserve) take(count int) [][]byte {
	keep := max(0, len(r.blocks)-count)
	taken := append([][]byte(nil), r.blocks[keep:]...)
	r.blocks = r.blocks[:keep]
	return taken
}

func (r *Reserve) run(ctx context.Context) {
	for {
		var again <-chan time.Time
		changed := r.changed
		if wait, more := r.step(); more {
			again, changed = time.After(wait), nil
		}
		select {
		case <-again:
		case <-changed:
		case <-ctx.Done():
			r.Release(1 << 50)
			return
		}
	}
}

// step moves one block towards the target, and says whether and when to go on.
func (r *Reserve) step() (wait time.Duration, more bool) {
	r.mu.Lock()
	surplus := r.take(max(0, len(r.blocks)-r.target))
	short, wait := len(r.blocks) < r.target, time.Until(r.neededAt.Add(calm))
	r.mu.Unlock()
	unmap(surplus)
	if !short || wait > 0 {
		return wait, short
	}
	began := time.Now()
	block, err := touch()
	if err != nil {
		return calm, true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.blocks = append(r.blocks, block)
	return rest * time.Since(began), true
}

func touch() ([]byte, error) {
	block, err := unix.Mmap(-1, 0, blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, err
	}
	// Advice only: huge pages are freed in microseconds, and free ones can be reclaimed.
	_ = unix.Madvise(block, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(block, unix.MADV_DONTDUMP)
	if unix.Madvise(block, unix.MADV_POPULATE_WRITE) != nil {
		for at := 0; at < len(block); at += os.Getpagesize() {
			block[at] = 0
		}
	}
	_ = unix.Madvise(block, unix.MADV_FREE)
	return block, nil
}

func unmap(blocks [][]byte) {
	for _, block := range blocks {
		unix.Munmap(block)
	}
}
