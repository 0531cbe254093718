package mesh

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"
)

// Call is Exchange, for whole messages.
func (m *Mesh) Call(ctx context.Context, node string, timeout time.Duration, parts ...[]byte) ([]byte, error) {
	reply, _, err := m.Exchange(ctx, node, timeout, nil, parts...)
	return reply, err
}

// connect returns a mesh that is connected, over TCP, to whatever accept does.
func connect(t testing.TB, accept func(net.Conn)) *Mesh {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		if conn, err := listener.Accept(); err == nil {
			accept(conn)
		}
	}()
	m := New(Config{Dial: func(context.Context, string) (net.Conn, error) { return net.Dial("tcp", listener.Addr().String()) }})
	t.Cleanup(m.Close)
	if _, err := m.Call(t.Context(), "peer", time.Minute); !errors.Is(err, ErrNotSent) {
		t.Fatalf("a call with no connection gave %v", err)
	}
	for m.Send("peer", []byte("hello")); m.conn("peer") == nil; {
		time.Sleep(time.Millisecond)
	}
	return m
}

func TestEachCallGetsItsOwnReply(t *testing.T) {
	notes := make(chan string, 1)
	server := New(Config{
		Note:     func(_ string, payload []byte) { notes <- string(payload) },
		Exchange: whole(func(_ context.Context, _ string, payload []byte) []byte { return bytes.ToUpper(payload) }),
	})
	defer server.Close()
	m := connect(t, func(conn net.Conn) { server.Accept(conn, "caller") })
	if note := <-notes; note != "hello" {
		t.Fatalf("the note sent while dialling arrived as %q", note)
	}
	var calls sync.WaitGroup
	for i := range 500 {
		calls.Go(func() {
			reply, err := m.Call(t.Context(), "peer", time.Minute, []byte("call "), fmt.Append(nil, i))
			if want := fmt.Sprint("CALL ", i); err != nil || string(reply) != want {
				t.Errorf("got %q, %v; want %q", reply, err, want)
			}
		})
	}
	calls.Wait()
}

func TestASlowFunctionIsNotADeadNode(t *testing.T) {
	server := New(Config{Note: func(string, []byte) {}, Exchange: whole(func(context.Context, string, []byte) []byte {
		time.Sleep(deadAfter + time.Second)
		return nil
	})})
	defer server.Close()
	m := connect(t, func(conn net.Conn) { server.Accept(conn, "caller") })
	if _, err := m.Call(t.Context(), "peer", time.Minute); err != nil {
		t.Fatal(err)
	}
}

func TestCallsToASilentPeerEnd(t *testing.T) {
	for name, accept := range map[string]func(net.Conn){
		"it reads":     func(conn net.Conn) { io.Copy(io.Discard, conn) },
		"it is frozen": func(conn net.Conn) { t.Cleanup(func() { conn.Close() }) },
	} {
		m := connect(t, accept)
		if _, err := m.Call(t.Context(), "peer", time.Hour, make([]byte, 32<<20)); !errors.Is(err, ErrNoReply) || m.Usable("peer") {
			t.Errorf("%s: got %v, and usable is %v", name, err, m.Usable("peer"))
		}
	}
}

// The watchdog cannot help here, as the peer is heard all the time.
func TestCallEndsThoughItsWriteCrawls(t *testing.T) {
	m := connect(t, func(conn net.Conn) {
		defer conn.Close()
		for t.Context().Err() == nil {
			conn.Read(make([]byte, 100))
			conn.Write(appendFrame(nil, kindPong, 0))
			time.Sleep(10 * time.Millisecond)
		}
	})
	for c := m.conn("peer"); c.busy(); { // so that the call is the first to be written
		time.Sleep(time.Millisecond)
	}
	ended := make(chan error, 1)
	go func() {
		_, err := m.Call(t.Context(), "peer", time.Second, make([]byte, 32<<20))
		ended <- err
	}()
	select {
	case err := <-ended:
		if !errors.Is(err, ErrNoReply) {
			t.Errorf("got %v", err)
		}
	case <-time.After(30 * time.Second):
		t.Error("a call with a timeout of one second has not ended after thirty")
	}
}

// A short call makes its own write, and net.Pipe has no buffer to take it.
func TestCallEndsThoughItsOwnWriteIsStuck(t *testing.T) {
	here, there := net.Pipe()
	m := New(Config{})
	defer m.Close()
	go m.Accept(here, "peer")
	io.ReadFull(there, make([]byte, headerSize)) // the first ping
	go func() {
		for err := error(nil); err == nil; time.Sleep(10 * time.Millisecond) {
			_, err = there.Write(appendFrame(nil, kindPong, 0))
		}
	}()
	await(func() bool { return !m.conn("peer").busy() })
	if _, err := m.Call(t.Context(), "peer", time.Second, []byte("call")); !errors.Is(err, ErrNoReply) {
		t.Errorf("got %v", err)
	}
}

// busy is true until the first ping has been answered, and during a write.
func (c *conn) busy() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.flushing || c.roundTrip.Load() == 0
}

func FuzzFrame(f *testing.F) {
	f.Add(appendFrame(nil, kindCall, 7, []byte("payload")))
	f.Add(appendFrame(appendFrame(nil, kindLong, 0, appendHeader(nil, kindCall, 7, 5)), kindPiece, 0, []byte("piece")))
	f.Fuzz(func(t *testing.T, b []byte) {
		r := frameReader{in: bufio.NewReader(bytes.NewReader(b))}
		if got, err := r.next(); err == nil && got.kind < kindLong && !bytes.HasPrefix(b, appendFrame(nil, got.kind, got.id, got.payload)) {
			t.Fatalf("%x was read as %+v", b, got)
		}
		for err := error(nil); err == nil; { // pieces in any order must not panic
			_, err = r.next()
		}
	})
}

// whole makes a Config.Exchange of a function that knows no bodies.
func whole(serve func(context.Context, string, []byte) []byte) func(context.Context, string, []byte, Body) ([]byte, Body) {
	return func(ctx context.Context, from string, payload []byte, _ Body) ([]byte, Body) {
		return serve(ctx, from, payload), nil
	}
}
