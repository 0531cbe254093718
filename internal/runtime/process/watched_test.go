package process_test

import (
	"fmt"
	"io"
	"testing"
	"time"
)

// receiptAtTheStop runs a server under a script for bash, and returns what it reports once it has made a sale and been stopped.
// Its handler of SIGTERM calls report, which setUp defines.
func receiptAtTheStop(t *testing.T, script, setUp string) string {
	receipts, host, port := upstream(t)
	fn, artifact := unrulyFolder(t, fmt.Sprintf(`import signal, threading
%s
def stop(*_):
    if sold: socket.create_connection(("localhost", %d)).sendall(str(report()).encode())
    os._exit(0)
sold = []
signal.signal(signal.SIGTERM, stop)`, setUp, port))
	fn.AllowHosts, fn.Grace = []string{host}, 20*time.Second
	fn.Command, fn.Env["SCRIPT"] = []string{"sh", "-c", `echo "$SCRIPT" >/tmp/start; exec bash /tmp/start`}, script
	s := packaged(t, fn, artifact)
	in := s.replica(s.whole())
	expect(t, in, `sold.append(1)`, "")
	in.Stop()
	<-in.Gone()
	receipts.SetDeadline(time.Now().Add(time.Minute))
	return string(must(io.ReadAll(must(receipts.Accept()))))
}

func TestScriptWhoseTrapWorksInTheBackgroundIsLeftToIt(t *testing.T) {
	t.Parallel()
	const script = `/usr/bin/python3 server.py & server=$!
trap '{ sleep 3; : >/tmp/drained; kill $server; } &' TERM
wait $server
wait $server`
	if got := receiptAtTheStop(t, script, `report = lambda: os.path.exists("/tmp/drained")`); got != "True" {
		t.Errorf("the server was signalled before the trap had done its work: %q", got)
	}
}

// A traced thread starts and ends only as fast as the warden answers.
func TestThreadsThatAServerStartsAsItEndsAreNotTraced(t *testing.T) {
	t.Parallel()
	const report = `def report():
    lines = []
    job = threading.Thread(target=lambda: lines.extend(open("/proc/thread-self/status")))
    job.start(); job.join()
    return [line.split()[1] for line in lines if line.startswith("TracerPid:")]`
	if got := receiptAtTheStop(t, "/usr/bin/python3 server.py; true", report); got != "['0']" {
		t.Errorf("its tracer is %s", got)
	}
}
