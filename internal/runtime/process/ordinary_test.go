package process_test

import (
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

func TestServerOpensItsOutputAndTerminals(t *testing.T) {
	s := warmUnruly(t, `log = open("/dev/stderr", "a"); early = os.openpty()`)
	in := s.clone(s.whole())
	expect(t, in, `print("new", file=open("/dev/stdout", "a")); print("old", file=log, flush=True)`, "")
	for _, terminal := range []string{"early", "os.openpty()"} {
		expect(t, in, `master, slave = `+terminal+`; os.write(slave, b"typed"); answer = os.read(master, 9)`, "b'typed'")
	}
}

const connectToItself = `
listener = socket.create_server(("", 0), family=socket.AF_INET6, dualstack_ipv6=True)
def loop():
    near = socket.create_connection(("127.0.0.1", listener.getsockname()[1]))
    return near, listener.accept()[0]
near, far = loop()
`

func TestConnectionWithinTheServerLivesOn(t *testing.T) {
	s := warmUnruly(t, connectToItself+`
import threading
used = loop()
used[0].setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1)
for a, b in used, used[::-1]:
    a.send(b"x"), b.recv(1)
def passes(a, b, data):
    threading.Thread(target=a.sendall, args=[data]).start()
    return b.recv(len(data), socket.MSG_WAITALL) == data`)
	in := s.clone(s.whole())
	for _, ends := range []string{"near, far", "far, near", "*used", "*used[::-1]", "*loop()"} {
		expect(t, in, `answer = passes(`+ends+`, os.urandom(8 << 20))`, "True")
	}
	expect(t, in, `answer = used[0].getsockopt(socket.SOL_TCP, socket.TCP_NODELAY), far.getpeername()[1] == near.getsockname()[1]`, "(1, True)")

	fn, artifact := processtest.Unruly(t)
	fn.Env["BEFORE"] = connectToItself + `near.send(b"x")`
	if _, _, err := s.Warm(t.Context(), fn, artifact, nil); err == nil || !strings.Contains(err.Error(), "unread data") {
		t.Error(err)
	}
}
