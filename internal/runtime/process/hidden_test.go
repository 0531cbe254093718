package process_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// Python's server goes on after "Connection: close" if a handler says "keep-alive". It has one thread, so /ran follows all else.
// It is slow to answer the trial.
const serverThatKeepsAlive = `import http.server, time
ran = []
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def do_GET(self):
        if self.path == "/refund": ran.append(self.path)
        if self.path == "/slowly" or self.path == "/" and self.headers["Connection"] == "close": time.sleep(1)
        body = self.rfile.read({"/reads": int(self.headers.get("Content-Length", 0)), "/peeks": 2}.get(self.path, 0))
        if self.path == "/ran": body = "".join(ran).encode()
        self.send_response({"/refuses": 403, "/thanks": 303}.get(self.path, 200))
        self.send_header("Connection", "keep-alive")
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)
    do_POST = do_GET
http.server.HTTPServer(("127.0.0.1", 8080), Handler).serve_forever()`

const hiddenRefund = "GET /refund HTTP/1.1\r\nHost: shop\r\n\r\n"

func startPython(t *testing.T, source string) runtime.Instance {
	fn, artifact := processtest.Unruly(t)
	fn.Command = []string{"/usr/bin/python3", "-c", source}
	s := packaged(t, fn, artifact)
	return s.replica(s.whole())
}

func TestServerThatIgnoresCloseRunsNoHiddenRequest(t *testing.T) {
	t.Parallel()
	in := startPython(t, serverThatKeepsAlive)
	send := func(r exchange.Request) (string, error) {
		answer, err := tryExchange(t.Context(), in, r)
		if err != nil {
			return "", err
		}
		defer answer.Close()
		return answer.Rest()
	}
	inPieces := func(uri, body string, first int) exchange.Request {
		r, rest := uploading(uri, body[:first], int64(len(body)))
		go func() {
			defer rest.Writer.Close()
			for i := first; i < len(body); i++ {
				rest.Writer.Write([]byte{body[i]})
			}
		}()
		return r
	}
	for uri, read := range map[string]string{"/ignores": "", "/thanks": "", "/refuses": "", "/reads": "", "/peeks": "{}"} {
		for _, body := range []string{read + hiddenRefund, read + "GET /refund\r\n\r\n"} {
			for _, r := range []exchange.Request{{Head: request("POST", uri, body)}, inPieces(uri, body, len(body)), inPieces(uri, body, 2)} {
				if got, err := send(r); !errors.Is(err, runtime.ErrBadResponse) {
					t.Errorf("%s with %q gave %q, %v", uri, body, got, err)
				}
			}
		}
	}
	const harmless = "a BUDGET\nin http://shop\n"
	if got, err := send(inPieces("/reads", harmless, 2)); got != harmless || err != nil {
		t.Errorf("a body that hides nothing gave %q, %v", got, err)
	}
	if ran := ask(t, in, request("GET", "/ran", "")); ran != "" {
		t.Errorf("the server ran %s", ran)
	}
}

func TestClientMayLeaveWhileItsBodyIsScreened(t *testing.T) {
	t.Parallel()
	in := startPython(t, serverThatKeepsAlive)
	in.Invoke(t.Context(), nil, request("POST", "/reads", hiddenRefund)) // for the trial
	ctx, leave := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer leave()
	upload, _ := uploading("/slowly", "half", 8)
	if _, err := tryExchange(ctx, in, upload); !errors.Is(err, runtime.ErrBadResponse) {
		t.Errorf("it ended with %v", err)
	}
	ask(t, in, request("GET", "/", ""))
}

// Its answer to the trial, the only request to / that has a request in it, and its handler together outlast the timeout.
const serverThatIsSlowAtReady = `import http.server, time
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if b"HTTP/" in self.rfile.read(int(self.headers.get("Content-Length", 0))): time.sleep(6 if self.path == "/import" else 4.5)
        self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: 0\r\n\r\n")
    do_POST = do_GET
http.server.HTTPServer(("127.0.0.1", 8080), Handler).serve_forever()`

func TestTrialForHiddenRequestsTakesNoneOfARequestsTime(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.Unruly(t)
	fn.Command, fn.Timeout = []string{"/usr/bin/python3", "-c", serverThatIsSlowAtReady}, 10*time.Second
	fn.Deadline = fn.Timeout
	s := packaged(t, fn, artifact)
	ask(t, s.replica(s.whole()), request("POST", "/import", hiddenRefund))
}

func TestServerThatObeysCloseOnlyAtReadyRunsNoHiddenRequest(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "K47")
	in := startPython(t, strings.Replace(serverThatKeepsAlive, `"keep-alive"`, `"close" if self.path == "/" else "keep-alive"`, 1))
	ask(t, in, request("POST", "/peeks", "{}"+hiddenRefund))
	if ran := ask(t, in, request("GET", "/ran", "")); ran != "" {
		bug.Errorf("the server ran %s", ran)
	}
}
