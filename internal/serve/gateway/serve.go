package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/forktree/forktree/internal/peer/mesh"
	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

// place finds the request an instance. It tries again only when it is certain
// that the function has not seen the request, or the request is repeatable, and
// never once ctx has ended, which says that the client has hung up.
//
// Only an idempotent revision runs a repeatable request, and the node that has the instance
// sees to that. What this node believes of the function is only a guess at what will be accepted.
func (f *Function) place(
	ctx context.Context, dst []byte, request exchange.Request, origin route.Origin, due time.Time, repeatable bool,
) (dispatch.Answer, *problem) {
	worst, client := overloaded, clientOf(request.Head)
	// A rerouted request had a place in this node's queue. It goes to a free lane if it can, or else gets that place back.
	rerouted := false
	for tries := 0; tries < route.MaxForwards && !f.gateway.givenUp.Load(); tries++ {
		var answer dispatch.Answer
		var trouble *problem
		switch choice, admitted := f.choose(ctx, client, origin, due, rerouted); {
		case choice.Verdict == route.Forward:
			reply := f.forward(ctx, choice, request, due, repeatable)
			narrowed := reply.problem == overloaded && !route.OutOfTime(time.Until(due), f.spec.Load().Deadline, reply.wait)
			if narrowed && (route.Misrouted(origin, reply.wait) || origin == route.Client && f.hasSpare()) {
				tries--
			}
			answer, trouble = reply.answer, reply.problem
		case !admitted:
			trouble = overShare
		case choice.Verdict == route.Refuse && !(rerouted && origin == route.Client):
			return answer, worst
		default:
			_, service := f.pool.Outlook()
			var err error
			answer, err = f.pool.Exchange(ctx, client, dst, request, time.Now().Add(route.StartBy(time.Until(due), service)), repeatable)
			if errors.Is(err, dispatch.ErrBusy) {
				return answer, worst
			}
			if errors.Is(err, dispatch.ErrRecheck) || errors.Is(err, runtime.ErrNotStarted) {
				tries-- // both use up something finite: a new table, an instance
			}
			trouble, rerouted = problemOf(err), errors.Is(err, dispatch.ErrRecheck) && f.seesFreeLanes()
		}
		if trouble == nil {
			return answer, nil
		}
		if trouble == notIdempotent && origin != route.Client {
			return answer, trouble
		}
		if trouble == notIdempotent && !worst.mayHaveRun { // then any revision may run it, once
			repeatable = false
			tries--
		}
		if trouble.mayHaveRun {
			worst = trouble
			if !repeatable || origin != route.Client {
				break
			}
		}
		if trouble == overShare {
			if !worst.mayHaveRun {
				worst = overShare
			}
			// A client that is seldom refused may well have room on another node.
			if origin != route.Client || f.pause(ctx, client) > time.Until(due)/4 {
				break
			}
			if f.expectsInstanceBy(due) { // its share grows with the instances
				tries--
			}
		}
		if ctx.Err() != nil && !worst.mayHaveRun {
			worst = hungUp
		}
		if ctx.Err() != nil || time.Now().After(due) {
			break
		}
	}
	return dispatch.Answer{}, worst
}

func problemOf(err error) *problem {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, dispatch.ErrRecheck), errors.Is(err, runtime.ErrNotStarted):
		return overloaded
	case errors.Is(err, dispatch.ErrOverShare):
		return overShare
	case errors.Is(err, dispatch.ErrNotIdempotent):
		return notIdempotent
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
	ctx context.Context, client fair.Client, origin route.Origin, due time.Time, rerouted bool,
) (_ route.Choice, admitted bool) {
	here := f.pool.ProspectFor(ctx, client)
	if !here.Admitted {
		here.Wait = pool.Never
	} else if here.Wait == 0 {
		return route.Choice{Verdict: route.Queue}, true
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	choice := f.router.Choose(f.gateway.now(), route.Question{
		Origin: origin, Budget: time.Until(due), Wait: here.Wait, Service: here.Service, Doubt: here.Doubt,
		Standing: here.Standing, Stranded: here.Stranded || rerouted && here.Standing, Grows: here.Grows,
	})
	if choice.Verdict == route.Forward {
		f.router.Sent(choice.Node) // before another request's Choose replaces the estimate that it records
	}
	return choice, here.Admitted
}

// wouldForward reports whether a new request would go to another node.
func (f *Function) wouldForward() bool {
	wait, service := f.pool.Outlook()
	question := route.Question{Origin: route.Client, Budget: f.spec.Load().Deadline, Wait: wait, Service: service, Doubt: f.pool.Doubt()}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.router.Choose(f.gateway.now(), question).Verdict == route.Forward
}

func (f *Function) forward(ctx context.Context, to route.Choice, request exchange.Request, due time.Time, repeatable bool) handBack {
	spec := f.spec.Load()
	call := handOver{function: spec.Name, origin: route.SameSite, budget: time.Until(due) - to.RoundTrip, repeatable: repeatable}
	call.hasBody, call.length, call.upgrade = request.Body != nil, request.Length, request.Upgrade
	if to.Remote {
		call.origin = route.OtherSite
	}
	f.spilled.Add(1)
	timeout := time.Until(due) + spec.Timeout + route.ReplyMargin
	payload, rest, err := f.gateway.peers.Exchange(ctx, to.Node, timeout, request.Body, call.appendHeader(nil), request.Head)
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
	f.router.Replied(f.gateway.now(), to.Node, reply.wait)
	if reply.problem == overloaded && !route.OutOfTime(time.Until(due), spec.Deadline, reply.wait) {
		f.router.Refused(f.gateway.now(), to.Node)
	}
	return reply
}
