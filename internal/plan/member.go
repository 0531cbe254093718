package plan

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/demand"
	"github.com/forktree/forktree/internal/plan/heat"
)

const (
	// refusalLasts is how long a node that turned a fetch down is left alone.
	refusalLasts = 2 * time.Second
	// staysAlert is how long a node keeps reporting often after a change.
	staysAlert = time.Second
)

// member is the role that every node plays.
type member struct {
	*Agent
	schedule
	uplink       uplink
	plannerStamp uint64
	lastHeat     heat.Report
	meter        heat.Meter
	testPeer     int // counts through the site's nodes
	alertUntil   time.Duration
	states       map[string]*memberFunction
}

type memberFunction struct {
	entry, imported demand.Meter
	refusal         string
	refusedUntil    time.Duration
	order           Order // the last one
	orderedAt       time.Duration
	keeper          keeper
	snapshot        string         // the newest that it has reported
	progress        *heat.Progress // nil unless an image is arriving
	paced           bool           // it arrives beside one that serves, and so not at full speed
}

func (m *member) function(name string) *memberFunction {
	f := m.states[name]
	if f == nil {
		f = &memberFunction{}
		m.states[name] = f
	}
	return f
}

// typical is a guess at a node whose heat has never arrived: like this one, but empty.
func (m *member) typical() heat.Report {
	guess := m.lastHeat
	guess.FreeRoom, guess.FreeSlots, guess.Streams = guess.Room, guess.Slots, 0
	return guess
}

func (m *member) wake(now time.Duration) {
	m.alertUntil = now + staysAlert
	m.hurry(now)
}

func (m *member) stir(now time.Duration) {
	m.alertUntil = now + staysAlert
	m.within(now, sitePeriod)
}

func (m *member) report(now time.Duration, seen Observation) {
	report := &Report{StandbyBytes: seen.StandbyBytes, Functions: make([]NodeReport, len(seen.Functions))}
	busy := now < m.alertUntil
	for i, local := range seen.Functions {
		f := m.function(local.Function)
		r := NodeReport{
			Local:     local,
			Entry:     f.entry.Observe(now, local.Entered),
			Imported:  f.imported.Observe(now, local.FromOtherSites),
			HoldOrder: m.HoldOrder(local.Function),
			Keep:      m.promise(now, local.Function),
			Remaining: m.followCopy(now, f, local),
		}
		if now < f.refusedUntil {
			r.Refusal = f.refusal
		}
		if open := f.order.ScaleOut; open != nil {
			r.ScaleOut = &ScaleOut{open.ID, open.Wanted, open.Age + now - f.orderedAt}
		}
		report.Functions[i] = r
		busy = busy || r.Entry.Active() || r.Imported.Active() || r.Copy == Arriving || r.Live != r.Ready
	}
	if seen.Heat != nil {
		measured := *seen.Heat
		m.meter.Fill(&measured)
		m.lastHeat, report.Heat = measured, &measured
	}
	m.testSpeed(now, report.Functions)
	period := idlePeriod
	if busy {
		period = sitePeriod
	}
	m.ran(now, period)

	report.Beat = m.holds.beat(now, period, m.plannerStamp)
	m.uplink.report(now, &Message{Report: report})
}

// followCopy returns how long an arriving image will still take, or 0.
func (m *member) followCopy(now time.Duration, f *memberFunction, local Local) time.Duration {
	if local.Snapshot != f.snapshot { // copies are likeliest after a release
		f.snapshot, f.progress = local.Snapshot, nil
		m.meter.Refresh(now)
	}
	if local.Copy != Arriving {
		if local.Copy == Whole && f.progress != nil && !f.paced {
			m.meter.Copied(now, f.progress)
		}
		f.progress = nil
		return 0
	}
	if f.progress == nil {
		at := slices.IndexFunc(m.functions, func(fn *Function) bool { return fn.Name == local.Function })
		if at < 0 {
			return 0
		}
		f.progress, f.paced = heat.NewProgress(now, m.lastHeat, m.functions[at].WireBytes), local.Serving && !local.Slow
	}
	return f.progress.Remaining(now, local.Arrived)
}

// testSpeed asks for a speed test if one is due, and the link is not needed for an image.
func (m *member) testSpeed(now time.Duration, functions []NodeReport) {
	needed := func(r NodeReport) bool { return r.Copy == Arriving || r.Entry.Surging() }
	if len(functions) > 0 && m.lastHeat.Streams == 0 && !slices.ContainsFunc(functions, needed) && m.meter.TestDue(now) {
		m.nextSpeedTest()
	}
}

// nextSpeedTest goes round the site's other nodes.
func (m *member) nextSpeedTest() {
	if peers := m.fleet.nodes[m.site]; len(peers) > 1 {
		m.out.TestSpeed = peers[(m.fleet.Rank(m.self)+1+m.testPeer%(len(peers)-1))%len(peers)]
		m.testPeer++
	}
}

func (m *member) hearOrders(now time.Duration, from sender, orders *Orders) {
	planner, anew := m.uplink.hear(now, from, orders.Next)
	if !planner {
		return
	}
	if anew {
		m.wake(now)
	}
	m.plannerStamp = orders.HoldStamp
	for _, order := range orders.Functions {
		if order.Routes == nil {
			continue
		}
		f := m.function(order.Function)
		if order.Instances != f.order.Instances || order.Fetch != nil || order.Standby != nil {
			m.stir(now)
		}
		if orders.HoldStamp != m.holds.stamp {
			order.Keep = nil // the planner may be working to an older hold
		}
		m.keeperOf(order.Function).hear(now, order.Keep)
		f.order, f.orderedAt = order, now
		m.out.Orders = append(m.out.Orders, order)
	}
}
