package site

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/standby"
	"github.com/forktree/forktree/internal/plan/tuning"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// A standby copy goes into a node's idle memory or its disk cache. It is apart from all other planning: its node reports
// no copy until it is whole. It may be slow, so only other standby copies ever wait behind it.

// A tier is where a node keeps images.
type tier int

const (
	memory tier = iota
	disk
	tiers
)

func (n *surveyed) holding(t tier) standby.Holding {
	if t == disk {
		return n.Disk
	}
	return n.Standby
}

// standbyState is what a planner remembers of a function's standby copies.
type standbyState struct {
	snapshot    string
	peak        standby.Peak
	copies      map[destination]*standbyCopy // those that it has ordered, until they end
	wantsImport bool
	hasImport   bool // the lead had named a source at the last step
}

type destination struct {
	node string
	tier tier
}

type standbyCopy struct {
	plan.Cache
	parent    string // empty if the node has the image in its other tier
	at        time.Duration
	confirmed bool
}

// planStandby adds to the orders that the surveys have made.
func (p *step) planStandby(all []*survey, orders [][]plan.Order) {
	stop := p.noteUnrest(all)
	p.noteStop(stop)
	surveys := slices.DeleteFunc(slices.Clone(all), func(s *survey) bool { return plan.FunctionOf(s.fn.Name) != s.fn.Name })
	for _, s := range surveys {
		s.followStandbyCopies(stop)
		if s.standby.wantsImport && len(s.plan.StandbyImport) > 0 && !s.standby.hasImport {
			p.standbyAt = p.Now
		}
		s.standby.hasImport = len(s.plan.StandbyImport) > 0
	}
	p.weighFunctions()
	sites := p.standbySites(surveys)
	worths := sites[memory].Worths()
	if p.Now >= max(p.calmAt, p.standbyAt) && !stop {
		p.searchStandby(surveys)
	}
	brisk := !slices.Contains(p.noticeCopies(surveys), true)
	for f, s := range surveys {
		for _, n := range s.members {
			functions := orders[n.index]
			order := &functions[slices.IndexFunc(functions, func(o plan.Order) bool { return o.Function == s.fn.Name })]
			order.Worth = float32(worths[n.index][f])
			order.StopStandby = stop && (n.Standby == standby.Filling || n.Disk == standby.Filling)
			order.Brisk = brisk && s.fills(n, memory)
			if c := s.standby.copies[destination{n.Name, memory}]; c != nil && !c.confirmed {
				order.Standby = &c.Fetch
			}
			if c := s.standby.copies[destination{n.Name, disk}]; c != nil && !c.confirmed {
				order.Cache = &c.Cache
			}
		}
	}
}

// noteUnrest puts standby copies off, and reports whether demand needs the links and cores that they take.
func (p *step) noteUnrest(all []*survey) bool {
	moving := false
	for _, s := range all {
		moving = moving || s.plan.Expecting || slices.ContainsFunc(s.members, (*surveyed).receiving)
		if moving || s.entry.Surging() {
			p.calmAt = p.Now + tuning.StandbyCalm
		}
		if s.standby.snapshot != s.fn.Snapshot {
			s.standby.snapshot, p.calmAt = s.fn.Snapshot, max(p.calmAt, p.Now+tuning.ReleaseCalm)
		}
		if s.entry.Surging() {
			p.surgedAt = p.Now
		}
	}
	return moving || p.inSpike(all)
}

// inSpike says that demand has just surged, and is large for the site.
func (p *step) inSpike(all []*survey) bool {
	var wanted, room int
	for _, s := range all {
		wanted += max(0, s.want-1) // any trickle has one instance
	}
	for _, n := range p.Nodes {
		room += n.Heat.Room
	}
	return p.Now < p.surgedAt+tuning.Horizon && float64(wanted) > tuning.SpikeShare*float64(room)
}

// followStandbyCopies forgets those that have ended, and the orders that have lapsed.
func (s *survey) followStandbyCopies(stop bool) {
	maps.DeleteFunc(s.standby.copies, func(to destination, c *standbyCopy) bool {
		n := s.member(to.node)
		if n == nil || stop || c.Snapshot != s.fn.Snapshot {
			return true
		}
		if n.holding(to.tier) == standby.Filling {
			if !c.confirmed && to.tier == memory {
				s.standbyAt = s.Now // its node can now be a parent
			}
			c.confirmed = true
			return false
		}
		return c.confirmed || n.holding(to.tier) != standby.Lacks || s.Now > c.at+2*tuning.OrderLasts
	})
}

