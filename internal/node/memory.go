package node

import (
	"fmt"
	"strconv"
	"time"

	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/sys/statm"
)

const (
	// memoryPeriod bounds how far one instance can overshoot: a core touches about touchedInPeriod of new memory in this time.
	memoryPeriod    = 10 * time.Millisecond
	touchedInPeriod = 20 << 20
	// mostPeriods may pass between two checks, if the instances could not reach the limit sooner.
	mostPeriods = 5
	// ordinaryOverrun is what a process needs for itself, and for the request that
	// takes it past its budget. An instance within it is never killed.
	ordinaryOverrun = 64 << 20
)

// guardMemory holds the node to its limit while requests run. An instance's budget is
// looked at only between requests, and one request may take all that its manifest allows.
func (l *loop) guardMemory() {
	timer := time.NewTimer(memoryPeriod)
	defer timer.Stop()
	open := gauges{}
	defer open.close()
	for {
		select {
		case <-timer.C:
			left := l.checkMemory(open)
			open.closeUnread()
			timer.Reset(nextMemoryCheck(left, len(open)))
		case <-l.catalog.Done():
			return
		}
	}
}

// nextMemoryCheck is how long so many instances, and one more, need to touch the bytes that are left.
func nextMemoryCheck(left int64, instances int) time.Duration {
	periods := left / (int64(instances+1) * touchedInPeriod)
	return time.Duration(min(max(periods, 1), mostPeriods)) * memoryPeriod
}

// gauges has one for each instance, by its id.
type gauges map[string]*gauge

type gauge struct {
	statm.Gauge
	wasRead bool // since closeUnread
}

func (all gauges) read(instance dispatch.Consumer) int64 {
	g := all[instance.ID]
	if g == nil {
		opened, err := statm.Open(strconv.Itoa(instance.PID))
		if err != nil {
			return 0
		}
		g = &gauge{Gauge: opened}
		all[instance.ID] = g
	}
	g.wasRead = true
	return g.PrivateBytes()
}

func (all gauges) closeUnread() {
	for id, g := range all {
		if !g.wasRead {
			g.Close()
			delete(all, id)
		}
		g.wasRead = false
	}
}

func (all gauges) close() {
	for _, g := range all {
		g.Close()
	}
}

// checkMemory first gives up idle images and the reserve, and then the instance that is
// furthest past its budget. It returns the bytes that are left under the limit.
func (l *loop) checkMemory(open gauges) (left int64) {
	var worst dispatch.Consumer
	var worstOverrun, overrun, unused int64
	for _, f := range *l.running.Load() {
		for _, instance := range f.pool.Consumers() {
			over := open.read(instance) + instance.Held - instance.Budget
			overrun, unused = overrun+max(over, 0), unused+max(-over, 0)
			if over > worstOverrun {
				worst, worstOverrun = instance, over
			}
		}
	}
	left = l.depot.Overrun(overrun) + unused
	if left < 0 && worstOverrun > ordinaryOverrun {
		why := fmt.Sprintf("it had taken %d MB, and the node was over its limit of %d MB; raise --memory-limit-mb, or use less in one request",
			(worst.Budget+worstOverrun)>>20, l.MemoryLimit>>20)
		l.Log.Warn("killed an instance", "function", worst.Function, "instance", worst.ID, "why", why)
		worst.Kill(why)
	}
	return left
}
