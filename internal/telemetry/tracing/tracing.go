// Package tracing sends spans to an OpenTelemetry collector, over OTLP.
//
// It decides on sampling itself, before the SDK is called, so a request that is
// not sampled allocates nothing. Such a request keeps its traceparent as it came.
package tracing

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/url"
	"strings"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
)

// Header carries the trace's context, as W3C Trace Context defines.
const Header = "traceparent"

const (
	// headerBytes is the length of a traceparent of version 00.
	headerBytes = 55
	// flushPatience is how long a stopping node waits for its collector.
	flushPatience = 2 * time.Second
)

// Config says where spans go. Without an Endpoint, tracing is off.
type Config struct {
	Endpoint string  // a collector's gRPC port, as an http:// or https:// URL
	Ratio    float64 // the share that is traced of requests that bring no traceparent
}

// A Tracer makes spans. They wait in a bounded queue, which drops its overflow.
type Tracer struct {
	ratio    float64
	provider *sdktrace.TracerProvider
	tracer   trace.Tracer
}

// New returns nil if tracing is off. It does not wait for the collector.
func New(config Config, node, site string, log *slog.Logger) (*Tracer, error) {
	if config.Endpoint == "" {
		return nil, nil
	}
	if u, err := url.Parse(config.Endpoint); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("the OTLP endpoint %q is not like http://collector:4317", config.Endpoint)
	}
	exporter, err := otlptracegrpc.New(context.Background(), otlptracegrpc.WithEndpointURL(config.Endpoint))
	if err != nil {
		return nil, fmt.Errorf("set up tracing: %w", err)
	}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { log.Warn("spans were lost", "err", err) }))
	provider := sdktrace.NewTracerProvider(
		sdktrace.WithBatcher(exporter),
		sdktrace.WithSampler(sdktrace.AlwaysSample()),
		sdktrace.WithResource(resource.NewSchemaless(
			attribute.String("service.name", "forktree"),
			attribute.String("service.instance.id", node),
			attribute.String("forktree.site", site),
		)))
	return &Tracer{ratio: config.Ratio, provider: provider, tracer: provider.Tracer("forktree")}, nil
}

// Close sends the spans that are waiting. The tracer may be nil.
func (t *Tracer) Close() {
	if t != nil {
		ctx, cancel := context.WithTimeout(context.Background(), flushPatience)
		defer cancel()
		_ = t.provider.Shutdown(ctx) // the error handler has told of any loss
	}
}

// Enter begins the span of a client's request, or returns nil if it is not
// sampled. A caller that sends a traceparent has made that choice already.
func (t *Tracer) Enter(traceparent []byte, function string) *Span {
	if len(traceparent) > 0 && !sampled(traceparent) || len(traceparent) == 0 && rand.Float64() >= t.ratio {
		return nil
	}
	return t.start(traceparent, function, function)
}

// Begin is Enter for a request with no traceparent, whose trace is to have the given id, in hexadecimal.
func (t *Tracer) Begin(traceID, function string) *Span {
	if rand.Float64() >= t.ratio {
		return nil
	}
	id, _ := trace.TraceIDFromHex(traceID) // the SDK replaces a bad one
	return t.startIn(trace.ContextWithSpanContext(context.Background(), trace.SpanContext{}.WithTraceID(id)), function, function)
}

// Continue begins the span of a request that another node has handed over, and
// makes itself the parent by overwriting traceparent. It returns nil if the
// request is not sampled.
func (t *Tracer) Continue(traceparent []byte, function string) *Span {
	if !sampled(traceparent) {
		return nil
	}
	span := t.start(traceparent, function+" spill", function)
	copy(traceparent, span.Traceparent())
	return span
}

// sampled looks at the lowest bit of the flags, which are the last two hex digits.
func sampled(traceparent []byte) bool {
	return len(traceparent) == headerBytes && strings.IndexByte("13579bdf", traceparent[headerBytes-1]) >= 0
}

func (t *Tracer) start(traceparent []byte, name, function string) *Span {
	parent := propagation.TraceContext{}.Extract(context.Background(), propagation.MapCarrier{Header: string(traceparent)})
	return t.startIn(parent, name, function)
}

func (t *Tracer) startIn(parent context.Context, name, function string) *Span {
	_, span := t.tracer.Start(parent, name, trace.WithSpanKind(trace.SpanKindServer), trace.WithAttributes(attribute.String("faas.name", function)))
	return &Span{span}
}

// A Span is one request's time on one node.
type Span struct{ span trace.Span }

// Traceparent is the header for whoever gets the request next.
func (s *Span) Traceparent() string {
	c := s.span.SpanContext()
	return "00-" + c.TraceID().String() + "-" + c.SpanID().String() + "-01"
}

// An Outcome is how a request ended. Fields that are zero are left out.
type Outcome struct {
	RequestID          string
	Status             int
	Instance, Snapshot string
	Problem            string        // the code of the platform's own error
	Waited, Ran        time.Duration // for an instance, and in the handler
}

// End finishes the span.
func (s *Span) End(o Outcome) {
	for key, value := range map[string]string{
		"faas.invocation_id": o.RequestID, "faas.instance": o.Instance, "faas.version": o.Snapshot, "error.type": o.Problem,
	} {
		if value != "" {
			s.span.SetAttributes(attribute.String(key, value))
		}
	}
	for key, d := range map[string]time.Duration{"forktree.wait_ms": o.Waited, "forktree.handler_ms": o.Ran} {
		if d != 0 {
			s.span.SetAttributes(attribute.Float64(key, float64(d)/float64(time.Millisecond)))
		}
	}
	if o.Status != 0 {
		s.span.SetAttributes(attribute.Int("http.response.status_code", o.Status))
	}
	if o.Problem != "" || o.Status >= 500 {
		s.span.SetStatus(codes.Error, o.Problem)
	}
	s.span.End()
}
