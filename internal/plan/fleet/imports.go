package fleet

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/tree"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// importing is a site's first copy of a snapshot, on its way.
type importing struct {
	at      time.Duration
	starts  []int      // see source.Feed
	parents []string   // sites, for each stripe
	sources [][]string // nodes, for each stripe
}

// A lastCopy is a node that had a site's image, or was getting it. When a site
// seems to lose its copy, that node may only be stalled, or the report may be from
// a stand-in planner that has not heard of it. So for tuning.LastCopyFor it is the
// first source of any new import. If it is dead, that costs one failed dial.
type lastCopy struct {
	node string
	at   time.Duration
}

// importFor returns each stripe's sources, as a site's planner is told them.
func (c *census) importFor(site string, in *importing) [][]string {
	last, known := c.lastCopies[site]
	if !known || c.Now > last.at+tuning.LastCopyFor {
		return in.sources
	}
	sources := make([][]string, len(in.sources))
	for stripe := range sources {
		sources[stripe] = append([]string{last.node}, in.sources[stripe]...)
	}
	return sources
}

// planImports brings the image once into each site that needs it.
func (c *census) planImports(hold plan.Hold) {
	byName := make(map[string]*counted, len(c.counted))
	for _, s := range c.counted {
		if s.Snapshot == c.fn.Snapshot {
			byName[s.name] = s
			if len(s.Holders) > 0 {
				c.lastCopies[s.name] = lastCopy{s.Holders[0], c.Now}
			} else if len(s.Arriving) > 0 {
				c.lastCopies[s.name] = lastCopy{s.Arriving[0], c.Now}
			}
		}
	}
	streams := map[string]int{}
	for site, in := range c.imports {
		if s := byName[site]; s == nil || s.Copy == plan.Whole || s.Copy == plan.None && c.Now > in.at+tuning.OrderLasts {
			delete(c.imports, site)
			continue
		}
		for _, parent := range in.parents {
			streams[parent]++
		}
	}
	stripes, peers := c.policy.Shape()
	request := tree.Request{Stripes: stripes, Transfer: c.fn.Transfer(), RoundTrip: func(from, to string) time.Duration {
		return c.Map.distances[byName[from].index][byName[to].index]
	}}
	for _, s := range c.counted {
		switch {
		case byName[s.name] == nil:
		case s.Copy != plan.None || c.imports[s.name] != nil:
			request.Sources = append(request.Sources, tree.Member{Name: s.name, Streams: streams[s.name]})
		case c.needsCopy(s):
			request.Joiners = append(request.Joiners, tree.Member{Name: s.name})
		}
	}
	request.Joiners = c.bridge(request, byName)
	if len(request.Joiners) > 0 {
		c.record(c.policy.Grow(request), byName, streams, hold)
	}
	if peers > 0 {
		c.spreadExports(byName)
		c.planSpares(byName)
	}
	for _, s := range c.counted {
		in := c.imports[s.name]
		if in == nil {
			if len(s.Holders) > 0 {
				s.plan.Starts = []int{c.startOf(s, 0)}
			}
			continue
		}
		s.plan.Import, s.plan.Starts = c.importFor(s.name, in), in.starts
		for stripe, parent := range in.parents {
			if door, from := in.sources[stripe][0], byName[parent]; from != nil && c.Now < in.at+tuning.OrderLasts && !slices.Contains(from.plan.Doors, door) {
				from.plan.Doors = append(from.plan.Doors, door)
			}
		}
	}
}

// spreadExports moves the streams of imports to the nodes that have joined their parent
// sites since. An import is often planned when that site has only its holder, or a joiner or two.
func (c *census) spreadExports(byName map[string]*counted) {
	load := map[string]int{}
	each := func(visit func(in *importing, stripe, rank int)) {
		for _, s := range c.counted {
			in := c.imports[s.name]
			for stripe := 0; in != nil && stripe < len(in.sources); stripe++ {
				for rank, node := range in.sources[stripe][:min(2, len(in.sources[stripe]))] {
					if c.Fleet.SiteOf(node) == in.parents[stripe] {
						visit(in, stripe, rank)
					}
				}
			}
		}
	}
	each(func(in *importing, stripe, rank int) { load[in.sources[stripe][rank]]++ })
	each(func(in *importing, stripe, rank int) {
		from, sources := byName[in.parents[stripe]], in.sources[stripe]
		if from == nil {
			return
		}
		others := slices.DeleteFunc(slices.Clone(from.Arriving), func(node string) bool { return slices.Contains(sources[:min(2, len(sources))], node) })
		if len(others) == 0 {
			return
		}
		old, idlest := sources[rank], slices.MinFunc(others, func(a, b string) int { return cmp.Compare(load[a], load[b]) })
		// A move starts a connection afresh, so a small difference is not worth one.
		if load[old] > load[idlest]+2 || slices.Contains(from.Holders, old) && len(from.Arriving) > len(from.Holders) {
			load[old]--
			load[idlest]++
			// The old source stays as a fallback, and so serves until the new one delivers.
			next := 1
			if len(sources) > 1 && c.Fleet.SiteOf(sources[1]) == from.name {
				next = 2
			}
			moved := slices.Insert(slices.Clone(sources), next, old)
			moved[rank] = idlest
			in.sources = slices.Clone(in.sources) // a plan that has been sent shares it
			in.sources[stripe] = plan.Distinct(moved, "")
		}
	})
}

