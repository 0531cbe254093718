package process_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// inFinalizer keeps the main thread in a finalizer from the first sale until a signal's handler raises something.
const inFinalizer = `import atexit, signal, sys, threading, weakref
sold, finalizing = [], threading.Event()
def finalize(*_):
    finalizing.set()
    while True: time.sleep(0.05)
class Cart:
    __del__ = finalize
class Basket:
    def __del__(self): Cart()
http.server.ThreadingHTTPServer.service_actions = lambda _: sold and not finalizing.is_set() and %s
atexit.register(lambda: sold and socket.create_connection(("localhost", %d)).sendall(b"receipt"))
%s
signal.signal(signal.SIGTERM, stop)`

func TestSIGTERMWithinAFinalizerEndsAPythonServer(t *testing.T) {
	t.Parallel()
	const exits = "stop = lambda *_: sys.exit()"
	for name, c := range map[string]struct {
		drop, handler string
		cloned        bool
	}{
		"clone":                  {"Cart()", exits, true},
		"replica":                {"Cart()", exits, false},
		"weak reference":         {"weakref.finalize(set(), finalize)", exits, false},
		"nested finalizers":      {"Basket()", exits, false},
		"handler without names":  {"Cart()", "def stop(number, frame): del number, frame; raise KeyboardInterrupt", false},
		"handler that runs once": {"Cart()", "def stop(*_): signal.signal(signal.SIGTERM, signal.SIG_DFL); sys.exit()", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			receipts, host, port := upstream(t)
			fn, artifact := unrulyFolder(t, fmt.Sprintf(inFinalizer, c.drop, port, c.handler))
			fn.AllowHosts, fn.Grace = []string{host}, 20*time.Second
			var in runtime.Instance
			if c.cloned {
				s := warm(t, fn, artifact)
				in = s.clone(s.whole())
			} else {
				s := packaged(t, fn, artifact)
				in = s.replica(s.whole())
			}
			expect(t, in, "sold.append(1); finalizing.wait()", "")
			in.Stop()
			if <-in.Gone(); in.CutOff() != "" {
				t.Fatal(in.CutOff())
			}
			receipts.SetDeadline(time.Now().Add(time.Minute))
			if got, err := io.ReadAll(must(receipts.Accept())); string(got) != "receipt" || err != nil {
				t.Errorf("got %q, %v", got, err)
			}
		})
	}
}

func TestPythonStillIgnoresWhatAFinalizerItselfRaises(t *testing.T) {
	t.Parallel()
	fn, artifact := unrulyFolder(t, `import signal, sys
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
class Cart:
    def __del__(self): sys.exit(15)`)
	s := packaged(t, fn, artifact)
	expect(t, s.replica(s.whole()), `Cart(); answer = "went on"`, "went on")
}

func TestReplicaSeesThePYTHONPATHThatItWasGiven(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ given, script, want string }{
		"none":               {want: "None"},
		"the manifest's":     {given: "/app/a:/app/b", want: "/app/a:/app/b"},
		"a script's default": {script: "PYTHONPATH=${PYTHONPATH:-/app/lib} exec /usr/bin/python3 server.py", want: "/app/lib"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fn, artifact := unrulyFolder(t, "pass")
			if c.given != "" {
				fn.Env["PYTHONPATH"] = c.given
			}
			if c.script != "" {
				fn.Command = []string{"sh", "-c", c.script}
			}
			s := packaged(t, fn, artifact)
			expect(t, s.replica(s.whole()), `answer = os.environ.get("PYTHONPATH")`, c.want)
		})
	}
}

func TestSIGTERMWithinAFinalizerEndsAPythonServerThatTakesNoAgent(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "K71")
	_, host, port := upstream(t)
	fn, artifact := unrulyFolder(t, fmt.Sprintf(inFinalizer, "Cart()", port, "stop = lambda *_: sys.exit()"))
	fn.Command, fn.AllowHosts, fn.Grace = []string{"/usr/bin/python3", "-I", "server.py"}, []string{host}, 5*time.Second
	s := packaged(t, fn, artifact)
	in := s.replica(s.whole())
	expect(t, in, "sold.append(1); finalizing.wait()", "")
	in.Stop()
	if <-in.Gone(); in.CutOff() != "" {
		bug.Errorf("%s", in.CutOff())
	}
}
