package worker

import (
	"time"

	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// A clock gives a guest times that never go back, whichever machine took its
// snapshot and whatever this machine's clock does.
type clock struct {
	started  time.Time
	atStart  time.Duration // the monotonic reading at started
	lastWall time.Duration
	skipped  time.Duration // both clocks are this far ahead
}

func resumeClock(snapshot wire.State) *clock {
	c := &clock{started: time.Now(), atStart: time.Second, lastWall: snapshot.Wall} // Go takes a reading of 0 for a broken clock
	if snapshot.Wall != 0 {
		// The snapshot's age counts, so that what the guest cached can expire.
		c.atStart = snapshot.Monotonic + (c.wall() - snapshot.Wall)
	}
	return c
}

func (c *clock) monotonic() time.Duration { return c.atStart + time.Since(c.started) + c.skipped }

// wall stands still for as long as this machine's clock is behind.
func (c *clock) wall() time.Duration {
	c.lastWall = max(c.lastWall, time.Duration(time.Now().UnixNano())+c.skipped)
	return c.lastWall
}
