package process_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process"
)

// Without a length, a body ends with its connection, as it also does when the server dies.
func TestHalfAnAnswerOfADyingServerIsNotPassedOn(t *testing.T) {
	s := warmUnruly(t, `import threading, time; begun = threading.Event()`)
	const begin = `request.connection.sendall(b"HTTP/1.0 200 OK\r\n\r\nhalf"); `
	in := s.clone(s.whole())
	raw, err := in.Invoke(context.Background(), nil, python(begin+`request.connection.shutdown(socket.SHUT_RDWR)`))
	if got, _ := abi.ParseResponse(raw); err != nil || string(got.Body) != "half" {
		t.Errorf("from a server that lives on: %q, %v", got.Body, err)
	}
	if raw, err := in.Invoke(context.Background(), nil, python(begin+`os._exit(1)`)); !errors.Is(err, runtime.ErrCrashed) {
		t.Errorf("from one that crashed: %q, %v", raw, err)
	}

	in = s.clone(s.whole())
	go func() {
		in.Invoke(context.Background(), nil, python(`begun.wait()`))
		in.Kill()
	}()
	if raw, err := in.Invoke(context.Background(), nil, python(begin+`begun.set(); time.sleep(60)`)); !errors.Is(err, runtime.ErrCrashed) {
		t.Errorf("from one that was killed: %q, %v", raw, err)
	}
}

func TestServerThatIsReadyButServesNothingIsEnded(t *testing.T) {
	s := warmUnruly(t, ``)
	in := s.clone(s.whole())
	const hangUp = `request.connection.shutdown(socket.SHUT_RDWR)`
	const onlyReady = `Handler.do_GET = Handler.do_POST = lambda request, serve=Handler.do_GET: ` +
		`serve(request) if len(request.headers) == 1 else ` + hangUp // the probe has only Host
	for range 2 * process.DoubtAfter {
		if _, err := in.Invoke(context.Background(), nil, python(hangUp)); !errors.Is(err, runtime.ErrBadResponse) {
			t.Fatalf("while it can still serve others: %v", err)
		}
	}
	if _, err := in.Invoke(context.Background(), nil, python(onlyReady)); err != nil {
		t.Fatal(err)
	}
	var err error
	for range process.DoubtAfter {
		_, err = in.Invoke(context.Background(), nil, python(``))
	}
	if !errors.Is(err, runtime.ErrCrashed) {
		t.Errorf("once it hangs up on the sample too: %v", err)
	}
}

// oneThread makes the unruly server take one request at a time, and state no lengths.
const oneThread = `import atexit, sys
http.server.ThreadingHTTPServer = http.server.HTTPServer; Handler.protocol_version = "HTTP/1.0"
def serve(request):
    exec(request.rfile.read(int(request.headers["Content-Length"] or 0)))
    request.wfile.write(b"HTTP/1.0 200 OK\r\n\r\nwhole")
Handler.do_GET = Handler.do_POST = serve`

// The server is held in a variable, so it listens until its exit handlers have run.
func TestHalfAnAnswerOfAServerThatIsSlowToExitIsNotPassedOn(t *testing.T) {
	s := warmUnruly(t, oneThread+`
server = http.server.HTTPServer(("127.0.0.1", 8080), Handler); server.serve_forever()`)
	const exit = `atexit.register(time.sleep, 1); request.wfile.write(b"HTTP/1.0 200 OK\r\n\r\nhalf"); sys.exit(1)`
	if raw, err := s.clone(s.whole()).Invoke(context.Background(), nil, python(exit)); err == nil {
		t.Errorf("%q was passed on", raw)
	}
}

// There are more requests than Python's backlog of five.
func TestBusyServerThatStatesNoLengthsAnswersEverything(t *testing.T) {
	s := warmUnruly(t, oneThread)
	s.fn.Timeout = time.Minute
	in := s.clone(s.whole())
	var buyers sync.WaitGroup
	for range 8 {
		buyers.Go(func() {
			for range 3 {
				if _, err := in.Invoke(context.Background(), nil, python(`time.sleep(0.3)`)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	buyers.Wait()
}

func TestServerTooBusyToVouchForAnAnswerIsKept(t *testing.T) {
	s := warmUnruly(t, oneThread)
	s.fn.Timeout = 3 * time.Second
	in := s.clone(s.whole())
	const stall = `request.wfile.write(b"HTTP/1.0 200 OK\r\n\r\nhalf"); request.connection.shutdown(socket.SHUT_WR)
while not os.path.exists("/tmp/go-on"): time.sleep(0.01)`
	if raw, err := in.Invoke(context.Background(), nil, python(stall)); !errors.Is(err, runtime.ErrBadResponse) {
		t.Errorf("got %q, %v", raw, err)
	}
	if err := os.WriteFile(fmt.Sprintf("/proc/%d/root/tmp/go-on", in.PID()), nil, 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := in.Invoke(context.Background(), nil, python(``)); err != nil {
		t.Errorf("the next request got %v", err)
	}
}
