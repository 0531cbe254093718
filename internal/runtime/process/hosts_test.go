package process_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestCallToAHostOnTheServersOwnPortNeverReachesTheServer(t *testing.T) {
	t.Parallel()
	var accepted atomic.Int32
	port := echo(t, &accepted)
	resolver := startDNS(t, "--host-record=holds.shop.test,late.shop.test,127.0.0.1")
	before := fmt.Sprintf(`import threading
def talk(host):
    try:
        with socket.create_connection((host, %d), timeout=20) as conn:
            conn.sendall(b"host")
            return conn.recv(9).decode()
    except OSError as error:
        return error.errno
def answer_itself():
    while True:
        with own.accept()[0] as conn: conn.recv(9); conn.sendall(b"itself")
early = talk("holds.shop.test")
own = socket.create_server(("", %[1]d), family=socket.AF_INET6, dualstack_ipv6=True); threading.Thread(target=answer_itself).start()
late = talk("holds.shop.test")`, port)
	const ask = `answer = {early, late, talk("holds.shop.test")}, talk("127.0.0.1")`
	refusal := fmt.Sprint(int(syscall.ECONNREFUSED))
	for name, c := range map[string]struct{ allowed, ask, want string }{
		"exact":        {fmt.Sprint("holds.shop.test:", port), ask, "({'host'}, 'itself')"},
		"wildcard":     {fmt.Sprint("*.shop.test:", port), ask + `, talk("late.shop.test")`, "({'host'}, 'itself', 'host')"},
		"another port": {"holds.shop.test", ask, "({" + refusal + "}, 'itself')"},
		"an address":   {"192.0.2.7:5432", `answer = talk("192.0.2.7")`, refusal},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := newVault(nil)
			v.resolver = resolver
			s, err := v.warm(t, before, func(fn *manifest.Function) { allowing(c.allowed)(fn); warmsUpWithAllHosts(fn) })
			if err != nil {
				t.Fatal(err)
			}
			expect(t, s.clone(s.whole()), c.ask, c.want)
		})
	}
}

func TestAbandonedCallsDoNotCutACloneOffFromItsHost(t *testing.T) {
	t.Parallel()
	listener, host, port := upstream(t)
	s := warmUnruly(t, fmt.Sprintf(`dial = lambda: socket.create_connection(("localhost", %d), timeout=30)`, port), host)
	listener.SetDeadline(time.Time{})
	answerLate := make(chan struct{})
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				switch asked, _ := io.ReadAll(conn); string(asked) {
				case "hang":
					<-t.Context().Done()
				case "late":
					<-answerLate
				}
				conn.Write([]byte("paid"))
			}()
		}
	}()
	in := s.clone(s.whole())
	expect(t, in, `global patient; patient = dial(); patient.sendall(b"late"); patient.shutdown(socket.SHUT_WR)`, "")
	expect(t, in, `
for _ in range(600):
    with dial() as conn: conn.sendall(b"hang")
conn = dial(); conn.shutdown(socket.SHUT_WR); answer = conn.recv(9)`, "b'paid'")
	// The kernel may give a new connection the port of one that has just been abandoned.
	expect(t, in, `
with dial() as conn:
    conn.sendall(b"hang"); own, host = conn.getsockname(), conn.getpeername()
for _ in range(2000):
    try:
        conn = socket.create_connection(host, 30, own)
        break
    except TimeoutError:
        raise
    except OSError:
        time.sleep(0.01)
conn.shutdown(socket.SHUT_WR); answer = conn.recv(9)`, "b'paid'")
	close(answerLate)
	expect(t, in, `answer = patient.recv(9)`, "b'paid'")
}

// onePermit is a limit of one connection.
type onePermit chan struct{}