// fills says that the image is on its way into one of a node's tiers, or has been ordered there.
func (s *survey) fills(n *surveyed, t tier) bool {
	return n.holding(t) == standby.Filling || s.standby.copies[destination{n.Name, t}] != nil
}

// planned is what the planner takes a node to hold.
func (s *survey) planned(n *surveyed, t tier) standby.Holding {
	switch {
	case s.fills(n, t):
		return standby.Filling
	case !n.current, n.holding(t) == standby.Lacks && !s.mayTake(n, t):
		return standby.Declines
	}
	return n.holding(t)
}

func (s *survey) mayTake(n *surveyed, t tier) bool {
	if t == disk {
		return !s.fills(n, memory) && !n.receiving() && (n.Ceiling == nil || *n.Ceiling > 0)
	}
	return !s.fills(n, disk) && n.eligible() && n.Heat.FreeMemory >= s.fn.ImageBytes
}

// standbySites describes each tier of the site. Each sees what is done to the other's Holds.
func (p *step) standbySites(surveys []*survey) (sites [tiers]standby.Site) {
	sites[disk].Disk, sites[disk].Settled = true, p.Now < p.surgedAt+tuning.CacheCalm
	// A node whose memory ends before its standby limit would evict one image for each that it was sent, without end.
	inUse := make([]int64, len(p.Nodes)) // images that count against the limit, but not as free memory
	for _, s := range surveys {
		for _, n := range s.members {
			if n.Live > 0 && (n.Standby == standby.Idle || n.Standby == standby.Pressing) {
				inUse[n.index] += s.fn.ImageBytes
			}
		}
	}
	for i, n := range p.Nodes {
		inMemory := slices.Repeat([]standby.Holding{standby.Declines}, len(surveys))
		onDisk := slices.Clone(inMemory)
		for t, node := range [tiers]standby.Node{
			memory: {Limit: min(n.Report.StandbyBytes, n.Heat.FreeMemory+inUse[i]), Room: n.Heat.Room, Holds: inMemory, Other: onDisk},
			disk:   {Limit: n.Report.CacheBytes, Room: n.Heat.Room, Holds: onDisk, Other: inMemory},
		} {
			sites[t].Nodes = append(sites[t].Nodes, node)
		}
	}
	share := float64(len(p.Fleet.Nodes(p.Site))) / float64(p.Fleet.Size())
	for f, s := range surveys {
		weight, peak := p.weights[s.fn.Name], s.standby.peak.Update(p.Now, s.want)
		demand := standby.Demand(max(s.fn.Quota, weight.Quota), max(s.fn.Scheduled, weight.Scheduled), share, peak)
		bytes := [tiers]int64{memory: s.fn.ImageBytes, disk: s.fn.FileBytes}
		for t := range tiers {
			sites[t].Functions = append(sites[t].Functions, standby.Function{Bytes: bytes[t], Demand: demand, Quota: s.fn.Quota, Rank: weight.Rank})
			for _, n := range s.members {
				sites[t].Nodes[n.index].Holds[f] = s.planned(n, t)
			}
		}
	}
	return sites
}

// weighFunctions follows changes of the catalog. Nothing waits for them, so it does not look at every step.
func (p *step) weighFunctions() {
	if p.Now < p.weighAt {
		return
	}
	functions := make(map[string]standby.Declared, len(p.Deployed))
	for _, fn := range p.Deployed {
		functions[fn.Name] = standby.Declared{Priority: fn.Priority, Quota: fn.Quota, Scheduled: fn.Scheduled, Calls: fn.Calls}
	}
	p.weights, p.weighAt = standby.Weigh(functions), p.Now+tuning.IdlePeriod
}

// improveStandby orders the copies that can start now. Memory comes first, and never waits for a copy to a disk.
func (p *step) improveStandby(surveys []*survey, sites [tiers]standby.Site) {
	for _, s := range surveys {
		s.standby.wantsImport = false
	}
	notices := p.noticeCopies(surveys)
	noticed := 0
	for t := range tiers {
		for i, n := range sites[t].Nodes {
			noticed += btoi(slices.Contains(n.Holds, standby.Filling) && notices[i])
		}
		sites[t].Improve(func(c standby.Copy) bool {
			s, node := surveys[c.Function], p.Nodes[c.Node]
			if notices[c.Node] && noticed >= backgroundCopies(len(p.Nodes)) {
				return false
			}
			ordered := s.orderStandby(s.member(node.Name), t)
			if ordered == nil {
				return false
			}
			noticed += btoi(notices[c.Node])
			for _, f := range c.Displaces {
				ordered.Displaces = append(ordered.Displaces, surveys[f].fn.Name)
			}
			if other := sites[t].Nodes[c.Node].Other; other[c.Function] == standby.Lacks {
				other[c.Function] = standby.Declines // it will take the image from this copy
			}
			return true
		})
	}
}

