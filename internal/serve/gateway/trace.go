package gateway

import (
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/telemetry/tracing"
)

// Both ways to begin a span return nil for a request that is not traced.

// traceClient puts the span's context in place of the caller's.
func (f *Function) traceClient(x *Exchange, requestID string, rehearsed bool) *tracing.Span {
	tracer := f.gateway.options.Tracer
	if tracer == nil {
		return nil
	}
	var span *tracing.Span
	if parent := x.parentSpan(); len(parent) == 0 && rehearsed {
		span = tracer.Begin(string(f.gateway.options.Passes.traceID([]byte(requestID))), f.spec.Load().Name)
	} else {
		span = tracer.Enter(parent, f.spec.Load().Name)
	}
	if x.traceparent = ""; span != nil {
		x.traceparent = span.Traceparent()
	}
	return span
}

func (g *Gateway) tracePeer(call handOver) *tracing.Span {
	if g.options.Tracer == nil {
		return nil
	}
	return g.options.Tracer.Continue(abi.RequestField(call.request, []byte(tracing.Header)), call.function)
}

func outcomeOf(requestID string, answer dispatch.Answer, trouble *problem, took time.Duration) tracing.Outcome {
	o := tracing.Outcome{RequestID: requestID}
	if answer.Ran > 0 || trouble != nil && !trouble.mayHaveRun {
		o.Waited, o.Ran = max(took-answer.Ran, 0), answer.Ran
	}
	if trouble != nil {
		o.Status, o.Problem = trouble.status, trouble.code
		return o
	}
	response, _ := abi.ParseHead(answer.Response) // a bad one has no status
	o.Status, o.Instance, o.Snapshot = response.Status, answer.Instance, answer.Snapshot
	return o
}
