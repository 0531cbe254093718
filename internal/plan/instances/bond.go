package instances

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/chain"
	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/route"
)

// A request with a bond waits in the same queue as any other, and is passed by those behind it while no instance that will do is free.

// maxAwaiting bounds the requests that wait for one instance, so that they cannot fill the queue.
const maxAwaiting = maxQueue / 8

// A visit counts half after halfLife, and not at all once it has faded to forgotten, which takes over three minutes.
const halfLife, forgotten = 30 * time.Second, 0.01

// visits counts recent requests. A node keeps nothing for a buyer, so that is all it knows of who is bound.
type visits struct {
	count float64
	at    time.Duration
}

func (v visits) recent(now time.Duration) float64 {
	if v.count == 0 {
		return 0
	}
	if left := v.count * math.Exp2(-float64(now-v.at)/float64(halfLife)); left >= forgotten {
		return left
	}
	return 0
}

func (v *visits) add(now time.Duration) { *v = visits{v.recent(now) + 1, now} }

// buyers is an instance's part in that. A client that keeps no cookies is a newcomer each time, so returns say more.
type buyers struct {
	newcomers, returns visits
	awaiting           int // requests in the queue that are for this instance alone
	// A surplus instance takes no new buyers, and stays for those that it has.
	surplus   bool
	surplusAt time.Duration
}

func (b *buyers) all(now time.Duration) float64 {
	return b.newcomers.recent(now) + b.returns.recent(now)
}

// graceIdles bounds how long a surplus instance stays for its buyers, in multiples of the function's idle.
const graceIdles = 10

// expectsBuyers reports whether a buyer has been here within idle, and may still count on the instance.
func (p *Pool) expectsBuyers(in *Instance, now time.Duration) bool {
	if p.source == nil || in.newcomers.count+in.returns.count == 0 || p.isOutdated(in) {
		return false
	}
	return now-max(in.newcomers.at, in.returns.at) < p.source.Idle && (!in.surplus || now-in.surplusAt < graceIdles*p.source.Idle)
}

// HasBuyers reports whether buyers with affinity count on any instance.
func (p *Pool) HasBuyers() bool {
	return p.staying.affine && slices.ContainsFunc(p.all, func(in *Instance) bool { return in.Ready && p.expectsBuyers(in, p.host.Now()) })
}

// A staying is what withBuyers last found, and when.
type staying struct {
	affine            bool // the pool has had a buyer with affinity
	want, ready, kept int
	at                time.Duration
}

// withBuyers adds to the instances that are wanted those that stay for their buyers, as far as rights and room allow.
// A pool's size changes many times in one purchase, so to prefer the unbound is not enough.
func (p *Pool) withBuyers(want int) int {
	s := &p.staying
	if !s.affine {
		return want
	}
	if now := p.host.Now(); s.want != want || s.ready != p.ready || now-s.at > 10*lookAgain {
		*s = staying{true, want, p.ready, p.markSurplus(want, now), now}
	}
	return max(want, min(want+s.kept, p.ready, p.room.Limit(p.Purse.Usable())))
}

// markSurplus marks the instances with the fewest buyers, and returns how many of them expect some.
func (p *Pool) markSurplus(want int, now time.Duration) (expecting int) {
	ready := slices.DeleteFunc(slices.Clone(p.all), func(in *Instance) bool { return !in.Ready || p.isOutdated(in) })
	slices.SortStableFunc(ready, func(a, b *Instance) int { return p.byFewestBuyers(b, a) })
	for i, in := range ready {
		if !in.surplus {
			in.surplusAt = now
		}
		if in.surplus = i >= want; in.surplus && p.expectsBuyers(in, now) {
			expecting++
		}
	}
	return expecting
}

// sparedNewBuyers reports whether an instance is surplus, and another could take them in its place.
func (p *Pool) sparedNewBuyers(in *Instance) bool {
	return in.surplus && slices.ContainsFunc(p.all, func(other *Instance) bool {
		return !other.surplus && other.InService() && other.workers == WorkerFree && other.Snapshot == in.Snapshot
	})
}

// byFewestBuyers is the order in which a scale-in takes instances, as far as their buyers go.
func (p *Pool) byFewestBuyers(a, b *Instance) int {
	if a.buyers == b.buyers {
		return 0
	}
	now := p.host.Now()
	if expects := p.expectsBuyers(a, now); expects != p.expectsBuyers(b, now) {
		if expects {
			return 1
		}
		return -1
	}
	return cmp.Or(cmp.Compare(a.returns.recent(now), b.returns.recent(now)), cmp.Compare(a.newcomers.recent(now), b.newcomers.recent(now)))
}

// insteadOf returns an instance that is in service and has fewer buyers, or else the given one. It may be busy, which passes.
func (p *Pool) insteadOf(in *Instance, of func(*Instance) bool) *Instance {
	for _, other := range p.all {
		if other.InService() && other.Streams.Open() <= in.Streams.Open() && p.byFewestBuyers(other, in) < 0 && of(other) {
			in = other
		}
	}
	return in
}

// countBound is for plan.Local.
func (p *Pool) countBound() (bound, revisited int) {
	now := p.host.Now()
	for _, in := range p.all {
		if in.Ready && in.all(now) > 0 {
			bound++
		}
		if in.Ready && in.returns.recent(now) > 0 {
			revisited++
		}
	}
	return bound, revisited
}

