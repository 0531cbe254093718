package outbound

import (
	"bufio"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// An upstream is a server, and a pool that may call it.
type upstream struct {
	t     *testing.T
	pool  *Pool
	rules Rules
	port  string
}

func newUpstream(t *testing.T, address net.Addr) upstream {
	_, port, _ := net.SplitHostPort(address.String())
	u := upstream{t, NewPool(), Rules{AllowHosts: []string{"localhost:" + port, "shop.example"}, MaxBodyBytes: 1 << 20}, port}
	t.Cleanup(u.pool.Close)
	return u
}

func serveHTTP(t *testing.T, handler http.HandlerFunc) upstream {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return newUpstream(t, server.Listener.Addr())
}

// serveBytes calls answer for each head of a request, and reads no body.
func serveBytes(t *testing.T, answer func(conn net.Conn, head string)) upstream {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			context.AfterFunc(t.Context(), func() { conn.Close() })
			go func() {
				head := ""
				for lines := bufio.NewScanner(conn); lines.Scan(); {
					if head += lines.Text() + "\n"; lines.Text() == "" {
						answer(conn, head)
						head = ""
					}
				}
			}()
		}
	}()
	return newUpstream(t, listener.Addr())
}

func (u upstream) url(path string) string { return "http://localhost:" + u.port + path }

func (u upstream) do(method, url, host string, header http.Header, body string) abi.Response {
	answer, err := u.pool.Do(u.t.Context(), u.rules, abi.AppendRequest(nil, method, url, host, header, []byte(body)))
	if err != nil {
		u.t.Error(err)
	}
	response, _ := abi.ParseResponse(answer)
	return response
}

func TestOwnersShareNoConnection(t *testing.T) {
	u := serveHTTP(t, func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, r.RemoteAddr) })
	used := map[string]string{}
	for _, u.rules.Owner = range []string{"a", "b", "a warming up", "a", "b"} {
		from := string(u.do("GET", u.url("/"), "", nil, "").Body)
		if earlier, ok := used[from]; ok && earlier != u.rules.Owner {
			t.Errorf("%s got the connection of %s", u.rules.Owner, earlier)
		}
		used[from] = u.rules.Owner
	}
	if len(used) != 3 {
		t.Errorf("three owners used %d connections", len(used))
	}
}

func TestABodyCannotTakeTheNextCallsAnswer(t *testing.T) {
	for _, method := range []string{"GET", "POST"} {
		// The smuggled request is answered once the next call has been sent.
		held := map[net.Conn]string{}
		var mu sync.Mutex
		u := serveBytes(t, func(conn net.Conn, head string) {
			mu.Lock()
			defer mu.Unlock()
			path := strings.Fields(head)[1]
			if path == "/smuggled" {
				held[conn] = path
				return
			}
			path = held[conn] + path
			fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(path), path)
		})
		u.do(method, u.url("/first"), "", http.Header{"connection": {"keep-alive"}}, "GET /smuggled HTTP/1.1\r\nHost: x\r\n\r\n")
		if got := string(u.do("GET", u.url("/second"), "", nil, "").Body); got != "/second" {
			t.Errorf("after a %s, the next call got the answer to %s", method, got)
		}
	}
}

func TestSpellingsOfAHostShareItsBoundOnConnections(t *testing.T) {
	var mu sync.Mutex
	from, full := map[string]bool{}, make(chan struct{})
	u := serveHTTP(t, func(_ http.ResponseWriter, r *http.Request) {
		mu.Lock()
		if !from[r.RemoteAddr] {
			if from[r.RemoteAddr] = true; len(from) == connectionsPerHost {
				close(full)
			}
		}
		mu.Unlock()
		<-full
	})
	var calls sync.WaitGroup
	for i := range 4 * connectionsPerHost {
		host := []byte("localhost")
		for bit := range host {
			host[bit] -= byte(i >> bit & 1 * ('a' - 'A'))
		}
		calls.Go(func() {
			u.do("GET", fmt.Sprintf("http://%s:%s%s", host, strings.Repeat("0", i%3), u.port), "", nil, "")
		})
	}
	if calls.Wait(); len(from) != connectionsPerHost {
		t.Errorf("%d connections", len(from))
	}
}

func TestAnOwnersConnectionsAreBounded(t *testing.T) {
	u, o := serveBytes(t, nil), &owner{ports: newPortLedger()}
	var last net.Conn
	for i := range connectionsPerOwner + 1 {
		conn, err := o.dial(t.Context(), "tcp", "127.0.0.1:"+u.port, patience)
		if (err != nil) != (i == connectionsPerOwner) {
			t.Fatalf("connection %d: %v", i, err)
		} else if err == nil {
			last = conn
			defer conn.Close()
		}
	}
	if last.Close(); o.connections.Load() != connectionsPerOwner-1 {
		t.Errorf("%d are counted after one was closed", o.connections.Load())
	}
}