func (p onePermit) Acquire(ctx context.Context, _ string, _ int) (func(), error) {
	select {
	case p <- struct{}{}:
		return func() { <-p }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestClosedConnectionToASilentHostGivesUpItsPermit(t *testing.T) {
	runtime.LockOSThread() // the isolated process ends with this thread, and a jail ends those that it takes
	defer runtime.UnlockOSThread()
	nft := testenv.Tool(t, "nft")
	testenv.Need(t, syscall.Geteuid() == 0, "root")
	if !testenv.Isolated(t) {
		return
	}
	var accepted atomic.Int32
	port := echo(t, &accepted)
	host := fmt.Sprint("localhost:", port)
	s := warmUnruly(t, fmt.Sprintf(`
def reconnect():
    global conn
    for _ in range(15):
        try:
            conn = socket.create_connection(("localhost", %d)); conn.sendall(b"ping")
            return conn.recv(4)
        except ConnectionRefusedError: pass`, port), host)
	s.fn.ConnectionLimits, s.Runtime = map[string]int{host: 1}, process.New(process.Config{Permits: make(onePermit, 1)})
	defer s.Close()
	in := s.clone(s.whole())
	expect(t, in, `answer = reconnect()`, "b'ping'")
	// As after a failover, the connection that is open goes silent, and new ones work.
	rules := fmt.Sprintf(`add table ip f; add set ip f new { type inet_service; flags dynamic; }; add chain ip f c { type filter hook input priority 0; };
		add rule ip f c tcp dport %d tcp flags syn add @new { tcp sport }; add rule ip f c tcp dport %[1]d tcp sport != @new drop`, port)
	if out, err := exec.Command(nft, rules).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	expect(t, in, `conn.sendall(b"lost"); conn.close(); answer = reconnect()`, "b'ping'")
}

// A database counts a connection until its query ends, though the client has long given up.
func TestClosedConnectionKeepsItsPermitWhileItsHostHoldsIt(t *testing.T) {
	t.Parallel()
	listener, host, port := upstream(t)
	s := warmUnruly(t, fmt.Sprintf(`
def connects_within(seconds):
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        try: return bool(socket.create_connection(("localhost", %d)).sendall(b"slow query") or True)
        except ConnectionRefusedError: pass
    return False`, port), host)
	s.fn.Timeout = time.Minute
	s.fn.ConnectionLimits, s.Runtime = map[string]int{host: 1}, process.New(process.Config{Permits: make(onePermit, 1)})
	defer s.Close()
	in := s.clone(s.whole())
	expect(t, in, `answer = connects_within(30)`, "True")
	listener.SetDeadline(time.Time{})
	busy := must(listener.Accept())
	expect(t, in, `answer = connects_within(12)`, "False")
	busy.Close()
	expect(t, in, `answer = connects_within(30)`, "True")
}

// A pool may keep a dead connection. The first parent also makes a new one as its checkpoint begins.
func TestCallThatTheCheckpointCutsIsNotInTheSnapshot(t *testing.T) {
	t.Parallel()
	listener, host, port := upstream(t)
	listener.SetDeadline(time.Time{})
	go func() {
		for first := true; ; first = false {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			defer conn.Close()
			fmt.Fprint(conn, first)
		}
	}()
	fn, artifact := processtest.Unruly(t)
	fn.AllowHosts, fn.BackgroundHosts, fn.CheckedConnections = []string{host}, []string{host}, []string{host}
	fn.Env["BEFORE"] = fmt.Sprintf(`import threading
dial = lambda: socket.create_connection(("localhost", %d))
pooled, late = dial(), []
def call_late():
    while not os.path.exists("/run/dump"): time.sleep(0.003)
    late.append(dial())
if pooled.recv(9) == b"true": threading.Thread(target=call_late, daemon=True).start()`, port)
	s := warm(t, fn, artifact)
	expect(t, s.clone(s.whole()), "answer = len(late)", "0")
}

func TestHostThatIsCutOffStillHasItsLimit(t *testing.T) {
	runtime.LockOSThread() // the isolated process ends with this thread, and a jail ends those that it takes
	defer runtime.UnlockOSThread()
	nft := testenv.Tool(t, "nft")
	testenv.Need(t, syscall.Geteuid() == 0, "root")
	if !testenv.Isolated(t) {
		return
	}
	endings := []string{
		`conns[0].close()`,
		`conns[1].sendall(b"query"); conns[1].close()`,
		`conns[2].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes([1, 0, 0, 0, 0, 0, 0, 0])); conns[2].close()`,
		``, // with its instance
	}
	listener, host, port := upstream(t)
	listener.SetDeadline(time.Time{})
	s := warmUnruly(t, "", host)
	permits := make(onePermit, len(endings))
	s.fn.ConnectionLimits, s.Runtime = map[string]int{host: len(endings)}, process.New(process.Config{Permits: permits})
	defer s.Close()
	in := s.clone(s.whole())
	expect(t, in, fmt.Sprintf(`global conns; conns = [socket.create_connection(("localhost", %d)) for _ in range(%d)]`, port, len(endings)), "")
	var held []net.Conn
	for range endings {
		held = append(held, must(listener.Accept()))
	}
	filter := func(rules string) {
		if out, err := exec.Command(nft, rules).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	filter(fmt.Sprintf(`add table ip f; add chain ip f c { type filter hook input priority 0; }; add rule ip f c tcp dport %d drop`, port))
	expect(t, in, strings.Join(endings, "\n"), "")
	in.Kill()
	select {
	case permits <- struct{}{}:
		t.Fatal("another node could connect, though the host has not heard of the close")
	case <-time.After(15 * time.Second):
	}
	filter(`delete table ip f`)
	for range endings {
		select {
		case permits <- struct{}{}:
		case <-time.After(time.Minute):
			t.Fatal("the host is back, and a permit is not")
		}
	}
	var arrived string
	for i, conn := range held {
		conn.SetReadDeadline(time.Now().Add(time.Second))
		got, err := io.ReadAll(conn)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the host still has connection %d, whose permit is free", i)
		}
		arrived += string(got)
	}
	if arrived != "query" {
		t.Errorf("of what was sent before a close, the host got %q", arrived)
	}
}
