package process_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

const quotedError = "your site said HTTP/1.1 500"

// One handler ends its connection of its own accord. Another sends chunks unless it is told that the connection ends, and fails in mid-answer.
const twoHabits = `
usual = Handler.do_POST
def post(self):
    if self.path not in ("/export", "/seats"): return usual(self)
    self.rfile.read(int(self.headers["Content-Length"]))
    chunked = self.path == "/seats" and self.headers["Connection"] != "close"
    self.close_connection = True
    self.wfile.write(b"HTTP/1.1 200 OK\r\n" + (b"Transfer-Encoding: chunked\r\n\r\n6\r\n" if chunked else b"\r\n") + b"seat 1")
Handler.do_POST = post`

func TestHalfAnAnswerIsNotPassedOnAfterAnotherHadNoLength(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, twoHabits)
	in := s.clone(s.whole())
	passes := func(uri, body string) bool {
		_, err := in.Invoke(t.Context(), nil, request("POST", uri, body))
		return err == nil
	}
	if passes("/seats", quotedError) || !passes("/export", "all") {
		t.Fatal("the half answer passed at first, or the whole one did not")
	}
	if passes("/seats", quotedError) {
		t.Error("half an answer was passed on as a whole one")
	}
}

// All that this server has sent could have come from PHP's own, whose answer would be whole.
func TestHalfAnAnswerOfAServerThatHasEndedEveryConnectionIsNotPassedOn(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, twoHabits+`
Handler.do_GET = lambda self: (self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n"), setattr(self, "close_connection", True))`)
	if _, err := s.clone(s.whole()).Invoke(t.Context(), nil, request("POST", "/seats", quotedError)); !errors.Is(err, runtime.ErrBadResponse) {
		t.Errorf("half an answer gave %v", err)
	}
}

// PHP's own server states no length, and is not told that the connection ends.
func TestPHPAnswersABodyThatLooksLikeHTTP(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.Unruly(t)
	fn.Env["PHP_CLI_SERVER_WORKERS"] = "2"
	fn.Env["PAGE"] = `<?php $uri = $_SERVER["REQUEST_URI"];
if ($uri == "/refund") touch("/tmp/refunded"); else if ($uri == "/refunded") echo (int) file_exists("/tmp/refunded");
else if ($uri != "/unread") readfile("php://input");`
	fn.Command = []string{"sh", "-c", `echo "$PAGE" >/tmp/index.php; exec ` + testenv.Tool(t, "php") + ` -q -S 127.0.0.1:8080 /tmp/index.php`}
	s := warm(t, fn, artifact)
	lazy, _ := s.lazy()
	for _, in := range []runtime.Instance{s.clone(s.whole()), s.clone(lazy.Image), s.replica(s.whole())} {
		expect(t, in, quotedError, quotedError)
		ask(t, in, request("POST", "/unread", "GET /refund HTTP/1.1\r\nHost: shop\r\n\r\n"))
		if ask(t, in, request("GET", "/refunded", "")) != "0" {
			t.Error("a body was run as a request")
		}
	}
}

// The handler reads as much of the body as its path says. Python's http.server takes the rest for
// the next request, and the connection's end for the end of a line.
func TestNoEndOfABodyThatIsLeftUnreadIsRunAsARequest(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, `
import threading
ran, begun, ended = [], threading.Semaphore(0), threading.Semaphore(0)
def put(self):
    self.was_put = True
    self.rfile.read(int(self.path[1:]))
    if self.headers["Linger"]: begun.release(); time.sleep(0.3)
    self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
get, finish = Handler.do_GET, Handler.finish
Handler.do_PUT = put
Handler.do_GET = lambda self: ran.append(self.path[:20]) if hasattr(self, "was_put") else get(self)
Handler.finish = lambda self: (hasattr(self, "was_put") and ended.release(), finish(self))`)
	in := s.clone(s.whole())
	for _, c := range []struct{ read, body string }{
		{"0", "GET refund?order=1"},
		{"0", "GET /refund"},
		{"0", "GET refund \xa0\r"},
		{"0", "GET refund\n"},
		{"0", "POST refund HTTP/1.1"},
		{"11", `{"button":"GET TICKETS"}`},
		{"100000", strings.Repeat("x", 100_000) + "GET refund"},
	} {
		ask(t, in, request("PUT", "/"+c.read, c.body))
		expect(t, in, `ended.acquire(); answer = ran`, "[]")
	}

	ctx, hangUp := context.WithCancel(t.Context())
	go func() {
		in.Invoke(t.Context(), nil, python(`begun.acquire()`))
		hangUp()
	}()
	in.Invoke(ctx, nil, abi.AppendRequest(nil, "PUT", "/0", "test", http.Header{"Linger": {"yes"}}, []byte("GET refund")))
	expect(t, in, `ended.acquire(); answer = ran`, "[]")
}