// bridge replaces each joiner that reaches no source by the nearest site that
// reaches both. That site is a source in the next step.
func (c *census) bridge(request tree.Request, byName map[string]*counted) (joiners []tree.Member) {
	fed := func(site string) bool {
		return slices.ContainsFunc(request.Sources, func(from tree.Member) bool { return request.RoundTrip(from.Name, site) < tuning.CutOff })
	}
	for _, j := range request.Joiners {
		if index := byName[j.Name].index; !fed(j.Name) {
			if at := slices.IndexFunc(c.Map.nearest[index], func(near int) bool {
				s := byName[c.Sites[near].Name]
				return s != nil && len(s.Doors) > 0 && c.Map.distances[index][near] < tuning.CutOff && fed(s.name)
			}); at >= 0 {
				j.Name = c.Sites[c.Map.nearest[index][at]].Name
			}
		}
		if !slices.Contains(joiners, j) {
			joiners = append(joiners, j)
		}
	}
	return joiners
}

func (c *census) needsCopy(s *counted) bool {
	if len(s.Doors) == 0 {
		return false
	}
	return c.fn.EverySite || s.staged > 0 || s.plan.Outlook.Floor > 0 || s.Outdated ||
		c.policy.Automatic() && (s.load >= tuning.ImportThreshold || s.plan.Prepare > 2*tuning.ImportThreshold || s.Sustained && s.Rights > 0)
}

// record turns a tree of sites into lists of nodes.
func (c *census) record(grown tree.Tree, byName map[string]*counted, streams map[string]int, hold plan.Hold) {
	for stripe, edges := range grown {
		for _, edge := range edges {
			in := c.imports[edge.Child]
			if in == nil {
				in = &importing{at: c.Now}
				c.imports[edge.Child] = in
			}
			var sources []string
			for i, site := range grown.Lineage(stripe, edge.Child) {
				if site == tree.Outside {
					continue // no site that reports has it; try the publishers
				}
				exporters := c.exporters(byName[site], hold)
				sources = append(sources, exporters[streams[site]%len(exporters)])
				if i == 0 {
					streams[site]++
					sources = append(sources, exporters[streams[site]%len(exporters)])
				}
			}
			in.parents, in.starts = append(in.parents, edge.Parent), append(in.starts, c.startOf(byName[edge.Parent], stripe))
			in.sources = append(in.sources, plan.Distinct(append(sources, c.fn.Publishers...), ""))
		}
	}
}

// exporters names the nodes that send a site's image on.
func (c *census) exporters(s *counted, hold plan.Hold) []string {
	doors := s.Doors
	joining := 0.0
	if short := float64(max(s.plan.Prepare, s.plan.Outlook.Floor)) - s.Covered; short > 0 {
		nodeRoom := float64(s.Room) / float64(max(1, c.Sites[s.index].Report.Nodes))
		joining = math.Ceil(short / max(1, nodeRoom))
	}
	if len(hold.Nodes) > 0 && s.plan.Outlook.Floor > 0 && s.plan.Unpinned == 0 {
		// No node but those named may be given the image.
		doors = slices.DeleteFunc(slices.Clone(hold.Nodes), func(node string) bool { return c.Fleet.SiteOf(node) != s.name })
		joining = tuning.Few
	}
	if s.Copy == plan.None {
		joining = max(joining, 1)
	}
	exporters := c.policy.Exporters(s.Holders, s.Arriving, doors, int(joining))
	if len(exporters) == 0 {
		exporters = s.Holders
	}
	if len(exporters) == 0 {
		exporters = c.fn.Publishers
	}
	return exporters[:min(tuning.Stripes, len(exporters))]
}
