package wasm_test

import (
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestNodeConnectsWithinATransportsLimits(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.TLS = &tls.Config{MaxVersion: tls.VersionTLS12, CurvePreferences: []tls.CurveID{tls.CurveP256},
		CipherSuites: []uint16{tls.TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA}}
	server.StartTLS()
	defer server.Close()
	plain := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { r.Header.Write(w) }))
	defer plain.Close()
	silent := httptest.NewUnstartedServer(nil)
	defer silent.Close()
	s := unruly(t)
	s.fn.AllowHosts = []string{server.Listener.Addr().String(), plain.Listener.Addr().String(), silent.Listener.Addr().String()}
	clone := s.clone(t)
	for query, says := range map[string]string{
		"bare&url=" + server.URL:   "unknown authority", // the handshake got as far as the certificate
		"modern&url=" + server.URL: "protocol version",
		"choosy&url=" + server.URL: "handshake failure",
		"curved&url=" + server.URL: "handshake failure",
		"hidden&url=" + server.URL: "TLSClientConfig",
		"hasty&url=" + plain.URL:   "User-Agent",
	} {
		if got := get(t, clone, "/transport?kind="+query); !strings.Contains(got, says) || strings.Contains(got, "Forktree-") {
			t.Errorf("%s: got %q, want %q", query, got, says)
		}
	}
	began := time.Now()
	got := get(t, clone, "/transport?kind=hasty&url=https://"+s.fn.AllowHosts[2])
	if !strings.Contains(got, "handshake timeout") || time.Since(began) >= 10*time.Second { // the node's own limit
		t.Errorf("a silent host gave %q after %v", got, time.Since(began))
	}
}

// A provider answers with the address of the connection. At /dies it acts, and then hangs up.
type provider struct {
	*httptest.Server
	acts, opened, closed atomic.Int32
	together             sync.WaitGroup
	pair                 chan struct{}
	alone                atomic.Bool // a call met no other at /pair
	noted                sync.Map    // the addresses of calls to /noted
	ask                  func(kind, twist, path string) string
}

func newProvider(t *testing.T) *provider {
	p := &provider{pair: make(chan struct{})}
	p.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch io.Copy(io.Discard, r.Body); r.URL.Path {
		case "/dies":
			p.acts.Add(1)
			panic(http.ErrAbortHandler)
		case "/wide/together":
			p.together.Done()
			p.together.Wait()
		case "/pair/together":
			select {
			case p.pair <- struct{}{}:
			case <-p.pair:
			case <-r.Context().Done():
			case <-time.After(3 * time.Second):
				p.alone.Store(true)
			}
		case "/noted/together":
			p.noted.Store(r.RemoteAddr, true)
		case "/query":
			fmt.Fprint(w, r.URL.RawQuery, " ")
		case "/silent":
			select {
			case <-r.Context().Done():
			case <-time.After(3 * time.Second):
			}
		}
		io.WriteString(w, r.RemoteAddr)
	}))
	p.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			p.opened.Add(1)
		case http.StateClosed:
			p.closed.Add(1)
		}
	}
	p.Start()
	t.Cleanup(p.Close)
	s := unruly(t)
	s.fn.AllowHosts = []string{p.Listener.Addr().String()}
	clone := s.clone(t)
	p.ask = func(kind, twist, path string) string {
		return get(t, clone, "/transport?"+url.Values{"kind": {kind}, "twist": {twist}, "url": {p.URL + path}}.Encode())
	}
	return p
}

func TestCallIsSentNoMoreOftenThanByItsOwnTransport(t *testing.T) {
	p := newProvider(t)
	for _, c := range []struct {
		kind, twist string
		most        int32
	}{{"once", "", 1}, {"keeps none", "", 1}, {"default", "close", 1}, {"default", "stream", 1}, {"default", "new", 1}, {"keeps one", "", 2}, {"default", "", 3}} {
		p.ask(c.kind, "", "/")
		p.together.Add(5)
		p.ask("default", "five", "/wide") // which leaves idle connections
		p.acts.Store(0)
		if p.ask(c.kind, c.twist, "/dies"); p.acts.Load() < 1 || p.acts.Load() > c.most {
			t.Errorf("%+v: the provider acted %d times", c, p.acts.Load())
		}
	}
}

