package calls

import (
	"bytes"
	"cmp"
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

	mu               sync.Mutex
	open             []*Request
	startsUntil      time.Time // or until its first request from a gateway
	rehearsedAt      time.Time // when it last got a rehearsal's request
	firstRehearsedAt time.Time
	boughtAt         time.Time // when it last got a real one
	stopping         bool
	rests            []chain.Rest // by callee
}

var lastSerial atomic.Uint64

// NewCaller returns nil for a function that calls none. The listener may be nil.
func (l *Listener) NewCaller(fn manifest.Function) *Caller {
	if len(fn.Calls) == 0 {
		return nil
	}
	return &Caller{
		Function: fn.Name, Serial: lastSerial.Add(1), gateway: l, callees: fn.Calls, priority: fn.Priority, timeout: fn.Timeout,
		startsUntil: time.Now().Add(fn.WarmupTimeout), rests: make([]chain.Rest, len(fn.Calls)),
	}
}

// MayCall goes by the instance's own revision. The caller may be nil.
func (c *Caller) MayCall(function string) bool {
	return c != nil && slices.Contains(c.callees, function)
}

// Calling reports whether the gateway has a call of the instance's.
func (c *Caller) Calling() bool { return c.calling.Load() > 0 }

// BeginGrace says that the instance is finishing its work. Its calls then wait for an instance as those of a start do,
// since there is no later time to make them. The caller may be nil.
func (c *Caller) BeginGrace() {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stopping = true
}

// An Origin is what a request's calls take from its header. Any part may be empty.
type Origin struct {
	Traceparent, Tracestate []byte
	ClientKey, ClientAddr   []byte
}

// A Request is one that may make calls. Its methods do nothing if it is nil.
type Request struct {
	Origin
	caller    *Caller
	ctx       context.Context // ends when its client hangs up
	id        []byte
	sample    bool
	rehearsal bool
	inherited timedTerms // zero unless it is a call itself
	began     time.Time
	untimed   bool
	alarm     *alarm // nil until it waits for a call

	due        time.Time // see WithDue; zero for the node's own
	firstCalls []*firstCall

	failure *atomic.Pointer[Failure] // nil but in SendSample
}

// Expect describes an encoded request that the instance is about to get. The caller may be nil, and so is the result then.
func (c *Caller) Expect(ctx context.Context, encoded []byte) *Request {
	if c == nil {
		return nil
	}
	field := func(name string) []byte { return bytes.Clone(abi.RequestField(encoded, []byte(name))) }
	r := &Request{caller: c, ctx: ctx, id: field(abi.RequestIDHeader), sample: field(abi.SampleHeader) != nil, Origin: Origin{
		Traceparent: field("Traceparent"), Tracestate: field("Tracestate"),
		ClientKey: field(ClientKeyHeader), ClientAddr: field(abi.ClientAddrHeader),
	}}
	r.rehearsal = field(abi.RehearsalHeader) != nil
	r.inherited, _ = ctx.Value(termsKey{}).(timedTerms)
	r.due, _ = ctx.Value(dueKey{}).(time.Time)
	if r.sample {
		r.failure, _ = ctx.Value(failureKey{}).(*atomic.Pointer[Failure])
	}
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
		r.caller.rehearsedAt, r.caller.firstRehearsedAt = r.began, cmp.Or(r.caller.firstRehearsedAt, r.began)
	} else if !r.fromNode() && !r.sample {
		r.caller.boughtAt = r.began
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
		r.endAlarm()
		r.learnRests()
		r.caller.open = slices.Delete(r.caller.open, at, at+1)
	}
}

func (r *Request) terms(now time.Time, ownPriority int) chain.Terms {
	t := r.inherited.Terms
	if t.Depth == 0 {
		t = chain.Terms{Priority: ownPriority, Starting: r.fromNode()}
	}
	t.Left = r.left(now)
	return t
}

