package process_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// The server hands its orders to a sender only some time after its SIGTERM. The sender has no handler, so a signal would end it.
func TestProcessesThatAServerStillNeedsOutlastItsStartScript(t *testing.T) {
	const python, sender = "/usr/bin/python3 ", `/usr/bin/python3 -c "$SENDER"`
	const child = `import subprocess; sender = subprocess.Popen(["/usr/bin/python3", "-c", os.environ["SENDER"]])` + "\n"
	// This one is out of reach of a signal to the script's group, and keeps no pipe open.
	const apart = `import subprocess
sender = subprocess.Popen(["/usr/bin/python3", "-c", os.environ["SENDER"]], start_new_session=True, stdout=subprocess.DEVNULL)` + "\n"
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
	// This one gives the script a group of its own, as tini does, and passes SIGTERM on to the script, and later to the group if asked.
	const leader = `import os, signal, subprocess, sys, time
script = subprocess.Popen(sys.argv[2:], preexec_fn=os.setpgrp)
def stop(*_):
    script.terminate()
    if sys.argv[1] == "twice": time.sleep(3); os.killpg(script.pid, signal.SIGTERM)
signal.signal(signal.SIGTERM, stop); script.wait()`
	const passOn, toGroup, lead = "exec timeout --foreground 0 ", "exec timeout 0 ", "exec " + python + `-c "$LEADER" `
	const trapped = "bash -c 'trap true TERM; " + python + "server.py; true'"
	const idleRelay = "its child, under a launcher and an idle relay"
	cases := map[string]func(*testing.T){}
	for name, c := range map[string]struct{ script, before string }{
		"its child":                                     {python + "server.py; true", child},
		"its child, under two scripts":                  {"sh -c '" + python + "server.py; true'; true", child},
		"its child, under a trap":                       {"bash -c 'trap true TERM; " + python + "server.py; true'; true", child},
		"its child, under a first trap":                 {"trap true TERM; " + python + "server.py; true", child},
		"its child, under a relay":                      {"bash -c '" + python + `server.py & trap "kill $!" TERM; wait; wait'; true`, child},
		"its child, under a relay that keeps its input": {"bash -c '" + python + `server.py <&0 & trap "sleep 1; kill $!; wait" TERM; wait'; true`, child},
		"its child, under a trap and a pipe":            {"exec bash -c 'trap true TERM; { " + python + "server.py; true; } | cat'", child},
		"its child, under a trap and with other input":  {"exec bash -c 'trap true TERM; " + python + "server.py </dev/null; true'", child},
		"its child, under sh's trap, with other input":  {"trap true TERM; " + python + "server.py </dev/null; true", child},
		"its child, under a launcher and a trap":        {"exec timeout --foreground 1h bash -c 'trap true TERM; " + python + "server.py; true'", child},
		"its child, under a launcher that signals all":  {"exec " + python + `-c "$LAUNCHER" bash -c 'trap true TERM; ` + python + "server.py; true'", child},
		"its child, under a relay with job control":     {"exec bash -c 'set -m; " + python + `server.py & trap "kill $!" TERM; until wait; do true; done'`, child},
		"its child, under a trap with job control":      {"exec bash -c 'set -m; trap true TERM; " + python + "server.py; true'", child},
		"its child, under a leader and a trap on EXIT":  {lead + "once bash -c 'trap true EXIT; " + python + "server.py; true'", child},
		"its child, under a leader that signals twice":  {lead + "twice " + trapped, apart},
		"its child, under a group's signal and a trap":  {toGroup + trapped, apart},
		"its child, under a group's signal":             {toGroup + "sh -c '" + python + "server.py; true'", apart},
		"its child, under a launcher and two traps":     {passOn + `sh -c "trap true TERM; ` + trapped + `; true"`, child},
		"its child, under a launcher and a pipe":        {passOn + "bash -c 'trap true TERM; { " + python + "server.py; true; } </dev/null | cat'", apart},
		idleRelay:                                       {passOn + "bash -c '" + python + `server.py & trap "kill $!; wait" TERM; sleep 600; true'`, child},
		"one beside it":                                 {sender + " & " + python + "server.py; true", ""},
	} {
		for _, cloned := range []bool{false, true} {
			if cloned && name == idleRelay {
				continue // each trial clone would take half of its grace
			}
			cases[fmt.Sprint(name, ", cloned=", cloned)] = func(t *testing.T) {
				receipts, host, port := upstream(t)
				fn, artifact := processtest.Unruly(t)
				fn.Command, fn.AllowHosts, fn.Grace = []string{"sh", "-c", c.script}, []string{host}, 20*time.Second
				fn.Env["BEFORE"], fn.Env["SENDER"] = c.before+server, fmt.Sprintf(`import os, socket, time
while not os.path.exists("/tmp/outbox"): time.sleep(0.2)
with socket.create_connection(("localhost", %d)) as host: host.sendall(open("/tmp/outbox", "rb").read())
os.remove("/tmp/outbox"); time.sleep(600)`, port)
				fn.Env["LAUNCHER"], fn.Env["LEADER"] = launcher, leader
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
				if <-in.Gone(); in.CutOff() != "" {
					t.Fatal(in.CutOff())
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

// The first process ends at the image's signal, as a shell does. Python has a handler for SIGINT, whether or not the program wants one.
func TestServerThatOutlivesItsScriptGetsTheSignalThatItHandles(t *testing.T) {
	cases := map[string]func(*testing.T){}
	for _, handled := range []string{"SIGINT", "SIGTERM"} {
		cases[handled] = func(t *testing.T) {
			receipts, host, port := upstream(t)
			fn, bundle := unrulyImage(t, v1.Config{StopSignal: "SIGINT"}, fmt.Sprintf(`import signal
if os.fork(): signal.signal(signal.SIGINT, lambda *_: os._exit(0)); signal.pause()
def end(receipt):
    if sold: socket.create_connection(("localhost", %d)).sendall(receipt)
    os._exit(0)
sold = []
signal.signal(signal.SIGTERM, lambda *_: end(b"nothing"))
signal.signal(signal.%s, lambda *_: end(b"order"))`, port, handled))
			fn.AllowHosts, fn.Grace = []string{host}, 20*time.Second
			s := packaged(t, fn, bundle)
			in := s.replica(s.whole())
			expect(t, in, `sold.append(1)`, "")
			in.Stop()
			<-in.Gone()
			errorf := t.Errorf
			if handled == "SIGINT" {
				errorf = testenv.KnownBug(t, "J2043").Errorf
			}
			receipts.SetDeadline(time.Now().Add(time.Minute))
			if got := must(io.ReadAll(must(receipts.Accept()))); string(got) != "order" {
				errorf("got %q", got)
			}
		}
	}
	inParallel(t, cases)
}

// The worker is not on the function's port. It takes over half of its grace to send its order, and a second SIGTERM would end it.
func TestScriptThatSignalsItsWorkerIsLeftToIt(t *testing.T) {
	const server, worker = "/usr/bin/python3 server.py & server=$!; ", `/usr/bin/python3 -c "$WORKER" & worker=$!; `
	const inTurn = `trap 'kill $worker' TERM
wait $worker
wait $worker
kill $server; wait`
	cases := map[string]func(*testing.T){}
	for name, c := range map[string]struct {
		script      string
		needsServer bool
	}{
		"started last":           {server + worker + inTurn, true},
		"started first":          {worker + server + inTurn, true},
		"by a trap that exits":   {server + worker + "trap 'kill $worker; exit' TERM; wait", false},
		"by a program, and exit": {server + worker + "trap '/bin/kill $worker; exit' TERM; wait", false},
	} {
		cases[name] = func(t *testing.T) {
			receipts, host, port := upstream(t)
			fn, artifact := unrulyFolder(t, `while not os.path.exists("/tmp/works"): time.sleep(0.02)`)
			fn.AllowHosts, fn.Grace = []string{host}, 20*time.Second
			fn.Command, fn.Env["SCRIPT"] = []string{"sh", "-c", `echo "$SCRIPT" >/tmp/start; exec bash /tmp/start`}, c.script
			fn.Env["WORKER"] = fmt.Sprintf(`import os, signal, socket, time
def flush(*_):
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    if os.path.exists("/tmp/order"):
        time.sleep(12)
        if %q == "true": socket.create_connection(("127.0.0.1", %d))
        socket.create_connection(("localhost", %d)).sendall(b"order")
    os._exit(0)
signal.signal(signal.SIGTERM, flush); os.mknod("/tmp/works"); time.sleep(600)`, fmt.Sprint(c.needsServer), fn.Port, port)
			s := packaged(t, fn, artifact)
			in := s.replica(s.whole())
			expect(t, in, `os.mknod("/tmp/order")`, "")
			in.Stop()
			<-in.Gone()
			receipts.SetDeadline(time.Now().Add(time.Minute))
			call, err := receipts.Accept()
			if err != nil {
				t.Fatal(err)
			}
			if got, err := io.ReadAll(call); string(got) != "order" || err != nil {
				t.Errorf("got %q, %v", got, err)
			}
		}
	}
	inParallel(t, cases)
}
