package gateway

import (
	"math"
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/route"
)

func (f *Function) seesFreeLanes() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.router.Free() > 0
}

// paused is route.Router.Paused.
func (f *Function) paused(attempts *route.Attempts, pause time.Duration, due time.Time) (again bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.router.Paused(attempts, pause, time.Until(due))
}

// retryAfter tells a client that was refused for overload when a lane is expected: one of
// this node's, or of the next instance. Of other nodes' lanes only the soonest can be assumed.
func (f *Function) retryAfter() (seconds int) {
	if seconds = int(f.door.retryAfter.Load()); seconds > 0 && f.isShut() {
		return seconds
	}
	wait, _ := f.pool.Outlook()
	f.mu.Lock()
	defer f.mu.Unlock()
	if next := f.router.NextInstance(); next > 0 {
		wait = min(wait, next)
	}
	if wait >= pool.Never || f.router.Serves() {
		wait = 0
	}
	seconds = max(1, int(math.Ceil(wait.Seconds())))
	f.door.retryAfter.Store(int64(seconds))
	return seconds
}