// Clues are what a call's header says of the work that it is for. Any may be empty.
type Clues struct {
	RequestID, Traceparent []byte
	ContextOf, HandlerOf   []byte // see abi.ContextOfHeader
	Depth                  int
	Sample                 bool
	Proof                  Proof
}

// A Call is one that the gateway has, until End.
type Call struct {
	// Terms may be a guess, so their time is only advice for the callee.
	Terms chain.Terms
	// Origin is empty unless only one request can have made the call.
	Origin
	// Sample says that the program has passed that mark on.
	Sample bool
	Mark   Mark
	// Wanted ends when a request that is known to wait for the call is out of time.
	Wanted context.Context
	// ForRequest says that a client or another function waits for the call, as far as the node can tell.
	ForRequest bool

	caller  *Caller
	request *Request   // nil unless only one can have made the call
	first   *firstCall // see Hurry
	late    bool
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
	made, now := Call{caller: c, Sample: clues.Sample, Wanted: context.Background()}, time.Now()
	requests, waits := c.suspects(clues, now)
	if waits {
		made.late, made.Wanted = requests[0].left(now) <= 0, requests[0].outOfTime(now)
	}
	made.Mark = c.mark(clues, requests, now)
	terms := make([]chain.Terms, 0, 16)
	for _, r := range requests {
		terms = append(terms, r.terms(now, *priority))
	}
	switch len(requests) {
	case 0: // a start, a hook or a timer
		terms = append(terms, chain.Terms{Priority: *priority, Left: chain.Unhurried, Starting: now.Before(c.startsUntil)})
	case 1:
		made.request, made.Origin = requests[0], requests[0].Origin
	}
	made.Terms = chain.Inherit(terms...)
	made.Terms.Depth = max(made.Terms.Depth, min(clues.Depth, chain.MaxDepth)+1)
	made.Terms.Finishing = made.Terms.Finishing || c.stopping
	made.ForRequest = len(requests) > 0 && !made.Terms.Starting
	return made
}

// suspects returns the open requests that may have made a call, and whether there is just one, which is known to wait for it.
// A request that is out of time is among them only if the program has named it. mu is held.
func (c *Caller) suspects(clues Clues, now time.Time) (found []*Request, waits bool) {
	inTime := func(r *Request) bool { return r.left(now) > 0 }
	switch {
	case len(clues.RequestID) > 0:
		found = c.openWhere(func(r *Request) bool { return bytes.Equal(r.id, clues.RequestID) })
		return found, len(found) == 1 && len(clues.ContextOf) == 0
	case len(clues.ContextOf) > 0: // which ends the call itself, unless the program has detached it
		return c.openWhere(func(r *Request) bool { return bytes.Equal(r.id, clues.ContextOf) && inTime(r) }), false
	case len(clues.HandlerOf) > 0: // after its timeout, a handler may be undoing its work
		found = c.openWhere(func(r *Request) bool { return bytes.Equal(r.id, clues.HandlerOf) && inTime(r) })
		return found, len(found) == 1
	}
	// Several requests may share a trace, so it proves nothing about the one that is still open.
	if trace := traceOf(clues.Traceparent); trace != nil {
		found = c.openWhere(func(r *Request) bool { return bytes.Equal(traceOf(r.Traceparent), trace) && inTime(r) })
	}
	if found == nil && clues.Sample {
		found = c.openWhere(func(r *Request) bool { return r.sample && inTime(r) })
	}
	if found == nil {
		found = c.openWhere(inTime)
	}
	return found, false
}

func (c *Caller) openWhere(match func(*Request) bool) (found []*Request) {
	for _, r := range c.open {
		if match(r) {
			found = append(found, r)
		}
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

// Admit is chain.Terms.Admit, with no limit of time but that of a request that has already given up on the call.
func (c Call) Admit(deadline time.Duration) (budget time.Duration, v chain.Verdict) {
	t := c.Terms
	if !c.late {
		t.Left = chain.Unhurried
	}
	return t.Admit(deadline)
}

// End says that the call has had its answer.
func (c Call) End() { c.caller.calling.Add(-1) }
