package exchanges

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

var errWrongEcho = errors.New("a wrong answer looked whole")

// A grpcCall is how one has ended.
type grpcCall struct {
	id      string
	err     error
	trailer metadata.MD
}

func (c *grpcCall) unary(ctx context.Context, client pb.TestServiceClient, payload *pb.Payload) error {
	got, err := client.UnaryCall(ctx, &pb.SimpleRequest{Payload: payload}, grpc.Trailer(&c.trailer))
	if err == nil && !bytes.Equal(got.Payload.GetBody(), payload.Body) {
		return errWrongEcho
	}
	return err
}

func (c *grpcCall) duplex(ctx context.Context, client pb.TestServiceClient, payload *pb.Payload) error {
	const messages = 3
	stream, err := client.FullDuplexCall(ctx)
	if err != nil {
		return err
	}
	for echoed := 0; ; echoed++ {
		if echoed < messages { // a failure shows in Recv
			_ = stream.Send(&pb.StreamingOutputCallRequest{Payload: payload})
		} else {
			_ = stream.CloseSend()
		}
		switch got, err := stream.Recv(); {
		case err == io.EOF && echoed == messages:
			return nil
		case err == io.EOF, err == nil && !bytes.Equal(got.Payload.GetBody(), payload.Body):
			return errWrongEcho
		case err != nil:
			c.trailer = stream.Trailer()
			return err
		}
	}
}

// callDuring keeps calls of both kinds going before, between and after the events.
func callDuring(t *testing.T, client pb.TestServiceClient, events ...func()) (calls []*grpcCall) {
	var mu sync.Mutex
	var crowd sync.WaitGroup
	var over atomic.Bool
	var begun, served atomic.Int64
	defer func() { over.Store(true); crowd.Wait() }()
	for range 12 {
		crowd.Go(func() {
			for !over.Load() {
				n := begun.Add(1)
				c := &grpcCall{id: fmt.Sprint(t.Name(), n)}
				ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), "id", c.id), hangsAfter)
				call := c.unary
				if n%2 == 0 {
					call = c.duplex
				}
				c.err = call(ctx, client, &pb.Payload{Body: bytes.Repeat(fmt.Append(nil, n), int(1+n%5*5000))})
				if c.err == errWrongEcho || ctx.Err() != nil {
					t.Errorf("call %d: %v", n, c.err)
				}
				cancel()
				mu.Lock()
				calls = append(calls, c)
				mu.Unlock()
				if c.err == nil {
					served.Add(1)
				} else {
					time.Sleep(20 * time.Millisecond)
				}
			}
		})
	}
	for _, event := range append(events, func() {}) {
		enough := served.Load() + 200
		clustertest.Eventually(t, func() error {
			if served.Load() < enough {
				return errors.New("too few calls are served")
			}
			return nil
		})
		event()
	}
	over.Store(true)
	crowd.Wait()
	return calls
}

func TestGRPCLosesNoCallToRetiredConnectionsAndRunsNoneTwiceAsNodesFail(t *testing.T) {
	t.Parallel()
	pack, l := buildServer(t), newLedger(t)
	cluster := clustertest.Start(t, local.Config{Sites: []int{3}, Args: []string{"--reserve-mb=0", "--domain=localhost"}, Customize: func(n *local.NodeSpec) {
		n.Args = slices.Concat(n.Args, []string{fmt.Sprint("--room=", map[string]int{"s0-n1": 2, "s0-n2": 2}[n.Name])})
	}})
	fn := l.manifest(t, "echo", asServer("grpc", "h2c")+"ready: /grpc.health.v1.Health/Check, min: 2, quota: 4, deadline: 30s, timeout: 30s")
	clustertest.Deploy(t, cluster, fn, pack(fn), "s0-n1")

	gateways, state := manual.NewBuilderWithScheme("gateways"), resolver.State{}
	for _, node := range cluster.Nodes {
		state.Addresses = append(state.Addresses, resolver.Address{Addr: node.GatewayAddr})
	}
	gateways.InitialState(state)
	conn, err := grpc.NewClient("gateways:///echo.localhost", grpc.WithResolvers(gateways), grpc.WithNoProxy(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultServiceConfig(`{"loadBalancingConfig": [{"round_robin": {}}]}`))
	must(t, err)
	defer conn.Close()
	client := pb.NewTestServiceClient(conn)

	t.Run("the server and each gateway retire connections", func(t *testing.T) {
		var events []func()
		for _, node := range cluster.Nodes {
			events = append(events, func() { must(t, node.Stop(hangsAfter)) }, func() { clustertest.Restart(t, node) })
		}
		calls := callDuring(t, client, events...)
		for _, c := range calls {
			if c.err != nil || l.runs(c.id) != 1 {
				t.Errorf("a call ran %d times, and ended with %v", l.runs(c.id), c.err)
			}
		}
		t.Logf("%d calls", len(calls))
	})
	t.Run("each node freezes and dies", func(t *testing.T) {
		var events []func()
		for _, node := range cluster.Nodes {
			events = append(events, func() { must(t, node.Pause()); stall(nil); must(t, node.Resume()) },
				func() { must(t, node.Kill()); clustertest.Restart(t, node) })
		}
		calls, cut := callDuring(t, client, events...), 0
		for _, c := range calls {
			runs := l.runs(c.id)
			if runs > 1 || runs == 0 && c.err == nil || runs == 1 && slices.Contains(c.trailer.Get("forktree-may-have-run"), "false") {
				t.Errorf("a call ran %d times, and ended with %v, %v", runs, c.err, c.trailer)
			}
			if runs > 0 && c.err != nil {
				cut++
			}
		}
		if t.Logf("%d of %d calls were cut as they ran", cut, len(calls)); cut == 0 {
			t.Error("no fault met a call")
		}
	})
}
