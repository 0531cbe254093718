package e2e

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/forktree/forktree/internal/peer/identity"
)

func TestTokenIsNotSentToWhoeverBindsADeadNodesPort(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	_, cluster := sh.up(1, 3)
	dead := cluster.Nodes[0] // the commands try it first
	must(t, dead.Kill())
	otherCluster, err := identity.APIServerTLS(identity.NewToken())
	must(t, err)

	for _, config := range []*tls.Config{nil, otherCluster} {
		var connections atomic.Int64
		stranger := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			t.Errorf("a stranger was sent %s, with %v", r.URL, r.Header)
		}))
		stranger.Config.ConnState = func(net.Conn, http.ConnState) { connections.Add(1) }
		stranger.Listener.Close()
		stranger.Listener, err = net.Listen("tcp", dead.ControlAddr)
		must(t, err)
		if config != nil {
			stranger.Listener = tls.NewListener(stranger.Listener, config)
		}
		stranger.Start()
		sh.run("list")
		if stranger.Close(); connections.Load() == 0 {
			t.Error("the command never tried the stranger")
		}
	}
}

func TestDashboardLinkWorksOnceAndHoldsNoToken(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	up, cluster := sh.up(1, 2)
	for _, link := range []string{up.Dashboard, strings.TrimSpace(sh.run("dashboard"))} {
		if strings.Contains(link, cluster.APIToken()) {
			t.Errorf("%s holds the API token", link)
		}
		for _, want := range []int{http.StatusOK, http.StatusUnauthorized} {
			response, err := http.Get(link)
			must(t, err)
			if response.Body.Close(); response.StatusCode != want {
				t.Errorf("%s gave %s, not %d", link, response.Status, want)
			}
		}
	}
}
