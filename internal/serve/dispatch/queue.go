package dispatch

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/plan/chain"
	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/instances"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/sys/panics"
	"github.com/forktree/forktree/internal/sys/poll"
)

// Exchange fails with one of these, or with one of package runtime's errors. After
// these the function has not seen the request.
var (
	ErrBusy    = errors.New("no instance was free in time")
	ErrRecheck = errors.New("there may be a better place for the request")
	ErrHungUp  = errors.New("the client hung up while the request was queued")
	// ErrNotIdempotent is only for a request that is idempotentOnly.
	ErrNotIdempotent = errors.New("the request may be run twice, which the instance's revision does not allow")
)

var errPanicked = errors.New("the node failed on a request")

type waiter struct {
	instances.Waiter
	granted chan *instance // nil means ErrRecheck
}

func (w *waiter) Grant(in *instances.Instance) { w.granted <- instanceOf(in) }

// An Answer is an exchange.Answer, and who gave it.
type Answer struct {
	Instance, Snapshot string
	Response           []byte // the head
	Body               exchange.Body
	Trailer            []abi.Field
	Ran                time.Duration // in the handler, up to the head; 0 if that is not known
	// Gathered is the request made whole, if it had a Body and the instance takes none. A further try must use that.
	Gathered []byte
}

// Outlook returns how long a request would wait here, and then run.
func (p *Pool) Outlook() (wait, service time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rules.Outlook()
}

// Doubt is pool.Sizer.Doubt.
func (p *Pool) Doubt() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rules.Sizer.Doubt(p.rules.State())
}

// A visit is a request's time at an instance.
type visit struct {
	on         *instance
	client     fair.Client
	joined     *fair.Request
	began      time.Time
	wholeImage bool
	status     int // of its answer, once that has begun
}

// Exchange gives the request to the first instance that is free, if there is one before startBy, and appends the answer's
// head to dst. ctx ends when the client hangs up, and counts until Exchange returns. idempotentOnly is for a request that
// has run before, or may be run again: only an instance whose own revision is idempotent gets it.
func (p *Pool) Exchange(
	ctx context.Context, client fair.Client, dst []byte, request exchange.Request, startBy time.Time, idempotentOnly bool,
) (Answer, error) {
	in, joined, err := p.acquireFor(ctx, client, request.Bond, startBy)
	if err != nil {
		return Answer{}, p.turnedAway(request.Bond, err)
	}
	v := visit{on: in, client: client, joined: joined, began: time.Now(), wholeImage: poll.Closed(in.whole)}
	var s *stream
	if request.Body != nil && request.Upgrade == "" {
		s = &stream{visit: v, pool: p}
		ctx = s.watchUpload(ctx, &request)
	}
	var answer exchange.Answer
	var took time.Duration
	var gathered []byte
	if err = ErrNotIdempotent; in.idempotent || !idempotentOnly {
		if gathered, err = in.gather(ctx, request); gathered != nil {
			request = exchange.Request{Head: gathered}
		}
	}
	if err == nil {
		answer, took, err = in.invoke(ctx, dst, request)
	}
	occupied := errors.Is(err, runtime.ErrOccupied)
	if !occupied && err != ErrNotIdempotent && !errors.Is(err, runtime.ErrNotStarted) && !forStart(ctx) {
		p.executed.Add(1)
	}
	if s == nil && answer.Body != nil {
		s = &stream{visit: v, pool: p}
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	p.rules.Took(took)
	in.slow = occupied || answer.Body != nil
	if v.status = abi.StatusOf(answer.Head[min(len(dst), len(answer.Head)):]); s != nil {
		s.status = v.status
	}
	switch {
	case answer.Body != nil:
		answer.Body = s.answered(answer, took)
	case s == nil:
		p.settle(&v, took, err)
	case !s.ended:
		s.end(err)
	}
	switch {
	case occupied:
		return Answer{Gathered: gathered}, ErrRecheck
	case errors.Is(err, runtime.ErrNotStarted):
		return Answer{Instance: in.ID, Snapshot: in.Snapshot, Gathered: gathered}, err
	case err == ErrNotIdempotent:
		return Answer{}, err
	}
	return Answer{Instance: in.ID, Snapshot: in.Snapshot, Response: answer.Head, Body: answer.Body, Trailer: answer.Trailer, Ran: took}, err
}

// settle ends a visit that was no open stream, with mu held.
func (p *Pool) settle(v *visit, took time.Duration, err error) {
	defer p.releaseWhenOver(v.on, err) // also after a panic, or the instance would count as busy for ever
	if err == nil {
		p.learnFrom(v, took)
		p.heardFrom(v.on)
	}
	p.rules.Finish(v.joined, took)
	p.judge(v.on, err)
}

// judge retires an instance if a request's error speaks against it, with mu held.
func (p *Pool) judge(in *instance, err error) {
	if err == nil || err == ErrNotIdempotent || errors.Is(err, runtime.ErrOccupied) {
		return
	}
	if runtime.CostsOneRequest(err) {
		p.noteError(in, err)
		return
	}
	if _, overdue := errors.AsType[*runtime.Overdue](err); !overdue {
		p.retire(in, fmt.Sprint(err)) // which, unlike Error, cannot panic
	}
}

// learnFrom tells the sizer how long a request took to be answered, with mu held.
func (p *Pool) learnFrom(v *visit, took time.Duration) {
	p.rules.Answered(v.joined, took, v.wholeImage)
	p.noteAnswer(v.on, v.status, took)
	v.on.unseen++
}

func (in *instance) invoke(ctx context.Context, dst []byte, r exchange.Request) (answer exchange.Answer, took time.Duration, err error) {
	defer func() {
		if bug := recover(); bug != nil {
			panics.Report(nil, "a request to "+in.ID, bug)
			in.process.Kill() // it may be in no state to stop by itself
			err = errPanicked
		}
	}()
	if streamer, ok := in.process.(runtime.Streamer); ok {
		began := time.Now()
		answer, err = streamer.Exchange(ctx, dst, r)
		return answer, time.Since(began), err
	}
	if pipeliner, ok := in.process.(runtime.Pipeliner); ok {
		return pipeliner.InvokePipelined(ctx, dst, r.Head, pool.LinePatience)
	}
	began := time.Now()
	answer.Head, err = in.process.Invoke(ctx, dst, r.Head)
	return answer, time.Since(began), err
}

// releaseWhenOver is release, unless the request's error says that its handler is still at work.
func (p *Pool) releaseWhenOver(in *instance, err error) {
	if overdue, ok := errors.AsType[*runtime.Overdue](err); ok {
		p.releaseAfter(in, overdue.Over)
	} else {
		p.release(in)
	}
}

// releaseAfter keeps a lane busy while its handler is overdue, so that no request waits for it while another is free. mu is held.
func (p *Pool) releaseAfter(in *instance, over <-chan struct{}) {
	in.overdue++
	in.StopIfDone()
	go func() {
		doneWithout := p.awaitOverdue(in, over)
		p.mu.Lock()
		defer p.mu.Unlock()
		if poll.Closed(in.process.Retiring()) {
			p.retire(in, runtime.ErrTimeout.Error())
		}
		if doneWithout {
			p.rules.SetWorkers(&in.Instance, instances.WorkerFree)
		}
		in.overdue--
		p.release(in)
	}()
}

// overduePatience is ample for a handler that obeys its context.
const overduePatience = time.Second

// awaitOverdue has the pool do without a Go instance whose only lane stays taken, and reports whether it did.
// The sizer knows nothing of an overdue request, and would refuse buyers rather than start another instance.
func (p *Pool) awaitOverdue(in *instance, over <-chan struct{}) (doneWithout bool) {
	select {
	case <-over:
		return false
	case <-time.After(overduePatience):
	}
	p.mu.Lock()
	if _, isGo := in.process.(runtime.Pipeliner); isGo && in.Lanes == 1 {
		doneWithout = true
		p.rules.SetWorkers(&in.Instance, instances.WorkersTaken)
		p.rules.Reconcile()
		p.node.Changed(p.function)
	}
	p.mu.Unlock()
	<-over
	return doneWithout
}

// Parked reports whether requests wait here with no instance to count on.
func (p *Pool) Parked() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rules.Parked()
}

