package gateway

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/sys/panics"
)

var testID = abi.Field{Name: requestIDHeader, Value: "1"}

// echo answers with what a function would be given, and tries some mischief.
func echo(x *Exchange) {
	uri, host := x.Target()
	trouble := x.unreadable
	if trouble == nil {
		trouble = x.encode(uri, host, sender{address: x.peer}, testID, bodiesUpTo(1<<20))
	}
	if trouble != nil {
		trouble.write(x, testID)
		return
	}
	r, err := abi.ParseRequest(x.encoded)
	if err != nil {
		panic(err)
	}
	x.answer(abi.Response{
		Status: http.StatusOK,
		Header: []abi.Field{{Name: "Split", Value: "a\r\nForged: 1"}, {Name: "Forged: 1\r\nSplit"}, {Name: "content-length", Value: "1"}},
		Body:   fmt.Appendf(nil, "%s %s %s %v %s", r.Method, r.Host, r.URI, r.Header[:len(r.Header)-6], r.Body),
	}, testID)
}

func serve(t *testing.T, handler Handler, adjust ...func(*Server)) *Server {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s, err := NewServer(listener, handler, newBudget(DefaultMemory), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	for _, adjust := range adjust {
		adjust(s)
	}
	s.Serve()
	t.Cleanup(s.Close)
	return s
}

type caller struct {
	*net.TCPConn
	in *bufio.Reader
}

func call(t *testing.T, s *Server, raw string) caller {
	conn, err := net.Dial("tcp", s.listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	io.WriteString(conn, raw)
	return caller{conn.(*net.TCPConn), bufio.NewReader(conn)}
}

func (c caller) expect(t *testing.T, method string, status int, inBody string) *http.Response {
	t.Helper()
	response, err := http.ReadResponse(c.in, &http.Request{Method: method})
	if err != nil {
		t.Fatal(err)
	}
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != status || !strings.Contains(string(body), inBody) || response.Header["Forged"] != nil {
		t.Fatalf("got %s %v %.200q, %v; want %d %.200q", response.Status, response.Header, body, err, status, inBody)
	}
	return response
}

func (c caller) expectEnd(t *testing.T) {
	t.Helper()
	if rest, err := io.ReadAll(c.in); len(rest) > 0 || err != nil {
		t.Fatalf("got %q, %v; want the connection's end", rest, err)
	}
}

const (
	get  = "GET / HTTP/1.1\r\nHost: shop\r\n\r\n"
	post = "POST / HTTP/1.1\r\nHost: shop\r\n"
)

var wellFormed = []struct{ raw, seen string }{
	{"GET /a%2Fb/../c?u=http://d HTTP/1.1\r\nHost: shop\r\n\r\n", "GET shop /a%2Fb/../c?u=http://d [] "},
	{"GET http://other/a HTTP/1.1\r\nHost: shop\r\n\r\n", "GET other /a [] "},
	{"GET http://a?next=/function/f/x HTTP/1.1\r\nHost: shop\r\n\r\n", "GET a /?next=/function/f/x [] "},
	{"GET HTTPS://[::1]:80 HTTP/1.1\r\nHost: shop_1.:\r\n\r\n", "GET [::1]:80 / [] "},
	{post + "A: 1\r\nConnection: keep-alive ,a\r\nconnection: B\r\nb: 2\r\nC: 3\r\n\r\n", "/ [{C 3}] "},
	{post + "cookie: a=\"b\";c\r\nforktree-sample: 1\r\nTE: trailers\r\nContent-Length: 2\r\n\r\nhi", `/ [{Cookie a="b";c}] hi`},
	{post + "Transfer-Encoding: chunked\r\n\r\n1\r\nh\r\n1\r\no\r\n0\r\nForktree-Sample: 1\r\n\r\n", "/ [] ho"},
	{"HEAD / HTTP/1.1\r\nHost: shop\r\n\r\n", ""},
	{post + "Content-Length: 500000\r\n\r\n" + strings.Repeat("x", 500000), strings.Repeat("x", 500000)},
	{post + "\r\n", "POST shop / [] "},
	{"POST /long HTTP/1.1\r\nHost: shop\r\nA: " + strings.Repeat("b", 30000) + "\r\nContent-Length: 2\r\n\r\nhi", "b}] hi"},
	{post + "Transfer-Encoding: chunked\r\n\r\n" + strings.Repeat("9c40\r\n"+strings.Repeat("y", 40000)+"\r\n", 5) + "0\r\n\r\n", strings.Repeat("y", 200000)},
}

func TestRequestsShareAConnection(t *testing.T) {
	c := call(t, serve(t, echo), "")
	var all string
	for _, r := range wellFormed {
		io.WriteString(c, r.raw)
		c.expect(t, r.raw[:4], 200, r.seen)
		all += r.raw
	}
	go io.WriteString(c, all)
	for _, r := range wellFormed {
		c.expect(t, r.raw[:4], 200, r.seen)
	}
	io.WriteString(c, post+"Expect: 100-continue\r\nContent-Length: 2\r\nConnection: close\r\n\r\n")
	c.expect(t, "POST", 100, "")
	io.WriteString(c, "hi")
	c.expect(t, "POST", 200, "] hi")
	c.expectEnd(t)
}

func TestNothingIsReadAsARequestAfterADoubtfulOne(t *testing.T) {
	s := serve(t, echo)
	for _, r := range []struct {
		raw    string
		status int
	}{
		{post + "Content-Length: 2000000\r\n\r\n", 413},
		{post + "Content-Length: 1\r\nContent-Length: 2\r\n\r\n", 400},
		{post + "Content-Length: 9\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", 200},
		{post + "Transfer-Encoding: gzip\r\n\r\n", 400},
		{post + "Transfer-Encoding: identity\r\n\r\n", 400},
		{post + "Transfer-Encoding: chunked\r\n\r\n0\r\n", 400}, // what follows is no trailer
		{post + "Transfer-Encoding: chunked\r\n\r\n0\r\n\n", 400},
		{post + "Transfer-Encoding: chunked\r\nTrailer: Checksum\r\n\r\n0\r\nChecksum: 1\r\n\r\n", 400},
		{post + "A: b\n\n", 400},
		{post + "A: b\r\n\n", 400},
		{post + "Transfer-Encoding : chunked\r\n\r\n", 400},
		{post + "A: " + strings.Repeat("b", maxHeaderBytes) + "\r\n\r\n", 431},
		{"GET /" + strings.Repeat("b", maxHeaderBytes) + " HTTP/1.1\r\nHost: shop\r\n\r\n", 414},
		{"GET /" + strings.Repeat("b", maxHeaderBytes-20) + " HTTP/1.1\r\nHost: shop\r\n\r\n", 414},
		{"GET / HTTP/1.1\r\n\r\n", 400},
		{"GET / HTTP/1.1\r\nHost: a b/c@d\r\n\r\n", 400},
		{"GET / HTTP/1.1\r\nHost: a\",for=6.6.6.6;b=\"\r\n\r\n", 400},
		{"GET / HTTP/1.1\r\nHost: a:b\r\n\r\n", 400},
		{"GET / HTTP/1.1\r\nHost: [a]\r\n\r\n", 400},
		{"GET / HTTP/1.1\r\nHost: :80\r\n\r\n", 400},
		{"GET / HTTP/1.1\r\nHost: a\r\nHost: b\r\n\r\n", 400},
		{"GET http://a/ HTTP/1.1\r\nHost: a b\r\n\r\n", 400},
		{"GET http://a#/function/f HTTP/1.1\r\nHost: a\r\n\r\n", 400},
		{"GET http://user@a/ HTTP/1.1\r\nHost: a\r\n\r\n", 400},
		{"GET http:///a HTTP/1.1\r\nHost: a\r\n\r\n", 400},
		{"GET ftp://a/ HTTP/1.1\r\nHost: a\r\n\r\n", 400},
		{"GET / HTTP/1.0\r\n\r\n", 200},
		{"CONNECT x://shop:80/healthz HTTP/1.1\r\nHost: shop:80\r\n\r\n", 501}, // any 2xx would make a balancer open a tunnel
		{"CONNECT shop:80 HTTP/1.1\r\nHost: shop:80\r\n\r\n", 501},
		{"connect /healthz HTTP/1.1\r\nHost: shop\r\n\r\n", 501},
	} {
		c := call(t, s, r.raw+get)
		c.CloseWrite()
		if response := c.expect(t, "POST", r.status, ""); !response.Close || response.Header.Get(requestIDHeader) == "" {
			t.Errorf("%.80q got %v", r.raw, response.Header)
		}
		c.expectEnd(t)
	}
}

func TestAPostToNoFunctionKeepsItsConnectionOnlyIfItsBodyHasArrived(t *testing.T) {
	g := New("node", nil, func(string) {}, Options{})
	head := fmt.Sprintf("%sContent-Length: %d\r\n\r\n", post, len(get))
	c := call(t, serve(t, g.Handle), head+get+"GET /healthz HTTP/1.1\r\nHost: shop\r\n\r\n"+head)
	c.expect(t, "POST", 404, "not_found")
	c.expect(t, "GET", 200, "ok")
	if !c.expect(t, "POST", 404, "not_found").Close {
		t.Error("a body that is still to come could be taken for a request")
	}
}

func TestFunctionsOwnDateIsKept(t *testing.T) {
	const own = "Sun, 06 Nov 1994 08:49:37 GMT"
	s := serve(t, func(x *Exchange) {
		x.answer(abi.Response{Status: http.StatusOK, Header: []abi.Field{{Name: "date", Value: own}}})
	})
	if got := call(t, s, get).expect(t, "GET", 200, "").Header["Date"]; len(got) != 1 || got[0] != own {
		t.Error(got)
	}
}

// After a stall, all the requests that have piled up arrive at once. Each copy of
// their bodies is then in memory together, whether they are served or refused.
func TestALargeBodyIsNotCopied(t *testing.T) {
	const size, requests = 500_000, 40
	request := fmt.Appendf(nil, "%sContent-Length: %d\r\n\r\n%s", post, size, make([]byte, size))
	s := serve(t, func(x *Exchange) {
		x.encode("/", "shop", sender{address: x.peer}, testID, bodiesUpTo(size))
		overloaded.write(x, testID)
	})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range requests {
		c := call(t, s, "")
		c.Write(request)
		c.expect(t, "POST", http.StatusTooManyRequests, "")
	}
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / requests; each > size*3/2 {
		t.Errorf("a body of %d bytes took %d", size, each)
	}
}

// Servers answer HEAD without the body, so its length is not known here.
func TestAnAnswerToHeadStatesNoLengthButTheBodys(t *testing.T) {
	for body, want := range map[string]int64{"": -1, "seats": 5} {
		s := serve(t, func(x *Exchange) { x.answer(abi.Response{Status: http.StatusOK, Body: []byte(body)}, testID) })
		c := call(t, s, "HEAD / HTTP/1.1\r\nHost: shop\r\n\r\n"+get)
		if got := c.expect(t, http.MethodHead, http.StatusOK, "").ContentLength; got != want {
			t.Errorf("with the body %q, HEAD got a length of %d; want %d", body, got, want)
		}
		if got := c.expect(t, http.MethodGet, http.StatusOK, body).ContentLength; got != int64(len(body)) {
			t.Errorf("with the body %q, GET got a length of %d", body, got)
		}
	}
}

func TestAnAnswerToHeadKeepsTheLengthThatTheFunctionGave(t *testing.T) {
	for given, want := range map[string]int64{"1234": 1234, "0": 0, "-5": -1, "1, 2": -1} {
		s := serve(t, func(x *Exchange) {
			x.answer(abi.Response{Status: http.StatusOK, Header: []abi.Field{{Name: "content-length", Value: given}}}, testID)
		})
		c := call(t, s, "HEAD / HTTP/1.1\r\nHost: shop\r\n\r\n"+get)
		if got := c.expect(t, http.MethodHead, http.StatusOK, "").ContentLength; got != want {
			t.Errorf("given %q, HEAD got a length of %d; want %d", given, got, want)
		}
		if got := c.expect(t, http.MethodGet, http.StatusOK, "").ContentLength; got != 0 {
			t.Errorf("given %q, GET got a length of %d for no body", given, got)
		}
	}
}

func TestABodyCutShortIsNotServed(t *testing.T) {
	s := serve(t, echo)
	for _, raw := range []string{"Content-Length: 2\r\n\r\nx", "Content-Length: 500000\r\n\r\nx", "Transfer-Encoding: chunked\r\n\r\n1\r\nx\r\n"} {
		c := call(t, s, post+raw)
		c.CloseWrite()
		c.expect(t, "POST", 400, "bad_request")
	}
}

func TestDrainFinishesRequestsAndDropsIdleConnections(t *testing.T) {
	s := serve(t, echo)
	idle, busy := call(t, s, get), call(t, s, post+"Expect: 100-continue\r\nContent-Length: 2\r\n\r\n")
	idle.expect(t, "GET", 200, "")
	busy.expect(t, "POST", 100, "")
	drained := make(chan struct{})
	go func() {
		s.Drain(context.Background())
		close(drained)
	}()
	idle.expectEnd(t)
	io.WriteString(busy, "hi")
	busy.expect(t, "POST", 200, "] hi")
	busy.expectEnd(t)
	<-drained
}

func TestAPanicCostsOneConnection(t *testing.T) {
	var calls atomic.Int64
	s := serve(t, func(x *Exchange) {
		if calls.Add(1) == 1 {
			panic(panics.ErrOnPurpose)
		}
		echo(x)
	})
	call(t, s, get).expectEnd(t)
	call(t, s, get).expect(t, "GET", 200, "")
}

// exchangeOn is for a connection that is no socket, and is never shed.
func exchangeOn(conn net.Conn, b *Budget) *Exchange {
	a := b.open(struct {
		net.Conn
		socketOnly
	}{Conn: conn}, func(int16) bool { return true }, connectionBytes)
	return newExchange(connection{conn: a, hangUp: newHangUp(a), account: a, draining: new(atomic.Bool), finishing: new(atomic.Int64)})
}

type socketOnly interface {
	Await() error
	CloseWrite() error
}

// A recording is a client that has sent all it ever will.
type recording struct {
	net.Conn
	sent     io.Reader
	received bytes.Buffer
}

func (r *recording) Read(p []byte) (int, error)  { return r.sent.Read(p) }
func (r *recording) Write(p []byte) (int, error) { return r.received.Write(p) }
func (r *recording) SetDeadline(time.Time) error { return nil }

// FuzzExchange wants a well-formed answer to anything.
func FuzzExchange(f *testing.F) {
	for _, r := range wellFormed[:5] {
		f.Add(r.raw)
	}
	f.Fuzz(func(t *testing.T, raw string) {
		conn := &recording{sent: strings.NewReader(raw)}
		x := exchangeOn(conn, newBudget(DefaultMemory))
		defer x.release()
		x.readHeader()
		echo(x)
		if _, err := http.ReadResponse(bufio.NewReader(&conn.received), nil); err != nil {
			t.Fatal(err)
		}
	})
}

func TestFirstRequestThatCrossesItsConnectionsEndIsToldThatItHasNotRun(t *testing.T) {
	t.Parallel()
	c := call(t, serve(t, echo), "")
	c.in.Peek(1) // the gateway has given up
	io.WriteString(c, get)
	c.expect(t, "GET", http.StatusRequestTimeout, `"may_have_run":false`)
}