func TestNoUpstreamHoldsACallPastItsContext(t *testing.T) {
	for name, sent := range map[string]string{
		"silence":        "",
		"an upgrade":     "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n",
		"a bare 101":     "HTTP/1.1 101 Switching Protocols\r\n\r\n",
		"early hints":    "HTTP/1.1 103 Early Hints\r\n\r\n",
		"half a head":    "HTTP/1.1 200 OK\r\nContent-",
		"half a body":    "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nhalf",
		"half a gzip":    "HTTP/1.1 200 OK\r\nContent-Encoding: gzip\r\n\r\n\x1f\x8b",
		"half a trailer": "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nA: b",
	} {
		// The call gets time to read what was sent. If it does not return, the test hangs.
		ctx, cancel := context.WithCancel(t.Context())
		u := serveBytes(t, func(conn net.Conn, _ string) {
			io.WriteString(conn, sent)
			time.AfterFunc(50*time.Millisecond, cancel)
		})
		if _, err := u.pool.Do(ctx, u.rules, abi.AppendRequest(nil, "GET", u.url("/"), "", nil, nil)); err == nil {
			t.Errorf("%s was passed on as an answer", name)
		}
	}
}

func TestCallsAreAsDefaultTransportMakesThem(t *testing.T) {
	u := serveHTTP(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Asked", fmt.Sprint(r.Host, r.RequestURI, r.ContentLength, r.Header))
		w.Header()["Date"] = nil
		if r.URL.Path != "/gzip" {
			io.WriteString(w, "plain")
			return
		}
		w.Header().Set("Content-Encoding", "gzip")
		zipped := gzip.NewWriter(w)
		io.WriteString(zipped, "zipped")
		zipped.Close()
	})
	for _, c := range []struct {
		method, path, host, body string
		header                   http.Header
	}{
		{method: "GET", path: "/gzip"},
		{method: "GET", path: "/gzip", header: http.Header{"Accept-Encoding": {"gzip"}}},
		{method: "HEAD", path: "/"},
		{method: "GET", path: "/a%2Fb?c=%20", host: "shop.example", header: http.Header{"User-Agent": {""}}},
		{method: "POST", path: "/"},
		{method: "PUT", path: "/", body: "seat", header: http.Header{"Content-Length": {"99"}, "A": {"1", "2"}}},
	} {
		direct, _ := http.NewRequest(c.method, u.url(c.path), strings.NewReader(c.body))
		maps.Copy(direct.Header, c.header)
		direct.Host = c.host
		want, err := http.DefaultTransport.RoundTrip(direct)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(want.Body)
		if want.Uncompressed {
			want.Header.Set(abi.UncompressedHeader, "1")
		}
		got := u.do(c.method, u.url(c.path), c.host, c.header, c.body)
		if header := abi.HTTPHeader(got.Header); fmt.Sprint(header) != fmt.Sprint(want.Header) || string(got.Body) != string(body) {
			t.Errorf("%+v:\ngot  %v %q\nwant %v %q", c, header, got.Body, want.Header, body)
		}
	}
}

func TestCallsThatAllAskForNewConnectionsQueueAndLeaveNoneOpen(t *testing.T) {
	u := serveHTTP(t, func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(20 * time.Millisecond)
		w.WriteHeader(http.StatusNoContent)
	})
	do := func(method, body string) {
		u.pool.Renew("", abi.AppendRequest(nil, method, u.url("/"), "", nil, nil))
		u.do(method, u.url("/"), "", nil, body)
	}
	var calls sync.WaitGroup
	for range 2 * connectionsPerOwner {
		calls.Go(func() { do("POST", "seat") })
	}
	calls.Wait()
	if u.pool.owners[""].swept.Load() != nil {
		t.Error("the replaced transports took all the room")
	}
	do("GET", "")
	for began, o := time.Now(), u.pool.owners[""]; o.connections.Load() > 1; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatalf("%d connections are still open", o.connections.Load())
		}
	}
}

func TestConnectionOverTheBoundWaitsForRoom(t *testing.T) {
	u := serveHTTP(t, func(http.ResponseWriter, *http.Request) {})
	o := &owner{ports: newPortLedger()}
	u.pool.owners[""] = o
	o.connections.Store(connectionsPerOwner)
	request := abi.AppendRequest(nil, "GET", u.url("/"), "", nil, nil)
	short, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := u.pool.Do(short, u.rules, request); err == nil {
		t.Error("a call was made over the bound")
	}
	time.AfterFunc(100*time.Millisecond, func() { o.connections.Add(-1) })
	if _, err := u.pool.Do(t.Context(), u.rules, request); err != nil {
		t.Error(err)
	}
}

