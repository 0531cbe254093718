package wasm_test

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
)

func TestDiallingASocketSaysWhatToUse(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "seven!!") }))
	defer server.Close()
	address, s := server.Listener.Addr().String(), unruly(t)
	s.fn.AllowHosts = []string{address, "127.0.0.1:1"}
	clone := s.clone(t)
	for uri, says := range map[string]string{
		"/dial?network=tcp&address=" + address:         "sdk/postgres",
		"/dial?network=tcp&address=redis.example:6379": "runtime: process",
		"/dial?network=udp&address=127.0.0.1:8125":     "has no sockets",
		"/transport?kind=dials&url=" + server.URL:      "http.DefaultTransport",
		"/transport?kind=dials&url=https://localhost":  "http.DefaultTransport",
		// A call through the node fails as it would anywhere.
		"/head?url=http://127.0.0.1:1": `true Head "http://127.0.0.1:1": dial tcp 127.0.0.1:1: connect: connection refused`,
		"/head?url=" + server.URL:      "false <nil>\n7",
	} {
		if got := get(t, clone, uri); !strings.Contains(got, says) {
			t.Errorf("%s: got %q, want %q", uri, got, says)
		}
	}
}

func TestTransportOfALibrarysOwnCallsThroughTheNode(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "sold") }))
	defer server.Close()
	address, s := server.Listener.Addr().String(), unruly(t)
	s.fn.AllowHosts = []string{address}
	clone := s.clone(t)
	for query, says := range map[string]string{
		"bare&url=" + server.URL:         "sold<nil>",
		"copied&url=" + server.URL:       "sold<nil>",
		"pooled&url=" + server.URL:       "sold<nil>",
		"pooled&url=https://" + address:  "TLS handshake",
		"pooled&url=http://127.0.0.1:1":  "allow_hosts",
		"proxied&url=" + server.URL:      "cannot use the proxy",
		"pinned&url=https://" + address:  "TLSClientConfig",
		"renamed&url=https://" + address: "TLSClientConfig",
	} {
		if got := get(t, clone, "/transport?kind="+query); !strings.Contains(got, says) {
			t.Errorf("%s: got %q, want %q", query, got, says)
		}
	}
}

func TestCallsEndWithTheirInstance(t *testing.T) {
	called, hungUp := make(chan struct{}), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		if r.URL.Path == "/upgrade" {
			io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
		} else {
			close(called)
		}
		io.Copy(io.Discard, conn)
		hungUp <- struct{}{}
	}))
	defer server.Close()
	s := unruly(t)
	s.fn.AllowHosts = []string{server.Listener.Addr().String()}
	clone := s.clone(t)
	if response, err := wasmtest.Get(clone, "/fetch?url="+server.URL+"/upgrade"); err != nil || !strings.Contains(string(response.Body), "status 101") {
		t.Fatalf("got %q, %v", response.Body, err)
	}
	<-hungUp
	go func() { <-called; clone.Kill() }()
	if _, err := wasmtest.Get(clone, "/fetch?url="+server.URL); err == nil {
		t.Error("a killed instance answered")
	}
	<-hungUp
}

func TestADeploysErrorQuotesNoSecret(t *testing.T) {
	const secret = `sk_live_"4eC39HqLyjWDarjtT1zdp7dc`
	r, _ := wasm.New(wasm.Config{Log: slog.New(slog.DiscardHandler), Services: wasm.Services{Secret: func(string) ([]byte, error) { return []byte(secret), nil }}})
	defer r.Close()
	for _, after := range []int{0, 190} { // the second is cut inside the secret
		fn, module := wasmtest.Unruly(t)
		fn.Secrets, fn.Sample.Path = []string{"key"}, fmt.Sprint("/blab?after=", after)
		if _, _, err := r.Warm(t.Context(), fn, module, nil); !strings.Contains(fmt.Sprint(err), "[secret]") || strings.Contains(err.Error(), "sk_live") {
			t.Errorf("got %v", err)
		}
	}
}

func TestTablesAreBoundedByTheMemoryLimit(t *testing.T) {
	r, _ := wasm.New(wasm.Config{})
	defer r.Close()
	fn := manifest.NewCloned("tables")
	fn.MemoryLimitBytes = 16 << 20
	for _, tables := range []string{"(table 1000000 funcref)", strings.Repeat("(table 60000 funcref)", 16)} {
		module := assemble(t, `(module (memory (export "memory") 1) (func (export "forktree_handle") (param i32))`+tables+")")
		if _, _, err := r.Warm(t.Context(), fn, module, nil); !strings.Contains(fmt.Sprint(err), "does not fit memory_limit_mb") {
			t.Errorf("got %v", err)
		}
	}
}

func TestCompilingIsBounded(t *testing.T) {
	r, _ := wasm.New(wasm.Config{})
	defer r.Close()
	if _, _, err := r.Warm(t.Context(), manifest.NewCloned("costly"), wasmtest.CostlyToCompile(t), nil); !strings.Contains(fmt.Sprint(err), "the compiler needed over") {
		t.Errorf("got %v", err)
	}
}
