package process_test

import (
	"fmt"
	"io"
	"net"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// The server writes until every buffer on the way is full, and the host begins to read only later.
func TestWhatAServerWroteOutlastsItsInstance(t *testing.T) {
	t.Parallel()
	listener, host, port := upstream(t)
	s := warmUnruly(t, "", host)
	in := s.clone(s.whole())
	written := ask(t, in, python(fmt.Sprintf(`conn, answer = socket.create_connection(("localhost", %d), 20), 0
conn.settimeout(0.3)
try:
    while True: answer += conn.send(bytes(1 << 16))
except TimeoutError: conn.close()`, port)))
	in.Kill()
	<-in.Gone()
	time.Sleep(3 * time.Second)
	listener.SetDeadline(time.Time{})
	if got, err := io.Copy(io.Discard, must(listener.Accept())); fmt.Sprint(got) != written || err != nil {
		t.Errorf("of %s bytes the host got %d, and then %v", written, got, err)
	}
}

func TestPermitIsKeptWhileAHostHoldsTheConnectionOfAnInstanceThatEnded(t *testing.T) {
	t.Parallel()
	for name, code := range map[string]string{
		"closed":               `conn.sendall(b"slow query")`,
		"reset, at PostgreSQL": `conn.sendall(b"\0\0\0\x08\x04\xd2\x16\x2f"); conn.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, b"\1\0\0\0\0\0\0\0")`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener, host, port := upstream(t)
			s := warmUnruly(t, "", host)
			permits := make(onePermit, 1)
			s.fn.ConnectionLimits, s.Runtime = map[string]int{host: 1}, process.New(process.Config{Permits: permits})
			defer s.Close()
			in := s.clone(s.whole())
			expect(t, in, fmt.Sprintf(`global conn; conn = socket.create_connection(("localhost", %d)); %s`, port, code), "")
			listener.SetDeadline(time.Time{})
			busy := must(listener.Accept())
			must(busy.Read(make([]byte, 64)))
			in.Kill()
			select {
			case permits <- struct{}{}:
				t.Fatal("the permit is free, though the host has not closed the connection")
			case <-time.After(10 * time.Second):
			}
			busy.Close()
			select {
			case permits <- struct{}{}:
			case <-time.After(time.Minute):
				t.Fatal("the host has closed the connection, and the permit is not free")
			}
		})
	}
}

// The node's own probes would take 150 s, and its resending far longer.
func TestServersOwnTimeoutsFindASilentHost(t *testing.T) {
	runtime.LockOSThread() // the isolated process ends with this thread, and a jail ends those that it takes
	defer runtime.UnlockOSThread()
	nft := testenv.Tool(t, "nft")
	testenv.Need(t, syscall.Geteuid() == 0, "root")
	if !testenv.Isolated(t) {
		return
	}
	listener, host, port := upstream(t)
	listener.SetDeadline(time.Time{})
	s := warmUnruly(t, `def fails(conn):
    try: conn.recv(1)
    except OSError as error: return error.errno is not None`, host)
	s.fn.Timeout = 2 * time.Minute
	in := s.clone(s.whole())
	expect(t, in, fmt.Sprintf(`global idle, sending, patient
idle, sending, patient = (socket.create_connection(("localhost", %d), 30) for _ in range(3))
idle.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
for option in socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_KEEPCNT: idle.setsockopt(socket.SOL_TCP, option, 1)
sending.setsockopt(socket.SOL_TCP, socket.TCP_USER_TIMEOUT, 1000)`, port), "")
	var held []net.Conn
	for range 3 {
		held = append(held, must(listener.Accept()))
	}
	filter := func(rules string) {
		if out, err := exec.Command(nft, rules).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	filter(fmt.Sprintf(`add table ip f; add chain ip f c { type filter hook input priority 0; }; add rule ip f c tcp dport %d drop`, port))
	expect(t, in, `sending.sendall(b"query"); answer = fails(idle), fails(sending)`, "(True, True)")
	filter(`delete table ip f`)
	held[2].Write([]byte("!"))
	expect(t, in, `answer = patient.recv(1)`, "b'!'")
}
