package web

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestAbortShowsBehindAProxyThatIsNotSetUpAsTheManualSays(t *testing.T) {
	t.Parallel()
	bug, s := testenv.KnownBug(t, "K12"), openShop(t, 1)
	ports, claim, err := local.ClaimPorts(2)
	must(t, err)
	t.Cleanup(claim.Release)
	config, doors := "global\n maxconn 100\n nbthread 1\ndefaults\n timeout connect 1m\n timeout client 5m\n timeout server 5m\n", map[string]door{}
	for i, mode := range []string{"tcp", "http"} {
		doors[mode] = door{"mode " + mode, fmt.Sprint("127.0.0.1:", ports[i]), false}
		config += fmt.Sprintf("listen %s\n mode %[1]s\n bind %s\n server one %s\n", mode, doors[mode].addr, s.local.addr)
	}
	path := filepath.Join(t.TempDir(), "haproxy.cfg")
	must(t, os.WriteFile(path, []byte(config), 0o600))
	background(t, testenv.Tool(t, "haproxy"), "-db", "-f", path)
	s.awaitServing(t, doors["tcp"], doors["http"])

	inHTTP2, err := doors["http"].client(t, true).Get(doors["http"].url(inHTTP1) + "/quiet")
	must(t, err)
	streams := map[string]io.Reader{
		"HTTP/2 in mode http":  inHTTP2.Body,
		"HTTP/1.0 in mode tcp": doors["tcp"].raw(t, "GET /quiet HTTP/1.0\r\nHost: "+inHTTP1+"\r\n\r\n", http.StatusOK),
	}
	for _, stream := range streams {
		_, err := io.ReadFull(stream, make([]byte, len(firstEvent)))
		must(t, err)
	}
	must(t, s.killInstances(t))
	for name, stream := range streams {
		if _, err := io.ReadAll(stream); err == nil {
			bug.Errorf("%s ended cleanly", name)
		}
	}
}
