package calls

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/chain"
)

// A Caller is an instance that may call functions, and the requests that it has open.
type Caller struct {
	Function string
	Serial   uint64 // no other on the node has it

	gateway  *Listener
	callees  []string
	priority int
	timeout  time.Duration
	calling  atomic.Int64

	mu          sync.Mutex
	open        []*Request
	startsUntil time.Time // or until its first request from a gateway
	rehearsedAt time.Time // when it last got a rehearsal's request
}

var lastSerial atomic.Uint64

// NewCaller returns nil for a function that calls none. The listener may be nil.
func (l *Listener) NewCaller(fn manifest.Function) *Caller {
	if len(fn.Calls) == 0 {
		return nil
	}
	return &Caller{
		Function: fn.Name, Serial: lastSerial.Add(1), gateway: l, callees: fn.Calls, priority: fn.Priority, timeout: fn.Timeout,
		startsUntil: time.Now().Add(fn.WarmupTimeout),
	}
}

// MayCall goes by the instance's own revision. The caller may be nil.
func (c *Caller) MayCall(function string) bool {
	return c != nil && slices.Contains(c.callees, function)
}

// Calling reports whether the gateway has a call of the instance's.
func (c *Caller) Calling() bool { return c.calling.Load() > 0 }

// An Origin is what a request's calls take from its header. Any part may be empty.
type Origin struct {
	Traceparent, Tracestate []byte
	ClientKey, ClientAddr   []byte
}

// A Request is one that may make calls. Its methods do nothing if it is nil.
type Request struct {
	Origin
	caller      *Caller
	id          []byte
	sample      bool
	rehearsal   bool
	inherited   timedTerms // zero unless it is a call itself
	began       time.Time
	untimed     bool
	endedInTime bool
}

// Expect describes an encoded request that the instance is about to get. The caller may be nil, and so is the result then.
func (c *Caller) Expect(ctx context.Context, encoded []byte) *Request {
	if c == nil {
		return nil
	}
	field := func(name string) []byte { return bytes.Clone(abi.RequestField(encoded, []byte(name))) }
	r := &Request{caller: c, id: field(abi.RequestIDHeader), sample: field(abi.SampleHeader) != nil, Origin: Origin{
		Traceparent: field("Traceparent"), Tracestate: field("Tracestate"),
		ClientKey: field(ClientKeyHeader), ClientAddr: field(abi.ClientAddrHeader),
	}}
	r.rehearsal = field(abi.RehearsalHeader) != nil
	r.inherited, _ = ctx.Value(termsKey{}).(timedTerms)
	return r
}

// fromNode reports whether it is the node's own: a sample, a hook or a probe. A warm-up gives its samples ids, as a gateway would.
func (r *Request) fromNode() bool {
	return r.id == nil || r.sample && !r.rehearsal && r.inherited.Depth == 0
}

// StopClock is for a request whose timeout does not run from its beginning, as during an upload or a stream.
func (r *Request) StopClock() {
	if r == nil {
		return
	}
	r.caller.mu.Lock()
	defer r.caller.mu.Unlock()
	r.untimed = true
}

// Begin says that the function may see the request from now on, and that its timeout runs.
func (r *Request) Begin() {
	if r == nil {
		return
	}
	r.caller.mu.Lock()
	defer r.caller.mu.Unlock()
	r.began = time.Now()
	if !r.fromNode() {
		r.caller.startsUntil = time.Time{}
	}
	if r.rehearsal {
		r.caller.rehearsedAt = r.began
	}
	r.caller.open = append(r.caller.open, r)
}

// End says that it has been answered, or given up.
func (r *Request) End() {
	if r == nil {
		return
	}
	r.caller.mu.Lock()
	defer r.caller.mu.Unlock()
	if at := slices.Index(r.caller.open, r); at >= 0 {
		r.endedInTime = r.terms(time.Now(), 0).Left > 0
		r.caller.open = slices.Delete(r.caller.open, at, at+1)
	}
}