func TestConnectionLastsOnlyAsItsTransportSays(t *testing.T) {
	p := newProvider(t)
	p.ask("impatient", "", "/")
	for began := time.Now(); p.closed.Load() == 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			t.Error("a connection outlasted IdleConnTimeout")
			break
		}
	}
	before := p.opened.Load()
	p.ask("narrow", "", "/")
	if p.ask("narrow", "five", ""); p.opened.Load() != before+1 {
		t.Errorf("MaxConnsPerHost is 1, and %d were opened", p.opened.Load()-before)
	}
	for _, c := range []struct {
		kind, twist string
		kept        bool
	}{{"default", "", true}, {"bare", "", true}, {"once", "", false}, {"default", "close", false}, {"default", "close idle", false}, {"bare", "close idle", false}, {"bare", "new", false}} {
		if first, second := p.ask(c.kind, c.twist, "/"), p.ask(c.kind, c.twist, "/"); (first == second) != c.kept {
			t.Errorf("%+v: two calls came from %s and %s", c, first, second)
		}
	}
}

func TestTransportsWithEqualBoundsDoNotWaitForEachOther(t *testing.T) {
	p := newProvider(t)
	if p.ask("narrow", "beside its twin", "/pair"); p.alone.Load() {
		t.Error("one transport's call waited for the other's")
	}
}

func TestBoundOnConnectionsHoldsWhereHTTP2IsOffered(t *testing.T) {
	var shaking atomic.Int32
	var crowded atomic.Bool
	server := httptest.NewUnstartedServer(nil)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		defer shaking.Add(-1)
		if shaking.Add(1) > 1 {
			crowded.Store(true)
		}
		time.Sleep(100 * time.Millisecond)
		return nil, io.EOF
	}}
	server.StartTLS()
	defer server.Close()
	s := unruly(t)
	s.fn.AllowHosts = []string{server.Listener.Addr().String()}
	if get(t, s.clone(t), "/transport?kind=narrow&twist=five&url="+server.URL); crowded.Load() {
		t.Error("MaxConnsPerHost is 1, and more were open at once")
	}
}

// Over HTTP/2 the host answers none of five calls until it has them all. A process reads its trusted roots only once.
func TestBoundOnConnectionsFollowsTheProtocolThatTheHostChose(t *testing.T) {
	if !testenv.Isolated(t) {
		return
	}
	const calls = 5
	var open, most, arrived atomic.Int32
	all := make(chan struct{})
	handler := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		defer open.Add(-1)
		if now := open.Add(1); now > most.Load() {
			most.Store(now)
		}
		if r.ProtoMajor == 1 {
			time.Sleep(50 * time.Millisecond)
		} else if arrived.Add(1) == calls {
			most.Store(open.Load())
			close(all)
		} else {
			select {
			case <-all:
			case <-time.After(5 * time.Second):
			}
		}
	})
	s := unruly(t)
	for _, want := range []int32{1, calls} {
		server := httptest.NewUnstartedServer(handler)
		server.EnableHTTP2 = want == calls
		server.StartTLS()
		defer server.Close()
		roots := filepath.Join(t.TempDir(), "roots.pem")
		certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
		if err := os.WriteFile(roots, certificate, 0o600); err != nil {
			t.Fatal(err)
		}
		t.Setenv("SSL_CERT_FILE", roots)
		s.fn.AllowHosts = []string{server.Listener.Addr().String()}
		most.Store(0)
		if get(t, s.clone(t), "/transport?kind=narrow&twist=five&url="+server.URL); most.Load() != want {
			t.Errorf("with HTTP/2 %t, %d calls were open at once; want %d", server.EnableHTTP2, most.Load(), want)
		}
	}
}

