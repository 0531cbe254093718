package process_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"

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

// stopInFinalizer returns why a replica had to be killed, if it had.
func stopInFinalizer(t *testing.T, setUp string, command ...string) string {
	_, host, port := upstream(t)
	fn, artifact := unrulyFolder(t, fmt.Sprintf(inFinalizer, "Cart()", port, "stop = lambda *_: sys.exit()\n"+setUp))
	fn.Command, fn.AllowHosts, fn.Grace = command, []string{host}, 5*time.Second
	s := packaged(t, fn, artifact)
	in := s.replica(s.whole())
	expect(t, in, "sold.append(1); finalizing.wait()", "")
	in.Stop()
	<-in.Gone()
	return in.CutOff()
}

func TestSIGTERMWithinAFinalizerEndsAPythonServerThatTakesNoAgent(t *testing.T) {
	t.Parallel()
	for name, command := range map[string][]string{
		"isolated":    {"/usr/bin/python3", "-I", "server.py"},
		"no site":     {"/usr/bin/python3", "-S", "server.py"},
		"script":      {"sh", "-c", "PYTHONPATH=lib exec /usr/bin/python3 server.py"},
		"environment": {"sh", "-c", "/usr/bin/python3 -m venv --without-pip /tmp/env && exec /tmp/env/bin/python server.py"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if why := stopInFinalizer(t, "", command...); why != "" {
				t.Error(why)
			}
		})
	}
}

func TestSIGTERMWithinAFinalizerEndsAPythonServerInAnImage(t *testing.T) {
	t.Parallel()
	_, host, port := upstream(t)
	fn, bundle := unrulyImage(t, v1.Config{User: "app"}, fmt.Sprintf(inFinalizer, "Cart()", port, "stop = lambda *_: sys.exit()"))
	fn.Command, fn.AllowHosts, fn.Grace = []string{"python3", "-I", "server.py"}, []string{host}, 20*time.Second
	s := packaged(t, fn, bundle)
	in := s.replica(s.whole())
	expect(t, in, "sold.append(1); finalizing.wait()", "")
	in.Stop()
	if <-in.Gone(); in.CutOff() != "" {
		t.Error(in.CutOff())
	}
}

func TestSIGTERMWithinAFinalizerEndsAPythonServerWithItsOwnHook(t *testing.T) {
	t.Parallel()
	for name, setUp := range map[string]string{
		"that replaces ours": "sys.unraisablehook = print",
		"that calls ours":    "sys.unraisablehook = lambda ignored, before=sys.unraisablehook: before(ignored)",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if why := stopInFinalizer(t, setUp, "/usr/bin/python3", "server.py"); why != "" {
				t.Error(why)
			}
		})
	}
}

func TestPythonServerSeesItsOwnHandlerOfSIGTERM(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, `import signal
before = signal.signal(signal.SIGTERM, signal.SIG_DFL)
assert signal.signal(signal.SIGTERM, print) is signal.SIG_DFL and signal.getsignal(signal.SIGTERM) is print
assert signal.signal(signal.SIGTERM, before) is print`)
	expect(t, s.replica(s.whole()), `answer = signal.getsignal(signal.SIGTERM) is before`, "True")
}

// The script makes a Python in /tmp from the machine's, less the line that the agent has added.
func TestSIGTERMWithinAFinalizerEndsAPythonFromElsewhere(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "K71")
	const script = `mkdir /tmp/lib && cp -rs /usr/lib/python3.* /tmp/lib && sed -i '/^exec(/d' /tmp/lib/python3.*/signal.py &&
PYTHONHOME=/tmp exec /usr/bin/python3 server.py`
	if why := stopInFinalizer(t, "", "sh", "-c", script); why != "" {
		bug.Errorf("%s", why)
	}
}

func TestRootOfAnImageOwnsItsCopyOfTheModuleSignal(t *testing.T) {
	t.Parallel()
	fn, bundle := unrulyImage(t, v1.Config{}, "import signal")
	s := packaged(t, fn, bundle)
	expect(t, s.replica(s.whole()), `os.chmod(signal.__file__, 0o755); open(signal.__file__, "a")`, "")
}