func (r *Request) terms(now time.Time, ownPriority int) chain.Terms {
	left := r.caller.timeout
	if !r.untimed {
		left -= now.Sub(r.began)
	}
	if r.inherited.Depth == 0 {
		return chain.Terms{Priority: ownPriority, Left: left, Starting: r.fromNode()}
	}
	t := r.inherited.asOf(now)
	if left < t.Left || r.untimed && t.Left <= 0 { // a stream may outlast its caller's timeout, which ends with the answer's head
		t.Left = left
	}
	return t
}

// Clues are the headers that a program has passed on to its call, if any. They can
// only choose among the instance's open requests, or make a call deeper.
type Clues struct {
	RequestID, Traceparent []byte
	Depth                  int
	Sample, Rehearsal      bool
}

// A Call is one that the gateway has, until End.
type Call struct {
	Terms chain.Terms
	// Origin is empty unless only one request can have made the call.
	Origin
	// Sample says that the program has passed the mark on, and does have a sample.
	Sample bool
	Mark   Mark

	caller *Caller
	last   *Request // of those that may have made it, the one with the most time; nil if there is none
}

// BeginCall works out a call's terms from the requests that may have made it.
// priority is the calling function's at present, or nil if it is not deployed yet.
func (c *Caller) BeginCall(clues Clues, priority *int) Call {
	c.calling.Add(1)
	if priority == nil {
		priority = &c.priority
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	made, now := Call{caller: c}, time.Now()
	requests := c.suspects(clues)
	made.Mark = c.mark(clues, requests, now)
	terms := make([]chain.Terms, 0, 16)
	var most time.Duration
	for _, r := range requests {
		t := r.terms(now, *priority)
		if made.last == nil || t.Left > most {
			made.last, most = r, t.Left
		}
		made.Sample = made.Sample || clues.Sample && r.sample
		terms = append(terms, t)
	}
	switch len(requests) {
	case 0: // a start, a hook or a timer
		terms = append(terms, chain.Terms{Priority: *priority, Left: chain.Unhurried, Starting: now.Before(c.startsUntil)})
	case 1:
		made.Origin = requests[0].Origin
	}
	made.Terms = chain.Inherit(terms...)
	made.Terms.Depth = max(made.Terms.Depth, min(clues.Depth, chain.MaxDepth)+1)
	return made
}

// suspects returns the open requests that may have made a call. mu is held.
func (c *Caller) suspects(clues Clues) (found []*Request) {
	if len(clues.RequestID) > 0 {
		if at := slices.IndexFunc(c.open, func(r *Request) bool { return bytes.Equal(r.id, clues.RequestID) }); at >= 0 {
			return c.open[at : at+1]
		}
		return nil // it has been answered
	}
	if trace := traceOf(clues.Traceparent); trace != nil {
		for _, r := range c.open {
			if bytes.Equal(traceOf(r.Traceparent), trace) {
				found = append(found, r)
			}
		}
	}
	if found == nil && clues.Sample {
		found = slices.DeleteFunc(slices.Clone(c.open), func(r *Request) bool { return !r.sample })
	}
	if len(found) == 0 {
		return c.open
	}
	return found
}

// traceOf returns the trace's id in a traceparent, or nil.
func traceOf(traceparent []byte) []byte {
	const from, to = 3, 35
	if len(traceparent) < to {
		return nil
	}
	return traceparent[from:to]
}

// ForRequest reports whether a client or another function waits for the call, as far as the node can tell.
func (c Call) ForRequest() bool { return c.last != nil && !c.Terms.Starting }

// Abandoned is for when the call's time is up. It reports whether the request that made it has run out of time,
// where it might have been answered and left the call to finish.
func (c Call) Abandoned() bool {
	c.caller.mu.Lock()
	defer c.caller.mu.Unlock()
	return c.last != nil && !c.last.untimed && !c.last.endedInTime
}

// End says that the call has had its answer.
func (c Call) End() { c.caller.calling.Add(-1) }
