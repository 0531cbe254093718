package plan

import (
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/event"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/tree"
)

const (
	// nodeRoundTrip is the round trip inside a site, with a relay's own delay.
	nodeRoundTrip = time.Millisecond
	// Every copy takes CPU from requests. Those that can wait go to a site's
	// nodes in waves, and not while copies slow requests by more than slowedBy.
	waves    = 4
	slowedBy = 1.1
	// doorsLast keeps the choice of doors steady, since the lead builds on it.
	doorsLast = time.Second
	// copyPaysAfter is roughly when forwarding one instance's worth of requests
	// has taken as much CPU as a copy of the image would.
	copyPaysAfter = 10 * time.Second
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
	if usable >= max(s.plan.Outlook.Floor, s.want) {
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
	receiving := len(s.where((*surveyed).receiving))
	unhurried := func() bool {
		slowed := s.calmService > 0 && float64(s.service) > slowedBy*float64(s.calmService)
		return !slowed && receiving < (len(s.members)+waves-1)/waves
	}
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
		case n.Serving && (receiving == 0 || unhurried()):
			return "the node runs an older snapshot"
		case n.Serving:
			return ""
		case s.pins != nil && !s.policy.Automatic:
			return ""
		case s.hold.Mode != "" && holders < s.plan.Outlook.Floor:
			return "a scale request with a mode is spread as widely as it can be"
		case covered < float64(s.prepare-s.pinnedTotal()) && s.counted(n) > 0:
			return fmt.Sprintf("the site should be ready for %d instances, and has room for %.0f", s.prepare, covered)
		case unhurried() && covered*s.policy.Fill < float64(s.prepare-s.pinnedTotal()) && s.policy.Automatic && s.counted(n) > 0:
			return "the site's holders would have little room left for local forks"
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

// streams counts what each node is sending, or has been told to.
func (s *survey) streams() map[string]int {
	streams := map[string]int{}
	for _, n := range s.members {
		if n.pending != nil {
			for _, lineage := range n.pending.Feed.Stripes {
				streams[lineage[0]]++
			}
		} else if n.Copy == Arriving {
			for _, parent := range n.Parents {
				streams[parent]++
			}
		}
	}
	for _, n := range s.members {
		if n.heat.Streams > streams[n.name] && s.now-n.heatAt < siteSlack {
			streams[n.name] = n.heat.Streams // it feeds other sites too
		}
	}
	return streams
}

// attach gives each joiner its parents and its mode.
func (s *survey) attach(joiners []joiner, sources []*surveyed) {
	request := tree.Request{
		Stripes: s.policy.Stripes, Transfer: s.fn.transfer(),
		RoundTrip: func(string, string) time.Duration { return nodeRoundTrip },
	}
	if len(sources) == 0 {
		request.Stripes = len(s.plan.Import)
	}
	streams := s.streams()
	for _, n := range sources {
		request.Sources = append(request.Sources, tree.Member{
			Name: n.name, Streams: streams[n.name], Busy: n.fast() && n.Ready > 0, Cores: n.heat.Cores, Whole: n.complete(),
		})
	}
	for _, j := range joiners {
		request.Joiners = append(request.Joiners, tree.Member{Name: j.name, Cores: j.heat.Cores})
	}
	// A tree leaves one image's worth of uplink over. Keep it on the first
	// joiners, since the lead sends other sites to them.
	for i := range request.Stripes {
		request.Joiners[i%min(few, len(joiners))].Streams++
	}
	grown := s.policy.Nodes(request)

	holders := s.where((*surveyed).complete)
	lastResort := slices.Concat(s.best(2, (*surveyed).complete, func(n *surveyed) int { return streams[n.name] }), s.fn.Publishers)
	links := map[string]int{}
	for _, j := range joiners {
		var feed source.Feed
		why := &event.Why{Planner: s.self, Need: j.need, Candidates: j.ratings}
		for stripe := range grown {
			lineage := grown.Lineage(stripe, j.name)
			if at := slices.Index(lineage, tree.Outside); at >= 0 {
				lineage = slices.Replace(lineage, at, at+1, s.importSources(stripe)...)
			}
			feed.Stripes = append(feed.Stripes, distinct(append(lineage, lastResort...), j.name))
		}
		for _, name := range slices.Concat(feed.Stripes...) {
			if s.fleet.siteOf[name] != s.fleet.siteOf[j.name] && !slices.Contains(feed.Far, name) {
				feed.Far = append(feed.Far, name)
			}
		}
		feed.Lazy, why.Mode = s.lazyParents(j.surveyed, holders, feed.Stripes[0], links)
		feed.Eager = s.hold.Mode == "lazy" || s.policy.EagerLazy
		if s.policy.Amend != nil {
			feed = s.policy.Amend(j.name, feed, s.fn.Publishers)
		}
		j.pending = &Fetch{s.fn.Snapshot, feed}
		s.ordered[j.name] = &ordered{j.pending, s.now}
		s.logPlacement(j.name, feed, why)
	}
}

// importSources leaves out any of the site's own nodes that have since said
// that they have no copy.
func (s *survey) importSources(stripe int) []string {
	return slices.DeleteFunc(slices.Clone(s.plan.Import[stripe]), func(node string) bool {
		return slices.ContainsFunc(s.members, func(n *surveyed) bool { return n.name == node })
	})
}

// lazyParents returns whom the node should ask for a lazy link, if anyone.
func (s *survey) lazyParents(n *surveyed, holders []*surveyed, lineage []string, links map[string]int) ([]string, string) {
	var near []string
	for _, r := range heat.Rank(s.candidates(holders, links), s.policy.Parent, s.random) {
		if s.nodes[r.Node].heat.FreeSlots > links[r.Node] && len(near) < few {
			near = append(near, r.Node)
		}
	}
	lazy, why := s.policy.Mode(ModeFacts{
		Asked: s.hold.Mode, Serving: n.Serving,
		NearParent: len(holders) > 0, FreeSlots: len(near) > 0 && n.heat.FreeSlots > 0,
	})
	if !lazy {
		return nil, why
	}
	parents := distinct(append(near, lineage...), n.name)
	if len(near) > 0 && s.hold.Mode == "" {
		parents = near
	}
	if len(parents) > 0 {
		links[parents[0]]++
	}
	return parents, why
}

func (s *survey) logPlacement(node string, feed source.Feed, why *event.Why) {
	e := event.Event{Kind: event.Placed, Function: s.fn.Name, Snapshot: s.fn.Snapshot, Node: node, Mode: "full", Why: why}
	for _, lineage := range feed.Stripes {
		why.Parents = append(why.Parents, lineage[0])
	}
	if len(feed.Lazy) > 0 {
		e.Mode, e.Parent, why.LazyParent = "lazy", feed.Lazy[0], feed.Lazy[0]
	} else if len(why.Parents) > 0 {
		e.Parent = why.Parents[0]
	}
	s.log(e)
}

// distinct returns the names in order, without repeats and without self. A node
// with no one else to ask is left with itself, and its own disk.
func distinct(names []string, self string) []string {
	var kept []string
	for _, name := range names {
		if name != self && !slices.Contains(kept, name) {
			kept = append(kept, name)
		}
	}
	if len(kept) == 0 {
		return []string{self}
	}
	return kept
}
