package crew

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// The bubble fails the test if a goroutine outlives the crew.
func TestJobsNeverWaitAndFewGoroutinesAreKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		done := make(chan struct{})
		defer close(done)
		c := New(done)
		for round := range 2 {
			var begun atomic.Int32
			release := make(chan struct{})
			for range 3 * mostIdle {
				c.Go(func() {
					begun.Add(1)
					<-release
				})
			}
			synctest.Wait()
			idleAtWork := c.idle.Load()
			close(release)
			synctest.Wait()
			if begun.Load() != 3*mostIdle || idleAtWork != 0 || c.idle.Load() != mostIdle {
				t.Errorf("in round %d, %d jobs began while %d goroutines were idle, and %d are kept", round, begun.Load(), idleAtWork, c.idle.Load())
			}
		}
	})
}
