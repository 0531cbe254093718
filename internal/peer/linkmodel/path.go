package linkmodel

import "time"

// path is the links from one node to another.
type path struct {
	hops    []hop
	latency time.Duration // one way
}

type hop struct {
	link     *link
	specMbit float64
}

func (m *Model) path(from, to int) path {
	a, b := m.siteOf[from], m.siteOf[to]
	p := path{
		hops:    []hop{{&m.nodes[from].out, m.desc.NodeMbit}, {&m.nodes[to].in, m.desc.NodeMbit}},
		latency: m.desc.RTT[a][b] / 2,
	}
	if a != b {
		p.hops = append(p.hops, hop{&m.sites[a].out, m.desc.SiteMbit}, hop{&m.sites[b].in, m.desc.SiteMbit})
	}
	return p
}

// enqueue charges n bytes to every link. It returns when the most congested
// one is done with them, and that link's pace.
//
// Each link is charged from the moment of sending. Charging it from when the
// link before it is done would book time in the future, and the gap before that
// booking would be lost to every other flow.
func (p *path) enqueue(at moment, n int64) (leaves moment, nanosPerByte float64) {
	for _, h := range p.hops {
		pace := h.link.nanosPerByte(h.specMbit)
		if done := h.link.enqueue(at, n, pace); done > leaves {
			leaves, nanosPerByte = done, pace
		}
	}
	return leaves, nanosPerByte
}

// backlog is how long a packet offered at the given moment would queue.
func (p *path) backlog(at moment) (longest time.Duration) {
	for _, h := range p.hops {
		longest = max(longest, moment(h.link.busyUntil.Load())-at)
	}
	return longest
}

// nanosPerByte is the pace of the slowest link.
func (p *path) nanosPerByte() (slowest float64) {
	for _, h := range p.hops {
		slowest = max(slowest, h.link.nanosPerByte(h.specMbit))
	}
	return slowest
}

// bytesIn is how much is sent in d at the given pace. Unlimited links count as
// 40 Gbit/s, to keep buffers finite.
func bytesIn(d time.Duration, nanosPerByte float64) int64 {
	return int64(float64(d) / max(nanosPerByte, 0.2))
}
