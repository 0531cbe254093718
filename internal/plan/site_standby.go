package plan

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/event"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/standby"
)

// A standby copy is apart from all other planning: its node reports no copy until it
// is whole. It is slow, so it comes only from nodes that have the whole image, and
// nothing else ever waits behind it.

const (
	// standbyCalm is how long no image must have moved for demand, and no snapshot
	// been published, before a standby copy starts.
	standbyCalm = 3 * time.Second
	// standbyChildren is the most standby copies that a node or a site sends at once.
	standbyChildren = 2
	// standbyStripes keep a long link full, where one connection's window would not.
	standbyStripes = 4
)

// siteStandby is what a planner remembers of a function's standby copies.
type siteStandby struct {
	snapshot    string
	peak        standby.Peak
	ordered     map[string]*ordered // those that their nodes have not confirmed
	wantsImport bool
}

// planStandby adds to the orders that the surveys have made.
func (p *planner) planStandby(now time.Duration, all []*survey, live []*nodeState, orders []Orders) {
	moving := false
	for _, s := range all {
		moving = moving || s.plan.Expecting || slices.ContainsFunc(s.members, (*surveyed).receiving)
		if moving || s.entry.Surging() || s.standby.snapshot != s.fn.Snapshot {
			s.standby.snapshot, p.standbyAt = s.fn.Snapshot, now+standbyCalm
		}
	}
	surveys := slices.DeleteFunc(slices.Clone(all), func(s *survey) bool { return FunctionOf(s.fn.Name) != s.fn.Name })
	site, filling := p.standbySite(now, surveys, live, moving)
	worths := site.Worths()
	if now >= p.standbyAt {
		p.standbyAt = now + idlePeriod
		for _, s := range surveys {
			s.standby.wantsImport = false
		}
		site.Improve(func(c standby.Copy) bool {
			started := filling < backgroundCopies(len(live)) && surveys[c.Function].orderStandby(live[c.Node].name)
			filling += btoi(started)
			return started
		})
	}
	for f, s := range surveys {
		for _, n := range s.members {
			functions := orders[n.index].Functions
			order := &functions[slices.IndexFunc(functions, func(o Order) bool { return o.Function == s.fn.Name })]
			order.Worth, order.StopStandby = float32(worths[n.index][f]), moving && n.Standby == standby.Filling
			if o := s.standby.ordered[n.name]; o != nil {
				order.Standby = o.fetch
			}
		}
	}
}

// standbySite describes the site, and counts the standby copies that are under way.
func (p *planner) standbySite(now time.Duration, surveys []*survey, live []*nodeState, moving bool) (site standby.Site, filling int) {
	site.Nodes = make([]standby.Node, len(live))
	for i, n := range live {
		holds := slices.Repeat([]standby.Holding{standby.Declines}, len(surveys))
		site.Nodes[i] = standby.Node{Limit: n.report.StandbyBytes, Room: n.heat.Room, Holds: holds}
	}
	share := float64(len(p.fleet.nodes[p.site])) / float64(len(p.fleet.siteOf))
	for f, s := range surveys {
		demand := standby.Demand(s.fn.Quota, s.fn.Scheduled, share, s.standby.peak.Update(now, s.want))
		site.Functions = append(site.Functions, standby.Function{Bytes: s.fn.ImageBytes, Demand: demand, Quota: s.fn.Quota})
		for name, o := range s.standby.ordered {
			if moving || now > o.at+2*orderLasts || o.fetch.Snapshot != s.fn.Snapshot {
				delete(s.standby.ordered, name)
			}
		}
		for _, n := range s.members {
			holding := n.Standby
			if holding != standby.Lacks {
				delete(s.standby.ordered, n.name)
			}
			switch {
			case s.standby.ordered[n.name] != nil:
				holding = standby.Filling
			case !n.current, holding == standby.Lacks && (!n.eligible() || n.heat.FreeMemory < s.fn.ImageBytes):
				holding = standby.Declines
			}
			site.Nodes[n.index].Holds[f], filling = holding, filling+btoi(holding == standby.Filling)
		}
	}
	return site, filling
}

// orderStandby reports false if no parent is free to send the image.
func (s *survey) orderStandby(node string) bool {
	children := map[string]int{}
	for _, n := range s.members {
		if o := s.standby.ordered[n.name]; o != nil {
			children[o.fetch.Feed.Stripes[0][0]]++
		} else if n.Standby == standby.Filling && len(n.Parents) > 0 {
			children[n.Parents[0]]++
		}
	}
	parents := s.best(few, (*surveyed).complete, func(n *surveyed) int { return 2*children[n.name] + btoi(n.Ready > 0) })
	if len(parents) == 0 && !s.fillsStandby() {
		s.standby.wantsImport, parents = true, s.plan.StandbyImport
	}
	if len(parents) == 0 || children[parents[0]] >= standbyChildren {
		return false
	}
	lineage := distinct(slices.Concat(parents, s.fn.Publishers), node)
	feed := source.Feed{Stripes: slices.Repeat([][]string{lineage}, standbyStripes)}
	if s.standby.ordered == nil {
		s.standby.ordered = map[string]*ordered{}
	}
	s.standby.ordered[node] = &ordered{&Fetch{s.fn.Snapshot, feed}, s.now}
	s.logPlacement(node, event.ModeStandby, feed, &event.Why{Planner: s.self, Need: "the node's standby memory should hold the image", Mode: "nothing waits for it"})
	return true
}

func (s *survey) fillsStandby() bool {
	return len(s.standby.ordered) > 0 || slices.ContainsFunc(s.members, func(n *surveyed) bool { return n.Standby == standby.Filling })
}
