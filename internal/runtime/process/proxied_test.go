package process_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// behindNginx has one server, which answers with the hooks that it has had, and is started again if it exits. nginx runs under name.
func behindNginx(t *testing.T, name string) *subject {
	const server = `import http.server, os
hooks = ""
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        global hooks
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path == "/exit": os._exit(1)
        if self.path in ("/before", "/after"): hooks += self.path
        self.send_response(200); self.end_headers(); self.wfile.write(hooks.encode())
    do_POST = do_GET
    def log_message(*_): pass
http.server.HTTPServer.request_queue_size = 64
http.server.HTTPServer(("127.0.0.1", 3000), Handler).serve_forever()`
	fn, artifact := processtest.Unruly(t)
	fn.BeforeCheckpoint, fn.AfterClone = "/before", "/after"
	fn.Env = map[string]string{"SERVER": server, "PROXY": fmt.Sprintf("worker_processes 4;"+proxyBeforeIt, "127.0.0.1:3000")}
	fn.Command = []string{"sh", "-c", `echo "$PROXY" >/tmp/nginx.conf; while :; do /usr/bin/python3 -c "$SERVER"; done & ln -s ` +
		testenv.Tool(t, "nginx") + " /tmp/" + name + "; exec /tmp/" + name + " -e /dev/null -c /tmp/nginx.conf"}
	return warm(t, fn, artifact)
}

// The kernel wakes only one of nginx's workers for a connection. A start fails if before_checkpoint misses any.
func TestHookFindsEachWorkerThatWaitsExclusively(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.Unruly(t)
	fn.BeforeCheckpoint, fn.AfterClone = "/before", "/after"
	fn.Env["ALONE"] = "worker_processes 12;" + strings.Replace(proxyBeforeIt, "proxy_pass http://%s", "return 200", 1)
	fn.Command = []string{"sh", "-c", `echo "$ALONE" >/tmp/nginx.conf; exec ` + testenv.Tool(t, "nginx") + " -e /dev/null -c /tmp/nginx.conf"}
	s := packaged(t, fn, artifact)
	for range 12 {
		s.replica(s.whole()).Kill()
	}
}

func TestServerBehindAProxyGetsEachHookOnceAlsoAfterARestart(t *testing.T) {
	t.Parallel()
	s := behindNginx(t, "nginx")
	for _, in := range []runtime.Instance{s.replica(s.whole()), s.clone(s.whole())} {
		if hooks := ask(t, in, request("GET", "/", "")); hooks != "/before/after" {
			t.Errorf("it had the hooks %q", hooks)
		}
		for range 2 {
			must(in.Invoke(t.Context(), nil, request("GET", "/exit", "")))
			if hooks := ask(t, in, request("GET", "/", "")); hooks != "/after" {
				t.Errorf("after a restart it serves with the hooks %q", hooks)
			}
		}
	}
}

func TestLateWorkersHookIsNoPartOfARequestsTimeout(t *testing.T) {
	t.Parallel()
	const server = `import http.server, os, time
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        time.sleep(3.2 * (late and self.path in ("/after", "/order")))
        self.send_response(200); self.send_header("Content-Length", "0"); self.end_headers()
        if self.path == "/exit": os._exit(0)
    do_POST = do_GET
    def log_message(*_): pass
listening, late = http.server.HTTPServer(("127.0.0.1", 8080), Handler), False
while os.fork(): os.wait(); late = True
listening.serve_forever()`
	fn, artifact := processtest.Unruly(t)
	fn.Deadline, fn.Timeout = 6*time.Second, 6*time.Second
	fn.AfterClone, fn.Command = "/after", []string{"/usr/bin/python3", "-c", server}
	s := packaged(t, fn, artifact)
	in := s.replica(s.whole())
	ask(t, in, request("GET", "/exit", ""))
	ask(t, in, request("GET", "/order", ""))
}

func TestServerBehindAnUnknownProxyGetsItsHookOnce(t *testing.T) {
	t.Parallel()
	s, bug := behindNginx(t, "front"), testenv.KnownBug(t, "J1590")
	if hooks := ask(t, s.replica(s.whole()), request("GET", "/", "")); hooks != "/before/after" {
		bug.Errorf("it had the hooks %q", hooks)
	}
}
