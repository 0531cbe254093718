package fleet

import (
	"slices"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// planStandbyImports names, for each site that wants a standby copy and has none, the
// nearest site that has the image, or has begun to get it, and is not yet sending it to too many.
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
		return from != nil && len(from.standbyParents()) > 0 && c.Map.distances[to.index][from.index] < tuning.CutOff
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
				return feeds(byIndex[near], s) && children[byIndex[near].name] < tuning.StandbyChildren && !c.importsThrough(byIndex[near].name, s.name)
			})
			if at < 0 {
				continue
			}
			from := byIndex[c.Map.nearest[s.index][at]].name
			c.standbyImports[s.name] = from
			children[from]++
		}
		s.plan.StandbyImport = byName[c.standbyImports[s.name]].standbyParents()
	}
}

func (s *counted) standbyParents() []string {
	if s.Copy == plan.Whole {
		return s.Holders
	}
	return s.Filling
}

// importsThrough reports whether a site is the other one, or takes its standby copy by way of it.
func (c *census) importsThrough(site, other string) bool {
	for site != other && site != "" {
		site = c.standbyImports[site]
	}
	return site == other
}
