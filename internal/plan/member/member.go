// Package member is every node's own part in planning: what it reports to its site's
// planner, when it tests its link, and how many instances it keeps whatever it is told.
// It has no I/O and no clock, and knows nothing of how messages travel.
package member

import (
	"maps"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/demand"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/tuning"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// A Planner is one node's memory of its demand, its speed and its orders.
type Planner struct {
	lastHeat heat.Report
	meter    heat.Meter
	testPeer int // counts through the site's nodes
	states   map[string]*function
}

// New returns a planner that remembers nothing.
func New() *Planner { return &Planner{states: map[string]*function{}} }

type function struct {
	entry, imported demand.Meter
	calls           callMeters
	refusal         string
	refusedUntil    time.Duration
	order           plan.Order // the last one
	orderedAt       time.Duration
	keeper          keeper
	snapshot        string         // the newest that it has reported
	progress        *heat.Progress // nil unless an image is arriving
	timed           bool           // as in the Fetch that ordered it
}

func (p *Planner) state(name string) *function {
	f := p.states[name]
	if f == nil {
		f = &function{}
		p.states[name] = f
	}
	return f
}

// Typical is a guess at a node whose heat has never arrived: like this one, but empty.
func (p *Planner) Typical() heat.Report {
	guess := p.lastHeat
	guess.FreeRoom, guess.FreeSlots, guess.Streams = guess.Room, guess.Slots, 0
	return guess
}

// Output is what a node has to say and to do after it has looked at itself.
type Output struct {
	Report    *plan.Report // with no Beat
	Busy      bool         // there is traffic or change, so it should report again soon
	Surging   bool         // and some function's is rising steeply
	TestSpeed []string     // nodes to run a speed test with, if any
}

// Step turns what the node sees into its report.
func (p *Planner) Step(v plan.View, seen plan.Observation) Output {
	now := v.Now
	report := &plan.Report{StandbyBytes: seen.StandbyBytes, CacheBytes: seen.CacheBytes}
	report.Functions = make([]plan.NodeReport, len(seen.Functions))
	busy, surging := false, false
	for i, local := range seen.Functions {
		f := p.state(local.Function)
		r := plan.NodeReport{
			Local:     local,
			Entry:     f.entry.Observe(now, local.Entered),
			Imported:  f.imported.Observe(now, local.FromOtherSites),
			Calls:     f.calls.observe(now, local.CallCounts),
			HoldOrder: v.Hold(local.Function).Order,
			Keep:      p.promise(v, local.Function),
			Remaining: p.followCopy(v, f, local),
		}
		if now < f.refusedUntil {
			r.Refusal = f.refusal
		}
		if open := f.order.ScaleOut; open != nil {
			r.ScaleOut = &plan.ScaleOut{ID: open.ID, Wanted: open.Wanted, Age: open.Age + now - f.orderedAt}
		}
		report.Functions[i] = r
		busy = busy || r.Active() || r.Live != r.Ready
		surging = surging || r.Entry.Surging()
	}
	if seen.Heat != nil {
		measured := *seen.Heat
		p.meter.Fill(&measured)
		p.lastHeat, report.Heat = measured, &measured
	}
	return Output{Report: report, Busy: busy, Surging: surging, TestSpeed: p.testSpeed(v, report.Functions)}
}

// followCopy returns how long an arriving image will still take, or 0.
func (p *Planner) followCopy(v plan.View, f *function, local plan.Local) time.Duration {
	now := v.Now
	if local.Snapshot != f.snapshot { // copies are likeliest after a release
		f.snapshot, f.progress = local.Snapshot, nil
		p.meter.Refresh(now)
	}
	if local.Copy != plan.Arriving {
		if local.Copy == plan.Whole && f.progress != nil && f.timed {
			p.meter.Copied(now, f.progress)
		}
		f.progress = nil
		return 0
	}
	if f.progress == nil {
		fn := v.Function(local.Function)
		if fn == nil {
			return 0
		}
		f.progress = heat.NewProgress(now, p.lastHeat, fn.WireBytes)
	}
	return f.progress.Remaining(now, local.Arrived)
}

// testSpeed asks for a speed test if one is due, and the link is not needed for an image.
func (p *Planner) testSpeed(v plan.View, functions []plan.NodeReport) (peers []string) {
	needed := func(r plan.NodeReport) bool { return r.Copy == plan.Arriving || r.Entry.Surging() }
	if len(v.Functions) == 0 || p.lastHeat.Streams > 0 || slices.ContainsFunc(functions, needed) || !p.meter.TestDue(v.Now, p.lastHeat.IdleCPU) {
		return nil
	}
	return p.nextPeers(v)
}

// Tested takes a speed test's result in bytes a second, and may name peers for another.
func (p *Planner) Tested(v plan.View, rate float64) (peers []string) {
	if !p.meter.Tested(rate) {
		return nil
	}
	return p.nextPeers(v)
}

// nextPeers goes round the site's other nodes. In a small site it names each several times, as one connection carries less than a link.
func (p *Planner) nextPeers(v plan.View) (peers []string) {
	nodes, rank := v.Fleet.Nodes(v.Site), v.Fleet.Rank(v.Self)
	for range tuning.TestPeers * min(1, len(nodes)-1) {
		peers = append(peers, nodes[(rank+1+p.testPeer%(len(nodes)-1))%len(nodes)])
		p.testPeer++
	}
	return peers
}

// Hear takes an order from the site's planner, and reports whether it will change anything.
func (p *Planner) Hear(v plan.View, order plan.Order) (changes bool) {
	f := p.state(order.Function)
	changes = order.Instances != f.order.Instances || order.Fetch != nil || order.Follow != nil && (f.order.Follow == nil || !order.Follow.Feed.SameParents(f.order.Follow.Feed)) ||
		order.Standby != nil || order.Cache != nil
	p.keeperOf(v, order.Function).hear(v.Now, order.Keep)
	if order.Fetch != nil {
		f.timed = order.Fetch.Timed
	}
	f.order, f.orderedAt = order, v.Now
	return changes
}

// LastOrders returns the latest order for each function that has had one, by name.
func (p *Planner) LastOrders() (orders []plan.Order) {
	for _, name := range slices.Sorted(maps.Keys(p.states)) {
		if order := p.states[name].order; order.Routes != nil {
			orders = append(orders, order)
		}
	}
	return orders
}

// Refuse notes that the node cannot fetch or fork the function, and reports whether that is news.
func (p *Planner) Refuse(now time.Duration, function, reason string) (news bool) {
	f := p.state(function)
	news = now >= f.refusedUntil
	f.refusal, f.refusedUntil = event.Text(reason), now+tuning.RefusalLasts
	return news
}

// Forget drops a function's orders.
func (p *Planner) Forget(function string) {
	f := p.state(function)
	f.order, f.keeper = plan.Order{}, keeper{}
}

// ForgetScaleOuts stops the echo of open scale-outs, for when their planner has ended them.
func (p *Planner) ForgetScaleOuts() {
	for _, f := range p.states {
		f.order.ScaleOut = nil
	}
}
