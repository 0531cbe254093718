package process_test

import (
	"strings"
	"sync"
	"testing"

	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

// countHooks has each process of the unruly server count the hooks that it gets.
const countHooks = `
import socketserver
hooks = {"/before": 0, "/after": 0}
def post(self):
    if self.path in hooks:
        hooks[self.path] += 1
    self.do_GET()
Handler.do_POST = post
`

// supervise follows a definition of work, which it keeps running in four processes.
const supervise = `
def spawn():
    if os.fork() == 0:
        work()
for _ in range(4):
    spawn()
while os.wait():
    spawn()
`

func TestHooksReachEveryWorker(t *testing.T) {
	for name, work := range map[string]string{
		"one at a time": `Handler.protocol_version = "HTTP/1.0"; work = http.server.HTTPServer(("127.0.0.1", 8080), Handler).serve_forever`,
		"threads":       `work = http.server.ThreadingHTTPServer(("127.0.0.1", 8080), Handler).serve_forever`,
		"SO_REUSEPORT": `socketserver.TCPServer.allow_reuse_port = True
work = lambda: http.server.ThreadingHTTPServer(("127.0.0.1", 8080), Handler).serve_forever()`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fn, artifact := processtest.Unruly(t)
			fn.BeforeCheckpoint, fn.AfterClone, fn.Env["BEFORE"] = "/before", "/after", countHooks+work+supervise
			s := warm(t, fn, artifact)
			in := s.clone(s.whole())
			everywhere := func(code, want string) {
				var clients sync.WaitGroup
				for range 4 {
					clients.Go(func() {
						for range 15 {
							expect(t, in, "time.sleep(0.005); answer = "+code, want)
						}
					})
				}
				clients.Wait()
			}
			everywhere(`hooks["/before"], hooks["/after"]`, "(1, 1)")
			// The supervisor has had no hook, so neither have the workers that it forks now.
			expect(t, in, `
import signal
supervisor = os.getppid()
for pid in map(int, open(f"/proc/{supervisor}/task/{supervisor}/children").read().split()):
    if pid != os.getpid():
        os.kill(pid, signal.SIGKILL)
        while os.path.exists(f"/proc/{pid}"):
            time.sleep(0.001)`, "")
			everywhere(`hooks["/after"]`, "1")
		})
	}
}

func TestHookThatCannotReachEveryWorkerRefusesTheDeploy(t *testing.T) {
	for want, before := range map[string]string{
		"forks one for it": `http.server.ThreadingHTTPServer = type("Server", (socketserver.ForkingMixIn, http.server.HTTPServer), {})`,
		"behind a proxy": `
for port in 9001, 9002:
    backend = http.server.HTTPServer(("127.0.0.1", port), Handler)
    if os.fork() == 0:
        backend.serve_forever()`,
	} {
		t.Run(want, func(t *testing.T) {
			fn, artifact := processtest.Unruly(t)
			fn.AfterClone, fn.Env["BEFORE"] = "/after", countHooks+before
			if _, _, err := newRuntime(t).Warm(t.Context(), fn, artifact, nil); err == nil || !strings.Contains(err.Error(), want) {
				t.Error(err)
			}
		})
	}
}

func TestWorkerWhoseChildHasItsConnectionsGetsOneHook(t *testing.T) {
	t.Parallel()
	const work = `Handler.protocol_version = "HTTP/1.0"
class Server(http.server.HTTPServer):
    def process_request(self, *request):
        child = os.fork()
        if child == 0:
            time.sleep(0.01)
            os._exit(0)
        os.waitpid(child, 0)
        super().process_request(*request)
work = Server(("127.0.0.1", 8080), Handler).serve_forever`
	fn, artifact := processtest.Unruly(t)
	fn.AfterClone, fn.Env["BEFORE"] = "/after", countHooks+work+supervise
	s := warm(t, fn, artifact)
	in := s.clone(s.whole())
	for i := 0; i < 100 && !t.Failed(); i++ {
		expect(t, in, `answer = hooks["/after"]`, "1")
	}
}
