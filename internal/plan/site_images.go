package plan

import (
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/event"
	"github.com/forktree/forktree/internal/plan/heat"
)

const (
	// Every copy takes CPU from requests. Those that can wait go to a site's
	// nodes in waves, and not while copies slow requests by more than slowedBy.
	waves    = 4
	slowedBy = 1.1
	// doorsLast keeps the choice of doors steady, since the lead builds on it.
	doorsLast = time.Second
	// copyPaysAfter is roughly when forwarding one instance's worth of requests
	// has taken as much CPU as a copy of the image would.
	copyPaysAfter = 10 * time.Second
	// onsetSettles is how long after a silence a steady load can pass for a surge.
	onsetSettles = 750 * time.Millisecond
	// rightsPatience is how long a planner counts on rights that have not come.
	rightsPatience = 600 * time.Millisecond
)

// counted is how many instances the planner expects of a node with the image.
// Rights are brought to it while the image travels, unless the ledger turns out
// to be down.
func (s *survey) counted(n *surveyed) float64 {
	if s.starved() {
		return float64(min(n.Rights, n.room))
	}
	return float64(n.room)
}

// starved says that the nodes with the image have been waiting for rights, and
// that none have come. On a ramp they always trail a little.
func (s *survey) starved() bool {
	return s.starvedSince != 0 && s.now >= max(s.starvedSince, s.rightsCameAt)+rightsPatience
}

func (s *survey) covered() float64 {
	covered := 0.0
	for _, n := range s.members {
		if n.equipped() {
			covered += s.counted(n)
		}
	}
	return covered
}

func (n *surveyed) eligible() bool {
	return n.current && n.Copy != Whole && !n.receiving() && n.Refusal == "" && n.room > 0
}

// forwardsAll says that the node passes on a load that it could run itself.
func (s *survey) forwardsAll(n *surveyed) bool {
	return s.policy.Automatic && !n.equipped() && n.eligible() && n.Entry.Once*s.service.Seconds() >= 1
}

// surgeCallsForMore says whether to copy the image before any forecast needs it.
func (s *survey) surgeCallsForMore(covered float64) bool {
	surging := s.entry.Surging() && s.now > s.quietAt+onsetSettles
	return s.policy.Automatic && surging && covered < float64(s.fn.Quota) &&
		covered*s.policy.SurgeFill < float64(s.prepare-s.pinnedTotal())
}

// rank orders the nodes that could be given the image, the promised doors first.
func (s *survey) rank() []event.Rating {
	ratings := heat.Rank(s.candidates(s.where((*surveyed).eligible), nil), s.policy.Destination, s.random)
	ratings = slices.DeleteFunc(ratings, func(r event.Rating) bool { return r.Score < 0 })
	place := func(r event.Rating) int {
		if at := slices.Index(s.doors, r.Node); at >= 0 {
			return at
		}
		return len(s.doors)
	}
	slices.SortStableFunc(ratings, func(a, b event.Rating) int { return place(a) - place(b) })
	return ratings
}

func (s *survey) candidates(nodes []*surveyed, links map[string]int) []heat.Candidate {
	busiest := 1e-9
	for _, n := range s.members {
		busiest = max(busiest, n.Entry.Once)
	}
	candidates := make([]heat.Candidate, len(nodes))
	for i, n := range nodes {
		c := heat.Candidate{
			Node: n.name, Report: n.heat, Age: s.now - n.heatAt, Demand: n.Entry.Once / busiest,
			Stored: n.Copy == Stored, Outdated: n.Serving && n.Copy == None, Rights: n.Rights,
			ImageBytes: s.fn.ImageBytes, PendingLinks: links[n.name],
		}
		if n.Ceiling != nil {
			c.Report.FreeRoom = min(c.Report.FreeRoom, *n.Ceiling-n.Live)
		}
		for j := range n.report.Functions {
			other := &n.report.Functions[j]
			c.PendingImages += btoi(other.Copy == Arriving || s.function(other.Function).ordered[n.name] != nil)
		}
		candidates[i] = c
	}
	return candidates
}

// nextDoors names the nodes that will get the image next. The lead needs them
// ahead, to plan the tree between all sites in one go.
func (s *survey) nextDoors() []string {
	valid := len(s.where(func(n *surveyed) bool { return n.eligible() && slices.Contains(s.doors, n.name) }))
	if s.now >= s.doorsUntil || valid < len(s.doors) || len(s.doors) == 0 {
		s.doors, s.doorsUntil = nil, s.now+doorsLast
		ratings := s.rank()
		for _, r := range ratings[:min(few, len(ratings))] {
			s.doors = append(s.doors, r.Node)
		}
	}
	return s.doors
}

