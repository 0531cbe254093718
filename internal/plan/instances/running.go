package instances

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// A running request has a lane.
type running struct {
	request *fair.Request
	on      *Instance
	since   time.Duration
	behind  int // the others that its instance had then
}

func (p *Pool) findRunning(request *fair.Request) int {
	return slices.IndexFunc(p.running, func(r running) bool { return r.request == request })
}

// Occupy stands for Join and Start where a stream takes over a lane. It is of no client, since it cannot be refused.
func (p *Pool) Occupy(in *Instance) *fair.Request {
	r := &fair.Request{}
	p.running = append(p.running, running{request: r, on: in, since: p.host.Now()})
	return r
}

// Answered tells the sizer how long a running request took to be answered, and whether its image was whole when it began.
func (p *Pool) Answered(request *fair.Request, took time.Duration, wholeImage bool) {
	r := p.running[p.findRunning(request)]
	ended := pool.Ended{Took: took, Behind: r.behind, Lanes: r.on.Lanes, Busy: r.on.Busy, Concurrency: r.on.Concurrency}
	share := p.Sizer.Share(p.host.Now(), ended)
	if request.Long {
		p.Sizer.ServedLong(share)
		return
	}
	p.Sizer.Served(share, wholeImage)
	if r.on.Lanes > 1 {
		p.Sizer.Ran(took)
	}
}

// Finish ends a running request, which has had its lane for that long. The caller must Release the lane, or hand it on.
func (p *Pool) Finish(request *fair.Request, took time.Duration) {
	at := p.findRunning(request)
	p.running = slices.Delete(p.running, at, at+1)
	p.shares.Leave(p.host.Now(), request, took)
}

// olderThan counts the requests that have had a lane of a ready instance for that long.
// One that may be waiting for pages says nothing of the load.
func (p *Pool) olderThan(age time.Duration) (count int, longest time.Duration) {
	if len(p.running) == 0 {
		return 0, 0
	}
	now := p.host.Now()
	for _, r := range p.running {
		if now-r.since < age {
			break
		}
		if r.on.Ready && r.on.Process.HasWholeImage() {
			count, longest = count+1, max(longest, now-r.since)
		}
	}
	return count, longest
}

// Computed tells the sizer the processor time that the instances have used in a spell.
func (p *Pool) Computed(elapsed, used time.Duration) {
	held, _ := p.olderThan(p.Sizer.HeldAfter())
	p.Sizer.Computed(elapsed, used, p.State(), held)
	p.flow.Measure(elapsed, p.lanesInUse())
}

// Describe returns the pool's part of what its node reports to the planner.
func (p *Pool) Describe() plan.Local {
	state, sizer := p.State(), &p.Sizer
	local := plan.Local{
		Serving: p.source != nil, Slow: p.source != nil && !p.source.Whole,
		Ready: p.ready, Outgoing: p.remixer.Outgoing(), Live: len(p.all),
		Rights: p.Purse.Held(), Leaving: p.Purse.Held() - p.Purse.Usable(), Limit: state.Allowed, Capacity: sizer.Capacity(state),
		Speed: sizer.Speed(), Service: sizer.Service(), StartTime: sizer.StartTime(), Usage: sizer.Usage(), Flow: p.flow.Flow(),
	}
	local.Overdue, local.Stalled = p.doubtfulStarts(), p.overdue > 0 || p.host.Now() < p.stalledUntil
	held, _ := p.olderThan(sizer.HeldAfter())
	local.Lingering, _ = p.olderThan(tuning.SlowEnd)
	local.Bound, local.Revisited = p.countBound()
	local.Failing = p.count((*Instance).isFailing)
	fill := 0.0
	for _, in := range p.all {
		fill += in.Streams.Fill() // the clients of a retired one will come back
		if in.Streams.Lasting(p.host.Now()) {
			local.Tied = true
		}
		if in.Ready && p.canary != nil && in.Snapshot == p.canary.Snapshot {
			local.Canaries++
		}
		switch {
		case in.Retired == "":
		case in.awaitsStreams():
			local.Streaming++
		case p.host.Now() > in.retiredAt+quickStop:
			local.Stopping++
		}
	}
	local.Claimed = max(sizer.Claimed(state, held), float64(p.blocked-p.count((*Instance).isStarved))) + sizer.ClaimedByStreams(state, fill)

	concurrency := float64(state.Lanes)
	if p.source != nil && p.source.Concurrency > 0 {
		concurrency = p.source.Concurrency
	}
	local.Open = float64(len(p.running)+p.queue.Len()) / concurrency
	if len(p.idle) > 0 && sizer.Wait(state) == 0 && !p.canaryAlone() {
		for _, in := range p.idle {
			local.Free += in.Lanes - in.Busy
		}
		if state.Window > 0 {
			local.Free = min(local.Free, state.Window-p.lanesInUse())
		}
	}
	if p.starting > 0 && sizer.StartTime() >= pool.SlowStart {
		state.StartingFor = p.startingFor()
		local.NextReady = max(sizer.NextReady(state), time.Millisecond)
	}
	return local
}

// Counts are the pool's books, which add up to nothing once no request is open.
type Counts struct{ Running, Queued, Long, Full int }

// Counts counts the requests that run, wait or are long, and the ready instances that have no free lane.
func (p *Pool) Counts() Counts {
	return Counts{Running: len(p.running), Queued: p.Queued(), Long: p.shares.Long(), Full: p.ready - len(p.idle)}
}
