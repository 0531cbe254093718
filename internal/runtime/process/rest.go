package process

import (
	"context"
	"time"

	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	// restLimit is how long a new clone may take over its overdue timers.
	restLimit = 5 * time.Second
	// readyLimit is how long it may then say that it is not ready. It is asked again after ever longer pauses.
	readyLimit, longestReadyPeriod = 20 * time.Second, 100 * time.Millisecond
	// Threads are looked at one by one, so work that passes between them can escape
	// one look. It takes restLooks in a row, restPeriod apart.
	restLooks, restPeriod = 3, 2 * time.Millisecond
)

// awaitRest waits until no thread has work and no call waits for its answer. It
// returns false if the instance ends first, or ctx, or limit.
func (in *instance) awaitRest(ctx context.Context, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for quiet, before := 0, int64(0); in.cell.Err() == nil; {
		busy, faults := in.cell.Activity()
		if quiet++; busy || in.calls.Busy() {
			quiet = 0
		} else if faults != before {
			quiet, before = 1, faults
		}
		if quiet == restLooks {
			return true
		}
		if !poll.Sleep(ctx, restPeriod) {
			break
		}
	}
	return false
}