// A joiner is a node that is about to be given the image.
type joiner struct {
	*surveyed
	need    string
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
		s.starvedSince = s.now
	}
	short := s.want > s.total(func(n *surveyed) int { return n.Rights }) // a new holder would get none
	if short || s.since == s.now || s.forwardsSince == 0 || !slices.ContainsFunc(s.members, s.forwardsAll) {
		s.forwardsSince = s.now
	}
	sources := s.where(func(n *surveyed) bool { return n.complete() || n.receiving() })
	importing := len(sources) == 0
	if importing && (s.plan.Snapshot != s.fn.Snapshot || len(s.plan.Import) == 0) {
		return
	}
	if joiners := s.chooseJoiners(importing); len(joiners) > 0 {
		s.attach(joiners, sources)
	}
}

func (s *survey) chooseJoiners(importing bool) []joiner {
	covered, holders := s.covered(), len(s.where((*surveyed).equipped))
	receiving, roomInWave := len(s.where((*surveyed).receiving)), s.roomInWave()
	unhurried := func() bool {
		slowed := s.calmService > 0 && float64(s.service) > slowedBy*float64(s.calmService)
		return !slowed && receiving < (len(s.members)+waves-1)/waves
	}
	// Headroom is against the function's own growth. Room that another function's spike
	// has taken is no reason for a copy, which would compete with that spike's.
	lent := float64(s.total(func(n *surveyed) int { return btoi(n.equipped()) * max(0, n.heat.Room-n.heat.FreeRoom-n.Live) }))
	needOf := func(n *surveyed) string {
		switch {
		case !n.eligible():
			return ""
		case n.Copy == Stored:
			return "" // it loads its own copy when it is asked for an instance
		case s.pins[n.name] > 0:
			return "a scale request names the node"
		case s.plan.Snapshot == s.fn.Snapshot && slices.Contains(s.plan.Doors, n.name):
			return "other sites take the image through this node"
		case n.runs() && (receiving == 0 || unhurried()):
			return "the node runs an older snapshot"
		case n.Serving:
			return ""
		case s.pins != nil && !s.policy.Automatic:
			return ""
		case s.hold.Mode != "" && holders < s.plan.Outlook.Floor:
			return "a scale request with a mode is spread as widely as it can be"
		case n.sharesCores() && roomInWave <= 0:
			return ""
		case covered < float64(s.prepare-s.pinnedTotal()) && s.counted(n) > 0:
			return fmt.Sprintf("the site should be ready for %d instances, and has room for %.0f", s.prepare, covered)
		case holders == 1 && s.needsSecondHolder():
			return "one node would run the whole quota, and stop the function by dying"
		case unhurried() && (covered+lent)*s.policy.Fill < float64(s.prepare-s.pinnedTotal()) && s.policy.Automatic && s.counted(n) > 0:
			return "the site's holders would have little room left for local forks"
		case unhurried() && s.surgeCallsForMore(covered) && s.counted(n) > 0:
			return "demand is surging, and may soon need all the room that the holders have"
		case s.now > s.forwardsSince+copyPaysAfter && s.forwardsAll(n) && unhurried():
			return "the node has long been forwarding enough requests to keep an instance busy"
		case importing && holders == 0 && s.fn.EverySite:
			return "the manifest asks for a copy in every site"
		case importing && holders == 0 && s.pins == nil:
			return "the site has requests and no copy"
		}
		return ""
	}
	if !slices.ContainsFunc(s.members, func(n *surveyed) bool { return needOf(n) != "" }) {
		return nil
	}
	ratings := s.rank()
	var joiners []joiner
	for i, rating := range ratings {
		n := s.members[slices.IndexFunc(s.members, func(n *surveyed) bool { return n.name == rating.Node })]
		need := needOf(n)
		if need == "" {
			continue
		}
		joiners = append(joiners, joiner{n, need, ratings[i:min(i+few, len(ratings))]})
		receiving++
		if n.sharesCores() {
			roomInWave, s.waveAt = roomInWave-1, s.now
		}
		if !n.Serving {
			covered, holders = covered+s.counted(n), holders+1
		}
	}
	return joiners
}

func (s *survey) pinnedTotal() int {
	total := 0
	for _, count := range s.pins {
		total += count
	}
	return total
}
