package dispatch

import (
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/instances"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// This file gives open streams their lanes or takes those away, as pool.Streams says, and
// ends the streams of instances that are retired. All but probe run with mu held.

// probePatience is long, since each probe that is given up stays in the backlog of a server whose workers are all occupied.
const probePatience = time.Hour

// streamLimits are those of an instance's own revision.
type streamLimits struct {
	manifest.Streaming
	timeout   time.Duration
	bodyBytes int64
}

// openStreams are an instance's.
type openStreams struct {
	inLanes, beside map[*stream]bool
	cutOff          *time.Timer // nil unless the instance is retired
	hurried         bool        // they get no more time
	silent          bool        // a probe is open, and no answer has ended since it began
}

func (in *instance) prepareStreams(fn manifest.Function) {
	in.StreamGrace = fn.StreamGrace
	in.limits = streamLimits{fn.Streaming, fn.Timeout, fn.MaxBodyBytes}
	in.streams = openStreams{inLanes: map[*stream]bool{}, beside: map[*stream]bool{}}
	if _, probed := in.process.(runtime.Prober); fn.Streams != nil {
		in.Streams = pool.StatedStreams(*fn.Streams)
	} else if probed {
		in.Streams = pool.ProbedStreams(manifest.MaxStreams)
	}
}

func (p *Pool) openStream(s *stream) {
	if s.open || s.ended {
		return
	}
	if s.toHead > 0 {
		p.learnFrom(&s.visit, s.toHead)
	}
	in := s.on
	s.open = true
	p.enterLane(s)
	in.Streams.Opened()
	if in.Retired != "" {
		p.limitStreams(in)
	}
	p.freeLanes(in)
}

// freeLanes moves as many streams beside the lanes as may be there.
func (p *Pool) freeLanes(in *instance) {
	for len(in.streams.inLanes) > in.Streams.Held() {
		s := anyOf(in.streams.inLanes)
		p.leaveLane(s, s.toHead)
		in.streams.beside[s] = true
		p.release(in)
	}
	if in.Retired != "" || !in.Streams.BeginProbe(in.Lanes) {
		return
	}
	in.streams.silent = true
	if in.Streams.MayHaveAllWorkers() {
		p.rules.SetWorkers(&in.Instance, instances.WorkersInDoubt)
	}
	go p.probe(in, p.rules.Sizer.BlockedAfter())
}

func anyOf(streams map[*stream]bool) *stream {
	for s := range streams {
		return s
	}
	return nil
}

// probe blocks the instance if it stays silent for longer than patience.
func (p *Pool) probe(in *instance, patience time.Duration) {
	defer time.AfterFunc(patience, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if in.streams.silent {
			p.rules.SetWorkers(&in.Instance, instances.WorkersTaken)
		}
	}).Stop()
	threads, answered := in.process.(runtime.Prober).Probe(time.Now().Add(probePatience))
	if !answered {
		poll.Sleep(p.ctx, samplePause)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.heardFrom(in)
	in.Streams.EndProbe(in.Lanes, threads, answered)
	p.freeLanes(in)
}

func (p *Pool) heardFrom(in *instance) {
	in.streams.silent = false
	p.rules.SetWorkers(&in.Instance, instances.WorkerFree)
}

func (p *Pool) enterLane(s *stream) {
	s.on.streams.inLanes[s] = true
	if p.streamLanes == nil {
		p.streamLanes = map[fair.Client]int{}
	}
	p.streamLanes[s.client]++
}

// leaveLane ends what a stream counts for while it has a lane, which the caller must release or hand on.
func (p *Pool) leaveLane(s *stream, took time.Duration) {
	delete(s.on.streams.inLanes, s)
	p.streamLanes[s.client]--
	if p.streamLanes[s.client] == 0 {
		delete(p.streamLanes, s.client)
	}
	p.rules.Finish(s.joined, took)
}

func (p *Pool) closeStream(s *stream, err error) {
	in := s.on
	in.Streams.Closed()
	p.judge(in, err)
	hadLane := in.streams.inLanes[s]
	if hadLane {
		p.leaveLane(s, time.Since(s.began))
	}
	delete(in.streams.beside, s)
	switch {
	case !hadLane:
		p.rules.Offer(&in.Instance)
	case len(in.streams.inLanes) < in.Streams.Held():
		p.handLaneTo(anyOf(in.streams.beside))
	default:
		p.releaseWhenOver(in, err)
	}
	p.freeLanes(in)
}

func (p *Pool) handLaneTo(s *stream) {
	delete(s.on.streams.beside, s)
	p.enterLane(s)
	s.joined = p.rules.Occupy(&s.on.Instance)
}

// limitStreams gives those of a retired instance their time.
func (p *Pool) limitStreams(in *instance) {
	if in.Streams.Open() == 0 || in.streams.cutOff != nil {
		return
	}
	grace := in.limits.StreamGrace
	if in.streams.hurried {
		grace = 0
	}
	in.streams.cutOff = time.AfterFunc(time.Until(in.retiredAt.Add(grace)), func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		in.streams.cutOff = nil
		if in.Retired == "" {
			return
		}
		if open := in.Streams.Open(); open > 0 {
			p.log(in, event.Event{Kind: event.WorkCutOff, Reason: fmt.Sprintf("open streams: %d; see stream_grace", open)})
		}
		for _, streams := range []map[*stream]bool{in.streams.inLanes, in.streams.beside} {
			for s := range streams {
				s.abort()
			}
		}
	})
}

// recall puts an instance back in service that was not needed, and is still waiting for its streams. It reports whether there was one.
func (p *Pool) recall() bool {
	for in := range p.instances {
		if in.mayReturn() && in.Snapshot == p.rules.Source().Snapshot && in.streams.cutOff.Stop() {
			in.streams.cutOff = nil
			p.rules.Reinstate(&in.Instance)
			p.freeLanes(in)
			p.node.Changed(p.function)
			return true
		}
	}
	return false
}

func (in *instance) mayReturn() bool {
	return in.Cause == instances.Surplus && in.GivesStreamsTime() && !in.stopped && in.Withdrawn == "" &&
		!poll.Closed(in.process.Retiring()) && !poll.Closed(in.process.Gone())
}

// makeWayFor cuts a stream off if another client's would otherwise keep this one out for good.
func (p *Pool) makeWayFor(client fair.Client) {
	if p.rules.HasIdle() || len(p.streamLanes) == 0 {
		return
	}
	state := p.rules.State()
	for in := range p.instances { // most of the lanes are such a client's, so one of its streams is soon found
		s := anyOf(in.streams.inLanes)
		if s != nil && in.Ready && p.rules.Sizer.YieldsLane(state, p.rules.Startable, p.streamLanes[s.client], p.streamLanes[client]) {
			p.rules.Overloaded()
			s.abort()
			s.end(s.leftBehind(exchange.ErrClosed))
			return
		}
	}
}
