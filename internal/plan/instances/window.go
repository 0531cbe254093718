package instances

import "github.com/forktree/forktree/internal/plan/pool"

// While a function is saturated, the lead allows its instances only a part of their lanes. The other requests
// wait in the queue, where they can be refused, and not at the database.

// window is the most requests that may run here, beside streams; 0 is no limit.
func (p *Pool) window() int { return pool.Window(p.ready, p.Fleet.LanesEach) }

// lanesInUse leaves out those of streams and of retired instances.
func (p *Pool) lanesInUse() (lanes int) {
	for _, in := range p.all {
		if in.Ready {
			lanes += max(0, min(in.Busy, in.Lanes)-in.Streams.Held())
		}
	}
	return lanes
}

func (p *Pool) windowFull() bool { return p.Fleet.LanesEach > 0 && p.lanesInUse() >= p.window() }

// serveQueue gives out the lanes that Offer has not.
func (p *Pool) serveQueue() {
	if p.bonds > 0 {
		p.serveBonds()
		return
	}
	for p.queue.Len() > 0 && p.mayKeepAll() {
		in := p.TakeIdle()
		if in == nil {
			break
		}
		p.grant(in)
	}
}
