package site

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/event"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/demand"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// backgroundCopies is how many of a site's nodes may take a copy that no request waits
// for: a release, or standby.
func backgroundCopies(nodes int) int { return (nodes + 3) / 4 }

// spareCopies is the same for room that a spike may need. A copy takes a node's cores from
// the requests that enter there, so half the nodes stay out of it, and three at least.
func spareCopies(nodes int) int { return max(1, min(nodes/2, nodes-3)) }

// counted is how many instances the planner expects of a node with the image.
// Rights are brought to it while the image travels, unless the ledger turns out
// to be down.
func (s *survey) counted(n *surveyed) int {
	if s.starved() {
		return min(n.Rights, n.room)
	}
	return n.room
}

// starved says that the nodes with the image have been waiting for rights, and
// that none have come. On a ramp they always trail a little.
func (s *survey) starved() bool {
	return s.starvedSince != 0 && s.Now >= max(s.starvedSince, s.rightsCameAt)+tuning.RightsPatience
}

func (s *survey) covered() float64 {
	return float64(s.total(func(n *surveyed) int { return s.counted(n) * btoi(n.expected()) }))
}

func (n *surveyed) eligible() bool {
	return n.current && n.Copy != plan.Whole && !n.receiving() && n.Refusal == "" && n.room > 0
}

// forwardsAll says that the node passes on a load that it could run itself.
func (s *survey) forwardsAll(n *surveyed) bool {
	return s.policy.Automatic() && !n.equipped() && n.eligible() && n.Entry.Once*s.service.Seconds() >= 1
}

// nextDoors names the nodes that will get the image next. The lead needs them
// ahead, to plan the tree between all sites in one go.
func (s *survey) nextDoors() []string {
	valid := len(s.where(func(n *surveyed) bool { return n.eligible() && slices.Contains(s.doors, n.Name) }))
	if s.Now >= s.doorsUntil || valid < len(s.doors) || len(s.doors) == 0 {
		s.doors, s.doorsUntil = nil, s.Now+tuning.DoorsLast
		ranked := s.rank(s.predictAll(s.where((*surveyed).eligible)))
		for _, p := range ranked[:min(tuning.Few, len(ranked))] {
			if p.Serves <= ranked[0].Serves+s.copyTime { // other sites would wait for a slow one
				s.doors = append(s.doors, p.Node)
			}
		}
	}
	return s.doors
}

// A joiner is a node that is about to be given the image.
type joiner struct {
	*surveyed
	need    string
	slow    bool           // its copy will take more than twice the usual time
	ratings []event.Rating // its own, then those of the nodes passed over
}

// spreadImage orders the image to as many more nodes as the site needs.
func (s *survey) spreadImage() {
	usable := s.total(func(n *surveyed) int { return min(n.Rights, n.room) * btoi(n.equipped()) })
	// Holders that are full, with rights to spare, lack room. A new one could be given those.
	cramped := s.total(func(n *surveyed) int { return (n.Rights - n.room) * btoi(n.equipped()) }) > 0 &&
		!slices.ContainsFunc(s.members, func(n *surveyed) bool { return n.equipped() && n.Rights < n.room })
	if usable >= max(s.plan.Outlook.Floor, s.want) || cramped {
		s.starvedSince = 0
	} else if s.starvedSince == 0 {
		s.starvedSince = s.Now
	}
	short := s.want > s.total(func(n *surveyed) int { return n.Rights }) // a new holder would get none
	if short || s.Since == s.Now || s.forwardsSince == 0 || !slices.ContainsFunc(s.members, s.forwardsAll) {
		s.forwardsSince = s.Now
	}
	sources := s.where(func(n *surveyed) bool { return n.complete() || n.receiving() })
	supply := s.supply()
	s.pruneGroups()
	s.updateFeeds()
	if importing := len(sources) == 0; !importing || s.plan.Snapshot == s.fn.Snapshot && len(s.plan.Import) > 0 {
		if joiners := s.chooseJoiners(supply, importing); len(joiners) > 0 {
			s.attach(joiners, sources)
		}
	}
	s.markLate(supply)
}

