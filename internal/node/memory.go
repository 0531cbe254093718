package node

import (
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

const (
	// memoryPeriod bounds how far one instance can overshoot: a core touches some
	// 20 MB of new memory in this time.
	memoryPeriod = 10 * time.Millisecond
	// ordinaryOverrun is what a process needs for itself, and for the request that
	// takes it past its budget. An instance within it is never killed.
	ordinaryOverrun = 64 << 20
)

// guardMemory holds the node to its limit while requests run. An instance's budget is
// looked at only between requests, and one request may take all that its manifest allows.
func (l *loop) guardMemory() {
	ticker := time.NewTicker(memoryPeriod)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			l.checkMemory()
		case <-l.catalog.Done():
			return
		}
	}
}

// checkMemory first gives up idle images and the reserve, and then the instance that is
// furthest past its budget.
func (l *loop) checkMemory() {
	var worst dispatch.Consumer
	var worstOverrun, overrun, unused int64
	for _, f := range *l.functions.Load() {
		for _, instance := range f.pool.Consumers() {
			over := runtime.PrivateBytes(instance.PID) + instance.Held - instance.Budget
			overrun, unused = overrun+max(over, 0), unused+max(-over, 0)
			if over > worstOverrun {
				worst, worstOverrun = instance, over
			}
		}
	}
	if free := l.depot.Overrun(overrun); free+unused < 0 && worstOverrun > ordinaryOverrun {
		why := fmt.Sprintf("it had taken %d MB, and the node was over its limit of %d MB; raise --memory-limit-mb, or use less in one request",
			(worst.Budget+worstOverrun)>>20, l.MemoryLimit>>20)
		l.Log.Warn("killed an instance", "function", worst.Function, "instance", worst.ID, "why", why)
		worst.Kill(why)
	}
}
