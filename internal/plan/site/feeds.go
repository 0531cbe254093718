package site

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/tree"
	"github.com/forktree/forktree/internal/plan/tuning"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// attach puts the joiners in groups, and gives each its feed and its mode.
func (s *survey) attach(joiners []joiner, sources []*surveyed) {
	_, peers := s.policy.Shape()
	if rest := s.growGroups(joiners, peers); len(rest) > 0 {
		s.formGroups(rest, sources)
	}
	s.updateFeeds()
	holders, links := s.where((*surveyed).complete), map[string]int{}
	for _, j := range joiners {
		feed := s.feedOf(j.Name)
		why := &event.Why{Planner: s.Self, Need: j.need, Candidates: j.ratings}
		var mode plan.Mode
		feed.Lazy, mode = s.lazyParents(j.surveyed, holders, feed, links)
		feed.Eager, feed.Remote, why.Mode = mode.Eager, s.hold.Mode != "", mode.Why
		timed := len(holders) > 0 && !j.Serving && !j.cached() && s.job.Sources <= s.copyTime && !s.unhurried(j.surveyed)
		j.pending = &plan.Fetch{Snapshot: s.fn.Snapshot, Feed: feed, Timed: timed}
		s.ordered[j.Name] = &ordered{j.pending, s.Now}
		s.logPlacement(j.Name, event.ModeFull, feed, why)
	}
}

// formGroups makes as few new groups as the limit on a node's peers allows, of about one size,
// and finds them sources. In the trees a group stands as one member, named after its first
// node: it takes in one image, and its nodes have one image's worth of uplink left over.
func (s *survey) formGroups(joiners []joiner, sources []*surveyed) {
	stripes, peers := s.policy.Shape()
	request := tree.Request{
		Stripes: stripes, Transfer: s.copyTime, Machines: true,
		RoundTrip: func(string, string) time.Duration { return tuning.NodeRoundTrip },
	}
	if len(sources) == 0 {
		request.Stripes = len(s.plan.Import)
	}
	streams := s.streams()
	for _, n := range sources {
		from := tree.Member{Name: n.Name, Streams: streams[n.Name], Busy: n.fast() && n.Ready > 0, Send: s.policy.SendTime(n.Heat, s.job, !n.complete())}
		if !n.complete() {
			from.WholeIn = s.predict(n).Serves
		}
		request.Sources = append(request.Sources, from)
	}
	named, older := map[string]*group{}, len(s.groups)
	for left := (len(joiners) + peers) / (peers + 1); left > 0; left-- {
		size, first := (len(joiners)+left-1)/left, joiners[0]
		named[first.Name], joiners = newGroup(s.fn.Snapshot, s.Now, joiners[:size]), joiners[size:]
		s.groups = append(s.groups, named[first.Name])
		request.Joiners = append(request.Joiners, tree.Member{Name: first.Name, Send: s.policy.SendTime(first.Heat, s.job, true)})
	}
	// A tree leaves one image's worth of uplink over. Keep it on the first
	// joiners, since the lead sends other sites to them.
	for i := range request.Stripes {
		request.Joiners[i%min(max(1, tuning.Few/len(s.groups[older].members)), len(named))].Streams++
	}
	grown := s.policy.Grow(request)

	lastResort := slices.Concat(s.best(2, (*surveyed).complete, func(n *surveyed) int { return streams[n.Name] }), s.fn.Publishers)
	for _, g := range s.groups[older:] {
		if g.lineages = make([][]string, len(grown)); len(sources) == 0 && len(named) == 1 {
			g.imports = make([][]string, len(grown))
			pathHolds := s.job.Typical.Link * s.importRoundTrip().Seconds()
			g.importStreams = min(int(pathHolds/tuning.ImportStreamBytes), int(s.job.Bytes/tuning.LeastStreamBytes))
		}
		for stripe := range grown {
			for _, name := range grown.Lineage(stripe, g.members[0].name) {
				if above := named[name]; above != nil {
					g.lineages[stripe] = append(g.lineages[stripe], above.exporter(stripe))
				} else if name != tree.Outside {
					g.lineages[stripe] = append(g.lineages[stripe], name)
				} else if g.imports == nil {
					g.lineages[stripe] = append(g.lineages[stripe], s.importSources(stripe)...)
				}
			}
			g.lineages[stripe] = append(g.lineages[stripe], lastResort...)
		}
	}
}

// streams counts what each node is sending, or has been told to.
func (s *survey) streams() map[string]int {
	streams := map[string]int{}
	for _, n := range s.members {
		if n.pending != nil {
			for _, parent := range slices.Concat(n.pending.Feed.Parents(), n.pending.Feed.Peers) {
				streams[parent]++
			}
		} else if n.Copy == plan.Arriving {
			for _, parent := range n.Parents {
				streams[parent]++
			}
		}
	}
	for _, n := range s.members {
		if n.Heat.Streams > streams[n.Name] && s.Now-n.HeatAt < tuning.SiteSlack {
			streams[n.Name] = n.Heat.Streams // it feeds other sites too
		}
	}
	return streams
}

// importSources leaves out any of the site's own nodes that have since said
// that they have no copy.
func (s *survey) importSources(stripe int) []string {
	return slices.DeleteFunc(slices.Clone(s.plan.Import[stripe]), func(node string) bool {
		return slices.ContainsFunc(s.members, func(n *surveyed) bool { return n.Name == node })
	})
}

// lazyParents returns whom the node should ask for a lazy link, if anyone.
func (s *survey) lazyParents(n *surveyed, holders []*surveyed, feed source.Feed, links map[string]int) ([]string, plan.Mode) {
	var near []string
	for _, h := range s.byFaultTime(holders, links) {
		if s.freeSlots(h) > links[h.Name] && len(near) < tuning.Few {
			near = append(near, h.Name)
		}
	}
	mode := s.policy.Mode(plan.ModeFacts{
		Asked: s.hold.Mode, Serving: n.Serving, Unhurried: s.unhurried(n),
		NearParent: len(holders) > 0, FreeSlots: (len(near) > 0 || len(holders) == 0) && s.freeSlots(n) > 0,
	})
	if !mode.Lazy {
		return nil, mode
	}
	parents := plan.Distinct(slices.Concat(near, feed.Parents(), slices.Concat(feed.Stripes...), feed.Peers), n.Name)
	parents = parents[:min(len(parents), 2*tuning.Few)]
	if len(near) > 0 && s.hold.Mode == "" {
		parents = near
	}
	if len(parents) > 0 {
		links[parents[0]]++
	}
	return parents, mode
}

// logPlacement takes the mode of a feed that has no lazy parent.
func (s *survey) logPlacement(node, mode string, feed source.Feed, why *event.Why) {
	e := event.Event{Kind: event.Placed, Function: s.fn.Name, Snapshot: s.fn.Snapshot, Node: node, Mode: mode, Why: why, Predicted: s.placed[node].predicted}
	why.Parents = feed.Parents()
	if len(feed.Lazy) > 0 {
		e.Mode, e.Parent, why.LazyParent = event.ModeLazy, feed.Lazy[0], feed.Lazy[0]
	} else if len(why.Parents) > 0 {
		e.Parent = why.Parents[0]
	}
	s.log(e)
}