func TestConnectionsThatAreReplacedAtOnceHoldNoPort(t *testing.T) {
	const calls = 20
	ended := make(chan error, calls)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				http.ReadRequest(bufio.NewReader(conn))
				io.WriteString(conn, "HTTP/1.1 204 No Content\r\n\r\n")
				_, err := conn.Read(make([]byte, 1))
				ended <- err
			}()
		}
	}()
	pool, address := NewPool(), listener.Addr().String()
	defer pool.Close()
	request := abi.AppendRequest(nil, "GET", "http://"+address, "", nil, nil)
	for range calls {
		pool.Renew("", request)
		if _, err := pool.Do(t.Context(), Rules{AllowHosts: []string{address}}, request); err != nil {
			t.Fatal(err)
		}
	}
	// A reset leaves no TIME_WAIT. A busy machine can make a few outlast their second.
	resets := 0
	for range calls - 1 {
		if errors.Is(<-ended, syscall.ECONNRESET) {
			resets++
		}
	}
	if resets < calls/2 {
		t.Errorf("%d of %d connections were closed with a reset", resets, calls-1)
	}
}

func TestBodyThatItsHostAnsweredBeforeReadingOutlastsItsTransport(t *testing.T) {
	const size = 50_000
	replaced, read := make(chan struct{}), make(chan error, 1)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		http.ReadRequest(bufio.NewReader(conn))
		time.Sleep(100 * time.Millisecond) // for the kernel to take the body
		io.WriteString(conn, "HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n")
		<-replaced
		_, err = io.Copy(io.Discard, conn)
		read <- err
	}()
	pool, rules := NewPool(), Rules{AllowHosts: []string{listener.Addr().String()}, MaxBodyBytes: size}
	defer pool.Close()
	request := abi.AppendRequest(nil, "POST", "http://"+rules.AllowHosts[0], "", nil, make([]byte, size))
	if _, err := pool.Do(t.Context(), rules, request); err != nil {
		t.Fatal(err)
	}
	pool.Renew("", request)
	_, release, err := pool.acquire("", abi.Limits{})
	if close(replaced); err != nil {
		t.Fatal(err)
	}
	defer release()
	if err := <-read; err != nil {
		t.Errorf("the host's reading ended with %v", err)
	}
}

// withFewPorts returns a host in a network that has 64 ports, and holds loopback's after a close as it would any other host's.
// The host never closes first, so every port that is held is the node's.
func withFewPorts(t *testing.T) (pool *Pool, rules Rules, url string) {
	for name, value := range map[string]string{"ip_local_port_range": "40000 40063", "tcp_tw_reuse": "0"} {
		testenv.Need(t, os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0) == nil, "a network whose settings can be changed")
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		if r.Close {
			conn, _, _ := w.(http.Hijacker).Hijack()
			defer conn.Close()
			io.WriteString(conn, "HTTP/1.1 204 No Content\r\n\r\n")
			io.Copy(io.Discard, conn)
		}
	}))
	t.Cleanup(server.Close)
	pool = NewPool()
	t.Cleanup(pool.Close)
	return pool, Rules{AllowHosts: []string{server.Listener.Addr().String()}, MaxBodyBytes: 2 << 10}, server.URL
}

func TestTransportForEachLargePostLeavesTheNodeItsPorts(t *testing.T) {
	if !testenv.Isolated(t) {
		return
	}
	pool, rules, url := withFewPorts(t)
	request := abi.AppendRequest(nil, "POST", url, "", nil, make([]byte, rules.MaxBodyBytes))
	for call := range 200 {
		pool.Renew("", request)
		if _, err := pool.Do(t.Context(), rules, request); err != nil {
			t.Fatalf("call %d: %v", call, err)
		}
	}
}

func TestFunctionThatKeepsNoConnectionLeavesOthersTheirPorts(t *testing.T) {
	if !testenv.Isolated(t) {
		return
	}
	pool, rules, url := withFewPorts(t)
	request := abi.AppendRequest(nil, "GET", url, "", http.Header{abi.LimitsHeader: {abi.Limits{Flags: abi.SingleUse}.String()}}, nil)
	var err error
	calls := 0
	for ; err == nil && calls < 200; calls++ {
		_, err = pool.Do(t.Context(), rules, request)
	}
	if calls < 48 || err == nil || !strings.Contains(err.Error(), "reuse connections") {
		t.Errorf("call %d: %v", calls, err)
	}
	rules.Owner = "another"
	if _, err := pool.Do(t.Context(), rules, request); err != nil {
		t.Error(err)
	}
	if later := time.Now().Add(timeWait); pool.ports.overBudget(later, "") {
		t.Error("the budget does not come back with the ports")
	}
}

func TestAThousandCallsCanWaitForOneHost(t *testing.T) {
	const calls = 1000
	var arrived, answered sync.WaitGroup
	arrived.Add(calls)
	u := serveHTTP(t, func(http.ResponseWriter, *http.Request) {
		arrived.Done()
		arrived.Wait() // if any has to queue, the test hangs
	})
	for range calls {
		answered.Go(func() { u.do("POST", u.url("/"), "", nil, "charge") })
	}
	answered.Wait()
}