// noticeCopies says, by node, whether its buyers would feel a standby copy.
func (p *step) noticeCopies(surveys []*survey) []bool {
	notices := make([]bool, len(p.Nodes))
	for _, s := range surveys {
		for _, n := range s.members {
			spare := n.Heat.IdleCPU >= tuning.SpareCPU && n.Heat.Link >= tuning.SpareLink
			notices[n.index] = notices[n.index] || n.Active() && !spare
		}
	}
	return notices
}

// orderStandby returns nil if no parent is free to send the image.
func (s *survey) orderStandby(n *surveyed, t tier) *standbyCopy {
	c := &standbyCopy{at: s.Now}
	children := s.standbyChildren(t)
	parents := s.best(tuning.Few, func(from *surveyed) bool { return s.feedsStandby(from, n) }, byChildren(children))
	if !n.complete() && !n.cached() {
		if len(parents) == 0 && !s.fillsStandby() {
			s.standby.wantsImport, parents = true, s.plan.StandbyImport
		}
		if len(parents) == 0 || children[parents[0]] >= tuning.StandbyChildren {
			return nil
		}
		c.parent = parents[0]
	}
	c.Fetch = plan.Fetch{Snapshot: s.fn.Snapshot, Feed: s.feedFrom(parents, n)}
	if s.standby.copies == nil {
		s.standby.copies = map[destination]*standbyCopy{}
	}
	s.standby.copies[destination{n.Name, t}] = c
	mode, need := event.ModeStandby, "the node's standby memory should hold the image"
	if t == disk {
		mode, need = event.ModeCached, "the node's disk cache should hold the image"
	}
	s.logPlacement(n.Name, mode, onlyFrom(cmp.Or(c.parent, n.Name)), &event.Why{Planner: s.Self, Need: need, Mode: "nothing waits for it"})
	return c
}

// standbyChildren counts the copies that each node sends into that tier, or a more urgent one.
func (s *survey) standbyChildren(t tier) map[string]int {
	children := map[string]int{}
	for to, c := range s.standby.copies {
		children[c.parent] += btoi(to.tier <= t)
	}
	return children
}

// feedsStandby says whether a node can be another's parent. One whose own copy has begun passes each chunk on as it comes.
func (s *survey) feedsStandby(from, to *surveyed) bool {
	if from.complete() || from.cached() {
		return from != to
	}
	// A copy that was cancelled may have left children, and must not begin again below them.
	for name, depth := from.Name, 0; name != to.Name && depth <= len(s.standby.copies); depth++ {
		c := s.standby.copies[destination{name, memory}]
		if c == nil {
			return from.passesOn()
		}
		name = c.parent
	}
	return false
}

func (n *surveyed) passesOn() bool { return n.current && n.Standby == standby.Filling }

func byChildren(children map[string]int) func(*surveyed) int {
	return func(n *surveyed) int { return 3*children[n.Name] + btoi(n.Ready > 0) + btoi(!n.complete()) }
}

// wholeHolders names the best few of the site's other nodes that could send all of the image.
func (s *survey) wholeHolders(to *surveyed) []string {
	return s.best(tuning.Few, func(n *surveyed) bool { return n != to && (n.complete() || n.cached()) }, byChildren(nil))
}

// feedFrom returns a feed for a node that has no peers.
func (s *survey) feedFrom(parents []string, n *surveyed) source.Feed {
	lineage := plan.Distinct(slices.Concat(parents, s.fn.Publishers), n.Name)
	return source.Feed{Stripes: slices.Repeat([][]string{lineage}, tuning.StandbyStripes), DiskFirst: n.cached()}
}

// onlyFrom stands for a feed in the log, without the sources that are there only in case.
func onlyFrom(node string) source.Feed { return source.Feed{Stripes: [][]string{{node}}} }

func (s *survey) fillsStandby() bool {
	return slices.ContainsFunc(s.members, func(n *surveyed) bool { return s.fills(n, memory) || s.fills(n, disk) })
}
