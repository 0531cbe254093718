package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/forktree/forktree/internal/abi"
)

func TestHTTP2ComesAfterTheProxyProtocolAndTLS(t *testing.T) {
	certified := httptest.NewUnstartedServer(nil)
	certified.StartTLS()
	defer certified.Close()
	certificates := &Certificates{}
	certificates.current.Store(&certified.TLS.Certificates)
	shop := newShop(t, false, Options{Proxies: trusting(ProxyProtocol)})
	s := serve(t, shop.handler, func(s *Server) {
		s.UseTLS(certificates)
		s.TrustProxies(trusting(ProxyProtocol))
	})
	conn := call(t, s, proxyHeader(t, 2, "1.2.3.4:5"))
	transport := &http.Transport{
		ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
		DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil },
	}
	ctx, leave := context.WithCancel(t.Context())
	request, _ := http.NewRequestWithContext(ctx, http.MethodPut, "https://shop/function/f/cart?a=%2F", strings.NewReader("seat"))
	request.Header = http.Header{"Cookie": {"a=1; b=2"}, "X-Real-Ip": {"6.6.6.6"}, abi.SampleHeader: {"1"}}
	go func() { _, _ = transport.RoundTrip(request) }()

	running := shop.next(t, "/cart?a=%2F")
	got, header := running.request, abi.HTTPHeader(running.request.Header)
	for name, want := range map[string]string{
		"Cookie": "a=1; b=2", "X-Real-Ip": "", abi.SampleHeader: "",
		abi.ClientAddrHeader: "1.2.3.4:5", forwardedProto: "https", "Via": "2 forktree",
	} {
		if header.Get(name) != want || got.Method+" "+got.Host+" "+string(got.Body) != "PUT shop seat" {
			t.Errorf("got %+v; want %s: %s", got, name, want)
		}
	}
	leave()
	running.awaitHangUp(t)
	running.answer()
}

// A framer is a client that writes its own frames.
type framer struct {
	*http2.Framer
	lastID uint32
}

func frameTo(t *testing.T, s *Server, window uint32) *framer {
	c := call(t, s, http2.ClientPreface)
	f := &framer{Framer: http2.NewFramer(c, c.in), lastID: 1}
	f.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	_ = f.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window})
	return f
}

// ask ignores errors, which show in what is read next.
func (f *framer) ask(method, path string, whole bool) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for name, value := range map[string]string{":method": method, ":path": path, ":scheme": "http", ":authority": "shop"} {
		_ = encoder.WriteField(hpack.HeaderField{Name: name, Value: value, Sensitive: true})
	}
	f.lastID += 2
	_ = f.WriteHeaders(http2.HeadersFrameParam{StreamID: f.lastID, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: whole})
}

// outcome returns the next status, or else "reset" or "closed".
func (f *framer) outcome() string {
	_, got := f.anyOutcome()
	return got
}

func (f *framer) anyOutcome() (stream uint32, got string) {
	for {
		frame, err := f.ReadFrame()
		if err != nil {
			return 0, "closed"
		}
		switch frame := frame.(type) {
		case *http2.MetaHeadersFrame:
			return frame.StreamID, frame.PseudoValue("status")
		case *http2.RSTStreamFrame:
			return frame.StreamID, "reset"
		}
	}
}

func TestHTTP2CannotSayWhatHTTP1WouldReadOtherwise(t *testing.T) {
	f := frameTo(t, serve(t, echo), 1<<20)
	for _, c := range [][3]string{{"GET /admin", "/", "400"}, {"GET", "/ HTTP/1.0", "400"}, {"connect", "/", "501"}, {"GET", "/", "200"}} {
		f.ask(c[0], c[1], true)
		if got := f.outcome(); got != c[2] {
			t.Errorf("%q got %s", c, got)
		}
	}
}