// chooseJoiners takes the nodes that must have the image, then as many as the site
// must have, and then those that save requests. It adds them to the supply.
func (s *survey) chooseJoiners(supply *heat.Supply, importing bool) (joiners []joiner) {
	// A node with a stored copy loads that when it is asked for an instance.
	free := s.predictAll(s.where(func(n *surveyed) bool { return n.eligible() && n.Copy != plan.Stored }))
	holders, receiving := len(s.where((*surveyed).equipped)), s.total(func(n *surveyed) int { return btoi(n.receiving() && !s.lagging(n)) })
	join := func(ranked []heat.Prediction, need string) {
		p, n := ranked[0], s.member(ranked[0].Node)
		joiners = append(joiners, joiner{n, need, s.slow(p), s.ratings(ranked)})
		s.placed[n.Name] = placement{s.fn.Snapshot, s.Now, p.Serves * time.Duration(btoi(!n.Serving))}
		if receiving += btoi(n.Serving || !s.slow(p)); !n.Serving {
			supply.Add(p)
			holders++
		}
		free = slices.DeleteFunc(slices.Clone(free), func(other heat.Prediction) bool { return other.Node == p.Node })
	}

	ranked := s.doorsFirst(s.rank(free))
	for i, p := range ranked {
		if need := s.required(s.member(p.Node), receiving < backgroundCopies(len(s.members))); need != "" {
			join(ranked[i:], need)
		}
	}
	free = slices.DeleteFunc(free, func(p heat.Prediction) bool { return s.member(p.Node).Serving })
	if s.pins != nil && !s.policy.Automatic() {
		return joiners
	}
	for least, need := s.leastHolders(importing); holders < least && len(free) > 0; {
		join(s.doorsFirst(s.rank(free)), need)
	}
	// meet adds nodes while they save requests, and while mayStart allows.
	meet := func(instances float64, why string, mayStart func() bool) {
		for mayStart() {
			worthwhile := supply.Worthwhile(free, instances)
			if len(worthwhile) == 0 {
				return
			}
			s.policy.Rank(worthwhile, s.random)
			join(s.doorsFirst(worthwhile), fmt.Sprintf("%s: the site should have room for %.0f instances", why, instances))
		}
	}
	needed := float64(s.prepare - s.pinnedTotal())
	meet(needed, "demand, or a scale request, calls for more", func() bool { return true })
	if s.policy.Automatic() {
		free = slices.DeleteFunc(free, s.slow)
		instances, why := s.withSpare(needed)
		meet(instances, why, func() bool { return receiving < spareCopies(len(s.members)) })
	}
	return joiners
}

// required says why this node and no other must have the image, if it must. Copies
// that can wait start only if mayWait is set.
func (s *survey) required(n *surveyed, mayWait bool) string {
	switch {
	case s.pins[n.Name] > 0:
		return "a scale request names the node"
	case s.plan.Snapshot == s.fn.Snapshot && slices.Contains(s.plan.Doors, n.Name):
		return "other sites take the image through this node"
	case mayWait && n.runs():
		return "the node runs an older snapshot"
	case mayWait && s.Now > s.forwardsSince+tuning.CopyPaysAfter && s.forwardsAll(n):
		return "the node has long been forwarding enough requests to keep an instance busy"
	}
	return ""
}

// leastHolders is how many of the site's nodes must have the image whatever the demand.
func (s *survey) leastHolders(importing bool) (int, string) {
	switch {
	case s.hold.Mode != "" && s.plan.Outlook.Floor > 0:
		return s.plan.Outlook.Floor, "a scale request with a mode is spread as widely as it can be"
	case s.needsSecondHolder():
		return 2, "one node would run the whole quota, and stop the function by dying"
	case importing && s.fn.EverySite:
		return 1, "the manifest asks for a copy in every site"
	case importing && s.pins == nil:
		return 1, "the site has requests and no copy"
	}
	return 0, ""
}

// withSpare adds room for a forecast that turns out too low.
func (s *survey) withSpare(needed float64) (instances float64, why string) {
	// Spare room is against the function's own growth. Room that another function's
	// spike has taken is no reason for a copy, which would compete with that spike's.
	lent := s.total(func(n *surveyed) int { return btoi(n.equipped()) * max(0, n.Heat.Room-n.Heat.FreeRoom-n.Live) })
	instances, why = needed/tuning.TargetFill-float64(lent), "its holders would have little room left for local forks"
	if s.entry.Surging() && s.Now > s.quietAt+tuning.OnsetSettles {
		feared := demand.Staff(s.entry.Compounded(tuning.MaxLookahead) * cmp.Or(s.calmService, s.service).Seconds())
		feared = min(feared/tuning.TargetFill, float64(s.fn.Quota))
		if feared > instances {
			return feared, "demand is surging"
		}
	}
	return instances, why
}

// doorsFirst moves the nodes that the lead has been promised to the front.
func (s *survey) doorsFirst(ranked []heat.Prediction) []heat.Prediction {
	place := func(p heat.Prediction) uint { return uint(slices.Index(s.doors, p.Node)) } // the others wrap round to last
	slices.SortStableFunc(ranked, func(a, b heat.Prediction) int { return cmp.Compare(place(a), place(b)) })
	return ranked
}

func (s *survey) pinnedTotal() int {
	total := 0
	for _, count := range s.pins {
		total += count
	}
	return total
}
