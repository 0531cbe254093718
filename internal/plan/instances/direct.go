package instances

import "slices"

// A direct request is for one instance: a scrape of its metrics, or an operator's. It takes a lane,
// so that no client's request waits behind it while another is free, but the sizer never hears of it.

const startedAside = "it was started for one direct request"

// Claim grants the request the instance's next free lane, ahead of the queue, or nil if the instance is or goes out of service.
// The lane must be Released.
func (p *Pool) Claim(in *Instance, r Request) {
	if !in.InService() {
		r.Grant(nil)
		return
	}
	in.claims = append(in.claims, r)
	p.grantClaims(in)
}

// Unclaim undoes Claim, and reports whether the request was still waiting.
func (p *Pool) Unclaim(in *Instance, r Request) bool {
	at := slices.Index(in.claims, r)
	if at >= 0 {
		in.claims = slices.Delete(in.claims, at, at+1)
	}
	return at >= 0
}

// DoWithout is for an instance whose only lane a direct request has kept for long. SetWorkers undoes it.
// Requests that had nothing else to wait for here are routed again.
func (p *Pool) DoWithout(in *Instance) {
	p.SetWorkers(in, WorkersTaken)
	if p.blocked == p.ready {
		p.SendBack()
	}
}

// InService reports whether the instance takes requests.
func (in *Instance) InService() bool { return in.Ready && !in.held }

func (p *Pool) grantClaims(in *Instance) {
	for len(in.claims) > 0 && in.Busy < in.Lanes && (in.workers == WorkerFree || in.ejected) {
		in.Busy++
		in.claims[0].Grant(in)
		in.claims = in.claims[1:]
		if in.Busy == in.Lanes {
			p.idle = slices.DeleteFunc(p.idle, func(other *Instance) bool { return other == in })
		}
	}
}

func (in *Instance) refuseClaims() {
	for _, r := range in.claims {
		r.Grant(nil)
	}
	in.claims = nil
}

// AddAside takes an instance that will never be in service, if a right and room are free for it. It counts as a retired
// one with a request left, until Remove.
func (p *Pool) AddAside(in *Instance) bool {
	if p.host.Closed() || len(p.all) >= p.Allowed() || !p.takeRoom() {
		return false
	}
	in.Retired, in.Busy = startedAside, 1
	p.all = slices.Insert(p.all, 0, in) // the last one stands for the pool's lanes
	return true
}
