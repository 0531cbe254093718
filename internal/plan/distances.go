package plan

import (
	"maps"
	"time"
)

const (
	probesAtFirst = 8 // each step, until every site has been asked once
	probeEvery    = time.Second
	retellEvery   = 2 * time.Second
	// The sites that get this one's spill, and those that owe an answer, are asked
	// every checkEvery. After maxUnanswered such rounds a site is unreachable.
	checkEvery    = 500 * time.Millisecond
	maxUnanswered = 2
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
	sites := d.fleet.sites
	count := min(probesAtFirst, len(sites)-d.asked)
	if count <= 0 && now >= d.probeAt {
		count = 1
	}
	for ; count > 0; count-- {
		site := sites[d.asked%len(sites)]
		if site != d.site {
			d.send(now, d.contact(site), &Message{Probe: &Probe{SentAt: now}})
			d.unanswered[site] = max(1, d.unanswered[site])
		}
		d.asked, d.probeAt = d.asked+1, now+probeEvery
	}
}

func (d *distances) contact(site string) string {
	if node := d.contacts[site]; d.fleet.siteOf[node] == site {
		return node
	}
	return d.fleet.nodes[site][0]
}

func (d *distances) check(now time.Duration, surveys []*survey) {
	if now < d.checkAt {
		return
	}
	serving := map[string][]string{}
	for _, s := range surveys {
		for _, to := range s.plan.Spill {
			if len(to.Nodes) > 0 {
				serving[d.fleet.siteOf[to.Nodes[0]]] = to.Nodes
			}
		}
	}
	d.checkAt, d.unreachable = now+checkEvery, nil
	for _, site := range d.fleet.sites {
		missed, nodes := d.unanswered[site], serving[site]
		if missed == 0 && nodes == nil {
			continue
		}
		if missed >= maxUnanswered {
			d.unreachable = append(d.unreachable, site)
		}
		if nodes == nil {
			nodes = d.fleet.nodes[site]
		}
		asked := []string{d.contact(site)}
		if missed > 0 { // the contact may have died
			asked = append(asked, nodes[(2*missed-1)%len(nodes)], nodes[2*missed%len(nodes)])
		}
		for _, node := range distinct(asked, d.self) {
			d.send(now, node, &Message{Probe: &Probe{For: Reach}})
		}
		d.unanswered[site]++
	}
}

func (d *distances) hear(now time.Duration, from, site string, answer Probe) {
	if d.unanswered[site] > 0 {
		d.contacts[site], d.unanswered[site] = from, 0
	}
	if answer.For == Reach {
		return
	}
	if !answer.Timed {
		d.send(now, from, &Message{Probe: &Probe{SentAt: now, Timed: true}})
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
	d.tellAt = now + retellEvery
	return maps.Clone(d.known)
}
