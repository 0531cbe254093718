package pager

import (
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// traceLasts is how long a traced tree has to fault on each chunk, before it is given the rest.
const traceLasts = 2 * time.Second

// A trace records the chunks on which a tree has faulted.
type trace struct {
	mu      sync.Mutex      // guards the rest
	touched snapshot.Bitmap // nil unless it is on
	first   int             // the index of the memory's first chunk
}

// Trace puts off filling pages unasked, so that Touched can tell. It must come before Serve.
func (p *Pager) Trace(m snapshot.Manifest) {
	p.trace.touched, p.trace.first = snapshot.NewBitmap(m.Chunks()), m.CodeChunks()
}

// Touched returns the chunks on which the tree has faulted, or nil if it is not traced any more.
func (p *Pager) Touched() snapshot.Bitmap {
	p.trace.mu.Lock()
	defer p.trace.mu.Unlock()
	return slices.Clone(p.trace.touched)
}

// awaitTrace returns once the trace, if there is one, is over.
func (p *Pager) awaitTrace() {
	if p.Touched() == nil {
		return
	}
	select {
	case <-time.After(traceLasts):
	case <-p.ctx.Done():
	}
	p.trace.mu.Lock()
	defer p.trace.mu.Unlock()
	p.trace.touched = nil
}

// note records a fault on the nth chunk of the memory.
func (t *trace) note(n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := t.first + n; i/8 < len(t.touched) {
		t.touched.Set(i)
	}
}
