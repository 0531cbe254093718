package worker

import (
	"time"

	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// A clock gives a guest this machine's time of day, and a monotonic time that never
// goes back, whichever machine took its snapshot.
type clock struct {
	started time.Time
	atStart time.Duration // the monotonic reading at started
	skipped time.Duration // both clocks are this far ahead
	hurried time.Duration // the part of skipped that an ending guest has yet to wait out

	dateStands bool          // or else only the monotonic one
	dateShift  time.Duration // is added to the time of day alone
}

func resumeClock(snapshot wire.State, dateShift time.Duration) *clock {
	c := &clock{started: time.Now(), atStart: time.Second, dateShift: dateShift} // Go takes a reading of 0 for a broken clock
	if snapshot.Wall != 0 {
		// The snapshot's age counts, so that what the guest cached can expire.
		c.atStart = snapshot.Monotonic + max(c.wall()-snapshot.Wall, 0)
	}
	return c
}

func (c *clock) monotonic() time.Duration { return c.atStart + time.Since(c.started) + c.skipped }

func (c *clock) wall() time.Duration {
	now := time.Duration(time.Now().UnixNano()) + c.dateShift
	if c.dateStands {
		return now
	}
	return now + c.skipped
}

// hurry takes the clocks to a monotonic reading at once. It is for a guest that nothing but
// a timer can wake, and whose every call then comes after waitOut.
func (c *clock) hurry(until time.Duration) {
	gap := max(until-c.monotonic(), 0)
	c.skipped, c.hurried = c.skipped+gap, c.hurried+gap
}

// waitOut holds the clocks until this machine's have caught up with them.
func (c *clock) waitOut() {
	time.Sleep(c.hurried)
	c.skipped, c.hurried = c.skipped-c.hurried, 0
}
