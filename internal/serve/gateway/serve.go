package gateway

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/peer/mesh"
	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

// place finds the request an instance, trying again as route.Attempts allows, but never once
// ctx has ended, which says that the client has hung up. With a problem, the answer says only where it ran, if anywhere, and for how long.
func (f *Function) place(
	ctx context.Context, dst []byte, request exchange.Request, origin route.Origin, due time.Time, repeatable bool,
) (dispatch.Answer, *problem) {
	worst, client := overloaded, clientOf(request.Head)
	var failed dispatch.Answer
	terms, rank := calls.TermsOf(ctx)
	if request.Bond != nil { // it gives way for this placing only, and a waiting room may ask for another
		request.Bond = new(*request.Bond)
	}
	attempts := route.Attempts{Origin: origin, Repeatable: repeatable, Rank: rank, Sooner: terms.Sooner, Bond: request.Bond}
	if len(f.spec.Load().Calls) > 0 {
		ctx = calls.WithDue(ctx, due.Add(-terms.Sooner))
	}
	var body *onceBody
	if request.Body != nil {
		body = &onceBody{Body: request.Body}
		request.Body = body
	}
	for attempts.Begin() && !f.gateway.givenUp.Load() {
		var answer dispatch.Answer
		var trouble *problem
		switch choice, admitted := f.choose(ctx, client, &attempts, due); {
		case choice.Verdict == route.Forward:
			reply := f.forward(ctx, choice, request, due, &attempts)
			answer, trouble = reply.answer, reply.problem
		case !admitted:
			trouble = overShare
		case choice.Verdict == route.Refuse:
			return failed, worst
		default:
			var err error
			answer, err = f.runHere(ctx, client, dst, request, time.Now().Add(choice.StartBy), &attempts)
			if errors.Is(err, dispatch.ErrBusy) {
				return failed, worst
			}
			trouble = problemOf(err)
		}
		if trouble == nil {
			return answer, nil
		}
		isWorst, again := attempts.Failed(trouble.kind())
		if isWorst {
			worst, failed = trouble, dispatch.Answer{Instance: answer.Instance, Snapshot: answer.Snapshot, Ran: answer.Ran}
		}
		if answer.Gathered != nil {
			request, body = exchange.Request{Head: answer.Gathered, Bond: request.Bond}, nil
		}
		if !again || body != nil && body.touched.Load() || trouble == overShare && !f.paused(&attempts, f.pause(ctx, client), due) {
			break
		}
		if ctx.Err() != nil && !worst.mayHaveRun {
			worst = hungUp
		}
		if ctx.Err() != nil || time.Now().After(due) {
			break
		}
	}
	return failed, worst
}

// A onceBody knows whether a try has used it. A further one would take what is left for all of it.
type onceBody struct {
	exchange.Body
	touched atomic.Bool
}

func (b *onceBody) Next() ([]byte, error) {
	b.touched.Store(true)
	return b.Body.Next()
}

func (b *onceBody) Close() {
	b.touched.Store(true)
	b.Body.Close()
}

func (f *Function) runHere(
	ctx context.Context, client fair.Client, dst []byte, request exchange.Request, startBy time.Time, attempts *route.Attempts,
) (dispatch.Answer, error) {
	attempts.Stays()
	answer, err := f.pool.Exchange(ctx, client, dst, request, startBy, attempts.Repeatable)
	if errors.Is(err, dispatch.ErrRecheck) || errors.Is(err, runtime.ErrNotStarted) {
		attempts.SentBack(errors.Is(err, dispatch.ErrRecheck) && f.seesFreeLanes())
	}
	return answer, err
}

func (p *problem) kind() route.Trouble {
	switch {
	case p == notIdempotent:
		return route.NotIdempotent
	case p == overShare:
		return route.OverShare
	case p == elsewhere:
		return route.Elsewhere
	case p.mayHaveRun:
		return route.MayHaveRun
	}
	return route.NotRun
}

func problemOf(err error) *problem {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, dispatch.ErrRecheck), errors.Is(err, runtime.ErrNotStarted), errors.Is(err, runtime.ErrOccupied):
		return overloaded
	case errors.Is(err, dispatch.ErrOverShare):
		return overShare
	case errors.Is(err, dispatch.ErrNotIdempotent):
		return notIdempotent
	case errors.Is(err, dispatch.ErrElsewhere):
		return elsewhere
	case errors.Is(err, dispatch.ErrHungUp):
		return hungUp
	case errors.Is(err, runtime.ErrTimeout):
		return timedOut
	case errors.Is(err, runtime.ErrBadResponse):
		return badResponse
	}
	return instanceFailed
}

// choose routes a request. After a verdict of Forward the caller must call forward.
// Any other verdict holds only if the client is admitted here.
func (f *Function) choose(
	ctx context.Context, client fair.Client, attempts *route.Attempts, due time.Time,
) (_ route.Choice, admitted bool) {
	if attempts.Bond != nil {
		return f.chooseWithin(ctx, client, attempts, due)
	}
	here := f.pool.ProspectFor(ctx, client)
	if here.Immediate() {
		return route.AtOnce(here, time.Until(due)), true
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	choice := f.router.Place(f.gateway.now(), attempts, here, time.Until(due))
	if choice.Verdict == route.Refuse {
		f.door.shutUntil.Store(int64(f.router.ShutUntil()))
	}
	return choice, here.Admitted
}

// wouldForward reports whether a new request would go to another node.
func (f *Function) wouldForward() bool {
	wait, service := f.pool.Outlook()
	doubt := f.pool.Doubt()
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.router.WouldForward(f.gateway.now(), wait, service, doubt, f.spec.Load().Deadline)
}

func (f *Function) forward(
	ctx context.Context, to route.Choice, request exchange.Request, due time.Time, attempts *route.Attempts,
) handBack {
	spec, repeatable := f.spec.Load(), attempts.Repeatable
	call := handOver{function: spec.Name, origin: route.SameSite, budget: time.Until(due) - to.RoundTrip, repeatable: repeatable}
	call.hasBody, call.length, call.upgrade = request.Body != nil, request.Length, request.Upgrade
	if to.Remote {
		call.origin = route.OtherSite
	}
	if hints := request.Hints; hints != nil {
		ctx = mesh.WithInterims(ctx, func(payload []byte) {
			if fields, err := mesh.ParseTrailer(payload); err == nil {
				hints(fields)
			}
		})
	}
	f.spilled.Add(1)
	timeout := time.Until(due) + spec.Timeout + route.ReplyMargin
	header, head := call.withBond(request.Head, attempts.Bond)
	payload, rest, err := f.gateway.peers.Exchange(ctx, to.Node, timeout, request.Body, header, head)
	lag := f.gateway.peers.Lag(to.Node)
	reply := handBack{wait: pool.Never, problem: nodeLost}
	if errors.Is(err, mesh.ErrNotSent) {
		reply.problem = overloaded
	} else if parsed, ok := parseHandBack(payload); err == nil && ok {
		if reply = parsed; repeatable && !reply.repeatable && reply.problem == overloaded {
			reply.problem, reply.wait = notIdempotent, 0 // it could not read the call, and so has said nothing of its queue
		}
	}
	if reply.problem == nil {
		reply.answer.Body = rest
	} else if rest != nil {
		rest.Close()
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	heard := route.Reply{Node: to.Node, Wait: reply.wait, Lag: lag, Overloaded: reply.problem == overloaded}
	f.router.Returned(f.gateway.now(), attempts, heard, time.Until(due), spec.Deadline)
	return reply
}
