package rehearsal

import (
	"fmt"
	"maps"
	"slices"

	"github.com/forktree/forktree/internal/telemetry/plot"
)

// adviseOnLostSite goes by each function's highest demand, and by how long a request held an instance when most were answered.
func (r *Report) adviseOnLostSite() {
	demand := demands(r.run.Evidence)
	for _, name := range slices.Sorted(maps.Keys(demand)) {
		var s State
		for _, m := range r.run.Moments {
			if then := m.Functions[name]; then.Hold > 0 && then.Answered > s.Answered {
				s = then
			}
		}
		if len(s.Sites) < 2 {
			continue
		}
		loss := s.Sites.LoseAt(s.Quota, demand[name], s.Hold)
		if r.QuotaForLostSite == nil {
			r.QuotaForLostSite = map[string]int{}
		}
		r.QuotaForLostSite[name] = loss.QuotaNeeded
		load := fmt.Sprintf("%s's %s requests a second each held an instance for %s.", name, plot.Rounded(demand[name]), span(s.Hold))
		switch {
		case loss.QuotaNeeded == 0:
			r.Notes = append(r.Notes, fmt.Sprintf("%s To outlive site %s, the others need room for %s.", load, loss.Site, instances(loss.Peak)))
		case loss.QuotaNeeded > s.Quota:
			r.Notes = append(r.Notes, fmt.Sprintf("%s To outlive site %s: `forktree set %s --quota %d`.", load, loss.Site, name, loss.QuotaNeeded))
		case name == r.Function:
			r.Notes = append(r.Notes, fmt.Sprintf("%s That outlives any one site with a quota of %d, and it has %d.", load, loss.QuotaNeeded, s.Quota))
		}
	}
}
