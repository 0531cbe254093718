package process_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// The server hands its orders to a sender only some time after its SIGTERM. The sender has no handler, so a signal would end it.
func TestProcessesThatAServerStillNeedsOutlastItsStartScript(t *testing.T) {
	const python, sender = "/usr/bin/python3 ", `/usr/bin/python3 -c "$SENDER"`
	const child = `import subprocess; sender = subprocess.Popen(["/usr/bin/python3", "-c", os.environ["SENDER"]])` + "\n"
	const server = `import signal
def flush(*_):
    signal.signal(signal.SIGTERM, signal.SIG_DFL) # a second would end it
    if sold:
        time.sleep(6); os.rename("/tmp/order", "/tmp/outbox")
        for _ in range(1000): os.path.exists("/tmp/outbox") and time.sleep(0.02)
    os._exit(0)
sold = []
signal.signal(signal.SIGTERM, flush)`
	const launcher = `import os, signal, subprocess, sys, time
script = subprocess.Popen(sys.argv[1:])
def stop(*_):
    time.sleep(0.5)
    for pid in open(f"/proc/{script.pid}/task/{script.pid}/children").read().split() + [script.pid]: os.kill(int(pid), signal.SIGTERM)
signal.signal(signal.SIGTERM, stop); script.wait()`
	const underALauncher, withOtherInput = "its child, under a launcher and a trap", "its child, under a trap and with other input"
	const underJobControl = "its child, under a trap with job control"
	cases := map[string]func(*testing.T){}
	for name, c := range map[string]struct{ script, before string }{
		"its child":                                     {python + "server.py; true", child},
		"its child, under two scripts":                  {"sh -c '" + python + "server.py; true'; true", child},
		"its child, under a trap":                       {"bash -c 'trap true TERM; " + python + "server.py; true'; true", child},
		"its child, under a first trap":                 {"trap true TERM; " + python + "server.py; true", child},
		"its child, under a relay":                      {"bash -c '" + python + `server.py & trap "kill $!" TERM; wait; wait'; true`, child},
		"its child, under a relay that keeps its input": {"bash -c '" + python + `server.py <&0 & trap "sleep 1; kill $!; wait" TERM; wait'; true`, child},
		"its child, under a trap and a pipe":            {"exec bash -c 'trap true TERM; { " + python + "server.py; true; } | cat'", child},
		withOtherInput:                                  {"trap true TERM; " + python + "server.py </dev/null; true", child},
		underALauncher:                                  {"exec timeout --foreground 1h bash -c 'trap true TERM; " + python + "server.py; true'", child},
		"its child, under a launcher that signals all":  {"exec " + python + `-c "$LAUNCHER" bash -c 'trap true TERM; ` + python + "server.py; true'", child},
		"its child, under a relay with job control":     {"exec bash -c 'set -m; " + python + `server.py & trap "kill $!" TERM; until wait; do true; done'`, child},
		underJobControl:                                 {"exec bash -c 'set -m; trap true TERM; " + python + "server.py; true'", child},
		"one beside it":                                 {sender + " & " + python + "server.py; true", ""},
	} {
		for _, cloned := range []bool{false, true} {
			cases[fmt.Sprint(name, ", cloned=", cloned)] = func(t *testing.T) {
				receipts, host, port := upstream(t)
				fn, artifact := processtest.Unruly(t)
				fn.Command, fn.AllowHosts, fn.Grace = []string{"sh", "-c", c.script}, []string{host}, 20*time.Second
				fn.Env["BEFORE"], fn.Env["SENDER"] = c.before+server, fmt.Sprintf(`import os, socket, time
while not os.path.exists("/tmp/outbox"): time.sleep(0.2)
with socket.create_connection(("localhost", %d)) as host: host.sendall(open("/tmp/outbox", "rb").read())
os.remove("/tmp/outbox"); time.sleep(600)`, port)
				fn.Env["LAUNCHER"] = launcher
				var in runtime.Instance
				if cloned {
					s := warm(t, fn, artifact)
					in = s.clone(s.whole())
				} else {
					s := packaged(t, fn, artifact)
					in = s.replica(s.whole())
				}
				expect(t, in, `sold.append(1); open("/tmp/order", "w").write("order")`, "")
				in.Stop()
				fatalf := t.Fatalf
				switch name {
				case underJobControl:
					fatalf = testenv.KnownBug(t, "J1827").Fatalf
				case underALauncher:
					fatalf = testenv.KnownBug(t, "J1826").Fatalf
				case withOtherInput:
					fatalf = testenv.KnownBug(t, "J1934").Fatalf
				}
				if <-in.Gone(); in.CutOff() != "" {
					fatalf("%s", in.CutOff())
				}
				receipts.SetDeadline(time.Now().Add(time.Minute))
				if got, err := io.ReadAll(must(receipts.Accept())); string(got) != "order" || err != nil {
					t.Errorf("got %q, %v", got, err)
				}
			}
		}
	}
	inParallel(t, cases)
}

func TestWorkerBesideAServerThatNeverEndsGetsItsSIGTERM(t *testing.T) {
	t.Parallel()
	receipts, host, port := upstream(t)
	fn, artifact := unrulyFolder(t, `import signal; signal.signal(signal.SIGTERM, signal.SIG_IGN)
while not os.path.exists("/tmp/works"): time.sleep(0.02)`)
	fn.AllowHosts, fn.Grace = []string{host}, 20*time.Second
	fn.Command = []string{"sh", "-c", `/usr/bin/python3 -c "$WORKER" & /usr/bin/python3 server.py; true`}
	fn.Env["WORKER"] = fmt.Sprintf(`import os, signal, socket
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM]); os.mknod("/tmp/works"); signal.sigwait([signal.SIGTERM])
if os.path.exists("/tmp/order"): socket.create_connection(("localhost", %d)).sendall(b"order")
os.kill(-1, signal.SIGKILL)`, port)
	s := packaged(t, fn, artifact)
	in := s.replica(s.whole())
	expect(t, in, `os.mknod("/tmp/order")`, "")
	in.Stop()
	if <-in.Gone(); in.CutOff() != "" {
		t.Fatal(in.CutOff())
	}
	receipts.SetDeadline(time.Now().Add(time.Minute))
	if got, err := io.ReadAll(must(receipts.Accept())); string(got) != "order" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}
