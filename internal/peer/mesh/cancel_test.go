package mesh

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/sys/panics"
)

// awaitingCancel serves each call until it is cancelled.
func awaitingCancel(t *testing.T) (server *Mesh, began, ended chan struct{}) {
	began, ended = make(chan struct{}, 1), make(chan struct{}, 1)
	server = New(Config{Note: func(string, []byte) {}, Exchange: whole(func(ctx context.Context, _ string, payload []byte) []byte {
		began <- struct{}{}
		<-ctx.Done()
		ended <- struct{}{}
		return []byte("cancelled")
	})})
	t.Cleanup(server.Close)
	return server, began, ended
}

func TestACancellationDoesNotOvertakeItsCall(t *testing.T) {
	server, began, ended := awaitingCancel(t)
	m := connect(t, func(conn net.Conn) { server.Accept(conn, "caller") })
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for i := range 200 {
		size := []int{1, turnBytes, turnBytes + 1, 4 << 20}[i%4]
		switch reply, err := m.Call(ctx, "peer", time.Minute, make([]byte, size)); {
		case string(reply) == "cancelled":
			<-began
			<-ended
		case !errors.Is(err, ErrNotSent) || size <= turnBytes || len(began) > 0:
			t.Fatalf("a call of %d bytes got %q, %v, and %d are being served", size, reply, err, len(began))
		}
	}
}

func TestACallThatIsGivenUpIsCancelled(t *testing.T) {
	server, _, ended := awaitingCancel(t)
	m := connect(t, func(conn net.Conn) { server.Accept(conn, "caller") })
	if _, err := m.Call(t.Context(), "peer", time.Second); !errors.Is(err, ErrNoReply) {
		t.Fatal(err)
	}
	<-ended
}

// In version 1 of the protocol a header has one of ten kinds, and a node hangs up on any other.
func TestLaterKindsAreOnesThatTheFirstVersionIgnores(t *testing.T) {
	for _, k := range []kind{kindCancel, kindFailed, 255} {
		sent := appendFrame(nil, k, 7)
		r := frameReader{in: bufio.NewReader(bytes.NewReader(sent))}
		if f, err := r.next(); sent[4] != 6 || f.kind != k || f.id != 7 || err != nil {
			t.Errorf("kind %d is sent as %v, and read as %+v, %v", k, sent, f, err)
		}
	}
}

// A machine that loses its power closes nothing.
func TestTheCallsOfASilentCallerAreCancelled(t *testing.T) {
	server, _, ended := awaitingCancel(t)
	here, there := net.Pipe()
	go server.Accept(there, "caller")
	io.ReadFull(here, make([]byte, headerSize)) // the first ping
	here.Write(appendFrame(nil, kindPong, 0))
	go io.Copy(io.Discard, here)
	here.Write(appendFrame(nil, kindCall, 1))
	<-ended
}

func TestAPanicCostsOneCall(t *testing.T) {
	server := New(Config{
		Note: func(string, []byte) { panic(panics.ErrOnPurpose) },
		Exchange: whole(func(_ context.Context, _ string, payload []byte) []byte {
			if len(payload) == 0 {
				panic(panics.ErrOnPurpose)
			}
			return payload[:1:1]
		}),
	})
	defer server.Close()
	m := connect(t, func(conn net.Conn) { server.Accept(conn, "caller") })
	if _, err := m.Call(t.Context(), "peer", time.Hour); !errors.Is(err, ErrNoReply) {
		t.Errorf("got %v", err)
	}
	if reply, err := m.Call(t.Context(), "peer", time.Hour, []byte("ab")); string(reply) != "a" {
		t.Errorf("the next call got %q, %v", reply, err)
	}
}
