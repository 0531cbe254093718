package snapshot

import (
	"runtime"
	"sync/atomic"
	"testing"
)

func TestJobKeepsToTheWorkersOfItsContext(t *testing.T) {
	var running atomic.Int32
	check(t, inParallel(WithWorkers(t.Context(), 1), 10_000, func(int) error {
		defer running.Add(-1)
		if running.Add(1) > 1 {
			t.Fail()
		}
		runtime.Gosched()
		return nil
	}))
}
