package process_test

import (
	"errors"
	"testing"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

const workersWithNoLengths = `import http.server, os
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\nrow")
        if self.path == "/killed": os.kill(os.getpid(), 9)
        if self.path == "/retires": os._exit(0)
    do_POST = do_GET
server = http.server.HTTPServer(("127.0.0.1", 8080), Handler)
for _ in range(4):
    if os.fork() == 0: server.serve_forever()
os.read(os.pipe()[0], 1)`

func TestHalfAnAnswerOfAKilledWorkerIsNotPassedOn(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.Unruly(t)
	fn.Command = []string{"/usr/bin/python3", "-c", workersWithNoLengths}
	s := packaged(t, fn, artifact)
	in := s.replica(s.whole())
	for _, uri := range []string{"/killed", "/", "/retires", "/killed", "/"} {
		answer, err := tryExchange(t.Context(), in, getting(uri))
		if err == nil {
			_, err = answer.Rest()
		}
		if want := map[string]error{"/killed": runtime.ErrBadResponse}[uri]; !errors.Is(err, want) {
			t.Errorf("%s ended with %v", uri, err)
		}
	}
}
