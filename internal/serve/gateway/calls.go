package gateway

import (
	"context"
	"hash/fnv"
	"maps"
	"net/http"
	"net/netip"
	"strconv"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/peer/lobby"
	"github.com/forktree/forktree/internal/plan/chain"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/sys/rawio"
	"github.com/forktree/forktree/internal/telemetry/tracing"
)

// A call from another function takes a client's way through the gateway. This file has what differs.

var (
	callTooDeep = &problem{"call_too_deep", http.StatusLoopDetected, false,
		"The call is more than " + strconv.Itoa(chain.MaxDepth) + " calls from a client. Functions may be calling each other in a cycle."}
	callOutOfTime = &problem{"caller_out_of_time", http.StatusGatewayTimeout, false,
		"The request that made this call, or one that waits for it, has run past its timeout."}
)

const tracestateHeader = "Tracestate"

// find returns the function that a request is for, or nil if it may reach none of that name, and the URI that the function sees.
// ok is false if the request names no function.
func (d *directory) find(x *Exchange) (f *Function, rest string, ok bool) {
	uri, host := x.Target()
	if x.from != nil { // whatever its Host, which a proxy may have copied from its own client
		return d.functions[x.from.Callee], uri, true
	}
	name, rest, ok := d.hosts.locate(host, uri)
	if f = d.functions[name]; f != nil && f.spec.Load().Private {
		f = nil
	}
	return f, rest, ok
}

func (f *Function) handleCall(x *Exchange, uri, host string, id abi.Field) {
	header := &x.request.Header
	clues := calls.Clues{
		RequestID: header.Peek(requestIDHeader), Traceparent: header.Peek(tracing.Header), Sample: isSet(header.Peek(abi.SampleHeader)),
		ContextOf: header.Peek(abi.ContextOfHeader), HandlerOf: header.Peek(abi.HandlerOfHeader),
	}
	clues.Proof = f.gateway.options.Passes.proofOf(clues, header.PeekAll(abi.RehearsalHeader))
	if depth := header.Peek(calls.DepthHeader); len(depth) > 0 {
		clues.Depth, _ = strconv.Atoi(string(depth)) // what is no number says nothing
	}
	var priority *int
	caller := f.gateway.directory.Load().functions[x.from.Caller.Function]
	if caller != nil {
		priority = &caller.spec.Load().Priority
	}
	made := x.from.Caller.BeginCall(clues, priority)
	if caller != nil && made.ForRequest {
		caller.countCall(x.from.Callee)
	}
	made.Hurry(x.from.Callee, f.spec.Load().Deadline)
	x.call, x.buyer.calling = &made, caller != nil && made.ForRequest && caller.behindRoom()
	defer func() {
		x.call, x.buyer.calling = nil, false
		made.End()
	}()
	f.handle(x, uri, host, id)
}

func (f *Function) countCall(callee string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.callsMade == nil {
		f.callsMade = map[string]uint64{}
	}
	f.callsMade[callee]++
}

// CallsMade counts, by callee, the calls that the function's instances on this node have made for their requests.
func (f *Function) CallsMade() map[string]uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return maps.Clone(f.callsMade)
}

// admitCall returns how long a call may take to find an instance.
func admitCall(made *calls.Call, deadline time.Duration) (time.Duration, *problem) {
	budget, verdict := made.Admit(deadline)
	switch verdict {
	case chain.TooDeep:
		return 0, callTooDeep
	case chain.OutOfTime:
		return 0, callOutOfTime
	}
	return budget, nil
}

// callContext gives a call's context its terms, and ends it as a hang-up would once the caller has run out of time.
func (x *Exchange) callContext(ctx context.Context, priority int) (_ context.Context, end func()) {
	made := x.call
	if made == nil {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(made.Wanted, cancel)
	return calls.WithTerms(ctx, made.Terms, priority), func() {
		stop()
		cancel()
	}
}

// judgeCall replaces the outcome of a call that the node has hung up on. Its callee believes that nobody
// reads the answer, and may have returned with the work half done.
func (x *Exchange) judgeCall(answer dispatch.Answer, trouble *problem) *problem {
	if x.call == nil {
		return trouble
	}
	if x.call.Wanted.Err() == nil {
		if trouble == nil {
			x.call.Answered()
		}
		return trouble
	}
	if answer.Body != nil {
		answer.Body.Close()
	}
	if trouble == nil || trouble.mayHaveRun {
		return callOutOfTime.afterRunning()
	}
	return callOutOfTime
}

// noteFailedCall takes any request's status, before its answer is sent.
func (x *Exchange) noteFailedCall(status int, code, detail string) {
	if x.from != nil && status >= http.StatusBadRequest {
		x.from.Caller.Failed(x.from.Callee, status, code, detail)
	}
}

// parentSpan returns the request's own traceparent, or else that of the request that made the call.
func (x *Exchange) parentSpan() []byte {
	own := x.request.Header.Peek(tracing.Header)
	if len(own) == 0 && x.call != nil {
		return x.call.Traceparent
	}
	return own
}

// addCallFields takes the place of sender.addTo.
func (x *Exchange) addCallFields(request *abi.Builder, requestID string) {
	made := x.call
	calls.AddTerms(request, x.from.Caller.Function, made.Terms)
	if len(x.request.Header.Peek(tracing.Header)) == 0 && len(made.Traceparent) > 0 {
		if x.traceparent == "" {
			request.AddField([]byte(tracing.Header), made.Traceparent)
		}
		if len(made.Tracestate) > 0 {
			request.AddField([]byte(tracestateHeader), made.Tracestate)
		}
	}
	made.Mark.AddTo(request)
	if made.Sample {
		request.AddField([]byte(abi.SampleHeader), []byte("1"))
	}
	// A timer's call can pass for an open request's, so the function is told of no buyer's address, which it might act on.
	request.AddField([]byte(abi.ClientAddrHeader), []byte("0.0.0.0:0"))
	request.AddField([]byte(clientKeyHeader), clientKeyOf(made.Origin, requestID))
}

// clientKeyOf makes a call count against the share of the client that it serves, so that none can take a function by way of another.
// If that client is not known, the call counts as one of its own.
// It is a hash, since a client may be known by its token.
func clientKeyOf(origin calls.Origin, requestID string) []byte {
	hash := fnv.New64a()
	if len(origin.ClientKey) > 0 {
		hash.Write(origin.ClientKey)
	} else if socket, err := netip.ParseAddrPort(string(origin.ClientAddr)); err == nil {
		hash.Write(lobby.Subscriber(socket.Addr()).AsSlice())
	} else {
		return []byte(requestID)
	}
	return strconv.AppendUint(nil, hash.Sum64(), 16)
}

// rawStream leaves a call's socket as it is, since its instance watches what passes.
func rawStream(socket rawio.Socket) stream {
	if conn, isCall := socket.(*calls.Conn); isCall {
		return conn
	}
	return rawio.Wrap(socket)
}
