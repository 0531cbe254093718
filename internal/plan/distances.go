package plan

import (
	"maps"
	"time"
)

const (
	probesAtFirst = 8 // each step, until every site has been asked once
	probeEvery    = time.Second
	retellEvery   = 2 * time.Second
)

// distances measures the round trips from a planner to the other sites, at a
// rate that does not depend on their number once each has been asked.
type distances struct {
	*Agent
	known   map[string]time.Duration
	asked   int
	probeAt time.Duration
	tellAt  time.Duration
}

func (d *distances) probe(now time.Duration) {
	sites := d.fleet.sites
	count := min(probesAtFirst, len(sites)-d.asked)
	if count <= 0 && now >= d.probeAt {
		count = 1
	}
	for ; count > 0; count-- {
		site := sites[d.asked%len(sites)]
		nodes := d.fleet.nodes[site]
		node := nodes[0]
		if _, measured := d.known[site]; !measured {
			node = nodes[d.asked/len(sites)%len(nodes)] // the first may be down
		}
		if site != d.site {
			d.send(now, node, &Message{Probe: &Probe{SentAt: now}})
		}
		d.asked, d.probeAt = d.asked+1, now+probeEvery
	}
}

func (d *distances) hear(now time.Duration, from, site string, answer Probe) {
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
