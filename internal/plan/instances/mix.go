package instances

import (
	"cmp"
	"slices"

	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/plan/pool"
)

// During a release or a split, a pool has instances of several revisions. They
// share its queue, its room and its rights, so the quota holds for their sum.

// SetCanary gives percent of the requests to a second revision, whose image
// must be whole; nil ends that.
func (p *Pool) SetCanary(source *Source, percent int) {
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

func (p *Pool) isCanary(in *Instance) bool { return p.split() && in.Snapshot == p.canary.Snapshot }

// isOutdated reports whether an instance is to make way for a successor.
func (p *Pool) isOutdated(in *Instance) bool {
	return p.source != nil && (in.outdated != "" || in.Snapshot != p.source.Snapshot && !p.isCanary(in))
}

// Mixed reports whether the pool is in a release or a split.
func (p *Pool) Mixed() bool {
	if p.split() {
		return true
	}
	return slices.ContainsFunc(p.all, func(in *Instance) bool {
		return in.Retired == "" && (in.held || p.isOutdated(in))
	})
}

// Runs reports whether an instance of the snapshot is taking requests.
func (p *Pool) Runs(id string) bool {
	return slices.ContainsFunc(p.all, func(in *Instance) bool { return in.Ready && !in.held && in.Snapshot == id })
}

// mustWait says that a new instance is among the first of its revision, and
// another revision can serve until they are all ready.
func (p *Pool) mustWait(in *Instance) bool {
	others := false
	for _, other := range p.all {
		if other != in && other.Ready && !other.held {
			if other.Snapshot == in.Snapshot {
				return false
			}
			others = true
		}
	}
	return others
}

// openSized lets a revision take requests once none of its instances is still starting.
func (p *Pool) openSized() {
	for _, in := range p.all {
		starting := func(other *Instance) bool {
			return other.Snapshot == in.Snapshot && other.isStarting() && !other.overdue
		}
		if in.Ready && in.held && (!slices.ContainsFunc(p.all, starting) || p.Runs(in.Snapshot)) {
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
	p.wasAlone = alone
	if p.source != nil && !p.host.Closed() {
		p.changeMix(want)
	}
}

func (p *Pool) changeMix(want int) {
	isMain := func(in *Instance) bool { return in.Snapshot == p.source.Snapshot && in.outdated == "" }
	now := p.host.Now()
	mix := pool.Mix{Live: len(p.all), Limit: p.Allowed(), Failing: p.failing() || !p.source.Whole}
	mix.Cold, mix.CostlyForks = p.source.Cold, p.source.CostlyForks
	if p.split() && now >= p.canaryAt {
		mix.Percent = p.turns.Percent
	}
	mix.Stay, mix.StartTime = p.Stay, p.Sizer.StartTime()
	mix.StreamGrace = p.streamGrace()
	mix.CanaryIdle = len(p.idle) > 0 && p.nextIdle() < 0
	for _, in := range p.all {
		switch {
		case in.Retired != "" || in.overdue:
		case isMain(in):
			tally(&mix.Main, in)
		case !p.isOutdated(in):
			tally(&mix.Canary, in)
		case in.Ready:
			mix.Outdated++
		}
	}
	change := p.remixer.Next(now, mix, p.State(), want)
	left := p.retireSome(-change.Outdated, Dismissed, superseded, func(in *Instance) bool { return in.outdated != "" && in.ejected })
	left = p.retireSome(left, Dismissed, superseded, func(in *Instance) bool { return in.outdated != "" })
	p.retireSome(left, Dismissed, superseded, p.isOutdated)
	p.retireSome(-change.Main, Surplus, p.room.WhyEnd(p.ready), isMain)
	why := p.room.WhyEnd(p.ready)
	if why == allot.NotNeeded && p.remixer.Yielded() {
		why = CanaryYielded
	}
	p.retireSome(-change.Canary, Surplus, why, p.isCanary)
	if mix.Outdated > 0 && mix.Live >= mix.Limit && mix.Main.Starting == 0 {
		p.makeWayForSuccessors(min(mix.Outdated, want-mix.Main.Open-mix.Canary.Open))
	}
	if change.Main > 0 && p.source.OnDisk {
		p.host.Load(p.source)
		return
	}
	for ; change.Main > 0 && p.mayFork() && p.takeRoom(); change.Main-- {
		p.host.Fork(p.source)
	}
	for ; change.Canary > 0 && p.takeRoom(); change.Canary-- {
		p.host.Fork(p.canary)
	}
}

// makeWayForSuccessors ends the streams of up to so many retired instances, whose rights a release needs.
func (p *Pool) makeWayForSuccessors(count int) {
	for _, in := range p.all {
		if in.Retired != "" && !in.awaitsStreams() { // its place is about to be free
			count--
		}
	}
	for _, in := range p.all {
		if count > 0 && in.Retired != "" && in.awaitsStreams() && p.remixer.StreamsHadTheirTime(p.host.Now(), in.StreamGrace) {
			in.Process.CutStreamsShort()
			count--
		}
	}
}

func tally(g *pool.Group, in *Instance) {
	switch {
	case !in.Ready:
		g.Starting++
	case in.held:
		g.Held++
	default:
		g.Open++
	}
}

// retireSome takes idle instances before busy ones. It returns how many it did not find.
func (p *Pool) retireSome(count int, cause Cause, why string, of func(*Instance) bool) int {
	for _, busy := range []bool{false, true} {
		for _, in := range p.all {
			for ; count > 0 && in.Ready && in.Occupied() == busy && of(in); count-- {
				going := p.insteadOf(in, of)
				p.Retire(going, cause, cmp.Or(going.outdated, why))
			}
		}
	}
	return count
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
	if best > 0 && !p.idle[best].provisional && p.Spaces(p.idle[best]) {
		return best // in turn, which keeps each one's requests furthest apart
	}
	for i := best - 1; i >= 0 && (p.idle[best].Occupied() || p.idle[best].provisional); i-- {
		if cmp.Or(bySoundness(p.idle[i], p.idle[best]), cmp.Compare(p.idle[i].Busy, p.idle[best].Busy), bySoonestEnd(p.idle[i], p.idle[best])) < 0 {
			best = i
		}
	}
	return best
}

// canaryAlone says that no other revision runs here, or is a clone's start away. Such a node
// keeps only the requests that have nowhere else to go.
func (p *Pool) canaryAlone() bool {
	other := func(in *Instance) bool { return in.Retired == "" && !p.isCanary(in) && (in.Ready || !p.source.Cold) }
	return p.split() && p.ready > 0 && !p.handingOver() && !slices.ContainsFunc(p.all, other)
}

// handingOver says that the smaller side of a split was the main revision here, and that the replicas of the new one
// have yet to open. It serves as before until then, since every other node may be waiting for them too.
func (p *Pool) handingOver() bool {
	return p.split() && p.source.Cold && p.lastMain == p.canary.Snapshot && p.Runs(p.lastMain)
}

// noteMain remembers the last main revision that has taken requests here.
func (p *Pool) noteMain() {
	if p.source != nil && p.lastMain != p.source.Snapshot && p.Runs(p.source.Snapshot) {
		p.lastMain = p.source.Snapshot
	}
}

// TakeIdle returns an instance for one request, or nil.
func (p *Pool) TakeIdle() *Instance { return p.take(p.nextIdle(), true) }

// take gives a lane of the instance at that place in idle. inTurn says that it counts towards the shares of a split.
func (p *Pool) take(at int, inTurn bool) *Instance {
	if at < 0 || p.windowFull() {
		return nil
	}
	in := p.idle[at]
	p.idle = slices.Delete(p.idle, at, at+1)
	in.Busy++
	if in.Busy < in.Lanes {
		p.idle = slices.Insert(p.idle, 0, in) // the others take a request first
	}
	if p.canary != nil && inTurn {
		p.turns.Took(p.isCanary(in))
	}
	return in
}

// HasIdle reports whether any instance has a free lane.
func (p *Pool) HasIdle() bool { return len(p.idle) > 0 }
