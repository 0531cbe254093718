package plan

import (
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/tree"
)

// importThreshold is the load, in busy instances, that earns a site a copy at once.
const importThreshold = 1

// importing is a site's first copy of a snapshot, on its way.
type importing struct {
	at      time.Duration
	parents []string   // sites, for each stripe
	sources [][]string // nodes, for each stripe
}

// A lastCopy is a node that had a site's image, or was getting it. When a site
// seems to lose its copy, that node may only be stalled, or the report may be from
// a stand-in planner that has not heard of it. So for lastCopyFor it is the
// first source of any new import. If it is dead, that costs one failed dial.
type lastCopy struct {
	node string
	at   time.Duration
}

const lastCopyFor = 2 * time.Second

// importFor returns each stripe's sources, as a site's planner is told them.
func (c *census) importFor(site string, in *importing) [][]string {
	last, known := c.lastCopies[site]
	if !known || c.now > last.at+lastCopyFor {
		return in.sources
	}
	sources := make([][]string, len(in.sources))
	for stripe := range sources {
		sources[stripe] = append([]string{last.node}, in.sources[stripe]...)
	}
	return sources
}

// planImports brings the image once into each site that needs it.
func (c *census) planImports(hold Hold) {
	byName := make(map[string]*counted, len(c.counted))
	for _, s := range c.counted {
		if s.Snapshot == c.fn.Snapshot {
			byName[s.name] = s
			if len(s.Holders) > 0 {
				c.lastCopies[s.name] = lastCopy{s.Holders[0], c.now}
			} else if len(s.Arriving) > 0 {
				c.lastCopies[s.name] = lastCopy{s.Arriving[0], c.now}
			}
		}
	}
	streams := map[string]int{}
	for site, in := range c.imports {
		if s := byName[site]; s == nil || s.Copy == Whole || s.Copy == None && c.now > in.at+orderLasts {
			delete(c.imports, site)
			continue
		}
		for _, parent := range in.parents {
			streams[parent]++
		}
	}
	request := tree.Request{Stripes: c.policy.Stripes, Transfer: c.fn.transfer(), RoundTrip: func(from, to string) time.Duration {
		return c.distances[byName[from].index][byName[to].index]
	}}
	for _, s := range c.counted {
		switch {
		case byName[s.name] == nil:
		case s.Copy != None || c.imports[s.name] != nil:
			request.Sources = append(request.Sources, tree.Member{Name: s.name, Streams: streams[s.name]})
		case c.needsCopy(s):
			request.Joiners = append(request.Joiners, tree.Member{Name: s.name})
		}
	}
	request.Joiners = c.bridge(request, byName)
	if len(request.Joiners) > 0 {
		c.record(c.policy.Sites(request), byName, streams, hold)
	}
	for _, s := range c.counted {
		in := c.imports[s.name]
		if in == nil {
			continue
		}
		s.plan.Import = c.importFor(s.name, in)
		for stripe, parent := range in.parents {
			if door, from := in.sources[stripe][0], byName[parent]; from != nil && c.now < in.at+orderLasts && !slices.Contains(from.plan.Doors, door) {
				from.plan.Doors = append(from.plan.Doors, door)
			}
		}
	}
}

// bridge replaces each joiner that reaches no source by the nearest site that
// reaches both. That site is a source in the next step.
func (c *census) bridge(request tree.Request, byName map[string]*counted) (joiners []tree.Member) {
	fed := func(site string) bool {
		return slices.ContainsFunc(request.Sources, func(from tree.Member) bool { return request.RoundTrip(from.Name, site) < cutOff })
	}
	for _, j := range request.Joiners {
		if index := byName[j.Name].index; !fed(j.Name) {
			if at := slices.IndexFunc(c.nearest[index], func(near int) bool {
				s := byName[c.sites[near].site]
				return s != nil && len(s.Doors) > 0 && c.distances[index][near] < cutOff && fed(s.name)
			}); at >= 0 {
				j.Name = c.sites[c.nearest[index][at]].site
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
		c.policy.Automatic && (s.load >= importThreshold || s.plan.Prepare > 2*importThreshold || s.Sustained && s.Rights > 0)
}

// record turns a tree of sites into lists of nodes.
func (c *census) record(grown tree.Tree, byName map[string]*counted, streams map[string]int, hold Hold) {
	for stripe, edges := range grown {
		for _, edge := range edges {
			in := c.imports[edge.Child]
			if in == nil {
				in = &importing{at: c.now}
				c.imports[edge.Child] = in
			}
			var sources []string
			for i, site := range grown.Lineage(stripe, edge.Child) {
				if site == tree.Outside {
					continue // no site that reports has it; try the publishers
				}
				outlets := c.outlets(byName[site], hold)
				sources = append(sources, outlets[streams[site]%len(outlets)])
				if i == 0 {
					streams[site]++
					sources = append(sources, outlets[streams[site]%len(outlets)])
				}
			}
			in.parents = append(in.parents, edge.Parent)
			in.sources = append(in.sources, distinct(append(sources, c.fn.Publishers...), ""))
		}
	}
}

// outlets names the nodes that send a site's image on. While the site is itself
// growing, its holders' uplinks are taken, and the nodes they feed have room.
func (c *census) outlets(s *counted, hold Hold) []string {
	doors := s.Doors
	joining := 0.0
	if short := float64(max(s.plan.Prepare, s.plan.Outlook.Floor)) - s.Covered; short > 0 {
		nodeRoom := float64(s.Room) / float64(max(1, c.sites[s.index].report.Nodes))
		joining = math.Ceil(short / max(1, nodeRoom))
	}
	if len(hold.Nodes) > 0 && s.plan.Outlook.Floor > 0 {
		// No node but those named may be given the image.
		doors = slices.DeleteFunc(slices.Clone(hold.Nodes), func(node string) bool { return c.fleet.siteOf[node] != s.name })
		joining = few
	}
	if s.Copy == None {
		joining = max(joining, 1)
	}
	outlets := slices.Concat(s.Arriving, doors[:min(len(doors), int(joining))])
	if c.policy.Outlets != nil {
		outlets = c.policy.Outlets(s.Holders, s.Arriving, doors)
	}
	if len(outlets) == 0 {
		outlets = s.Holders
	}
	if len(outlets) == 0 {
		outlets = c.fn.Publishers
	}
	return outlets[:min(few, len(outlets))]
}
