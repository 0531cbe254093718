package image

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestThrottleAdmitsOneAtATimeAndRestsAsLongAsItWorked(t *testing.T) {
	var th throttle
	th.on.Store(true)
	var inside, worked atomic.Int64
	var streams sync.WaitGroup
	began := time.Now()
	for range 8 {
		streams.Go(func() {
			for range 20 {
				leave, entered := th.enter(), time.Now()
				if inside.Add(1) > 1 {
					t.Error("two chunks were let in at once")
				}
				time.Sleep(shortestRest)
				inside.Add(-1)
				worked.Add(int64(min(time.Since(entered), longestRest)))
				leave()
			}
		})
	}
	streams.Wait()
	if took, worked := time.Since(began), time.Duration(worked.Load()); took < 2*worked-shortestRest {
		t.Errorf("it worked for %v of %v", worked, took)
	}
}

func TestThrottleThatIsTurnedOffHoldsNobodyUp(t *testing.T) {
	var th throttle
	th.on.Store(true)
	defer th.enter()()
	th.on.Store(false)
	th.enter()() // would wait for the first for ever
}
