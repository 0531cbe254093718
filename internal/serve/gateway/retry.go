package gateway

import (
	"math"
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
)

// hasSpare is route.Router.HasSpare.
func (f *Function) hasSpare() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.router.HasSpare()
}

func (f *Function) seesFreeLanes() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.router.Free() > 0
}

// expectsInstanceBy reports whether the site can have another instance by then, or another site has room.
func (f *Function) expectsInstanceBy(due time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := f.router.NextInstance()
	return next > 0 && next < time.Until(due) || f.router.SpareBeyond()
}

// retryAfter tells a client that was refused for overload when a lane is expected: one of
// this node's, or of the next instance. Of other nodes' lanes only the soonest can be assumed.
func (f *Function) retryAfter() (seconds int) {
	wait, _ := f.pool.Outlook()
	f.mu.Lock()
	defer f.mu.Unlock()
	if next := f.router.NextInstance(); next > 0 {
		wait = min(wait, next)
	}
	if wait >= pool.Never || f.router.Serves() {
		wait = 0
	}
	return max(1, int(math.Ceil(wait.Seconds())))
}
