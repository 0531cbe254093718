package site

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// A group is nodes that pull one snapshot from each other, and between them take it from
// their sources once. A spike's joiners are chosen over many steps, so a group goes on
// growing, and its stripes are dealt again, for the first quarter of a copy's time. A later
// node would take so much from the others' cores that they would all end together, late.
type group struct {
	snapshot string
	began    time.Duration
	members  []peer     // in the order of their joining
	lineages [][]string // by stripe: its sources in this site, then the last resorts
	// imports is nil unless the group brings the image into the site. Its sources, by
	// stripe, then follow the lead's latest word.
	imports       [][]string
	spares        []string
	starts        []int
	importStreams int // as many as are of use on the path
}

type peer struct {
	name    string
	slow    bool
	intake  float64
	feed    source.Feed // the latest that it has been given
	changed bool        // since its first
	// silentSince is 0 while it reports. A silent node's stripes go to the others, but it
	// stays their peer for silentPeerLasts. It may be fetching still, and if they did not
	// hear its claims the site would take those chunks in twice.
	silentSince time.Duration
}

const silentPeerLasts = 2 * time.Second

func newGroup(snapshot string, now time.Duration, joiners []joiner) *group {
	g := &group{snapshot: snapshot, began: now}
	g.add(joiners)
	return g
}

func (g *group) add(joiners []joiner) {
	for _, j := range joiners {
		g.members = append(g.members, peer{name: j.Name, slow: j.slow, intake: j.intake})
	}
}

// relays leaves out the slow nodes, which should only take, and the silent ones, unless there are no others.
func (g *group) relays() []string {
	var quick, slow, silent []string
	for _, p := range g.members {
		switch {
		case p.silentSince != 0:
			silent = append(silent, p.name)
		case p.slow:
			slow = append(slow, p.name)
		default:
			quick = append(quick, p.name)
		}
	}
	switch {
	case len(quick) > 0:
		return quick
	case len(slow) > 0:
		return slow
	}
	return silent
}

func (g *group) exporter(stripe int) string {
	relays := g.relays()
	return relays[stripe%len(relays)]
}

// deal returns the index of the node that brings in each stripe. Each node in turn takes
// stripes from whichever has most, so a newcomer moves as few as it can.
func deal(stripes, nodes int) []int {
	owners, counts := make([]int, stripes), []int{stripes}
	for node := 1; node < nodes; node++ {
		for counts = append(counts, 0); counts[node]+1 < slices.Max(counts); counts[node]++ {
			from := slices.Index(counts, slices.Max(counts))
			owners[slices.Index(owners, from)] = node
			counts[from]--
		}
	}
	return owners
}

// feeds returns each member's feed, with no lazy link.
func (g *group) feeds(siteOf func(string) string) map[string]source.Feed {
	relays, stripes := g.relays(), len(g.lineages)
	if g.imports == nil { // near sources cost little to dial again, so every node gets the same share
		stripes = len(relays) * max(1, stripes/len(relays))
	}
	lineages, owners := make([][]string, stripes), deal(stripes, len(relays))
	for stripe := range lineages {
		lineages[stripe] = g.lineages[stripe%len(g.lineages)]
		if g.imports != nil {
			lineages[stripe] = slices.Concat(g.imports[stripe], lineages[stripe])
		}
	}
	if g.imports != nil && len(relays) > 1 {
		// One connection between sites carries less than a node can take, and pairs of machines
		// differ widely. So each stripe is halved, and its second half has the second source.
		for _, first := range lineages[:stripes] {
			second := slices.Clone(first)
			if len(first) > 1 && siteOf(first[0]) == siteOf(first[1]) {
				second[0], second[1] = first[1], first[0]
			}
			lineages = append(lineages, second)
		}
		if owners = append(owners, owners...); len(relays) > stripes {
			owners = deal(len(lineages), len(relays))
		}
	}
	// Each doubling of the connections saves a round trip of slow start.
	for g.imports != nil && 2*len(lineages) <= min(g.importStreams, tuning.NodeImportStreams*len(relays), source.MaxStripes) {
		lineages, owners = append(lineages, lineages...), append(owners, owners...)
	}
	feeds := map[string]source.Feed{}
	for _, p := range g.members {
		feed := source.Feed{Stripes: make([][]string, len(lineages)), Starts: g.starts, Spares: g.spares, Intake: p.intake}
		for stripe, lineage := range lineages {
			if relays[owners[stripe]] == p.name {
				feed.Stripes[stripe] = plan.Distinct(lineage, p.name)
			}
		}
		for _, other := range g.members {
			if other.name != p.name {
				feed.Peers = append(feed.Peers, other.name)
			}
		}
		feeds[p.name] = feed
	}
	return feeds
}