// named returns the instance of that name, if it takes requests.
func (p *Pool) named(name string) *Instance {
	if at := slices.IndexFunc(p.all, func(in *Instance) bool { return in.Name == name && in.InService() && !in.ejected }); at >= 0 {
		return p.all[at]
	}
	return nil
}

// Honours reports whether an instance that will do is here, or would be started for a request that waits.
func (p *Pool) Honours(b *route.Bond) bool {
	switch {
	case !b.Tied():
		return true
	case b.Instance != "":
		in := p.named(b.Instance)
		return in != nil && in.awaiting < maxAwaiting
	case slices.ContainsFunc(p.all, func(in *Instance) bool {
		return in.Retired == "" && !in.ejected && !in.overdue && b.Admits("", in.Snapshot)
	}):
		return true
	case p.source != nil && b.Admits("", p.source.Snapshot):
		return !p.failing()
	}
	return p.split() && b.Admits("", p.canary.Snapshot) && p.ready == 0 && p.Allowed() > 1 && p.host.Now() >= p.canaryAt
}

// ProspectWithin is Prospect for a request with a bond.
func (p *Pool) ProspectWithin(b *route.Bond, client fair.Client, rank chain.Rank, exempt bool) route.Prospect {
	o := p.Prospect(client, rank, exempt)
	switch {
	case !b.Tied():
	case !p.Honours(b):
		return o.Lacking()
	case b.Instance == "":
		_, passed := p.placeFor(rank)
		state := p.State().Passing(max(passed, p.queue.Len()-p.tied))
		if state.Idle = 0; p.idleFor(b) >= 0 && !p.windowFull() {
			state.Idle = 1
		}
		o.Wait = p.Sizer.Wait(state)
	}
	return o
}

// idleFor is nextIdle for a request with a bond. Of instances that are equally busy, it takes the one with the fewest buyers.
func (p *Pool) idleFor(b *route.Bond) int {
	ofCanary := false
	if !b.Tied() && p.split() {
		turn := p.nextIdle()
		if turn < 0 {
			return -1
		}
		ofCanary = p.isCanary(p.idle[turn])
	}
	best, now := -1, p.host.Now()
	for i, in := range p.idle {
		if !b.Admits(in.Name, in.Snapshot) || !b.Tied() && p.isCanary(in) != ofCanary || b.Instance == "" && p.sparedNewBuyers(in) {
			continue
		}
		if best < 0 {
			best = i
		} else if other := p.idle[best]; cmp.Or(bySoundness(in, other), in.Busy-other.Busy, cmp.Compare(in.all(now), other.all(now)), bySoonestEnd(in, other)) < 0 {
			best = i
		}
	}
	return best
}

// TakeIdleFor is TakeIdle for a request with a bond, which may be nil. Only a request that is not tied takes a turn in a split,
// which thus shares out buyers.
func (p *Pool) TakeIdleFor(b *route.Bond) *Instance {
	if b == nil {
		return p.TakeIdle()
	}
	in := p.take(p.idleFor(b), !b.Tied())
	switch {
	case in == nil || !b.Affine:
	case b.Instance != "":
		in.returns.add(p.host.Now())
	default:
		in.newcomers.add(p.host.Now())
		p.staying.affine = true
	}
	return in
}

// countBond follows a waiter into the queue, or with -1 out of it.
func (p *Pool) countBond(w *Waiter, step int) {
	if w.Bond == nil {
		return
	}
	if w.Bond.Tied() {
		p.tied += step
	}
	if w.Bond.Overdue {
		p.heldLong += step
	}
	if p.bonds += step; step > 0 && w.Bond.Instance != "" {
		w.only = p.named(w.Bond.Instance)
	}
	if w.only != nil {
		w.only.awaiting += step
	}
}

// serveBonds is serveQueue while any request in the queue has a bond. Within a rank, those that are tied go before new buyers, who can go elsewhere.
// Those that are overdue go before both, or a buyer who has had to move could wait behind the tied for good.
func (p *Pool) serveBonds() {
	rank := p.queue.Front().Value.(*Waiter).Rank
	if p.heldLong > 0 {
		p.serveThose(func(w *Waiter) bool { return w.Rank == rank && w.Bond != nil && w.Bond.Overdue })
	}
	if p.tied > 0 {
		p.serveThose(func(w *Waiter) bool { return w.Rank == rank && w.Bond.Tied() })
	}
	p.serveThose(func(*Waiter) bool { return true })
}

func (p *Pool) serveThose(chosen func(*Waiter) bool) {
	serves := func() bool { return len(p.idle) > 0 && p.mayKeepAll() && !p.windowFull() }
	for e, goesOn := p.queue.Front(), serves(); e != nil && goesOn; {
		w := e.Value.(*Waiter)
		if e = e.Next(); w.only != nil && w.only.Busy >= w.only.Lanes || !chosen(w) {
			continue
		}
		if in := p.TakeIdleFor(w.Bond); in != nil {
			p.Dequeue(w)
			w.Request.Grant(in)
			goesOn = serves()
		}
	}
}

// releaseBonds has those requests routed again that were waiting for an instance which has just been retired.
func (p *Pool) releaseBonds(in *Instance) {
	for e := p.queue.Front(); e != nil && p.bonds > 0; {
		w := e.Value.(*Waiter)
		if e = e.Next(); w.only == in || w.only == nil && !p.Honours(w.Bond) {
			p.Dequeue(w)
			w.Request.Grant(nil)
		}
	}
}
