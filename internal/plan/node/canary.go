package node

import (
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/source"
)

// canaryDelay is how long a node has had a function's main image before it asks
// for the canary's. In a spike, the links are the main image's until then.
const canaryDelay = 3 * time.Second

func (f *Function) split() bool { return f.record.Canary != nil }

func (f *Function) isCanary(id string) bool { return f.split() && id == f.canary.Snapshot }

func (f *Function) wantsCanary() bool { return f.node.now-canaryDelay > f.wholeSince }

// syncCanary returns nil unless the pool can fork the second revision of a split.
func (f *Function) syncCanary() *Source {
	n := f.node
	if f.main.copy != plan.Whole || !n.ReserveOnly && !f.use.Recent(n.now) { // standby is for the main revision alone
		f.wholeSince = never
	} else {
		f.wholeSince = min(f.wholeSince, n.now)
	}
	if !f.split() {
		return nil
	}
	f.canary.update(n.Depot)
	if !f.canary.copies.Whole {
		f.loadCanary()
		return nil
	}
	return f.canary.source(true)
}

// loadCanary brings the second revision from the node's own disk whenever it is wanted
// and is not in memory. It never takes the place of the main revision, which serves alone
// here until there is memory for both.
func (f *Function) loadCanary() {
	c, depot := &f.canary, f.node.Depot
	if c.copy != plan.Stored || c.copies.InMemory || !f.wantsCanary() || !c.reload.Due(f.node.now) {
		return
	}
	if !f.main.copies.Idle || depot.Available() >= f.main.ImageBytes+c.ImageBytes {
		_ = depot.Fetch(c.Revision, Demand, source.Feed{}) // it is tried again
	}
}

// fetchCanary carries out an order for the function's companion.
func (f *Function) fetchCanary(fetch *plan.Fetch) {
	if fetch == nil || !f.isCanary(fetch.Snapshot) || f.canary.copy != plan.None {
		return
	}
	n := f.node
	if err := n.Depot.Fetch(f.record.Canary, Successor, fetch.Feed); err != nil {
		n.Agent.Refuse(n.now, plan.CompanionOf(f.name), err.Error())
	}
	n.sync()
}

func (f *Function) describeCanary() plan.Local {
	c := &f.canary
	return plan.CompanionLocal(f.name, c.Snapshot, c.copy, c.parents(), f.wantsCanary(), f.status.Live)
}
