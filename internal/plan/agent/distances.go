package agent

import (
	"maps"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// distances measures the round trips from a planner to the other sites, at a
// rate that does not depend on their number once each has been asked. It
// also notices those that cannot be reached from here.
type distances struct {
	*Agent
	known   map[string]time.Duration
	asked   int
	probeAt time.Duration
	tellAt  time.Duration

	contacts    map[string]string // by site, the node that answered last
	unanswered  map[string]int    // by site, the rounds of probes since then
	checkAt     time.Duration
	unreachable []string // sorted; replaced and never changed
}

func (d *distances) probe(now time.Duration) {
	sites := d.fleet.Sites()
	count := min(tuning.ProbesAtFirst, len(sites)-d.asked)
	if count <= 0 && now >= d.probeAt {
		count = 1
	}
	for ; count > 0; count-- {
		site := sites[d.asked%len(sites)]
		if site != d.site {
			d.send(now, d.contact(site), &plan.Message{Probe: &plan.Probe{SentAt: now}})
			d.unanswered[site] = max(1, d.unanswered[site])
		}
		d.asked, d.probeAt = d.asked+1, now+tuning.ProbeEvery
	}
}

func (d *distances) contact(site string) string {
	if node := d.contacts[site]; d.fleet.SiteOf(node) == site {
		return node
	}
	return d.fleet.Nodes(site)[0]
}

func (d *distances) check(now time.Duration, spill []route.Site) {
	if now < d.checkAt {
		return
	}
	serving := map[string][]string{}
	for _, to := range spill {
		if len(to.Nodes) > 0 {
			serving[d.fleet.SiteOf(to.Nodes[0])] = to.Nodes
		}
	}
	d.checkAt, d.unreachable = now+tuning.IdlePeriod, nil
	for _, site := range d.fleet.Sites() {
		missed, nodes := d.unanswered[site], serving[site]
		if missed == 0 && nodes == nil {
			continue
		}
		if missed >= tuning.MaxUnanswered {
			d.unreachable = append(d.unreachable, site)
		}
		if nodes == nil {
			nodes = d.fleet.Nodes(site)
		}
		asked := []string{d.contact(site)}
		if missed > 0 { // the contact may have died
			asked = append(asked, nodes[(2*missed-1)%len(nodes)], nodes[2*missed%len(nodes)])
		}
		for _, node := range plan.Distinct(asked, d.self) {
			d.send(now, node, &plan.Message{Probe: &plan.Probe{For: plan.Reach}})
		}
		d.unanswered[site]++
	}
}

func (d *distances) hear(now time.Duration, from, site string, answer plan.Probe) {
	if d.unanswered[site] > 0 {
		d.contacts[site], d.unanswered[site] = from, 0
	}
	if answer.For == plan.Reach {
		return
	}
	if !answer.Timed {
		d.send(now, from, &plan.Message{Probe: &plan.Probe{SentAt: now, Timed: true}})
		return
	}
	sample := now - answer.SentAt
	if old, measured := d.known[site]; measured {
		sample = min(sample, old+old/4) // queues only ever add
	} else {
		d.tellAt = now
	}
	d.known[site] = sample
}

// news returns the round trips if it is time to tell the lead again.
func (d *distances) news(now time.Duration) map[string]time.Duration {
	if now < d.tellAt {
		return nil
	}
	d.tellAt = now + tuning.RetellEvery
	return maps.Clone(d.known)
}
