package plan

import "slices"

// planStandbyImports names, for each site that wants a standby copy and has none, the
// nearest site that has the whole image and is not yet sending it to too many.
func (c *census) planStandbyImports() {
	byIndex := make([]*counted, len(c.sites))
	byName := make(map[string]*counted, len(c.counted))
	for _, s := range c.counted {
		if s.Snapshot == c.fn.Snapshot {
			byIndex[s.index], byName[s.name] = s, s
		}
	}
	wants := func(s *counted) bool { return s != nil && s.WantsStandby && s.Copy == None }
	feeds := func(from, to *counted) bool {
		return from != nil && from.Copy == Whole && c.distances[to.index][from.index] < cutOff
	}
	children := map[string]int{}
	for site, from := range c.standbyImports {
		if wants(byName[site]) && feeds(byName[from], byName[site]) {
			children[from]++
		} else {
			delete(c.standbyImports, site)
		}
	}
	for _, s := range c.counted {
		if !wants(byName[s.name]) {
			continue
		}
		if _, assigned := c.standbyImports[s.name]; !assigned {
			at := slices.IndexFunc(c.nearest[s.index], func(near int) bool {
				return feeds(byIndex[near], s) && children[byIndex[near].name] < standbyChildren
			})
			if at < 0 {
				continue
			}
			from := byIndex[c.nearest[s.index][at]].name
			c.standbyImports[s.name] = from
			children[from]++
		}
		s.plan.StandbyImport = byName[c.standbyImports[s.name]].Holders
	}
}
