package node

import (
	"fmt"
	"time"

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

func (n *Node) renewForecasts() {
	n.forecastAt = never
	for _, f := range n.awake {
		if f.lazy.arriving {
			f.sync()
		}
	}
}

// syncLazy renews the forecast, and has the planner told when clones may start or serve.
func (f *Function) syncLazy() {
	n, copies := f.node, &f.main.copies
	if copies.Whole {
		f.lazy.arriving = false // the last forecast still says how the first clones started
		return
	}
	if !copies.Startable || f.main.fit.Cold { // a replica needs the whole image
		f.lazy = lazyState{}
		return
	}
	a := copies.Arrival
	a.CostlyForks = f.main.fit.CostlyForks
	last, next := f.lazy.forecast, workset.Predict(a, f.record.Deadline, f.lazy.forecast)
	f.lazy.forecast, f.lazy.arriving = next, true
	n.forecastAt = min(n.forecastAt, n.now+forecastEvery)
	if next.Start != last.Start || next.InTime != last.InTime {
		n.Agent.Wake(n.now)
	}
	if next.InTime && !f.lazy.announced {
		f.lazy.announced = true
		f.log(event.WorkingSet, fmt.Sprintf(
			"with %d of %d chunks here, %d in the set, and a fault taking %v, a request would wait %v for pages",
			a.Chunks-a.Missing, a.Chunks, a.SetChunks, a.Fault.Round(time.Millisecond/10), next.Stall.Round(time.Millisecond/10)))
	}
}

func (f *Function) log(kind event.Kind, reason string) {
	f.node.Machine.Log(event.Event{Kind: kind, Function: f.name, Snapshot: f.main.Snapshot, Reason: reason})
}
