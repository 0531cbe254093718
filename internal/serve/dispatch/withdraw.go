package dispatch

import (
	"github.com/forktree/forktree/internal/plan/instances"
)

// Serves is instances.Pool.Serves.
func (p *Pool) Serves() (snapshots []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rules.Serves()
}

// Uses says what a snapshot is to the pool.
func (p *Pool) Uses(snapshot string) instances.Use {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rules.Uses(snapshot)
}

// Withdraw is instances.Pool.Withdraw.
func (p *Pool) Withdraw(snapshot, why string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rules.Withdraw(snapshot, why)
	p.node.Changed(p.function)
}
