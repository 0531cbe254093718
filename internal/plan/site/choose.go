package site

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/demand"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// backgroundCopies is how many of a site's nodes may take a copy that no request waits
// for: a release, or standby.
func backgroundCopies(nodes int) int { return (nodes + 3) / 4 }

// forecastCopies is the same for demand that has not come yet. Each further copy slows the
// first ones, which are needed soonest, and takes its node's cores from requests.
func forecastCopies(nodes int) int { return max(1, (nodes+1)/3) }

// chooseJoiners takes the nodes that must have the image, then as many as the site
// must have, and then those that save requests. It adds them to the supply.
func (s *survey) chooseJoiners(supply *heat.Supply, importing bool) []joiner {
	c := &choice{
		survey: s, supply: supply, holders: len(s.where((*surveyed).equipped)),
		running: s.total(func(n *surveyed) int { return btoi(n.receiving() && !s.lagging(n) && !s.loads(n)) }),
		// A node with a stored copy loads that when it is asked for an instance.
		free: s.predictAll(s.where(func(n *surveyed) bool { return n.eligible() && n.Copy != plan.Stored })),
	}
	ranked := s.doorsFirst(s.rank(c.free))
	for i, p := range ranked {
		if why := s.required(s.member(p.Node), c.running); why != "" {
			c.join(ranked[i:], why)
		}
	}
	if s.onlyPinned() && !s.policy.Automatic() {
		return c.joiners
	}
	c.free = slices.DeleteFunc(c.free, func(p heat.Prediction) bool { return s.member(p.Node).Serving })
	for least, why := s.leastHolders(importing); c.holders < least && len(c.free) > 0; {
		c.join(s.doorsFirst(s.rank(c.free)), why)
	}

	present := min(s.prepare, max(s.want, int(tuning.FloorHeadroom*float64(s.plan.Outlook.Floor))))
	forecast, few := float64(s.prepare-s.pinnedTotal()), forecastCopies(len(s.members))
	c.meet(float64(present-s.pinnedTotal()), "demand, or a scale request, calls for more", len(s.members))
	c.meet(forecast, "the forecast, or a schedule, calls for more", few)
	if s.policy.Automatic() {
		c.free = slices.DeleteFunc(c.free, s.slow)
		instances, why := s.withSpare(forecast)
		c.meet(instances, why, few)
	}
	return c.joiners
}

// A choice is the state of chooseJoiners.
type choice struct {
	*survey
	supply  *heat.Supply
	free    []heat.Prediction // the nodes that are left to choose from
	joiners []joiner
	holders int // nodes that have the image or are getting it
	running int // copies, but for slow ones, which must not hold up those that make up for them
}

// join takes the first of the ranked nodes.
func (c *choice) join(ranked []heat.Prediction, why string) {
	p, n := ranked[0], c.member(ranked[0].Node)
	c.joiners = append(c.joiners, joiner{n, why, c.slow(p), float64(c.job.Bytes) / max(p.Link, p.CPU, time.Millisecond).Seconds(), c.ratings(ranked)})
	c.free = slices.DeleteFunc(c.free, func(other heat.Prediction) bool { return other.Node == p.Node })
	c.running += btoi(n.Serving || !c.slow(p) && !p.FromDisk)
	if !n.Serving {
		c.placed[n.Name] = placement{c.fn.Snapshot, c.Now, p.Serves, c.canWait() && !slices.Contains(c.plan.Doors, n.Name)}
		c.supply.Add(p)
		c.holders++
	}
}

// meet adds the node that saves the most, for as long as one is worth a copy and fewer
// than atOnce are running.
func (c *choice) meet(instances float64, why string, atOnce int) {
	if c.hasBusyNeighbours() && !c.isAskedFor() {
		instances = min(instances, float64(c.attainable()))
	}
	for c.inWave() < c.waveSize() {
		worthwhile := c.besideNeighbours(c.supply.Worthwhile(c.free, instances))
		// A load from a node's own disk goes first, and takes nothing from any parent.
		if loads := onlyLoads(worthwhile); len(loads) > 0 || c.running >= atOnce {
			worthwhile = loads
		}
		if len(worthwhile) == 0 {
			return
		}
		c.policy.Rank(worthwhile, c.random)
		c.join(c.doorsFirst(worthwhile), fmt.Sprintf("%s: the site should have room for %.0f instances", why, instances))
	}
}

// required says why this node and no other must have the image, if it must. Copies
// that can wait start only if few are running.
func (s *survey) required(n *surveyed, running int) string {
	mayWait := running < backgroundCopies(len(s.members))
	switch {
	case s.pins[n.Name] > 0:
		return "a scale request names the node"
	case s.plan.Snapshot == s.fn.Snapshot && slices.Contains(s.plan.Doors, n.Name):
		return "other sites take the image through this node"
	case n.runs() && s.hasTurnToSucceed(n, running):
		return "the node runs an older snapshot"
	case n.Outdated && s.hasTurnToSucceed(n, running):
		return "the node holds an older snapshot"
	case mayWait && slices.Contains(s.near[s].lacking, n):
		return "its callers or callees run there"
	case mayWait && s.Now > s.forwardsSince+tuning.CopyPaysAfter && s.forwardsAll(n) && !s.disturbs(n):
		return "the node has long been forwarding enough requests to keep an instance busy"
	}
	return ""
}

// leastHolders is how many of the site's nodes must have the image whatever the demand.
func (s *survey) leastHolders(importing bool) (int, string) {
	switch {
	case s.hold.Mode != "" && s.pins == nil && s.plan.Outlook.Floor > 0:
		return s.plan.Outlook.Floor, "a scale request with a mode is spread as widely as it can be"
	case s.fullMinimumHolders() > 1:
		return s.fullMinimumHolders(), "the minimum fills the quota, so its instances cannot move later"
	case s.needsSecondHolder():
		return 2, "one node would run the whole quota, and stop the function by dying"
	case (importing || s.onlyCached()) && s.fn.EverySite:
		return 1, "the manifest asks for a copy in every site"
	case importing && !s.onlyPinned():
		return 1, "the site has requests and no copy"
	}
	return 0, ""
}

// withSpare adds room for a forecast that turns out too low.
func (s *survey) withSpare(forecast float64) (instances float64, why string) {
	// Spare room is against the function's own growth. Room that another function's
	// spike has taken is no reason for a copy, which would compete with that spike's.
	lent := s.total(func(n *surveyed) int { return btoi(n.equipped()) * max(0, n.Heat.Room-n.Heat.FreeRoom-n.Live) })
	instances, why = forecast/tuning.TargetFill-float64(lent), "its holders would have little room left for local forks"
	if s.entry.Surging() && s.Now > s.quietAt+tuning.OnsetSettles {
		feared := demand.Staff(tuning.SurgeFactor * s.entry.Forecast(0) * cmp.Or(s.calmService, s.service).Seconds())
		feared = min(feared, float64(s.attainable()))
		if feared > instances {
			return feared, "demand is surging"
		}
	}
	return instances, why
}

// attainable is the most instances that the site can come to have rights for, while the other sites need theirs.
func (s *survey) attainable() int {
	rights := s.total(func(n *surveyed) int { return n.Rights })
	return min(s.fn.Quota, max(rights, cmp.Or(s.plan.Attainable, s.fn.Quota)))
}
