package process_test

import (
	"errors"
	"testing"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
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

// At /report it ends a child of its own. At /killed it waits for /go, so that its head is surely read first,
// and is then not collected, so that any kernel tells how it ended.
const serverWithChildren = `import http.server, os, socketserver, sys, time
def child():
    pid = os.fork()
    if pid == 0: time.sleep(600); os._exit(0)
    return pid
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path == "/report": os.kill(helper, 15); os.waitpid(helper, 0)
        if self.path == "/go": os.write(go[1], b"1")
        self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\nrow")
        if self.path == "/killed": open("/tmp/keep", "w"); os.read(go[0], 1); os.kill(os.getpid(), 9)
        if self.path == "/fails": os._exit(1)
        if self.path == "/raises": raise KeyError("the next row")
    do_POST = do_GET
socketserver.ForkingMixIn.service_actions = lambda s: os.path.exists("/tmp/keep") or s.collect_children()
go, kind = os.pipe(), sys.argv[1]
server = (socketserver.ForkingTCPServer if kind == "forks" else socketserver.TCPServer)(("127.0.0.1", 8080), Handler)
if kind == "preforks" and all(os.fork() for _ in range(2)): time.sleep(600)
if kind == "helper": helper = child()
server.serve_forever()`

func TestOnlyItsOwnWorkersDeathFailsAnAnswerWithNoLength(t *testing.T) {
	t.Parallel()
	for kind, c := range map[string]struct {
		uri  string
		want error
	}{"helper": {"/report", nil}, "preforks": {"/fails", runtime.ErrBadResponse}, "forks": {"/killed", runtime.ErrBadResponse}} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			fn, artifact := processtest.Unruly(t)
			fn.Command = []string{"/usr/bin/python3", "-c", serverWithChildren, kind}
			s := packaged(t, fn, artifact)
			in := s.replica(s.whole())
			answer, err := tryExchange(t.Context(), in, getting(c.uri))
			if err == nil {
				ask(t, in, request("GET", "/go", ""))
				_, err = answer.Rest()
			}
			if !errors.Is(err, c.want) {
				t.Errorf("%s ended with %v", c.uri, err)
			}
		})
	}
}

// At /late it fails after a whole answer that states its length, and that is larger than the sockets' buffers.
const wsgiThatGivesUp = `import wsgiref.simple_server
def app(environ, start):
    path = environ["PATH_INFO"]
    environ["wsgi.input"].read(int(environ["CONTENT_LENGTH"] or 0))
    start("200 OK", [("Content-Length", "9000000")] if path == "/late" else [])
    yield b"row" * (3000000 if path == "/late" else 1)
    if path != "/": raise KeyError("the next row")
wsgiref.simple_server.make_server("127.0.0.1", 8080, app).serve_forever()`

func TestHalfAnAnswerOfAHandlerThatGivesUpIsNotPassedOn(t *testing.T) {
	check := func(source, kind string, wholeBytes map[string]int) func(*testing.T) {
		return func(t *testing.T) {
			fn, artifact := processtest.Unruly(t)
			fn.Command = []string{"/usr/bin/python3", "-c", source, kind}
			s := warm(t, fn, artifact)
			for way, in := range map[string]runtime.Instance{"replica": s.replica(s.whole()), "clone": s.clone(s.whole())} {
				if raw, err := in.Invoke(t.Context(), nil, request("GET", "/raises", "")); !errors.Is(err, runtime.ErrBadResponse) {
					t.Errorf("a %s gave %q, %v", way, raw, err)
				}
				for uri, want := range wholeBytes {
					if body, err := open(t, in, getting(uri)).Rest(); len(body) != want || err != nil {
						t.Errorf("%s of a %s gave %d bytes, %v", uri, way, len(body), err)
					}
				}
			}
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"http.server": check(serverWithChildren, "alone", map[string]int{"/": 3}),
		"forking":     check(serverWithChildren, "forks", map[string]int{"/": 3}),
		"wsgiref":     check(wsgiThatGivesUp, "", map[string]int{"/": 3, "/late": 9000000}),
	})
}

func TestHalfAnAnswerOfAServerWithNoAgentIsNotPassedOn(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "K4")
	fn, artifact := processtest.Unruly(t)
	fn.Command = []string{"/usr/bin/python3", "-I", "-c", serverWithChildren, "alone"}
	s := packaged(t, fn, artifact)
	if _, err := s.replica(s.whole()).Invoke(t.Context(), nil, request("GET", "/raises", "")); err == nil {
		bug.Errorf("it looked whole")
	}
}

// Its children exit with its argument after a whole answer. None is collected, so that any kernel tells how it ended.
const serverThatForks = `import os, socket, sys, time
port = socket.create_server(("127.0.0.1", 8080))
while True:
    conn = port.accept()[0]
    if os.fork() == 0:
        request = conn.recv(65536)
        conn.sendall(b"HTTP/1.0 200 OK\r\n\r\nrow")
        if b"/slowly" in request: time.sleep(0.2)
        if b"/killed" in request: os.kill(os.getpid(), 9)
        os._exit(3 if b"/fails" in request else int(sys.argv[1]))
    conn.close()`

func TestHalfAnAnswerOfAProcessThatWasForkedForItIsNotPassedOn(t *testing.T) {
	t.Parallel()
	for _, usualStatus := range []string{"0", "1"} {
		fn, artifact := processtest.Unruly(t)
		fn.Command = []string{"/usr/bin/python3", "-c", serverThatForks, usualStatus}
		s := packaged(t, fn, artifact)
		in := s.replica(s.whole())
		for _, uri := range []string{"/", "/slowly/fails", "/fails", "/killed", "/slowly", "/"} {
			answer, err := tryExchange(t.Context(), in, getting(uri))
			if err == nil {
				_, err = answer.Rest()
			}
			if whole := uri == "/" || uri == "/slowly"; whole && err != nil || !whole && !errors.Is(err, runtime.ErrBadResponse) {
				t.Errorf("where children exit with %s, %s ended with %v", usualStatus, uri, err)
			}
		}
	}
}
