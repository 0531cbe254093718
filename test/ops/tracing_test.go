package ops

import (
	"context"
	"encoding/hex"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"sync"
	"testing"

	collector "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	tracev1 "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/grpc"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// A receiver is the OTLP end of a collector.
type receiver struct {
	collector.UnimplementedTraceServiceServer
	spans sync.Map // by ID, in hex
}

func (r *receiver) Export(_ context.Context, request *collector.ExportTraceServiceRequest) (*collector.ExportTraceServiceResponse, error) {
	for _, resource := range request.ResourceSpans {
		for _, scope := range resource.ScopeSpans {
			for _, span := range scope.Spans {
				r.spans.Store(hex.EncodeToString(span.SpanId), span)
			}
		}
	}
	return &collector.ExportTraceServiceResponse{}, nil
}

func (r *receiver) await(t *testing.T, id string) (span *tracev1.Span) {
	clustertest.Eventually(t, func() error {
		found, ok := r.spans.Load(id)
		if !ok {
			return fmt.Errorf("span %q has not come", id)
		}
		span = found.(*tracev1.Span)
		return nil
	})
	return span
}

var echoedParent = regexp.MustCompile(`Traceparent: 00-(\w{32})-(\w{16})-(\w\w)`)

func TestTraceFollowsARequestAcrossASpillToTheFunction(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	server, spans := grpc.NewServer(), &receiver{}
	collector.RegisterTraceServiceServer(server, spans)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	cluster := startEcho(t, local.Config{
		Sites: []int{2}, Args: []string{"--otlp-endpoint=http://" + listener.Addr().String(), "--trace-ratio=1"},
		Customize: func(node *local.NodeSpec) {
			if node.Env = []string{"OTEL_BSP_SCHEDULE_DELAY=50"}; node.Name == "s0-n1" {
				node.Args = append(node.Args, "--room=0") // so it has to spill
			}
		},
	}, "s0-n0")
	seenByFunction := func(header ...string) (trace, parent, flags string) {
		_, body := fetch(t, http.DefaultClient, cluster.Node("s0-n1").GatewayURL()+"/function/echo/forge", header...)
		found := echoedParent.FindStringSubmatch(body)
		if found == nil {
			t.Fatalf("the function got no traceparent: %s", body)
		}
		return found[1], found[2], found[3]
	}
	const callersTrace, callersSpan = "0af7651916cd43dd8448eb211c80319c", "b7ad6b7169203331"

	if trace, parent, flags := seenByFunction("Traceparent", "00-"+callersTrace+"-"+callersSpan+"-00"); trace != callersTrace || parent != callersSpan || flags != "00" {
		t.Errorf("an unsampled context was changed to %s-%s-%s", trace, parent, flags)
	}

	trace, parent, _ := seenByFunction("Traceparent", "00-"+callersTrace+"-"+callersSpan+"-01")
	spill := spans.await(t, parent)
	entry := spans.await(t, hex.EncodeToString(spill.ParentSpanId))
	if trace != callersTrace || spill.Name != "echo spill" || entry.Name != "echo" || hex.EncodeToString(entry.ParentSpanId) != callersSpan {
		t.Errorf("in trace %s the function's parent is %v, whose own is %v", trace, spill, entry)
	}
	mustContain(t, entry.String(), "faas.instance", "s0-n0-", "http.response.status_code", "forktree.wait_ms", "forktree.handler_ms")
	mustContain(t, spill.String(), "forktree.wait_ms", "forktree.handler_ms")

	_, parent, _ = seenByFunction()
	if root := spans.await(t, hex.EncodeToString(spans.await(t, parent).ParentSpanId)); len(root.ParentSpanId) > 0 {
		t.Errorf("a request without a context should begin a trace: %v", root)
	}
}
