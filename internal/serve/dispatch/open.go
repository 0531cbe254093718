package dispatch

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/sys/poll"
)

// This file follows the requests that are open. All but Reroute run with mu held.

// lookAgain is how often a pool is sized while it has a queue. Behind slow requests nothing else happens that would do it.
const lookAgain = 10 * time.Millisecond

// A running request has a lane.
type running struct {
	request *fair.Request
	on      *instance
	since   time.Time
	behind  int // the others that its instance had then
}

func (p *Pool) findRunning(request *fair.Request) int {
	return slices.IndexFunc(p.running, func(r running) bool { return r.request == request })
}

func (p *Pool) stopRunning(request *fair.Request) (behind int) {
	at := p.findRunning(request)
	behind = p.running[at].behind
	p.running = slices.Delete(p.running, at, at+1)
	return behind
}

// olderThan counts the requests that have had a lane of a ready instance for that long.
// One that may be waiting for pages says nothing of the load.
func (p *Pool) olderThan(age time.Duration) (count int, longest time.Duration) {
	now := time.Now()
	for _, r := range p.running {
		if now.Sub(r.since) < age {
			break
		}
		if r.on.Ready && poll.Closed(r.on.whole) {
			count, longest = count+1, max(longest, now.Sub(r.since))
		}
	}
	return count, longest
}

func (p *Pool) startingFor() time.Duration {
	for i := 0; i < len(p.instances) && p.starting > 0; i++ {
		if in := p.instances[i]; !in.Ready && in.retired == "" {
			return time.Since(in.Started)
		}
	}
	return 0
}

func (p *Pool) setAlarm() {
	if p.alarmed || p.queue.Len() == 0 || p.ready == 0 || p.ctx.Err() != nil {
		return
	}
	p.alarmed = true
	time.AfterFunc(lookAgain, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.alarmed = false
		p.reconcile()
		if p.queue.Len() > 0 {
			p.node.Changed(p.function)
		}
	})
}

func (p *Pool) describeOpen(s *Status) {
	state := p.state()
	held, _ := p.olderThan(p.sizer.HeldAfter())
	s.Claimed = p.sizer.Claimed(state, held) + p.claimedByStreams(state)
	concurrency := float64(state.Lanes)
	if p.source != nil && p.source.Concurrency > 0 {
		concurrency = p.source.Concurrency
	}
	s.Open = float64(len(p.running)+p.queue.Len()) / concurrency
	if p.sizer.Wait(state) == 0 && !p.canaryAlone() {
		for _, in := range p.idle {
			s.Free += in.lanes - in.busy
		}
	}
	if state.StartingFor = p.startingFor(); p.starting > 0 && p.sizer.StartTime() >= pool.SlowStart {
		s.NextReady = max(p.sizer.NextReady(state), time.Millisecond)
	}
}

// Reroute sends up to that many requests back to be routed again, if they wait behind slow ones. The oldest go first.
func (p *Pool) Reroute(most int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.queue.Len() > 0 && p.ready > 0 && p.sizer.Standing(p.state()) {
		for range min(most, p.queue.Len()) {
			p.grant(nil)
		}
	}
}
