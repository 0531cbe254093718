package process_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// behindNginx has one server, which answers with how many after_clone hooks it has had, and is started again if it exits.
func behindNginx(t *testing.T, workers int, beforeCheckpoint string) *subject {
	const server = `import http.server, os
hooks = 0
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        global hooks
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path == "/exit": os._exit(1)
        hooks += self.path == "/after"
        self.send_response(200); self.end_headers(); self.wfile.write(b"%d" % hooks)
    do_POST = do_GET
    def log_message(*_): pass
http.server.HTTPServer.request_queue_size = 64
http.server.HTTPServer(("127.0.0.1", 3000), Handler).serve_forever()`
	fn, artifact := processtest.Unruly(t)
	fn.BeforeCheckpoint, fn.AfterClone = beforeCheckpoint, "/after"
	fn.Env = map[string]string{"SERVER": server, "PROXY": fmt.Sprintf("worker_processes %d;"+proxyBeforeIt, workers, "127.0.0.1:3000")}
	fn.Command = []string{"sh", "-c", `echo "$PROXY" >/tmp/nginx.conf; while :; do /usr/bin/python3 -c "$SERVER"; done & exec ` +
		testenv.Tool(t, "nginx") + " -e /dev/null -c /tmp/nginx.conf"}
	return packaged(t, fn, artifact)
}

// The kernel wakes only one of nginx's workers for a connection. A start fails if before_checkpoint misses any.
func TestHookFindsEachWorkerThatWaitsExclusively(t *testing.T) {
	t.Parallel()
	s := behindNginx(t, 12, "/before")
	for range 12 {
		s.replica(s.whole()).Kill()
	}
}

func TestServerBehindAProxysWorkersGetsItsHookOnce(t *testing.T) {
	t.Parallel()
	s, bug := behindNginx(t, 4, ""), testenv.KnownBug(t, "J1024")
	if hooks := ask(t, s.replica(s.whole()), request("GET", "/", "")); hooks != "1" {
		bug.Errorf("it had %s hooks", hooks)
	}
}

func TestServerThatRestartsBehindAProxyGetsItsHook(t *testing.T) {
	t.Parallel()
	s, bug := behindNginx(t, 1, ""), testenv.KnownBug(t, "J1023")
	in := s.replica(s.whole())
	must(in.Invoke(t.Context(), nil, request("GET", "/exit", "")))
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(50 * time.Millisecond) {
		if answer := must(abi.ParseResponse(must(in.Invoke(t.Context(), nil, request("GET", "/", ""))))); answer.Status == 200 {
			if string(answer.Body) != "1" {
				bug.Errorf("it serves after %s hooks", answer.Body)
			}
			return
		}
	}
	t.Fatal("the server was not started again")
}
