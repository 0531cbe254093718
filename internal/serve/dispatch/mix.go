package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/pool"
)

// During a release or a split, a pool has instances of several revisions. They
// share its queue, its room and its rights, so the quota holds for their sum.
// All but SetCanary run with mu held.

// SetCanary gives percent of the requests to a second revision, whose image
// must be whole; nil ends that. It takes effect with the next SetSource.
func (p *Pool) SetCanary(source *Source, percent int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if percent == 0 {
		source = nil
	}
	if source == nil || percent != p.turns.Percent {
		p.turns = pool.Turns{Percent: percent}
	}
	p.canary = source
}

// split is false on a node that still has only the canary's image, as its main one.
func (p *Pool) split() bool {
	return p.canary != nil && p.source != nil && p.canary.Snapshot != p.source.Snapshot
}

func (p *Pool) isCanary(in *instance) bool { return p.split() && in.snapshot == p.canary.Snapshot }

func (p *Pool) mixed() bool {
	if p.split() {
		return true
	}
	return slices.ContainsFunc(p.instances, func(in *instance) bool {
		return in.retired == "" && (in.held || p.source != nil && in.snapshot != p.source.Snapshot)
	})
}

// runs reports whether an instance of the snapshot is taking requests.
func (p *Pool) runs(id snapshot.ID) bool {
	return slices.ContainsFunc(p.instances, func(in *instance) bool { return in.Ready && !in.held && in.snapshot == id })
}

// mustWait says that a new instance is among the first of its revision, and
// another revision can serve until they are all ready.
func (p *Pool) mustWait(in *instance) bool {
	others := false
	for _, other := range p.instances {
		if other != in && other.Ready && !other.held {
			if other.snapshot == in.snapshot {
				return false
			}
			others = true
		}
	}
	return others
}

// openSized lets a revision take requests once none of its instances is still starting.
func (p *Pool) openSized() {
	for _, in := range p.instances {
		starting := func(other *instance) bool {
			return other.snapshot == in.snapshot && !other.Ready && other.retired == ""
		}
		if in.Ready && in.held && (!slices.ContainsFunc(p.instances, starting) || p.runs(in.snapshot)) {
			in.held = false
			p.idle = append(p.idle, in)
		}
	}
}

func (p *Pool) reconcileMix(want int) {
	p.openSized()
	p.noteMain()
	alone := p.canaryAlone()
	for alone && !p.wasAlone && p.queue.Len() > 0 {
		p.grant(nil) // they waited for the main revision, which other nodes may have
	}
	if p.wasAlone = alone; p.source != nil && p.ctx.Err() == nil {
		p.changeMix(want)
	}
	for p.queue.Len() > 0 && p.mayKeepAll() {
		in := p.takeIdle()
		if in == nil {
			break
		}
		p.grant(in)
	}
}

func (p *Pool) changeMix(want int) {
	isMain := func(in *instance) bool { return in.snapshot == p.source.Snapshot }
	now := time.Now()
	mix := pool.Mix{Live: len(p.instances), Limit: p.allowed(), Failing: now.Before(p.forkAt) || !p.source.Whole}
	mix.Cold, mix.CostlyForks = p.source.Cold, p.source.CostlyForks
	if p.split() && now.After(p.canaryAt) {
		mix.Percent = p.turns.Percent
	}
	mix.CanaryIdle = len(p.idle) > 0 && p.nextIdle() < 0
	mix.StreamGrace = p.streamGrace()
	for _, in := range p.instances {
		switch {
		case in.retired != "":
		case isMain(in):
			tally(&mix.Main, in)
		case p.isCanary(in):
			tally(&mix.Canary, in)
		case in.Ready:
			mix.Outdated++
		}
	}
	change := p.remixer.Next(now.Sub(p.born), mix, p.state(), want)
	p.retireSome(-change.Outdated, "another revision took its traffic", func(in *instance) bool { return !isMain(in) && !p.isCanary(in) })
	p.retireSome(-change.Main, p.room.WhyEnd(p.ready), isMain)
	p.retireSome(-change.Canary, p.room.WhyEnd(p.ready), p.isCanary)
	if change.Main > 0 && p.source.Load != nil {
		p.load()
		return
	}
	for ; change.Main > 0 && p.takeRoom(); change.Main-- {
		p.fork(*p.source)
	}
	for ; change.Canary > 0 && p.takeRoom(); change.Canary-- {
		p.fork(*p.canary)
	}
}

func tally(g *pool.Group, in *instance) {
	switch {
	case !in.Ready:
		g.Starting++
	case in.held:
		g.Held++
	default:
		g.Open++
	}
}

// retireSome takes idle instances before busy ones.
func (p *Pool) retireSome(count int, why string, of func(*instance) bool) {
	for _, busy := range []bool{false, true} {
		for _, in := range p.instances {
			if count > 0 && in.Ready && (in.busy+in.streams.Open() > 0) == busy && of(in) {
				p.retire(in, why)
				count--
			}
		}
	}
}

// nextIdle returns the place in idle of the instance that should get the next
// request, or -1. Other things being equal it is the warmest.
func (p *Pool) nextIdle() int {
	if !p.split() {
		return p.leastBusy()
	}
	main, canary := -1, -1
	for i, in := range p.idle {
		if p.isCanary(in) {
			canary = i
		} else {
			main = i
		}
	}
	if canary >= 0 && (p.turns.CanaryDue() || p.canaryAlone() || p.handingOver()) {
		return canary
	}
	return main
}

// leastBusy spares an instance that has fallen behind, as a new one does while it compiles.
func (p *Pool) leastBusy() int {
	best := len(p.idle) - 1
	for i := best - 1; i >= 0 && p.idle[best].busy+p.idle[best].streams.Open() > 0; i-- {
		if cmp.Or(cmp.Compare(p.idle[i].busy, p.idle[best].busy), byStreams(p.idle[i], p.idle[best])) < 0 {
			best = i
		}
	}
	return best
}

// canaryAlone says that no other revision runs here, or is a clone's start away. Such a node
// keeps only the requests that have nowhere else to go.
func (p *Pool) canaryAlone() bool {
	other := func(in *instance) bool { return in.retired == "" && !p.isCanary(in) && (in.Ready || !p.source.Cold) }
	return p.split() && p.ready > 0 && !p.handingOver() && !slices.ContainsFunc(p.instances, other)
}

// handingOver says that the smaller side of a split was the main revision here, and that the replicas of the new one
// have yet to open. It serves as before until then, since every other node may be waiting for them too.
func (p *Pool) handingOver() bool {
	return p.split() && p.source.Cold && p.lastMain == p.canary.Snapshot && p.runs(p.lastMain)
}

// noteMain remembers the last main revision that has taken requests here.
func (p *Pool) noteMain() {
	if p.source != nil && p.lastMain != p.source.Snapshot && p.runs(p.source.Snapshot) {
		p.lastMain = p.source.Snapshot
	}
}

// takeIdle returns an instance for one request, or nil.
func (p *Pool) takeIdle() *instance {
	at := p.nextIdle()
	if at < 0 {
		return nil
	}
	in := p.idle[at]
	p.idle = slices.Delete(p.idle, at, at+1)
	if in.busy++; in.busy < in.lanes {
		p.idle = slices.Insert(p.idle, 0, in) // the others take a request first
	}
	if p.canary != nil {
		p.turns.Took(p.isCanary(in))
	}
	return in
}
