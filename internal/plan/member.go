package plan

import (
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
	report := &Report{Heat: seen.Heat, StandbyBytes: seen.StandbyBytes, Functions: make([]NodeReport, len(seen.Functions))}
	if seen.Heat != nil {
		m.lastHeat = *seen.Heat
	}
	busy := now < m.alertUntil
	for i, local := range seen.Functions {
		f := m.function(local.Function)
		r := NodeReport{
			Local:     local,
			Entry:     f.entry.Observe(now, local.Entered),
			Imported:  f.imported.Observe(now, local.FromOtherSites),
			HoldOrder: m.HoldOrder(local.Function),
			Keep:      m.promise(now, local.Function),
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
	period := idlePeriod
	if busy {
		period = sitePeriod
	}
	m.ran(now, period)

	report.Beat = m.holds.beat(now, period, m.plannerStamp)
	m.uplink.report(now, &Message{Report: report})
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
