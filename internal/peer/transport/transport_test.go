package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/peer/identity"
)

var token = identity.NewToken()

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t testing.TB, name string, network Network) *Transport {
	credentials, err := identity.New(token, name)
	must(t, err)
	transport, err := New(Config{Listen: "127.0.0.1:0", Network: network, Credentials: credentials})
	must(t, err)
	t.Cleanup(func() { transport.Close() })
	return transport
}

// connect returns both ends of a connection from a to b.
func connect(t testing.TB, network Network, proto string) (dialled, accepted net.Conn) {
	a, b := start(t, "a", network), start(t, "b", nil)
	listener := b.Listener(proto)
	dialled, err := a.Dial(t.Context(), "b", b.Addr(), proto)
	must(t, err)
	accepted, err = listener.Accept()
	must(t, err)
	return dialled, accepted
}

func TestProtocolsAndNames(t *testing.T) {
	a, b := start(t, "a", nil), start(t, "b", nil)
	if _, err := a.Dial(t.Context(), "b", b.Addr(), "one"); err == nil {
		t.Error("reached a node that has no protocols yet")
	}
	for _, proto := range []string{"one", "two"} {
		b.Handle(proto, func(conn net.Conn, peer string) {
			io.WriteString(conn, proto+" "+peer)
			conn.Close()
		})
	}
	// A stranger who says nothing holds nobody up.
	silent, err := net.Dial("tcp", b.Addr())
	must(t, err)
	defer silent.Close()

	ctx, cancel := context.WithCancel(t.Context())
	conn, err := a.Dial(ctx, "", b.Addr(), "two")
	cancel() // must not reach the connection
	must(t, err)
	if got, err := io.ReadAll(conn); string(got) != "two a" || err != nil || conn.(*Conn).Peer() != "b" {
		t.Errorf("read %q, %v", got, err)
	}
	if _, err := a.Dial(t.Context(), "c", b.Addr(), "one"); err == nil {
		t.Error("b passed for c")
	}
	if _, err := a.Dial(t.Context(), "b", b.Addr(), "three"); err == nil {
		t.Error("reached an unknown protocol")
	}
	b.Close()
	silent.SetDeadline(time.Now().Add(time.Minute))
	if _, err := io.ReadAll(silent); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the stranger's connection outlived the transport")
	}
}

type countingNetwork struct {
	TCP
	writes *atomic.Int64
}

type countingConn struct {
	net.Conn
	writes *atomic.Int64
}

func (n countingNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := n.TCP.Dial(ctx, addr)
	return countingConn{conn, n.writes}, err
}

func (c countingConn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func TestLargeWritesAreBatched(t *testing.T) {
	var writes atomic.Int64
	dialled, accepted := connect(t, countingNetwork{writes: &writes}, Pages)
	writes.Store(0)
	sent := make([]byte, 4*batchBytes+1)
	rand.Read(sent)
	go func() {
		dialled.Write(sent)
		dialled.Close()
	}()
	got, err := io.ReadAll(accepted)
	if must(t, err); !bytes.Equal(got, sent) || writes.Load() != 5 {
		t.Fatalf("got %d of %d bytes, in %d writes", len(got), len(sent), writes.Load())
	}
}

func TestAWriterIsFreedFromAFrozenPeer(t *testing.T) {
	for want, free := range map[error]func(net.Conn){
		net.ErrClosed:          func(conn net.Conn) { conn.Close() },
		os.ErrDeadlineExceeded: func(conn net.Conn) { conn.SetWriteDeadline(time.Now()) },
	} {
		dialled, _ := connect(t, nil, Pages)
		time.AfterFunc(100*time.Millisecond, func() { free(dialled) })
		var err error
		for err == nil {
			_, err = dialled.Write(make([]byte, 1<<20))
		}
		if !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
		dialled.SetWriteDeadline(time.Time{})
		if _, err := dialled.Write([]byte{1}); err == nil {
			t.Error("wrote on after losing records")
		}
	}
}

// BenchmarkStream compares one connection with TLS as Go provides it.
func BenchmarkStream(b *testing.B) {
	for _, name := range []string{"bare", "batched", "batched-read-ahead"} {
		b.Run(name, func(b *testing.B) {
			proto := "other"
			if name == "batched-read-ahead" {
				proto = Pages
			}
			dialled, accepted := connect(b, nil, proto)
			if name == "bare" {
				dialled = dialled.(*Conn).Conn
			}
			go func() {
				for buffer := make([]byte, 64<<10); ; {
					if _, err := io.ReadFull(accepted, buffer); err != nil {
						return
					}
				}
			}()
			message := make([]byte, 256<<10)
			b.SetBytes(int64(len(message)))
			before := cpuTime()
			for b.Loop() {
				_, err := dialled.Write(message)
				must(b, err)
			}
			b.ReportMetric((cpuTime()-before).Seconds()/float64(b.N*len(message))*1e9, "cpu-s/GB")
		})
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkHandshake(b *testing.B) {
	client, server := start(b, "a", nil), start(b, "b", nil)
	server.Handle("one", func(conn net.Conn, _ string) { conn.Close() })
	for b.Loop() {
		conn, err := client.Dial(b.Context(), "b", server.Addr(), "one")
		must(b, err)
		io.Copy(io.Discard, conn)
		conn.Close()
	}
}

// Each stranger could stay for as long as a dial may take, and there are three times as many as are let in.
func TestSilentStrangersKeepNoNodeOut(t *testing.T) {
	a, b := start(t, "a", nil), start(t, "b", nil)
	b.Handle("one", func(conn net.Conn, _ string) { conn.Close() })
	for range 3500 {
		silent, err := net.Dial("tcp", b.Addr())
		must(t, err)
		defer silent.Close()
	}
	_, err := a.Dial(t.Context(), "b", b.Addr(), "one")
	must(t, err)
}

func TestVersionIsPartOfAProtocolsName(t *testing.T) {
	a, b := start(t, "a", nil), start(t, "b", nil)
	b.Handle("one/1", func(conn net.Conn, _ string) { conn.Close() })
	conn, err := a.Dial(t.Context(), "b", b.Addr(), "one/1")
	if err != nil || conn.(*Conn).negotiated != "one/1" {
		t.Fatalf("the dial ended with %v", err)
	}
	if _, err := a.Dial(t.Context(), "b", b.Addr(), "one/2"); !errors.Is(err, ErrNoProtocol) {
		t.Errorf("a dial for another version ended with %v", err)
	}
}

func TestNameWithoutAVersionMeansTheFirst(t *testing.T) {
	old, node := start(t, "old", nil), start(t, "node", nil)
	greet := func(conn net.Conn, _ string) {
		io.WriteString(conn, "hello")
		conn.Close()
	}
	old.Handle("one/1", greet)
	old.mu.Lock()
	old.serverTLS.NextProtos = []string{"one"}
	old.mu.Unlock()
	if conn, err := node.Dial(t.Context(), "old", old.Addr(), "one/1"); err != nil || conn.(*Conn).negotiated != "one" {
		t.Errorf("the dial to the old node ended with %v", err)
	}

	node.Handle("one/1", greet)
	node.Handle("two/2", greet)
	for name, want := range map[string]string{"one": "hello", "two": ""} {
		config := old.config.Credentials.ClientTLS("node")
		config.NextProtos = []string{name}
		var got []byte
		conn, err := tls.Dial("tcp", node.Addr(), config)
		if err == nil {
			got, _ = io.ReadAll(conn) // it ends without TLS's farewell
			conn.Close()
		}
		if string(got) != want {
			t.Errorf("on %s the old node read %q (%v)", name, got, err)
		}
	}
}
