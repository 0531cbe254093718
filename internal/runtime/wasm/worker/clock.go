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
	skipped time.Duration // both clocks are this far ahead, in a deploy's trial whose calls reach nobody
}

func resumeClock(snapshot wire.State) *clock {
	c := &clock{started: time.Now(), atStart: time.Second} // Go takes a reading of 0 for a broken clock
	if snapshot.Wall != 0 {
		// The snapshot's age counts, so that what the guest cached can expire.
		c.atStart = snapshot.Monotonic + max(c.wall()-snapshot.Wall, 0)
	}
	return c
}

func (c *clock) monotonic() time.Duration { return c.atStart + time.Since(c.started) + c.skipped }

func (c *clock) wall() time.Duration { return time.Duration(time.Now().UnixNano()) + c.skipped }
