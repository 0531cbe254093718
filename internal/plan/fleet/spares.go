package fleet

import (
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/forktree/forktree/internal/plan/tuning"
)

// planSpares names nodes of other sites that a site's copies may turn to if they fall behind. A list changes little while
// its site receives, since each change is sent to all its joiners. Sites begin at different places, which spreads the load.
func (c *census) planSpares(byName map[string]*counted) {
	var senders []*counted
	for _, s := range c.counted {
		if byName[s.name] != nil && len(s.Arriving)+len(s.Holders) > 0 {
			senders = append(senders, s)
		}
	}
	// A holder's link is taken once its own site has joiners.
	taken := func(node string) bool {
		from := byName[c.Fleet.SiteOf(node)]
		return from != nil && len(from.Arriving) >= len(from.Holders) && slices.Contains(from.Holders, node)
	}
	lists := map[string][]string{}
	for _, s := range senders {
		if len(s.Arriving) == 0 || len(senders) == 1 {
			continue
		}
		list, each := slices.DeleteFunc(slices.Clone(c.spares[s.name]), taken), (tuning.Spares+len(senders)-2)/(len(senders)-1)
		first := int(crc32.ChecksumIEEE([]byte(s.name)) % uint32(len(senders)))
		for i := 0; i < len(senders) && len(list) < tuning.Spares; i++ {
			from := senders[(first+i)%len(senders)]
			if from == s || c.Map.distances[s.index][from.index] >= tuning.CutOff {
				continue
			}
			nodes := from.Arriving
			if len(nodes) == 0 {
				nodes = from.Holders
			}
			named := len(slices.DeleteFunc(slices.Clone(list), func(node string) bool { return c.Fleet.SiteOf(node) != from.name }))
			for _, node := range nodes {
				if named < each && len(list) < tuning.Spares && !slices.Contains(list, node) {
					list, named = append(list, node), named+1
				}
			}
		}
		lists[s.name], s.plan.Spares = list, list
	}
	c.spares = lists
}

// startOf is where a site's nodes begin a stripe. One that imports follows its parent, and the others lie far apart.
func (c *census) startOf(s *counted, stripe int) int {
	if s == nil {
		return 0
	}
	if in := c.imports[s.name]; in != nil && stripe < len(in.starts) {
		return in.starts[stripe]
	}
	if _, known := c.starts[s.name]; !known {
		c.starts[s.name] = int(bits.Reverse8(uint8(len(c.starts))))
	}
	return c.starts[s.name]
}
