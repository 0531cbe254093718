package dispatch

import (
	"sync"
	"sync/atomic"

	"github.com/forktree/forktree/internal/plan/allot"
)

// Room is the allot.Room that a node's pools share.
type Room struct {
	mu    sync.Mutex                 // orders the changes
	state atomic.Pointer[allot.Room] // every request reads it
}

// NewRoom returns room for that many instances.
func NewRoom(instances int) *Room {
	r := &Room{}
	r.state.Store(&allot.Room{Free: instances})
	return r
}

// Free is the room that no instance has.
func (r *Room) Free() int { return r.state.Load().Free }

// change replaces a pool's share, unless it adds instances for which the pool has no room.
func (r *Room) change(share *allot.Share, next allot.Share) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	state := r.state.Load()
	if !state.Grants(*share, next) {
		return false
	}
	r.state.Store(new(state.After(*share, next)))
	*share = next
	return true
}

// SetAllotment takes the planner's word on the node's room. Instances follow it from the next SetTarget.
func (p *Pool) SetAllotment(a allot.Allotment) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rules.SetAllotment(a)
}
