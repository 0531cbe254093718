package image

import (
	"fmt"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// payloads keeps chunks as they came, compressed, so that a relay need not
// compress them again. It is only a cache: a chunk that is not here is passed
// on plain, from the image itself.
type payloads struct {
	mu    sync.RWMutex // held shared while the arena is in use
	arena []byte       // nil once dropped
	used  atomic.Int64
	spans []span // by chunk index; each is set by the chunk's one filler

	// frugal keeps only the chunks that a child is waiting for. It is for an image in
	// touched memory whose arena is not, where that would be most of the cost.
	frugal bool
	relays atomic.Int32 // children that may ask for any chunk
}

// Relay says that a child may ask for any chunk that arrives until done is called.
func (img *Image) Relay() (done func()) {
	img.payloads.relays.Add(1)
	return func() { img.payloads.relays.Add(-1) }
}

// KeepPayloads is for an image that others will be copied from. Call it before any chunk is added.
func (img *Image) KeepPayloads() { img.payloads.frugal = false }

type span struct{ offset, size int64 }

// keep copies chunk i's payload, if there is room.
func (p *payloads) keep(i int, payload []byte) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	size := int64(len(payload))
	if end := p.used.Add(size); end <= int64(len(p.arena)) {
		copy(p.arena[end-size:], payload)
		p.spans[i] = span{end - size, size}
	}
}

// lend calls use with chunk i's payload, or with plain if it is not kept.
func (p *payloads) lend(i int, plain []byte, use func([]byte) error) error {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if s := p.spans[i]; s.size > 0 && p.arena != nil {
		return use(p.arena[s.offset:][:s.size])
	}
	return use(plain)
}

func (p *payloads) drop() {
	p.mu.Lock()
	arena := p.arena
	p.arena = nil
	p.mu.Unlock()
	unmap(arena)
}

// DropPayloads frees the compressed copies of chunks, and keeps no more. That
// saves the manifest's PackedBytes here, and costs children bytes on the wire.
func (img *Image) DropPayloads() { img.payloads.drop() }

// newArena returns memory outside the Go heap, where it neither delays the
// collector nor doubles the heap's allowance.
func newArena(size int64) ([]byte, error) {
	if size == 0 {
		return nil, nil
	}
	start, err := unix.MmapPtr(-1, 0, nil, uintptr(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("mapping memory for compressed chunks: %w", err)
	}
	arena := unsafe.Slice((*byte)(start), size)
	growBySmallPages(arena)
	return arena, nil
}

// growBySmallPages keeps a store into an arena from creating a huge page. That can
// take a virtual machine tens of milliseconds, and Go does not hand on the processor
// of a goroutine that faults. Receivers store side by side, so they would all wait
// for the same page, and their node would run nothing else. Pages that exist stay.
func growBySmallPages(arena []byte) {
	_ = unix.Madvise(arena, unix.MADV_NOHUGEPAGE) // fails only where there are none
}
