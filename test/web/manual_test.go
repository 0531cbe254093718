package web

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestManualsLinesForHAProxyAreSafe(t *testing.T) {
	t.Parallel()
	haproxy := testenv.Tool(t, "haproxy")
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, r.Header)
		if r.URL.Path == "/aborted" {
			w.(http.Flusher).Flush()
			panic(http.ErrAbortHandler)
		}
	}))
	t.Cleanup(gateway.Close)
	ports, claim, err := local.ClaimPorts(1)
	must(t, err)
	t.Cleanup(claim.Release)
	page, err := os.ReadFile(filepath.Join(clustertest.Root(t), "docs", "gateway.md"))
	must(t, err)
	_, lines, _ := strings.Cut(string(page), "```haproxy\n")
	lines, _, _ = strings.Cut(lines, "```")
	front, config := fmt.Sprint("127.0.0.1:", ports[0]), filepath.Join(t.TempDir(), "haproxy.cfg")
	must(t, os.WriteFile(config, fmt.Appendf(nil, "global\n maxconn 100\n nbthread 1\nlisten gateways\n bind %s\n mode http\n"+
		" timeout connect 1m\n timeout client 1m\n timeout server 1m\n%s server one %s\n", front, lines, gateway.Listener.Addr()), 0o600))
	background(t, haproxy, "-db", "-f", config)

	get := func(path string, http2 bool) (string, error) {
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetHTTP1(!http2)
		transport.Protocols.SetUnencryptedHTTP2(http2)
		defer transport.CloseIdleConnections()
		request, _ := http.NewRequest(http.MethodGet, "http://"+front+path, nil)
		for _, name := range []string{"X-Forwarded-For", "X-Forwarded-Proto", "X-Forwarded-Host", "X-Forwarded-Prefix", "X_Forwarded_Port"} {
			request.Header.Set(name, "claimed")
		}
		response, err := transport.RoundTrip(request)
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		return string(body), err
	}
	var got string
	clustertest.Eventually(t, func() (err error) {
		got, err = get("/", false)
		return err
	})
	if strings.Contains(got, "claimed") || !strings.Contains(got, "X-Forwarded-For:[127.0.0.1]") {
		t.Errorf("the gateway got %s", got)
	}
	if _, err := get("/aborted", false); err == nil {
		t.Error("an aborted answer ended cleanly")
	}
	if _, err := get("/", true); err == nil {
		t.Error("HAProxy speaks HTTP/2, in which it hides an abort")
	}
}
