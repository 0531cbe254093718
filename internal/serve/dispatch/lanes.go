package dispatch

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/plan/fair"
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
	pool.Streams
	inLanes, beside map[*stream]bool
	cutOff          *time.Timer // nil unless the instance is retired
	hurried         bool        // they get no more time
}

func (in *instance) prepareStreams(fn manifest.Function) {
	in.limits = streamLimits{fn.Streaming, fn.Timeout, fn.MaxBodyBytes}
	in.streams = openStreams{inLanes: map[*stream]bool{}, beside: map[*stream]bool{}}
	if _, probed := in.process.(runtime.Prober); fn.Streams != nil {
		in.streams.Streams = pool.StatedStreams(*fn.Streams)
	} else if probed {
		in.streams.Streams = pool.ProbedStreams(manifest.MaxStreams)
	}
}

func (p *Pool) openStream(s *stream) {
	if s.open || s.ended {
		return
	}
	if s.toHead > 0 {
		p.learnFrom(&s.visit, s.toHead, p.running[p.findRunning(s.joined)].behind)
	}
	in := s.on
	s.open = true
	p.enterLane(s)
	in.streams.Opened()
	if in.retired != "" {
		p.limitStreams(in)
	}
	p.freeLanes(in)
}

// freeLanes moves as many streams beside the lanes as may be there.
func (p *Pool) freeLanes(in *instance) {
	for len(in.streams.inLanes) > in.streams.Held() {
		s := anyOf(in.streams.inLanes)
		p.leaveLane(s, s.toHead)
		in.streams.beside[s] = true
		p.release(in)
	}
	if in.retired == "" && in.streams.BeginProbe(in.lanes) {
		go p.probe(in)
	}
}

func anyOf(streams map[*stream]bool) *stream {
	for s := range streams {
		return s
	}
	return nil
}

func (p *Pool) probe(in *instance) {
	threads, answered := in.process.(runtime.Prober).Probe(time.Now().Add(probePatience))
	if !answered {
		poll.Sleep(p.ctx, samplePause)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	in.streams.EndProbe(in.lanes, threads, answered)
	p.freeLanes(in)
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
	p.stopRunning(s.joined)
	p.shares.Leave(time.Since(p.born), s.joined, took)
}

func (p *Pool) closeStream(s *stream, err error) {
	in := s.on
	in.streams.Closed()
	p.judge(in, err)
	hadLane := in.streams.inLanes[s]
	if hadLane {
		p.leaveLane(s, time.Since(s.began))
	}
	delete(in.streams.beside, s)
	switch {
	case !hadLane:
		p.offer(in)
	case len(in.streams.inLanes) < in.streams.Held():
		p.handLaneTo(anyOf(in.streams.beside))
	default:
		p.releaseWhenOver(in, err)
	}
	p.freeLanes(in)
}

func (p *Pool) handLaneTo(s *stream) {
	delete(s.on.streams.beside, s)
	p.enterLane(s)
	s.joined = &fair.Request{} // of no client, since it cannot be refused
	p.running = append(p.running, running{request: s.joined, on: s.on, since: time.Now()})
}

// limitStreams gives those of a retired instance their time.
func (p *Pool) limitStreams(in *instance) {
	if in.streams.Open() == 0 || in.streams.cutOff != nil {
		return
	}
	grace := in.limits.StreamGrace
	if in.retired == allot.GaveWay || in.streams.hurried {
		grace = 0
	}
	in.streams.cutOff = time.AfterFunc(time.Until(in.retiredAt.Add(grace)), func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		in.streams.cutOff = nil
		if in.retired == "" {
			return
		}
		if open := in.streams.Open(); open > 0 {
			p.log(in, event.Event{Kind: event.WorkCutOff, Reason: fmt.Sprintf("open streams: %d; see stream_grace", open)})
		}
		for _, streams := range []map[*stream]bool{in.streams.inLanes, in.streams.beside} {
			for s := range streams {
				s.abort()
			}
		}
	})
}

// streamGrace is as in pool.Mix.
func (p *Pool) streamGrace() (grace time.Duration) {
	for _, in := range p.instances {
		if in.Ready && in.streams.Open() > 0 {
			grace = max(grace, in.limits.StreamGrace)
		}
	}
	return grace
}

// hurryStreams cuts those of retired instances short, for as many as stand in the way of new ones.
func (p *Pool) hurryStreams(want int) {
	waits := func(in *instance) bool {
		return in.streams.cutOff != nil && !in.streams.hurried && in.streams.Open() > 0
	}
	if want <= p.ready+p.starting || !slices.ContainsFunc(p.instances, waits) || time.Now().Before(p.forkAt) {
		return
	}
	for _, in := range p.instances {
		if in.retired != "" && !waits(in) { // its place is about to be free
			want--
		}
	}
	for _, in := range p.instances {
		if waits(in) && pool.CutsStreamsShort(p.state(), len(p.instances), want) {
			in.streams.hurried = true
			in.streams.cutOff.Reset(0)
			want--
		}
	}
}

// byStreams puts first the instance that would end soonest.
func byStreams(a, b *instance) int { return cmp.Or(a.streams.Open()-b.streams.Open(), a.busy-b.busy) }

// recall puts an instance back in service that was not needed, and is still waiting for its streams. It reports whether there was one.
func (p *Pool) recall() bool {
	at := slices.IndexFunc(p.instances, func(in *instance) bool {
		return in.retired == allot.NotNeeded && in.streams.cutOff != nil && !in.streams.hurried && !in.stopped && in.withdrawn == "" &&
			in.snapshot == p.source.Snapshot && !poll.Closed(in.process.Retiring()) && !poll.Closed(in.process.Gone())
	})
	if at < 0 || !p.instances[at].streams.cutOff.Stop() {
		return false
	}
	in := p.instances[at]
	in.retired, in.Ready, in.streams.cutOff = "", true, nil
	p.ready++
	p.offer(in)
	p.freeLanes(in)
	p.node.Changed(p.function)
	return true
}

func (p *Pool) claimedByStreams(state pool.State) float64 {
	fill := 0.0
	for _, in := range p.instances {
		fill += in.streams.Fill() // the clients of a retired one will come back
	}
	return p.sizer.ClaimedByStreams(state, fill)
}

// makeWayFor cuts a stream off if another client's would otherwise keep this one out for good.
func (p *Pool) makeWayFor(client fair.Client) {
	if len(p.idle) > 0 || len(p.streamLanes) == 0 {
		return
	}
	state := p.state()
	for _, in := range p.instances { // most of the lanes are such a client's, so one of its streams is soon found
		s := anyOf(in.streams.inLanes)
		if s != nil && in.Ready && p.sizer.YieldsLane(state, p.startable, p.streamLanes[s.client], p.streamLanes[client]) {
			p.shares.Overloaded(time.Since(p.born))
			s.abort()
			s.end(s.leftBehind(exchange.ErrClosed))
			return
		}
	}
}
