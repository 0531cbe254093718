package process_test

import (
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
)

func TestRelayPassesOnHowAConnectionEnds(t *testing.T) {
	t.Parallel()
	listener, host, port := upstream(t)
	s := warmUnruly(t, fmt.Sprintf(`dial = lambda: socket.create_connection(("localhost", %d))`, port), host)
	in := s.clone(s.whole())
	for linger, want := range map[int]string{-1: "b'half'", 0: refused(syscall.ECONNRESET)} {
		go func() {
			conn := must(listener.AcceptTCP())
			conn.Read(make([]byte, 1))
			conn.Write([]byte("half"))
			conn.SetLinger(linger)
			conn.Close()
		}()
		expect(t, in, `c = dial(); c.sendall(b"?"); answer = c.makefile("rb").read()`, want)
	}

	expect(t, in, `c = dial(); c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, b"\1\0\0\0\0\0\0\0"); c.sendall(b"half"); time.sleep(0.1); c.close()`, "")
	if got, err := io.ReadAll(must(listener.Accept())); err == nil {
		t.Errorf("the host read a clean end after %q", got)
	}
	listener.Close()
	expect(t, in, `dial()`, refused(syscall.ECONNREFUSED))
}

// The host's backlog is full, so it answers no SYN until it has accepted one.
func TestRelayDeliversNothingThatTheServerGaveUpOn(t *testing.T) {
	t.Parallel()
	listener, host, port := upstream(t)
	must(listener.SyscallConn()).Control(func(fd uintptr) { syscall.Listen(int(fd), 0) })
	defer must(net.Dial("tcp4", listener.Addr().String())).Close()
	s := warmUnruly(t, "pass", host)
	expect(t, s.clone(s.whole()), fmt.Sprintf(`
try:
    with socket.create_connection(("localhost", %d), timeout=0.2) as c:
        c.sendall(b"charge"); answer = "sent"; c.recv(1)
except TimeoutError: pass`, port), "")
	must(listener.Accept()).Close()
	if got, _ := io.ReadAll(must(listener.Accept())); len(got) > 0 {
		t.Errorf("the host got %q", got)
	}
}
