package site

import (
	"cmp"
	"slices"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/tuning"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// counted is how many instances the planner expects of a node with the image.
// Rights are brought to it while the image travels, unless the ledger turns out
// to be down.
func (s *survey) counted(n *surveyed) int {
	if s.starved() {
		return s.withinCores(n, min(n.Rights, n.room))
	}
	return s.withinCores(n, n.room)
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
	return n.current && n.Copy != plan.Whole && !n.receiving() && n.Refusal == "" && (n.room > 0 || n.keepsImage)
}

// hosts is false for a node that drains or is unfit, or that runs nothing.
func (n *surveyed) hosts() bool {
	return n.Heat.Room > 0 && (n.Ceiling == nil || *n.Ceiling > 0 || n.MemoryBound)
}

// admitFullNodes lets a site with no room have the image that a manifest asks for, since that needs only memory.
func (s *survey) admitFullNodes() {
	if !s.fn.EverySite || slices.ContainsFunc(s.members, func(n *surveyed) bool { return n.eligible() || n.complete() }) {
		return
	}
	coming := slices.ContainsFunc(s.members, (*surveyed).receiving)
	for _, n := range s.members {
		n.keepsImage = n.hosts() && !coming
		n.allotment.MayTake = n.allotment.MayTake || n.hosts()
	}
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
		s.doors, s.doorsUntil = nil, s.Now+tuning.OrderLasts
		ranked := s.rank(s.predictAll(s.where((*surveyed).eligible)))
		for _, p := range ranked[:min(tuning.Stripes, s.waveSize(), len(ranked))] {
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
	intake  float64        // see source.Feed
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
	if len(sources) == 0 {
		sources = s.where((*surveyed).cached)
	}
	supply := s.supply()
	s.pruneGroups()
	s.updateFeeds()
	if importing := len(sources) == 0; !importing || s.plan.Snapshot == s.fn.Snapshot && len(s.plan.Import) > 0 {
		if joiners := s.orderLoads(s.chooseJoiners(supply, importing)); len(joiners) > 0 {
			s.attach(joiners, sources)
		}
	}
	s.markLate(supply)
}

// doorsFirst moves the nodes that the lead has been promised to the front.
func (s *survey) doorsFirst(ranked []heat.Prediction) []heat.Prediction {
	place := func(p heat.Prediction) uint { return uint(slices.Index(s.doors, p.Node)) } // the others wrap round to last
	slices.SortStableFunc(ranked, func(a, b heat.Prediction) int { return cmp.Compare(place(a), place(b)) })
	return ranked
}
