package fleet

import (
	"slices"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// planStandbyImports names, for each site that wants a standby copy and has none, the
// nearest site that has the whole image and is not yet sending it to too many.
func (c *census) planStandbyImports() {
	byIndex := make([]*counted, len(c.Sites))
	byName := make(map[string]*counted, len(c.counted))
	for _, s := range c.counted {
		if s.Snapshot == c.fn.Snapshot {
			byIndex[s.index], byName[s.name] = s, s
		}
	}
	wants := func(s *counted) bool { return s != nil && s.WantsStandby && s.Copy == plan.None }
	feeds := func(from, to *counted) bool {
		return from != nil && from.Copy == plan.Whole && c.Map.distances[to.index][from.index] < tuning.CutOff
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
			at := slices.IndexFunc(c.Map.nearest[s.index], func(near int) bool {
				return feeds(byIndex[near], s) && children[byIndex[near].name] < tuning.StandbyChildren
			})
			if at < 0 {
				continue
			}
			from := byIndex[c.Map.nearest[s.index][at]].name
			c.standbyImports[s.name] = from
			children[from]++
		}
		s.plan.StandbyImport = byName[c.standbyImports[s.name]].Holders
	}
}
