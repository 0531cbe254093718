package poll

import (
	"sync/atomic"
	"time"
)

// A Burst is a run of events that others wait to see the end of. Its zero value has had none.
type Burst struct{ last atomic.Pointer[time.Time] }

// Extend notes an event.
func (b *Burst) Extend() { b.last.Store(new(time.Now())) }

// AwaitEnd returns once there has been no event for that long, or done is closed.
func (b *Burst) AwaitEnd(done <-chan struct{}, pause time.Duration) {
	for last := b.last.Load(); last != nil && time.Since(*last) < pause; last = b.last.Load() {
		select {
		case <-time.After(pause - time.Since(*last)):
		case <-done:
			return
		}
	}
}
