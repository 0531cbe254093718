package process_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

// upstream listens on this machine, and returns its entry for allow_hosts.
func upstream(t *testing.T) (listener *net.TCPListener, host string, port int) {
	listener = must(net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { listener.Close() })
	listener.SetDeadline(time.Now().Add(time.Minute))
	port = listener.Addr().(*net.TCPAddr).Port
	return listener, fmt.Sprint("localhost:", port), port
}

func TestStoppedCloneFinishesItsWork(t *testing.T) {
	for name, command := range map[string][]string{
		"alone": {"/usr/bin/python3", "server.py"}, "under a shell": {"sh", "-c", "/usr/bin/python3 server.py; true"},
	} {
		t.Run(name, func(t *testing.T) {
			receipts, host, port := upstream(t)
			fn, artifact := processtest.Unruly(t)
			fn.Command, fn.AllowHosts, fn.Grace = command, []string{host}, 20*time.Second
			fn.Env["BEFORE"] = fmt.Sprintf(`import signal
def flush(*_):
    if sold: time.sleep(0.3); socket.create_connection(("localhost", %d)).sendall(b"receipt")
    os._exit(0)
sold = []
signal.signal(signal.SIGTERM, flush)`, port)
			s := warm(t, fn, artifact)
			in := s.clone(s.whole())
			expect(t, in, "sold.append(1)", "")
			in.Stop()
			in.Stop()
			if _, err := in.Invoke(t.Context(), nil, python("")); !errors.Is(err, runtime.ErrNotStarted) {
				t.Errorf("a further request got %v", err)
			}
			if <-in.Gone(); in.CutOff() != "" {
				t.Error(in.CutOff())
			}
			if got, err := io.ReadAll(must(receipts.Accept())); string(got) != "receipt" || err != nil {
				t.Errorf("got %q, %v", got, err)
			}
		})
	}
}

// Python ignores what a signal's handler raises in a finalizer. This one computes for 30 ms after the last answer.
func TestSIGTERMWaitsUntilAServerHasTidiedUpAfterItsLastRequest(t *testing.T) {
	s := warmUnruly(t, `import signal, sys
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
http.server.ThreadingHTTPServer = http.server.HTTPServer
class Cart:
    def __del__(self):
        until = time.thread_time() + 0.03
        while time.thread_time() < until: pass`)
	s.fn.Grace = 10 * time.Minute // so that a slow machine does not use up the wait
	in := s.clone(s.whole())
	expect(t, in, "cart = Cart()", "")
	in.Stop()
	select {
	case <-in.Gone():
	case <-time.After(time.Minute):
		t.Error("the server has missed its SIGTERM")
	}
}

func TestCloneThatIgnoresSIGTERMIsKilledAfterItsGrace(t *testing.T) {
	s := warmUnruly(t, `import signal; signal.signal(signal.SIGTERM, signal.SIG_IGN)`)
	s.fn.Grace = 300 * time.Millisecond
	var logged atomic.Bool
	s.Runtime = process.New(process.Config{Output: func(_, _, line string) {
		logged.CompareAndSwap(false, strings.Contains(line, "work cut off"))
	}})
	defer s.Close()
	in := s.clone(s.whole())
	began := time.Now()
	in.Stop()
	if <-in.Gone(); in.CutOff() == "" || time.Since(began) < s.fn.Grace {
		t.Errorf("after %v it was cut off in %q", time.Since(began), in.CutOff())
	}
	if !logged.Load() {
		t.Error("the function's log does not say so")
	}
}

func TestCloneGrowsUntilItsNodeHasNoMemoryToSpare(t *testing.T) {
	s := warmUnruly(t, "pass")
	var full atomic.Bool
	granted := make(chan int64, 100)
	in := must(s.Clone(t.Context(), runtime.CloneSpec{Function: s.fn, Image: s.whole(), Grow: func(bytes int64) bool {
		defer func() { granted <- bytes }()
		return !full.Load()
	}}))
	const childHogs = `
if os.fork() == 0:
    hog = b"x" * (%d << 20); time.sleep(600)`
	expect(t, in, fmt.Sprintf(childHogs, 80), "")
	select {
	case <-granted:
	case <-in.Retiring():
		t.Fatal("it retired although its node has memory")
	}
	full.Store(true)
	expect(t, in, fmt.Sprintf(childHogs, 20), "")
	select {
	case <-in.Retiring():
	case <-in.Gone():
		t.Error("it was killed")
	}
}
