package process

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/protobuf/proto"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/runtime/exchange/exchangetest"
)

// post sends a body, whole or as an upload, and returns that of the answer.
func post(ctx context.Context, c client, uri string, header http.Header, body []byte, streamed bool) (string, error) {
	r := exchange.Request{Head: abi.AppendRequest(nil, "POST", uri, "", header, body)}
	if streamed {
		rest := exchangetest.NewPipe()
		defer rest.Close()
		go func() {
			rest.Writer.Write(body[1:])
			rest.Writer.Close()
		}()
		r = exchange.Request{Head: abi.AppendRequest(nil, "POST", uri, "", header, body[:1]), Body: rest, Length: exchange.UnknownLength}
	}
	got, err := c.exchange(ctx, nil, r, terms{deadline: time.Now().Add(c.timeout)})
	answer, err := exchangetest.Open(got.Answer, err)
	if err != nil {
		return "", err
	}
	return answer.Rest()
}

// serveFrames reads each request to its end. It echoes the body, unless turnDown has done something else.
func serveFrames(conn net.Conn, turnDown func(f *http2.Framer, id uint32) bool) {
	defer conn.Close()
	io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface)))
	f := http2.NewFramer(conn, conn)
	f.WriteSettings()
	var body []byte
	for frame, err := f.ReadFrame(); err == nil; frame, err = f.ReadFrame() {
		data, ok := frame.(*http2.DataFrame)
		if !ok {
			continue
		}
		if body = append(body, data.Data()...); data.StreamEnded() && !turnDown(f, data.StreamID) {
			const status200 = 0x88
			f.WriteHeaders(http2.HeadersFrameParam{StreamID: data.StreamID, BlockFragment: []byte{status200}, EndHeaders: true})
			f.WriteData(data.StreamID, true, body)
		}
	}
}

func TestH2CRequestIsSentAgainOnlyIfTheServerRefusedIt(t *testing.T) {
	const order = `{"seats":2}`
	reset := func(code http2.ErrCode) func(*http2.Framer, uint32) {
		return func(f *http2.Framer, id uint32) { f.WriteRSTStream(id, code) }
	}
	goAway := func(code http2.ErrCode) func(*http2.Framer, uint32) {
		return func(f *http2.Framer, _ uint32) { f.WriteGoAway(0, code, nil) }
	}
	for name, c := range map[string]struct {
		turnDown     func(*http2.Framer, uint32)
		times, tries int64
		want         string
	}{
		"PROTOCOL_ERROR":       {reset(http2.ErrCodeProtocol), 1, 1, "may have run"},
		"GOAWAY with an error": {goAway(http2.ErrCodeInternal), 1, 1, "may have run"},
		"REFUSED_STREAM":       {reset(http2.ErrCodeRefusedStream), 2, 3, order},
		"GOAWAY":               {goAway(http2.ErrCodeNo), 2, 3, order},
		"refused for ever":     {reset(http2.ErrCodeRefusedStream), 1000, mostOffers, "has not run"},
	} {
		for _, streamed := range []bool{false, true} {
			var tries atomic.Int64
			client := h2cClientOf(t, func(l net.Listener) error {
				for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
					go serveFrames(conn, func(f *http2.Framer, id uint32) bool {
						turns := tries.Add(1) <= c.times
						if turns {
							c.turnDown(f, id)
						}
						return turns
					})
				}
				return nil
			})
			got, err := post(t.Context(), client, "/", nil, []byte(order), streamed)
			if _, is := errors.AsType[unanswered](err); is {
				got = "may have run"
			} else if errors.Is(err, runtime.ErrOccupied) {
				got = "has not run"
			}
			if got != c.want || tries.Load() != c.tries {
				t.Errorf("%s, streamed %v: %d tries gave %q, %v", name, streamed, tries.Load(), got, err)
			}
		}
	}
}

func TestH2CConnectionThatFailsAtOnceCostsOneRequest(t *testing.T) {
	c := client{h2c: true, timeout: time.Minute, dial: func(time.Time) (connection, error) {
		own, theirs := net.Pipe()
		return pipeConn{own}, theirs.Close()
	}}
	if _, err := post(t.Context(), c, "/", nil, nil, false); !errors.As(err, new(unanswered)) {
		t.Errorf("got %v", err)
	}
}

type countingEcho struct {
	pb.UnimplementedTestServiceServer
	runs atomic.Int64
}

func (e *countingEcho) UnaryCall(_ context.Context, r *pb.SimpleRequest) (*pb.SimpleResponse, error) {
	e.runs.Add(1)
	return &pb.SimpleResponse{Payload: r.Payload}, nil
}

func TestGRPCServerThatRetiresItsConnectionsRunsEachCallOnce(t *testing.T) {
	const callers, calls = 8, 300
	server, echo := grpc.NewServer(grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionAge: 10 * time.Millisecond})), &countingEcho{}
	pb.RegisterTestServiceServer(server, echo)
	defer server.Stop()
	c := h2cClientOf(t, server.Serve)
	var calling sync.WaitGroup
	for caller := range callers {
		calling.Go(func() {
			for call := range calls {
				text := bytes.Repeat(fmt.Append(nil, caller, call), 1+call%3*10_000)
				message, _ := proto.Marshal(&pb.SimpleRequest{Payload: &pb.Payload{Body: text}})
				body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
				got, err := post(t.Context(), c, pb.TestService_UnaryCall_FullMethodName, http.Header{"Content-Type": {abi.GRPC}}, body, caller > 1)
				if err != nil || !strings.HasSuffix(got, string(text)) {
					t.Errorf("a call gave %d bytes, %v", len(got), err)
				}
			}
		})
	}
	calling.Wait()
	if runs := echo.runs.Load(); runs != callers*calls {
		t.Errorf("%d calls ran %d times", callers*calls, runs)
	}
}

func TestUnreadUploadHoldsUpNoOtherH2CRequest(t *testing.T) {
	stuck := make(chan string, 1)
	server := &http.Server{Protocols: bothProtocols(), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/stuck" {
			stuck <- r.RemoteAddr
			<-r.Context().Done()
		}
		io.Copy(io.Discard, r.Body)
		io.WriteString(w, r.RemoteAddr)
	})}
	defer server.Close()
	c := h2cClientOf(t, server.Serve)
	go post(t.Context(), c, "/stuck", nil, make([]byte, 4<<20), true)
	taken := <-stuck
	for range 2 * spareConns {
		if from, err := post(t.Context(), c, "/", nil, make([]byte, 5000), false); err != nil || from == taken {
			t.Fatalf("beside an upload from %s, a request came from %q: %v", taken, from, err)
		}
	}
}

// nginx refuses a body until then, if its window is below the default.
func TestH2CRequestWaitsUntilTheServersSettingsAreAcknowledged(t *testing.T) {
	first := make(chan http2.FrameType, 1)
	c := h2cClientOf(t, func(l net.Listener) error {
		conn, err := l.Accept()
		if err != nil {
			return err
		}
		defer conn.Close()
		io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface)))
		time.Sleep(50 * time.Millisecond) // in which a hasty client sends its request
		f := http2.NewFramer(conn, conn)
		f.WriteSettings()
		for frame, err := f.ReadFrame(); err == nil; frame, err = f.ReadFrame() {
			if h := frame.Header(); h.Type == http2.FrameHeaders || h.Flags.Has(http2.FlagSettingsAck) {
				first <- h.Type
				break
			}
		}
		return nil
	})
	post(t.Context(), c, "/", nil, []byte("seat"), false)
	if got := <-first; got != http2.FrameSettings {
		t.Errorf("%v came first", got)
	}
}
