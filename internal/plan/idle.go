package plan

import (
	"math/bits"
	"reflect"
	"time"

	"github.com/forktree/forktree/internal/plan/delta"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/route"
)

// An idle function's entries drift with what it shares with the active ones: room, memory, cores and round trips.
// Drift waits for the function's turn, or one spike would have all functions planned. Any other difference is news.

// A Resend asks for a whole table, because a message of the given version built on one that never came.
type Resend struct {
	Table   Table
	Version delta.Version
}

// A Table is the entries of one of the four periodic messages.
type Table uint8

const (
	ReportTable Table = iota
	OrderTable
	SummaryTable
	PlanTable
	tables // how many there are
)

// table returns that of a periodic message.
func (m *Message) table() (_ Table, isPeriodic bool) {
	switch {
	case m.Report != nil:
		return ReportTable, true
	case m.Orders != nil:
		return OrderTable, true
	case m.SiteReport != nil:
		return SummaryTable, true
	}
	return PlanTable, m.Plan != nil
}

// Active reports whether the node has traffic or a copy for the function.
func (r *NodeReport) Active() bool {
	return r.Entry.Active() || r.Imported.Active() || r.Copy == Arriving
}

// IsNews reports whether the entry differs from an earlier one by more than drift.
func (r *NodeReport) IsNews(was *NodeReport) bool {
	return isNews(was, r, func(r *NodeReport) {
		if r.Ceiling != nil && *r.Ceiling > 0 {
			r.Ceiling = nil
		}
		r.Limit, r.Capacity, r.Usage = min(r.Limit, r.Ready), min(r.Capacity, r.Ready), pool.Usage{}
		r.Flow = pool.Flow{}
	})
}

// Active reports whether the site has demand or a copy for the function.
func (s *SiteSummary) Active() bool { return s.Entry.Active() || s.Want > 0 || len(s.Arriving) > 0 }

// IsNews reports whether the entry differs from an earlier one by more than drift.
func (s *SiteSummary) IsNews(was *SiteSummary) bool {
	return isNews(was, s, func(s *SiteSummary) {
		s.Room, s.Limit, s.Useful, s.Spendable, s.Users, s.LargestRoom, s.Unused = min(s.Room, 1), 0, 0, 0, 0, 0, 0
		s.Covered, s.CoveredNow, s.Capacity, s.Lookahead, s.Contested = 0, 0, 0, 0, 0
		s.Holders, s.Doors, s.Short, s.Vacant, s.Flow = nil, nil, nil, false, pool.Flow{}
	})
}

// IsNews reports whether the entry differs from an earlier one by more than drift.
func (p *SitePlan) IsNews(was *SitePlan) bool {
	return isNews(was, p, func(p *SitePlan) {
		var spill []route.Site
		for _, site := range p.Spill {
			magnitude := time.Duration(bits.Len64(uint64(site.RoundTrip / (4 * time.Millisecond))))
			spill = append(spill, route.Site{Nodes: site.Nodes, RoundTrip: magnitude})
		}
		p.Outlook.FleetRoom, p.Attainable, p.Holders, p.Spill, p.Cornered = 0, 0, 0, spill, false
	})
}

// IsNews reports whether the order asks for anything that an earlier one did not. Weights and the fleet's counts drift.
func (o *Order) IsNews(was *Order) bool {
	return len(o.Give) > 0 || len(o.Routes.Peers) != len(was.Routes.Peers) || len(o.Routes.Sites) != len(was.Routes.Sites) ||
		isNews(was, o, func(o *Order) {
			o.Routes, o.Outlook, o.ScaleOut, o.Allowance.Cores, o.Worth = nil, Outlook{}, nil, 0, 0
		})
}

// Stands reports whether the plan holds until another comes, and may be heard any number of times.
func (p *SitePlan) Stands() bool { return p.Idle && len(p.Give) == 0 }

// Stands reports whether the order holds until another comes, and may be obeyed any number of times.
func (o *Order) Stands() bool {
	return o.Idle && len(o.Give) == 0 && o.Fetch == nil && o.Follow == nil && o.Standby == nil && o.Cache == nil && !o.StopStandby
}

// isNews takes nil for an entry that is absent.
func isNews[T any](was, is *T, dropDrift func(*T)) bool {
	if was == nil || is == nil {
		return true
	}
	a, b := *was, *is
	dropDrift(&a)
	dropDrift(&b)
	return !reflect.DeepEqual(&a, &b)
}

// Visits remembers when a planner last looked at a function.
type Visits struct{ last time.Duration }

// CatchUp takes the times at which some conditions last held. The function has not changed
// between the last visit and the planner's previous step, so those that held at the one held at the other.
func (v *Visits) CatchUp(now, previousStep time.Duration, heldAt ...*time.Duration) {
	for _, at := range heldAt {
		if *at == v.last && v.last != 0 {
			*at = max(*at, previousStep)
		}
	}
	v.last = now
}
