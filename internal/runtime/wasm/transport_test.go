package wasm_test

import (
	"crypto/tls"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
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
