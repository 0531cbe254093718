package process_test

import (
	"errors"
	"testing"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// Python's server goes on after "Connection: close" if a handler says "keep-alive". It has one thread, so /ran follows all else.
const serverThatKeepsAlive = `import http.server
ran = []
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def do_GET(self):
        if self.path == "/refund": ran.append(self.path)
        body = self.rfile.read({"/reads": int(self.headers.get("Content-Length", 0)), "/peeks": 2}.get(self.path, 0))
        if self.path == "/ran": body = "".join(ran).encode()
        self.send_response(403 if self.path == "/refuses" else 200)
        self.send_header("Connection", "keep-alive")
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)
    do_POST = do_GET
http.server.HTTPServer(("127.0.0.1", 8080), Handler).serve_forever()`

const hiddenRefund = "GET /refund HTTP/1.1\r\nHost: shop\r\n\r\n"

func startServerThatKeepsAlive(t *testing.T) runtime.Instance {
	fn, artifact := processtest.Unruly(t)
	fn.Command = []string{"/usr/bin/python3", "-c", serverThatKeepsAlive}
	s := packaged(t, fn, artifact)
	return s.replica(s.whole())
}

func TestServerThatReadsNoBodyAndIgnoresCloseRunsNoHiddenRequest(t *testing.T) {
	t.Parallel()
	in := startServerThatKeepsAlive(t)
	for uri, want := range map[string]struct {
		body string
		err  error
	}{"/ignores": {"", runtime.ErrBadResponse}, "/refuses": {}, "/reads": {hiddenRefund, nil}} {
		streamed, rest := uploading(uri, hiddenRefund, int64(len(hiddenRefund)))
		rest.Writer.Close()
		for _, r := range []exchange.Request{{Head: request("POST", uri, hiddenRefund)}, streamed} {
			var body string
			answer, err := tryExchange(t.Context(), in, r)
			if err == nil {
				body, err = answer.Rest()
				answer.Close()
			}
			if body != want.body || !errors.Is(err, want.err) {
				t.Errorf("%s gave %q, %v", uri, body, err)
			}
		}
	}
	if ran := ask(t, in, request("GET", "/ran", "")); ran != "" {
		t.Errorf("the server ran %s", ran)
	}
}

func TestServerThatReadsPartOfABodyAndIgnoresCloseRunsNoHiddenRequest(t *testing.T) {
	t.Parallel()
	bug, in := testenv.KnownBug(t, "K47"), startServerThatKeepsAlive(t)
	ask(t, in, request("POST", "/peeks", "{}"+hiddenRefund))
	if ran := ask(t, in, request("GET", "/ran", "")); ran != "" {
		bug.Errorf("the server ran %s", ran)
	}
}
