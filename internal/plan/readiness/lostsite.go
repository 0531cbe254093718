package readiness

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// A Site is one function's prospects on those of a site's nodes that are in service.
type Site struct {
	Name     string
	Nodes    int
	Room     int
	Requests uint64 // that have entered there so far
}

// Sites are all that are in service.
type Sites []Site

// A Loss is what a function keeps when the site that matters most to it is lost at the peak.
type Loss struct {
	Site      string
	Surviving int // the highest peak, in instances, that the other sites can then carry
	Peak      int
	// QuotaNeeded is the least with which Peak would survive, or 0 if the other sites lack the room.
	QuotaNeeded int
	Hold        time.Duration // see Node.Hold
}

// RateEach is the requests a second that one instance is good for, or 0 if the hold is unknown.
func (l Loss) RateEach() float64 {
	if l.Hold == 0 {
		return 0
	}
	return tuning.Utilization / l.Hold.Seconds()
}

// LoseAt is Lose for a peak in requests a second, each of which holds an instance for so long.
func (all Sites) LoseAt(rights int, rate float64, hold time.Duration) Loss {
	loss := all.Lose(rights, 0, int(math.Ceil(rate*hold.Seconds()/tuning.Utilization)))
	loss.Hold = hold
	return loss
}

// With adds a node to its site.
func (all Sites) With(site string, room int, requests uint64) Sites {
	at := slices.IndexFunc(all, func(s Site) bool { return s.Name == site })
	if at < 0 {
		at, all = len(all), append(all, Site{Name: site})
	}
	all[at].Nodes, all[at].Room, all[at].Requests = all[at].Nodes+1, all[at].Room+room, all[at].Requests+requests
	return all
}

// Lose takes all the rights of the quota, those that are stranded already, and the instances that should survive.
func (all Sites) Lose(rights, stranded, peak int) Loss {
	loss := Loss{Peak: peak}
	loss.Surviving, loss.Site = all.surviving(max(0, rights-stranded))
	ample := all.sum().Nodes * 2 * (peak + 1)
	least := sort.Search(ample, func(rights int) bool {
		instances, _ := all.surviving(rights)
		return instances >= peak
	})
	if least < ample {
		loss.QuotaNeeded = least + stranded
	}
	return loss
}

// surviving tries the loss of each site. It strands the rights of its own buyers' instances, or its share of all rights if that is more.
func (all Sites) surviving(rights int) (instances int, worst string) {
	fleet := all.sum()
	for i, lost := range all {
		buyers := float64(lost.Requests) / float64(max(1, fleet.Requests))
		tooHigh := func(peak int) bool {
			own := min(lost.Room, int(math.Ceil(buyers*float64(peak))))
			left := rights - max(own, quota.SiteShare(rights, lost.Nodes, fleet.Nodes))
			return peak > min(left, fleet.Room-lost.Room)
		}
		most := sort.Search(rights, func(peak int) bool { return tooHigh(peak + 1) })
		if i == 0 || most < instances {
			instances, worst = most, lost.Name
		}
	}
	return instances, worst
}

func (all Sites) sum() (fleet Site) {
	for _, s := range all {
		fleet.Nodes, fleet.Room, fleet.Requests = fleet.Nodes+s.Nodes, fleet.Room+s.Room, fleet.Requests+s.Requests
	}
	return fleet
}