func TestStalledHTTP2RequestsAreShed(t *testing.T) {
	for name, c := range map[string]struct {
		whole bool
		want  string
	}{"that send no body": {false, "408"}, "that read no answer": {true, "reset"}} {
		t.Run(name, func(t *testing.T) {
			s := newStreamShop(t, false, Options{})
			f := frameTo(t, s.Server, 0)
			const stalled = 40
			for range stalled {
				f.ask("POST", "/function/f/count", c.whole)
			}
			await(t, "they are counted", func() bool { return s.budget.held.Load() > stalled*(connectionBytes+requestBytes) })
			s.budget.limit.Store(256 << 10)
			await(t, "some are shed", func() bool {
				s.budget.shed(s.budget.maxConnections)
				return s.budget.held.Load() <= s.budget.limit.Load()
			})
			for got := ""; got != c.want; got = f.outcome() {
				if got == "closed" {
					t.Fatal("the client was not told")
				}
			}
			s.budget.limit.Store(1 << 20)
			expectBody(t, s.visitor(t, 2, true).post(t, "/buy", nil), http.StatusOK, "0 bytes")
		})
	}
}

func TestHTTP2ConnectionIsShedOnlyWhileItIsIdle(t *testing.T) {
	s := newShop(t, false, Options{})
	f := frameTo(t, s.Server, 1<<20)
	f.ask("GET", "/function/f/slow", true)
	running := s.next(t, "/slow")
	time.Sleep(2 * stallTime)
	s.budget.shed(0)
	running.answer()
	if got := f.outcome(); got != "200" {
		t.Fatal(got)
	}
	await(t, "it is closed", func() bool {
		s.budget.shed(0)
		return s.connections() == 0 && s.budget.held.Load() == 0
	})
}

func TestUnreadUploadsHoldUpNoOtherOnTheirConnection(t *testing.T) {
	v := newStreamShop(t, false, Options{}).visitor(t, 1, true)
	data := make([]byte, 2<<20)
	for range 30 {
		v.post(t, "/feed", bytes.NewReader(data))
	}
	expectBody(t, v.post(t, "/count", bytes.NewReader(data)), http.StatusOK, fmt.Sprint(len(data), " bytes"))
	if v.connections() != 1 {
		t.Error("they did not share a connection")
	}
}

func TestGRPCClientUnderstandsProblems(t *testing.T) {
	problems := make(chan *problem, 1)
	s := serve(t, func(x *Exchange) { (<-problems).write(x, testID) })
	conn, err := grpc.NewClient(s.listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for p, want := range map[*problem]codes.Code{
		overloaded: codes.Unavailable, noSnapshot: codes.Unavailable, rateLimited: codes.ResourceExhausted, unknownFunction: codes.Unimplemented,
		timedOut: codes.DeadlineExceeded, nodeLost: codes.Internal, answerDropped: codes.Internal,
	} {
		problems <- p
		var trailer metadata.MD
		got := status.Convert(conn.Invoke(t.Context(), "/shop.Seats/Hold", &emptypb.Empty{}, &emptypb.Empty{}, grpc.Trailer(&trailer)))
		mayHaveRun := []string{fmt.Sprint(p.mayHaveRun)}
		if got.Code() != want || got.Message() != p.code+": "+p.detail || !slices.Equal(trailer.Get(mayHaveRunHeader), mayHaveRun) {
			t.Errorf("%s became %v, with %v", p.code, got, trailer)
		}
	}
}

func TestRequestsOnOneConnectionCountAsOneDescriptor(t *testing.T) {
	v := newStreamShop(t, true, Options{}).visitor(t, 1, true)
	for range 5 {
		v.post(t, "/feed", nil)
	}
	if descriptors, bytes := v.budget.connections.Load(), v.budget.held.Load(); descriptors != 1 || bytes != 0 {
		t.Errorf("five streams take %d descriptors and %d bytes from ordinary requests", descriptors, bytes)
	}
}

func TestHogsRequestsInHTTP2StopShortOfTheBudgetsEnd(t *testing.T) {
	s := newStreamShop(t, false, Options{})
	for buyer := range byte(3) {
		expectBody(t, s.visitor(t, 1+buyer, false).post(t, "/buy", nil), http.StatusOK, "")
	}
	s.budget.limit.Store(2 << 20)
	f := frameTo(t, s.Server, 0)
	for got := ""; got != "429"; {
		f.ask("GET", "/function/f/buy", true)
		if got = f.outcome(); got == "reset" || got == "closed" || s.budget.held.Load() > s.budget.limit.Load() {
			t.Fatalf("it got %s, and the budget holds %d bytes", got, s.budget.held.Load())
		}
	}
}
