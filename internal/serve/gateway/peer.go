package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/peer/mesh"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

// tableAge is how long a draining node holds back a refusal. The sender's table
// may list no other node, and it would use up its tries before the next came.
const tableAge = 100 * time.Millisecond

var peerBuffers = sync.Pool{New: func() any { return new([newBuffer]byte) }}

// A peerCall is a request that another node has handed over.
type peerCall struct {
	handOver
	from   string
	body   exchange.Body // of the request; it may be nil
	stream *openStream   // nil unless it is in the room
}

// ExchangePeer answers a request that another node has handed over.
func (g *Gateway) ExchangePeer(ctx context.Context, from string, payload []byte, body mesh.Body) (encoded []byte, rest mesh.Body) {
	call := &peerCall{from: from, body: body}
	var ok bool
	call.handOver, ok = parseHandOver(payload)
	f := g.directory.Load().functions[call.function]
	if !ok || f == nil || call.hasBody != (call.body != nil) {
		return handBack{wait: pool.Never, problem: overloaded, repeatable: call.repeatable}.encode(), nil
	}
	if call.origin == route.OtherSite {
		f.count(&f.fromOtherSites)
	}
	defer func() {
		if call.stream != nil && rest == nil {
			g.streams.leave(call.stream)
		}
	}()
	if terms, isCall := calls.ReadTerms(call.request); isCall {
		ctx = calls.WithTerms(ctx, terms, f.spec.Load().Priority)
	}
	buffer := peerBuffers.Get().(*[newBuffer]byte)
	defer peerBuffers.Put(buffer)
	reply := handBack{repeatable: call.repeatable}
	reply.answer, reply.problem = f.servePeer(ctx, buffer[:0], call)
	reply.wait = f.pool.QuoteFor(ctx)
	if reply.answer.Body != nil {
		rest = peerStream{call.stream.down.watch(reply.answer.Body), g.streams, call.stream}
	} else {
		defer exchange.Recycle(reply.answer.Response)
	}
	return reply.encode(), rest
}

func (f *Function) servePeer(ctx context.Context, dst []byte, call *peerCall) (dispatch.Answer, *problem) {
	g, lag := f.gateway, mesh.LagOf(ctx)
	if route.Expired(call.budget, lag) {
		return dispatch.Answer{}, overloaded
	}
	request := exchange.Request{Head: call.request, Length: call.length, Upgrade: call.upgrade, Bond: f.bondIn(call.handOver)}
	request.Hints = func(fields []abi.Field) { mesh.SendInterim(ctx, mesh.EncodeTrailer(fields)) }
	if g.streams.crowded() && call.expectsStream() && !g.streams.invites(clientOf(call.request)) {
		return dispatch.Answer{}, overShare
	}
	if call.hasBody {
		request.Body = call.enter(f, 0).up.watch(call.body)
		if body, ok := call.body.(interface{ Moved() }); ok {
			request.Moved = body.Moved
		}
	} else {
		held := call.bytes()
		defer g.budget.add(-held)
		g.budget.add(held)
		if !g.budget.admits(held) {
			return dispatch.Answer{}, overloaded
		}
	}
	if g.fillsLink(callerOf(call.handOver), call.from, refuseRepliesAt) {
		return dispatch.Answer{}, overShare // unlike overloaded, this leaves the link open to other clients
	}
	span := g.tracePeer(call.handOver)
	began := time.Now()
	answer, trouble := f.place(ctx, dst, request, call.origin, began.Add(call.budget-lag), call.repeatable)
	if !f.holdForPeer(call, answer) {
		if answer.Body != nil {
			answer.Body.Close()
		}
		answer, trouble = dispatch.Answer{}, answerDropped
	}
	if span != nil {
		span.End(outcomeOf("", answer, trouble, time.Since(began)))
	}
	if trouble == overloaded && g.draining.Load() {
		time.Sleep(min(tableAge, call.budget/4))
	}
	return answer, trouble
}

// holdForPeer reports whether there is room for an answer on the link, and among the streams if it is one.
func (f *Function) holdForPeer(call *peerCall, answer dispatch.Answer) bool {
	g := f.gateway
	if len(answer.Response) > smallRequest {
		caller := callerOf(call.handOver)
		full := g.fillsLink(caller, call.from, dropRepliesAt)
		g.largeCallers.add(g.now(), caller)
		if full {
			return false
		}
	}
	if answer.Body == nil {
		return true
	}
	if call.stream == nil {
		if !g.streams.admits(clientOf(call.request)) {
			return false
		}
		call.enter(f, len(answer.Response))
	}
	f.chargeInstance(call.stream, answer.Body)
	return true
}

// makeWhole reads the rest of an answer, within max_body_kb.
func (f *Function) makeWhole(ctx context.Context, answer dispatch.Answer) (dispatch.Answer, error) {
	body := answer.Body
	answer.Body, answer.Trailer = nil, nil
	if body == nil {
		return answer, nil
	}
	defer body.Close()
	defer context.AfterFunc(ctx, body.Close)()
	head, err := abi.ParseResponse(answer.Response)
	if err == nil {
		answer.Response, err = exchange.Gather(answer.Response, len(head.Body), body, f.spec.Load().MaxBodyBytes)
	}
	if err != nil {
		return dispatch.Answer{}, err
	}
	return answer, nil
}

func (c *peerCall) expectsStream() bool {
	return c.hasBody || abi.IsEventStream(string(abi.RequestField(c.request, []byte("Accept"))))
}

func (c *peerCall) bytes() int64 {
	return int64(connectionBytes + requestBytes + newBuffer + len(c.request))
}

// enter leaves a drain to the pool, which has the instance.
func (c *peerCall) enter(f *Function, headBytes int) *openStream {
	s := &openStream{pool: f.pool, client: clientOf(c.request), fixed: c.bytes() + int64(headBytes), grace: -1}
	terms, _ := calls.ReadTerms(c.request)
	s.ofInstance = terms.Finishing
	s.abort = func() {
		go s.up.abort()
		go s.down.abort()
	}
	f.gateway.streams.enter(s)
	c.stream = s
	return s
}

// A peerStream is an answer's body, which is in the room until it is closed.
type peerStream struct {
	exchange.Body
	room  *streamRoom
	place *openStream
}

func (s peerStream) Close() {
	s.room.leave(s.place)
	s.Body.Close()
}