// Recheck sends parked requests back to be routed again.
func (p *Pool) Recheck() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rules.Recheck()
}

// Reroute is instances.Pool.Reroute.
func (p *Pool) Reroute(most int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rules.Reroute(most)
}

// enqueue returns a free instance, or else a place in the queue, or neither if that is full or the bond cannot be kept.
func (p *Pool) enqueue(rank chain.Rank, bond *route.Bond) (*instance, *waiter) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if in := p.rules.TakeIdleFor(bond); in != nil || !p.rules.Honours(bond) {
		return instanceOf(in), nil
	}
	w := &waiter{granted: make(chan *instance, 1)}
	w.Request, w.Rank, w.Bond = w, rank, bond
	waits := false
	defer func() { // after a panic nobody would be there to take an instance
		if !waits {
			p.rules.Dequeue(&w.Waiter)
		}
	}()
	waits = p.rules.Enqueue(&w.Waiter)
	if !waits {
		return nil, nil
	}
	return nil, w
}

func (p *Pool) acquire(ctx context.Context, bond *route.Bond, startBy time.Time) (*instance, error) {
	_, rank := calls.TermsOf(ctx)
	in, w := p.enqueue(rank, bond)
	if in != nil {
		return in, nil
	} else if w == nil {
		return nil, ErrBusy
	}
	timer := time.NewTimer(time.Until(startBy))
	defer timer.Stop()
	select {
	case in = <-w.granted:
	case <-timer.C:
		if p.leave(w) {
			return nil, ErrBusy
		}
		in = <-w.granted
	case <-ctx.Done():
		if p.leave(w) {
			return nil, ErrHungUp
		}
		in = <-w.granted
	}
	if in == nil {
		return nil, ErrRecheck
	}
	if ctx.Err() != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.release(in)
		return nil, ErrHungUp
	}
	return in, nil
}

// leave reports whether the waiter was still in the queue.
func (p *Pool) leave(w *waiter) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rules.Dequeue(&w.Waiter)
}

// release ends one of an instance's requests, with mu held.
func (p *Pool) release(in *instance) {
	p.rules.Release(&in.Instance)
}
