package site

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/standby"
	"github.com/forktree/forktree/internal/plan/tuning"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// A standby copy is apart from all other planning: its node reports no copy until it
// is whole. It is slow, so it comes only from nodes that have the whole image, and
// nothing else ever waits behind it.

// standbyState is what a planner remembers of a function's standby copies.
type standbyState struct {
	snapshot    string
	peak        standby.Peak
	ordered     map[string]*ordered // those that their nodes have not confirmed
	wantsImport bool
}

// planStandby adds to the orders that the surveys have made.
func (p *step) planStandby(all []*survey, orders [][]plan.Order) {
	now, live := p.Now, p.Nodes
	moving := false
	for _, s := range all {
		moving = moving || s.plan.Expecting || slices.ContainsFunc(s.members, (*surveyed).receiving)
		if moving || s.entry.Surging() || s.standby.snapshot != s.fn.Snapshot {
			s.standby.snapshot, p.standbyAt = s.fn.Snapshot, now+tuning.StandbyCalm
		}
	}
	surveys := slices.DeleteFunc(slices.Clone(all), func(s *survey) bool { return plan.FunctionOf(s.fn.Name) != s.fn.Name })
	site, filling := p.standbySite(now, surveys, live, moving)
	worths := site.Worths()
	if now >= p.standbyAt {
		p.standbyAt = now + tuning.IdlePeriod
		for _, s := range surveys {
			s.standby.wantsImport = false
		}
		site.Improve(func(c standby.Copy) bool {
			started := filling < backgroundCopies(len(live)) && surveys[c.Function].orderStandby(live[c.Node].Name)
			filling += btoi(started)
			return started
		})
	}
	for f, s := range surveys {
		for _, n := range s.members {
			functions := orders[n.index]
			order := &functions[slices.IndexFunc(functions, func(o plan.Order) bool { return o.Function == s.fn.Name })]
			order.Worth, order.StopStandby = float32(worths[n.index][f]), moving && n.Standby == standby.Filling
			if o := s.standby.ordered[n.Name]; o != nil {
				order.Standby = o.fetch
			}
		}
	}
}

// standbySite describes the site, and counts the standby copies that are under way.
func (p *step) standbySite(now time.Duration, surveys []*survey, live []*Node, moving bool) (site standby.Site, filling int) {
	site.Nodes = make([]standby.Node, len(live))
	for i, n := range live {
		holds := slices.Repeat([]standby.Holding{standby.Declines}, len(surveys))
		site.Nodes[i] = standby.Node{Limit: n.Report.StandbyBytes, Room: n.Heat.Room, Holds: holds}
	}
	share := float64(len(p.Fleet.Nodes(p.Site))) / float64(p.Fleet.Size())
	for f, s := range surveys {
		demand := standby.Demand(s.fn.Quota, s.fn.Scheduled, share, s.standby.peak.Update(now, s.want))
		site.Functions = append(site.Functions, standby.Function{Bytes: s.fn.ImageBytes, Demand: demand, Quota: s.fn.Quota})
		for name, o := range s.standby.ordered {
			if moving || now > o.at+2*tuning.OrderLasts || o.fetch.Snapshot != s.fn.Snapshot {
				delete(s.standby.ordered, name)
			}
		}
		for _, n := range s.members {
			holding := n.Standby
			if holding != standby.Lacks {
				delete(s.standby.ordered, n.Name)
			}
			switch {
			case s.standby.ordered[n.Name] != nil:
				holding = standby.Filling
			case !n.current, holding == standby.Lacks && (!n.eligible() || n.Heat.FreeMemory < s.fn.ImageBytes):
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
		if o := s.standby.ordered[n.Name]; o != nil {
			children[o.fetch.Feed.Stripes[0][0]]++
		} else if n.Standby == standby.Filling && len(n.Parents) > 0 {
			children[n.Parents[0]]++
		}
	}
	parents := s.best(tuning.Few, (*surveyed).complete, func(n *surveyed) int { return 2*children[n.Name] + btoi(n.Ready > 0) })
	if len(parents) == 0 && !s.fillsStandby() {
		s.standby.wantsImport, parents = true, s.plan.StandbyImport
	}
	if len(parents) == 0 || children[parents[0]] >= tuning.StandbyChildren {
		return false
	}
	lineage := plan.Distinct(slices.Concat(parents, s.fn.Publishers), node)
	feed := source.Feed{Stripes: slices.Repeat([][]string{lineage}, tuning.StandbyStripes)}
	if s.standby.ordered == nil {
		s.standby.ordered = map[string]*ordered{}
	}
	s.standby.ordered[node] = &ordered{&plan.Fetch{Snapshot: s.fn.Snapshot, Feed: feed}, s.Now}
	s.logPlacement(node, event.ModeStandby, feed, &event.Why{Planner: s.Self, Need: "the node's standby memory should hold the image", Mode: "nothing waits for it"})
	return true
}

func (s *survey) fillsStandby() bool {
	return len(s.standby.ordered) > 0 || slices.ContainsFunc(s.members, func(n *surveyed) bool { return n.Standby == standby.Filling })
}
