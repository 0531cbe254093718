package runtime

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTimeoutRunsFromWhenTheFunctionLastRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, reading = 10 * time.Second, time.Minute
		var moves atomic.Int64
		began := time.Now()
		w := NewWatchdog(timeout, time.Hour, func() {})
		w.Follow(func() int { return 1 + int(max(0, reading-time.Since(began))) }, func() { moves.Add(1) })
		w.AwaitFunction()
		<-w.Done()
		if took := time.Since(began); took != reading+timeout || w.Cause() != ErrTimeout || moves.Load() < int64(reading/time.Second) {
			t.Errorf("after %v and %d moves: %v", took, moves.Load(), w.Cause())
		}
	})
}
