package depot

import (
	"sync"

	"github.com/forktree/forktree/internal/memory/link"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// An unwritten snapshot is sealed, and its stored copy is being written. Another node can store it meanwhile.
type unwritten struct {
	manifest snapshot.Manifest

	mu     sync.RWMutex     // held shared while a chunk is made, and never while it is sent
	sealed *snapshot.Sealed // nil once the writing has ended
}

var sealedBuffers = sync.Pool{New: func() any { return new([snapshot.MaxSealedSize]byte) }}

// offer serves a sealed snapshot until withdraw returns, and from its stored copy after that.
func (d *Depot) offer(sealed *snapshot.Sealed) (withdraw func()) {
	u := &unwritten{manifest: sealed.Manifest(), sealed: sealed}
	id := u.manifest.ID()
	d.unwritten.Store(id, u)
	return func() {
		d.unwritten.CompareAndDelete(id, u)
		u.mu.Lock()
		defer u.mu.Unlock()
		u.sealed = nil
	}
}

func (d *Depot) findUnwritten(id snapshot.ID) (link.Stock, func(error)) {
	found, ok := d.unwritten.Load(id)
	if !ok {
		return nil, nil
	}
	u := found.(*unwritten)
	var done func(error)
	written := sync.OnceValue(func() (stock link.Stock) {
		stock, done = d.find(id)
		return stock
	})
	lend := func(i int, use func(seal, payload []byte) error) error {
		buffer := sealedBuffers.Get().(*[snapshot.MaxSealedSize]byte)
		defer sealedBuffers.Put(buffer)
		if chunk, err := u.appendChunk(buffer[:0], i); err != nil {
			return err
		} else if chunk != nil {
			return use(chunk[:u.manifest.SealSize()], chunk[u.manifest.SealSize():])
		}
		if stock := written(); stock != nil {
			return stock.WithChunk(i, use)
		}
		return ErrNotStored
	}
	return link.FromLender(u.manifest, lend), func(err error) {
		if done != nil {
			done(err)
		}
	}
}

// appendChunk returns nil once the writing has ended.
func (u *unwritten) appendChunk(dst []byte, i int) ([]byte, error) {
	u.mu.RLock()
	defer u.mu.RUnlock()
	if u.sealed == nil {
		return nil, nil
	}
	return u.sealed.AppendChunk(dst, i)
}
