package process_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/runtime"
)

func TestAnswerGoesOnlyToItsOwnRequest(t *testing.T) {
	// The handler reads no body, and the body is a request that it answers slowly.
	s := warmUnruly(t, `
Handler.do_PUT = lambda self: self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
def unasked(self):
    time.sleep(0.05)
    self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nother")
Handler.do_DELETE = unasked
Handler.do_PATCH = lambda self: (Handler.do_PUT(self), unasked(self))
def closeSoon(self):
    Handler.do_PUT(self); time.sleep(0.05); self.close_connection = True
Handler.do_OPTIONS = closeSoon`)
	in := s.clone(s.whole())
	for n, odd := range [][]byte{
		request("PUT", "/", "DELETE / HTTP/1.1\r\nHost: test\r\n\r\n"), request("PATCH", "/", ""), request("OPTIONS", "/", ""),
	} {
		ask(t, in, odd)
		expect(t, in, fmt.Sprint("answer = ", n), fmt.Sprint(n))
	}
}

func TestHangUpReachesTheServer(t *testing.T) {
	s := warmUnruly(t, `import threading; begun = threading.Semaphore(0); heard = []`)
	in := s.clone(s.whole())
	for _, handler := range []string{
		`begun.release(); request.connection.recv(1); heard.append("by reading")`,
		`begun.release(); request.wfile.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
try:
    while True: request.wfile.write(b"1\r\nx\r\n"); time.sleep(0.01)
finally: heard.append("by writing"); begun.release()`,
	} {
		ctx, hangUp := context.WithCancel(t.Context())
		go func() {
			in.Invoke(t.Context(), nil, python(`begun.acquire()`))
			hangUp()
		}()
		if _, err := in.Invoke(ctx, nil, python(handler)); !errors.Is(err, runtime.ErrBadResponse) {
			t.Fatalf("got %v", err)
		}
	}
	expect(t, in, `begun.acquire(); answer = heard`, "['by reading', 'by writing']")
}

func TestHungRequestDoesNotEndItsNeighbours(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, `import threading; begun, givenUp, nextBegun, wroteLate = (threading.Event() for _ in range(4))`)
	s.fn.Timeout = 14 * time.Second
	in := s.clone(s.whole())
	hung := make(chan error)
	go func() {
		_, err := in.Invoke(t.Context(), nil, python(`begun.set(); request.connection.recv(1); givenUp.set(); nextBegun.wait()
try: request.send_response(200); request.send_header("Content-Length", "4"); request.end_headers(); request.wfile.write(b"late")
finally: wroteLate.set(); time.sleep(60)`))
		hung <- err
	}()
	expect(t, in, `begun.wait(); time.sleep(7)`, "")
	expect(t, in, `givenUp.wait(); time.sleep(0.2); answer = "mine"`, "mine")
	if err := <-hung; !errors.Is(err, runtime.ErrLeftRunning) {
		t.Errorf("the hung request got %v", err)
	}
	expect(t, in, `nextBegun.set(); wroteLate.wait(); time.sleep(0.2); answer = "its own"`, "its own")
	in.Stop()
	<-in.Gone()
}
