package follow

import "time"

// Each probe may need a connection. If a crowd searches at once, its handshakes make the answers late and the searches
// widen, until everyone has dialled everyone. So in a crowd a follower that has just started gives the leader time for
// all their handshakes, and one far down the list leaves the search to those ahead of it.
// journal/decisions/large-sites.md has the evidence.

const (
	// Up to fewFollowers wait no longer, and each one beyond adds waitEach.
	fewFollowers, waitEach = firstWidth * widening, 10 * time.Millisecond
	// longestFirstWait is what a restart costs if the first candidate is gone.
	longestFirstWait = 1500 * time.Millisecond
	// While there is nothing to lead, that wait costs nothing, and is atLeisure times as long.
	atLeisure = 10
)

type crowd struct {
	size      int
	idle      bool
	started   bool
	startedAt time.Duration
}

// SetCrowd says how many follow the same list, and whether they have nothing to be led in.
// It is only for those whom a new leader calls on unasked.
func (f *Follower) SetCrowd(size int, idle bool) {
	if f.crowd.idle && !idle && !f.Searching() {
		f.roundAt = min(f.roundAt, max(f.overdueAt, f.crowd.startedAt+longestFirstWait))
	}
	f.crowd.size, f.crowd.idle = size, idle
}

// wait is the extra time for the given number of the crowd.
func (c *crowd) wait(followers int) time.Duration {
	return waitEach * time.Duration(max(0, min(followers, c.size)-fewFollowers))
}

// firstWait is what is left of the time in which a new follower does not search.
func (c *crowd) firstWait(now time.Duration) time.Duration {
	if !c.started {
		c.started, c.startedAt = true, now
	}
	wait := min(2*c.wait(c.size), longestFirstWait)
	if c.idle {
		wait *= atLeisure
	}
	return max(0, c.startedAt+wait-now)
}
