package process

import (
	"context"
	"time"

	"github.com/forktree/forktree/internal/sys/cores"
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
	// For so long, the end of work is looked for twice as often.
	usualStart = 20 * time.Millisecond
)

// awaitRest waits until no thread has work and no call waits for its answer. It
// returns false if the instance ends first, or ctx, or limit.
func (in *instance) awaitRest(ctx context.Context, limit time.Duration) bool {
	return in.awaitQuiet(ctx, limit, in.calls.Busy)
}

// awaitIdleThreads is awaitRest without the calls, since a long poll never ends.
func (in *instance) awaitIdleThreads(limit time.Duration) {
	in.awaitQuiet(in.runtime.ctx, limit, func() bool { return false })
}

func (in *instance) awaitQuiet(ctx context.Context, limit time.Duration, waits func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	began := time.Now()
	for quiet, before := 0, int64(0); in.cell.Err() == nil; {
		noneRan := in.timeLook()
		busy, faults := in.cell.Activity()
		if quiet++; busy || waits() {
			quiet = 0
		} else if faults != before {
			quiet, before = 1, faults
		}
		if quiet == restLooks || quiet > 0 && noneRan() {
			return true
		}
		pause := restPeriod
		if busy && time.Since(began) < usualStart {
			pause /= 2
		}
		if !poll.Sleep(ctx, pause) {
			break
		}
	}
	return false
}

// timeLook comes before a look at the threads. If none has run by its end, it was exact, and needs no other.
// That holds for a clone of one process, and with no host whose relay may have yet to notice a call.
func (in *instance) timeLook() (noneRan func() bool) {
	before, err := cores.ProcessTime(in.pid)
	alone := err == nil && in.pages != nil && len(in.fn.ReachableHosts()) == 0 && len(in.cell.PIDs()) == 1
	return func() bool {
		after, err := cores.ProcessTime(in.pid)
		return alone && err == nil && after == before
	}
}
