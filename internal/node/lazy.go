package node

import (
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/plan/workset"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// forecastEvery is how often the forecast of an arriving image is renewed. A working
// set takes a few hundred milliseconds to come, so planning's own period is too long.
const forecastEvery = 5 * time.Millisecond

// lazyState is what the node expects of clones of a function's arriving image.
type lazyState struct {
	forecast  workset.Forecast
	arriving  bool // and has a link for faults
	announced bool // it has been in time
}

// syncLazy renews the forecast, and has the planner told when clones may start or serve.
func (l *loop) syncLazy(f *function, status depot.ImageStatus) {
	if status.Whole {
		f.lazy.arriving = false // the last forecast still says how the first clones started
		return
	}
	if !status.Startable || f.fit.cold { // a replica needs the whole image
		f.lazy = lazyState{}
		return
	}
	if parent, known := l.catalog.View().Member(status.LazyParent); known {
		status.Arrival.Far = parent.Site != l.Site
	}
	status.Arrival.SharedCores = l.neighbours > 0
	last, now := f.lazy.forecast, workset.Predict(status.Arrival, f.record.Spec.Deadline, f.lazy.forecast)
	f.lazy.forecast, f.lazy.arriving = now, true
	if now.Start != last.Start || now.InTime != last.InTime {
		l.agent.Wake(l.now())
	}
	if now.InTime && !f.lazy.announced {
		f.lazy.announced = true
		l.events.Add(event.Event{Kind: event.WorkingSet, Function: f.name, Snapshot: f.snapshot.String(), Reason: fmt.Sprintf(
			"with %d of %d chunks here, %d in the set, and a fault taking %v, a request would wait %v for pages",
			status.Have, status.Total, status.Arrival.SetChunks, status.Arrival.Fault.Round(time.Millisecond/10), now.Stall.Round(time.Millisecond/10))})
	}
}

// forecasting reports whether some forecast needs renewing.
func (l *loop) forecasting() bool {
	for _, f := range *l.functions.Load() {
		if f.lazy.arriving {
			return true
		}
	}
	return false
}
