package image

import (
	"sync"
	"sync/atomic"
	"time"
)

// A throttle does not sleep after every chunk, nor for so long that its node's
// children would take it for stalled.
const shortestRest, longestRest = time.Millisecond, 10 * time.Millisecond

// A throttle, while it is on, lets one chunk in at a time and rests for as long
// as it has worked. So filling takes half a core, however dear new pages are.
type throttle struct {
	on atomic.Bool

	mu   sync.Mutex // held from enter until leave
	owed time.Duration
}

func (t *throttle) enter() (leave func()) {
	if !t.on.Load() {
		return func() {}
	}
	t.mu.Lock()
	began := time.Now()
	return func() {
		defer t.mu.Unlock()
		if t.owed += time.Since(began); t.owed >= shortestRest && t.on.Load() {
			rested := time.Now()
			time.Sleep(min(t.owed, longestRest))
			t.owed = max(-longestRest, min(0, t.owed-time.Since(rested))) // oversleeping counts towards the next
		}
	}
}

// SetUnhurried says whether nothing waits for the image, so that filling it
// should leave the machine to requests. On a virtual machine the first touch of
// a page can stop a core, and every stream would otherwise stop one.
func (img *Image) SetUnhurried(unhurried bool) { img.throttle.on.Store(unhurried) }
