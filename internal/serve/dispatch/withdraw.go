package dispatch

import (
	"slices"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// Serves returns the snapshots that may yet be given a request here: those that the pool
// forks from, and those of its instances, ready or starting.
func (p *Pool) Serves() (ids []snapshot.ID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	add := func(id snapshot.ID) {
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	for _, source := range []*Source{p.source, p.canary} {
		if source != nil {
			add(source.Snapshot)
		}
	}
	for _, in := range p.instances {
		if in.retired == "" && in.withdrawn == "" {
			add(in.snapshot)
		}
	}
	return ids
}

// Withdraw ends a snapshot's instances as soon as they have answered the requests that
// they have, whether or not anything can take their place. No more are forked, unless
// the pool is given that source again.
func (p *Pool) Withdraw(id snapshot.ID, why string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.source != nil && p.source.Snapshot == id {
		p.source = nil
	}
	if p.canary != nil && p.canary.Snapshot == id {
		p.canary = nil
	}
	for _, in := range p.instances {
		if in.snapshot == id && in.Ready {
			p.retire(in, why)
		} else if in.snapshot == id {
			in.withdrawn = why
		}
	}
	p.reconcile()
	p.node.Changed(p.function)
}

// PrivateBytes is the memory that is set aside for a snapshot's instances.
func (p *Pool) PrivateBytes(id snapshot.ID) (bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, in := range p.instances {
		if in.snapshot == id {
			bytes += in.privateBytes
		}
	}
	return bytes
}