func TestCallsThatWaitForTheirBoundAreCountedWhenCutOff(t *testing.T) {
	over := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/later" {
			<-over
		}
	}))
	defer server.Close()
	defer close(over)
	s := unruly(t)
	s.fn.AllowHosts, s.fn.Grace = []string{server.Listener.Addr().String()}, 2*time.Second
	for ask, want := range map[string]string{
		"kind=narrow&twist=three+for+later":    "3 x call (2 not yet sent)",
		"kind=default&twist=hundred+for+later": "100 x call (36 not yet sent)",
	} {
		clone := s.clone(t)
		get(t, clone, "/transport?"+ask+"&url="+server.URL)
		if cutOff := stop(t, clone); !strings.Contains(cutOff, want) {
			t.Errorf("%s: it says %q, and not %q", ask, cutOff, want)
		}
	}
}

func TestNoCallSideBySideUsesAConnectionFromBeforeCloseIdleConnections(t *testing.T) {
	p := newProvider(t)
	for round := range 60 {
		p.noted.Clear()
		before := p.opened.Load()
		p.ask("default", "close idle, five", "/noted")
		used := int32(0)
		for range p.noted.Range {
			used++
		}
		if opened := p.opened.Load() - before; used > opened {
			t.Fatalf("round %d used %d connections, and opened %d", round, used, opened)
		}
	}
}

func TestRequestIsSentAsItIsOrFails(t *testing.T) {
	p := newProvider(t)
	for _, c := range []struct{ kind, twist, path, says string }{
		{"default", "hash", "/query", "seat=#7&row=2 "},
		{"default", "opaque", "/", "URL.Opaque"},
		{"default", "cancel", "/silent", "request canceled"},
		{"terse", "", "/", "exceeded 10 bytes"},
	} {
		if got := p.ask(c.kind, c.twist, c.path); !strings.Contains(got, c.says) {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

func TestNodeOffersHTTP2OnlyIfTheTransportWould(t *testing.T) {
	offered := make(chan string, 1)
	server := httptest.NewUnstartedServer(nil)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		offered <- fmt.Sprint(hello.SupportedProtos)
		return nil, io.EOF
	}}
	server.StartTLS()
	defer server.Close()
	s := unruly(t)
	s.fn.AllowHosts = []string{server.Listener.Addr().String()}
	clone := s.clone(t)
	for kind, want := range map[string]bool{"default": true, "bare": true, "copied": true, "pooled": true, "once": true, "choosy": false, "modern": false} {
		get(t, clone, "/transport?kind="+kind+"&url="+server.URL)
		if got := <-offered; strings.Contains(got, "h2") != want {
			t.Errorf("%s: the node offered %s", kind, got)
		}
	}
}

func TestPostThatCannotBeRewoundIsSentOnceInHTTP2(t *testing.T) {
	if !testenv.Isolated(t) {
		return
	}
	var charges atomic.Int32
	server := httptest.NewUnstartedServer(nil)
	server.EnableHTTP2 = true
	server.Config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){"h2": func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
		io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface)))
		frames := http2.NewFramer(conn, conn)
		frames.WriteSettings()
		for frame, err := frames.ReadFrame(); err == nil && charges.Load() < 3; frame, err = frames.ReadFrame() {
			if data, ok := frame.(*http2.DataFrame); ok && data.StreamEnded() {
				charges.Add(1)
				frames.WriteRSTStream(data.StreamID, http2.ErrCodeProtocol)
			}
		}
	}}
	server.StartTLS()
	defer server.Close()
	roots := filepath.Join(t.TempDir(), "roots")
	os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600)
	t.Setenv("SSL_CERT_FILE", roots)
	s := unruly(t)
	s.fn.AllowHosts = []string{server.Listener.Addr().String()}
	if answer := get(t, s.clone(t), "/transport?kind=default&twist=charge&url="+server.URL); charges.Load() != 1 {
		t.Errorf("the host was charged %d times, and the function got %s", charges.Load(), answer)
	}
}
