package publish

import (
	"context"
	"sync"
)

// warmUpsAtOnce bounds the deploys that share a node's cores with its instances. Starts that nobody attends have their own bound.
const warmUpsAtOnce = 4

// An admission lets warm-ups run side by side, as far as the machine has memory for all that each may take.
// The first is always admitted.
type admission struct {
	available func() int64 // bytes

	mu       sync.Mutex
	running  int
	attended int // of those
	claimed  int64
	left     chan struct{} // closed when one leaves; nil if nobody waits
}

// enter calls waiting if it has to wait.
func (a *admission) enter(ctx context.Context, bytes int64, attended bool, waiting func()) (leave func(), err error) {
	for {
		left := a.try(bytes, attended)
		if left == nil {
			return func() { a.leave(bytes, attended) }, nil
		}
		waiting()
		select {
		case <-left:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// try returns nil, or else a channel that is closed when it is worth trying again.
func (a *admission) try(bytes int64, attended bool) <-chan struct{} {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.running == 0 || (!attended || a.attended < warmUpsAtOnce) && a.claimed+bytes <= a.available() {
		if a.running++; attended {
			a.attended++
		}
		a.claimed += bytes
		return nil
	}
	if a.left == nil {
		a.left = make(chan struct{})
	}
	return a.left
}

func (a *admission) leave(bytes int64, attended bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.running--; attended {
		a.attended--
	}
	a.claimed -= bytes
	if a.left != nil {
		close(a.left)
		a.left = nil
	}
}
