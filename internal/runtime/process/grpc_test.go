package process_test

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/protobuf/proto"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/runtime/exchange/exchangetest"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

const testService = "/grpc.testing.TestService/"

func grpcMessage(m proto.Message) []byte {
	encoded, _ := proto.Marshal(m)
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
}

func grpcCall(method string, m proto.Message) exchange.Request {
	header := http.Header{"Content-Type": {abi.GRPC}}
	return exchange.Request{Head: abi.AppendRequest(nil, "POST", testService+method, "test", header, grpcMessage(m))}
}

func grpcStream(method string, first proto.Message) (exchange.Request, *exchangetest.Pipe) {
	call, rest := grpcCall(method, first), exchangetest.NewPipe()
	call.Body, call.Length = rest, exchange.UnknownLength
	return call, rest
}

func receive[M proto.Message](t *testing.T, from *exchangetest.Response, m M) M {
	t.Helper()
	prefix := []byte(from.Take(5))
	if len(prefix) < 5 || proto.Unmarshal([]byte(from.Take(int(binary.BigEndian.Uint32(prefix[1:])))), m) != nil {
		t.Fatalf("no message came after %v", from.Header)
	}
	return m
}

func expectOK(t *testing.T, from *exchangetest.Response) {
	t.Helper()
	if rest, err := from.Rest(); rest != "" || err != nil || abi.HTTPHeader(from.Trailer()).Get("Grpc-Status") != "0" {
		t.Errorf("the call ended with %q, %v: %v", rest, from.Trailer(), err)
	}
}

func TestGRPCServer(t *testing.T) {
	t.Parallel()
	processtest.Need(t, "inventory")
	dir := processtest.InventoryFolder(t)
	fn, err := manifest.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	fn.Deadline, fn.Timeout = 20*time.Second, time.Minute
	artifact, err := process.Build(t.Context(), dir, fn)
	if err != nil {
		t.Fatal(err)
	}
	sample := func(m *pb.SimpleRequest) manifest.Request {
		return manifest.Request{Method: "POST", Path: testService + "UnaryCall", Binary: grpcMessage(m)[5:]}
	}

	t.Run("serves as a replica and as a clone", func(t *testing.T) {
		t.Parallel()
		fn := fn
		fn.Clone, fn.SharedGenerators = manifest.NewCloned("").Clone, []string{"server"}
		fn.BeforeCheckpoint, fn.AfterClone = testService+"EmptyCall", testService+"EmptyCall"
		fn.Sample = sample(&pb.SimpleRequest{ResponseSize: 200})
		s := warm(t, fn, artifact)
		checkCalls(t, s.replica(s.whole()))
		checkCalls(t, s.clone(s.whole()))
	})

	t.Run("outlives a head that crosses with the timeout", func(t *testing.T) {
		t.Parallel()
		s := warm(t, fn, artifact)
		in := s.replica(s.whole())
		call, _ := grpcStream("FullDuplexCall", &pb.StreamingOutputCallRequest{})
		answer, err := in.(runtime.Streamer).Exchange(t.Context(), nil, call)
		if err != nil {
			t.Fatal(err)
		}
		process.TimeOut(answer.Body)
		_, err = answer.Body.Next()
		if answer.Body.Close(); err != runtime.ErrCancelled {
			t.Errorf("the answer ended with %v", err)
		}
		done := open(t, in, grpcCall("EmptyCall", &pb.Empty{}))
		receive(t, done, &pb.Empty{})
		expectOK(t, done)
	})

	for advice, spoil := range map[string]func(*manifest.Function){
		"add `protocol: h2c`": func(fn *manifest.Function) { fn.Ready = "/" },
		"say `ready: /grpc":   func(fn *manifest.Function) { fn.Ready, fn.Protocol = "/", manifest.ProtocolH2C },
		"gRPC status Internal: sold out": func(fn *manifest.Function) {
			fn.Env = nil // with no health service it is ready all the same
			fn.Sample = sample(&pb.SimpleRequest{ResponseStatus: &pb.EchoStatus{Code: 13, Message: "sold out"}})
		},
		"gRPC status Unimplemented": func(fn *manifest.Function) { fn.AfterClone = testService + "Missing" },
	} {
		t.Run(advice, func(t *testing.T) {
			t.Parallel()
			fn := fn
			spoil(&fn)
			if _, _, err := tryPackage(t, newRuntime(t), fn, artifact); !strings.Contains(fmt.Sprint(err), advice) {
				t.Errorf("the deploy gave %v", err)
			}
		})
	}
}

func checkCalls(t *testing.T, in runtime.Instance) {
	seat := &pb.Payload{Body: []byte("seat")}
	call, chat := grpcStream("FullDuplexCall", &pb.StreamingOutputCallRequest{Payload: seat})
	both := open(t, in, call)
	for range 3 {
		if got := receive(t, both, &pb.StreamingOutputCallResponse{}); !proto.Equal(got.Payload, seat) {
			t.Errorf("the echo was %v", got)
		}
		chat.Writer.Write(grpcMessage(&pb.StreamingOutputCallRequest{Payload: seat}))
	}

	unary := open(t, in, grpcCall("UnaryCall", &pb.SimpleRequest{ResponseSize: 3 << 20}))
	if got := receive(t, unary, &pb.SimpleResponse{}); len(got.Payload.Body) != 3<<20 || got.ServerId != "2 hooks" {
		t.Errorf("%d bytes came, after %s", len(got.Payload.Body), got.ServerId)
	}
	expectOK(t, unary)

	wanted := []*pb.ResponseParameters{{Size: 1}, {Size: 2, IntervalUs: 20_000}}
	down := open(t, in, grpcCall("StreamingOutputCall", &pb.StreamingOutputCallRequest{ResponseParameters: wanted}))
	for _, want := range wanted {
		if got := receive(t, down, &pb.StreamingOutputCallResponse{}); len(got.Payload.Body) != int(want.Size) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	expectOK(t, down)

	call, rest := grpcStream("StreamingInputCall", &pb.StreamingInputCallRequest{Payload: seat})
	go func() {
		rest.Writer.Write(grpcMessage(&pb.StreamingInputCallRequest{Payload: seat}))
		rest.Writer.Close()
	}()
	up := open(t, in, call)
	if got := receive(t, up, &pb.StreamingInputCallResponse{}); got.AggregatedPayloadSize != 8 {
		t.Errorf("the server counted %v", got)
	}
	expectOK(t, up)

	unix.Kill(in.PID(), unix.SIGKILL)
	if _, err := both.Rest(); err == nil {
		t.Error("a call ended cleanly when its server died")
	}
}

func TestHTTP1ServerThatIsSaidToSpeakH2CGetsAdvice(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.WaitingRoom(t)
	fn.Protocol = manifest.ProtocolH2C
	if _, _, err := tryPackage(t, newRuntime(t), fn, artifact); !strings.Contains(fmt.Sprint(err), "say `protocol: http1`") {
		t.Errorf("the deploy gave %v", err)
	}
}
