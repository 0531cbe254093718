package plan

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/event"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/tree"
)

// nodeRoundTrip is the round trip inside a site, with a relay's own delay.
const nodeRoundTrip = time.Millisecond

// attach gives each joiner its parents and its mode.
func (s *survey) attach(joiners []joiner, sources []*surveyed) {
	request := tree.Request{
		Stripes: s.policy.Stripes, Transfer: s.fn.transfer(), Machines: true,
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
		feed.Eager = s.hold.Mode == event.ModeLazy || s.policy.EagerLazy
		if s.policy.Amend != nil {
			feed = s.policy.Amend(j.name, feed, s.fn.Publishers)
		}
		j.pending = &Fetch{s.fn.Snapshot, feed}
		s.ordered[j.name] = &ordered{j.pending, s.now}
		s.logPlacement(j.name, event.ModeFull, feed, why)
	}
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

// logPlacement takes the mode of a feed that has no lazy parent.
func (s *survey) logPlacement(node, mode string, feed source.Feed, why *event.Why) {
	e := event.Event{Kind: event.Placed, Function: s.fn.Name, Snapshot: s.fn.Snapshot, Node: node, Mode: mode, Why: why}
	for _, lineage := range feed.Stripes {
		why.Parents = append(why.Parents, lineage[0])
	}
	if len(feed.Lazy) > 0 {
		e.Mode, e.Parent, why.LazyParent = event.ModeLazy, feed.Lazy[0], feed.Lazy[0]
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
