package egress

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func socketPair(t *testing.T) (near, far *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if near, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)); err == nil {
		far, err = listener.AcceptTCP()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	_ = far.SetDeadline(time.Now().Add(time.Minute))
	return near, far
}

// carryLimited joins a server to a host that has a limit.
func carryLimited(t *testing.T) (c *connection, server, host *net.TCPConn, carried chan struct{}) {
	inside, server := socketPair(t)
	outside, host := socketPair(t)
	c, carried = &connection{limited: true}, make(chan struct{})
	c.inside.Store(inside)
	c.outside.Store(outside)
	go func() {
		defer close(carried)
		c.carry(Tap{})
	}()
	return c, server, host, carried
}

func endsWithin(carried chan struct{}, limit time.Duration) bool {
	select {
	case <-carried:
		return true
	case <-time.After(limit):
		return false
	}
}

// The host has ended its own side, so that no read can be told of the failure first.
func TestHostHasNotHeardOfATimeoutThatOnlyAWriteMet(t *testing.T) {
	t.Parallel()
	for _, resets := range []bool{false, true} {
		c, server, host, carried := carryLimited(t)
		_ = host.CloseWrite()
		_, _ = io.ReadAll(server)
		if resets {
			reset(host)
		} else {
			control(c.outside.Load(), func(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_USER_TIMEOUT, 500) })
		}
		for err := error(nil); err == nil; {
			_, err = server.Write(make([]byte, 1<<16))
		}
		if !endsWithin(carried, time.Minute) {
			t.Fatal("the connection goes on")
		}
		if c.unheard == resets {
			t.Errorf("reset by the host: %v; taken for unheard: %v", resets, c.unheard)
		}
	}
}

func TestPostgresThatWritesToAServerThatHasGoneIsWaitedFor(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(host *net.TCPConn){
		"until it closes":            func(host *net.TCPConn) { host.Close() },
		"unless its result is large": func(host *net.TCPConn) { _, _ = host.Write(make([]byte, 1<<20)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, server, host, carried := carryLimited(t)
			_, _ = server.Write([]byte("\x00\x00\x00\x08\x04\xd2\x16\x2f"))
			server.Close()
			_, _ = io.ReadAll(host)
			for range 4 {
				if _, _ = host.Write([]byte("notice")); endsWithin(carried, 100*time.Millisecond) {
					t.Fatal("the relay has let go of a connection that the host still has")
				}
			}
			if end(host); !endsWithin(carried, time.Minute) {
				t.Fatal("the connection goes on")
			}
		})
	}
}

func TestOnlyADatabaseGetsAServersResetAsACleanEnd(t *testing.T) {
	t.Parallel()
	offers := func(protocol string) func(server, host *net.TCPConn) {
		return func(server, _ *net.TCPConn) {
			_ = server.SetReadDeadline(time.Now()) // so it only says hello
			_ = tls.Client(server, &tls.Config{ServerName: "db", NextProtos: []string{protocol}}).Handshake()
		}
	}
	greets := func(greeting string) func(server, host *net.TCPConn) {
		return func(server, host *net.TCPConn) {
			_, _ = io.WriteString(host, greeting)
			_, _ = io.ReadFull(server, make([]byte, len(greeting)))
			_, _ = io.WriteString(server, "a login")
		}
	}
	for name, c := range map[string]struct {
		begin func(server, host *net.TCPConn)
		clean bool
	}{
		"PostgreSQL with direct TLS": {offers("postgresql"), true},
		"HTTPS":                      {offers("http/1.1"), false},
		"MySQL":                      {greets("\x4a\x00\x00\x00\x0a8.4.0\x00"), true},
		"SMTP":                       {greets("220 ready\r\n"), false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, server, host, carried := carryLimited(t)
			c.begin(server, host)
			_, _ = host.Read(make([]byte, 1))
			reset(server)
			if _, err := io.ReadAll(host); (err == nil) != c.clean {
				t.Fatalf("the host's reading ended with %v", err)
			}
			if c.clean && endsWithin(carried, 200*time.Millisecond) {
				t.Error("the relay has let go of a connection that the host still has")
			}
			if host.Close(); !endsWithin(carried, time.Minute) {
				t.Error("the connection goes on")
			}
		})
	}
}