// pruneGroups drops the nodes that have given up or long been silent, and the groups that are done.
func (s *survey) pruneGroups() {
	s.groups = slices.DeleteFunc(s.groups, func(g *group) bool {
		for i := range g.members {
			if p := &g.members[i]; s.member(p.name) != nil {
				p.silentSince = 0
			} else if p.silentSince == 0 {
				p.silentSince = s.Now
			}
		}
		g.members = slices.DeleteFunc(g.members, func(p peer) bool {
			if n := s.member(p.name); n != nil {
				return !n.receiving() && !n.complete()
			}
			return s.Now > p.silentSince+silentPeerLasts
		})
		return g.snapshot != s.fn.Snapshot || !slices.ContainsFunc(g.members, func(p peer) bool { return s.member(p.name) != nil && !s.hasImage(p) })
	})
}

func (s *survey) hasImage(p peer) bool {
	n := s.member(p.name)
	return n != nil && n.complete()
}

// growGroups adds joiners to the groups that are still open, and returns those that are left.
// One that imports stays open until a node is whole, as there is nobody else to take from.
func (s *survey) growGroups(joiners []joiner, peers int) []joiner {
	for _, g := range s.groups {
		if s.Now < g.began+s.copyTime/4 || g.imports != nil && !slices.ContainsFunc(g.members, s.hasImage) {
			room := min(len(joiners), peers+1-len(g.members))
			g.add(joiners[:room])
			joiners = joiners[room:]
		}
	}
	return joiners
}

// updateFeeds works out every receiving node's feed afresh. One that has changed is
// repeated in every order from then on, as any of them may be lost or overtaken.
func (s *survey) updateFeeds() {
	for _, g := range s.groups {
		if g.imports != nil && s.plan.Snapshot == g.snapshot && len(s.plan.Import) == len(g.lineages) {
			g.imports = make([][]string, len(g.lineages))
			for stripe := range g.imports {
				g.imports[stripe] = s.importSources(stripe)
			}
		}
		if s.plan.Snapshot == g.snapshot && len(s.plan.Spares) > 0 {
			g.spares = s.plan.Spares
		}
		if s.plan.Snapshot == g.snapshot && g.starts == nil {
			g.starts = s.plan.Starts
		}
		feeds, inWaves := g.feeds(s.Fleet.SiteOf), s.waveSize() < len(s.members)
		for i := range g.members {
			p := &g.members[i]
			n, feed := s.member(p.name), s.policy.Feed(feeds[p.name], s.fn.Publishers)
			if n == nil {
				continue
			}
			if n.Serving || s.unhurried(n) || inWaves { // its pace or the cores hold it back, and no parent
				feed.Intake, feed.Spares = 0, nil
			}
			if p.feed.Stripes != nil && !feed.SameParents(p.feed) {
				p.changed = true
				if o := s.ordered[p.name]; o != nil {
					o.fetch = &plan.Fetch{Snapshot: g.snapshot, Feed: o.fetch.Feed.Updated(feed), Timed: o.fetch.Timed}
					n.pending = o.fetch
				}
			}
			if p.feed = feed; p.changed && !n.complete() {
				n.follow = &plan.Fetch{Snapshot: g.snapshot, Feed: feed}
			}
		}
	}
}

// feedOf returns the feed of a node that is in a group.
func (s *survey) feedOf(node string) source.Feed {
	for _, g := range s.groups {
		if at := slices.IndexFunc(g.members, func(p peer) bool { return p.name == node }); at >= 0 {
			return g.members[at].feed
		}
	}
	return source.Feed{}
}
