package mesh

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A source is a Body that gives what next returns.
type source struct {
	next   func(s *source) ([]byte, error)
	taken  atomic.Int64 // calls of Next
	closed chan struct{}
	close  func()
}

func newSource(next func(*source) ([]byte, error)) *source {
	s := &source{next: next, closed: make(chan struct{})}
	s.close = sync.OnceFunc(func() { close(s.closed) })
	return s
}

var testTrailer = []abi.Field{{Name: "Sum", Value: "1"}, {Name: "Sum", Value: "2"}}

func (s *source) Trailer() []abi.Field { return testTrailer }
func (s *source) Close()               { s.close() }

func (s *source) Next() ([]byte, error) {
	s.taken.Add(1)
	return s.next(s)
}

func endless() *source {
	piece := make([]byte, turnBytes)
	return newSource(func(*source) ([]byte, error) { return piece, nil })
}

func silent() *source {
	return newSource(func(s *source) ([]byte, error) {
		<-s.closed
		return nil, ErrAborted
	})
}

// inPieces lends one buffer again and again, and ends in that error.
func inPieces(data []byte, end error) *source {
	buffer := make([]byte, turnBytes)
	return newSource(func(*source) ([]byte, error) {
		if len(data) == 0 {
			return nil, end
		}
		n := copy(buffer[:1+rand.N(1<<rand.N(17))], data)
		data = data[n:]
		return buffer[:n], nil
	})
}

func readAll(body Body) (all []byte, err error) {
	for err == nil {
		var piece []byte
		piece, err = body.Next()
		all = append(all, piece...)
	}
	return all, err
}

// overPipe runs a test on its own clock, with a mesh that is connected to one that answers so.
func overPipe(t *testing.T, serve func(payload string, body Body) Body, test func(t *testing.T, m, server *Mesh)) {
	synctest.Test(t, func(t *testing.T) {
		server := New(Config{Exchange: func(_ context.Context, _ string, payload []byte, body Body) ([]byte, Body) {
			return payload, serve(string(payload), body)
		}})
		m := New(Config{})
		here, there := net.Pipe()
		go m.Accept(here, "peer")
		go server.Accept(there, "caller")
		synctest.Wait()
		defer time.Sleep(time.Second)
		defer server.Close()
		defer m.Close()
		test(t, m, server)
		synctest.Wait()
		for _, c := range server.allConns(m.allConns(nil)) {
			c.mu.Lock()
			if left := len(c.senders) + len(c.receivers) + len(c.serving); left > 0 || c.mesh.widening.Load() != 0 {
				t.Errorf("the connection to %s still has %d things, and %d bytes of windows", c.node, left, c.mesh.widening.Load())
			}
			c.mu.Unlock()
		}
	})
}

func open(t *testing.T, m *Mesh, payload string, body Body) Body {
	reply, rest, err := m.Exchange(t.Context(), "peer", time.Second, body, []byte(payload))
	if err != nil || string(reply) != payload {
		t.Errorf("got %d bytes, %v", len(reply), err)
	}
	return rest
}

func TestBodiesArriveWholeBothWays(t *testing.T) {
	overPipe(t, func(_ string, body Body) Body { return body }, func(t *testing.T, m, _ *Mesh) {
		var calls sync.WaitGroup
		for _, size := range []int{0, 1, smallPiece, firstWindow, firstWindow + 1, 5 << 20} {
			calls.Go(func() {
				data := make([]byte, size)
				_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
				rest := open(t, m, string(data[:size/2]), inPieces(data, io.EOF))
				defer rest.Close()
				if got, err := readAll(rest); err != io.EOF || !bytes.Equal(got, data) || !slices.Equal(rest.Trailer(), testTrailer) {
					t.Errorf("of %d bytes, %d came back with %v and %v", size, len(got), err, rest.Trailer())
				}
			})
		}
		calls.Wait()
	})
}

func TestUnreadBodyStopsItsSourceAndHoldsUpNothingElse(t *testing.T) {
	var unread *source
	overPipe(t, func(payload string, _ Body) Body {
		if payload == "unread" {
			unread = endless()
			return unread
		}
		return inPieces(make([]byte, 4*firstWindow), io.EOF)
	}, func(t *testing.T, m, _ *Mesh) {
		stalled, other := open(t, m, "unread", nil), open(t, m, "other", nil)
		defer other.Close()
		if _, err := readAll(other); err != io.EOF {
			t.Error(err)
		}
		time.Sleep(time.Minute)
		if taken := unread.taken.Load(); taken > firstWindow/turnBytes+1 {
			t.Errorf("%d pieces were taken for a reader that read none", taken)
		}
		stalled.Close()
		<-unread.closed
	})
}

func TestFailedBodyNeverEndsCleanly(t *testing.T) {
	var waiting *source
	overPipe(t, func(payload string, body Body) Body {
		if payload == "echo" {
			return body
		}
		waiting = silent()
		return waiting
	}, func(t *testing.T, m, server *Mesh) {
		echo, cut := open(t, m, "echo", inPieces([]byte("half"), io.ErrUnexpectedEOF)), open(t, m, "wait", nil)
		defer echo.Close()
		defer cut.Close()
		if _, err := readAll(echo); err != ErrAborted {
			t.Errorf("after its source failed, a body ended in %v", err)
		}
		server.Close()
		if _, err := readAll(cut); err != ErrAborted {
			t.Errorf("after its node was lost, a body ended in %v", err)
		}
		<-waiting.closed
	})
}

func TestBodyOfARefusedCallIsUntouched(t *testing.T) {
	overPipe(t, func(string, Body) Body { return nil }, func(t *testing.T, m, _ *Mesh) {
		body := endless()
		open(t, m, "no", body)
		synctest.Wait()
		if body.taken.Load() > 0 || poll.Closed(body.closed) {
			t.Error("it could not be sent elsewhere")
		}
	})
}

func TestTimeoutCountsAgainstThePeerAndNotTheUploader(t *testing.T) {
	overPipe(t, func(payload string, body Body) Body {
		if _, err := readAll(body); err != io.EOF || payload == "hang" {
			time.Sleep(1500 * time.Millisecond)
		}
		return nil
	}, func(t *testing.T, m, _ *Mesh) {
		for payload, want := range map[string]error{"answer": nil, "hang": ErrNoReply} {
			slow := newSource(func(s *source) ([]byte, error) {
				time.Sleep(3 * time.Second)
				if s.taken.Load() > 3 {
					return nil, io.EOF
				}
				return []byte("more"), nil
			})
			if _, _, err := m.Exchange(t.Context(), "peer", time.Second, slow, []byte(payload)); !errors.Is(err, want) {
				t.Errorf("%s: got %v, want %v", payload, err, want)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestOneClientsStreamsHoldUpAnothersForOnePiece(t *testing.T) {
	for _, size := range []int{smallPiece, turnBytes} {
		var o outbox
		piece := make([]byte, size)
		for range 5000 {
			o.add(newMessage(kindData, 1, piece))
		}
		other, checkout := newMessage(kindData, 3, piece), newMessage(kindReply, 2, nil)
		other.client = 1
		o.add(other)
		o.add(checkout)
		o.take(o.take(nil))
		if !other.left || !checkout.left {
			t.Errorf("behind pieces of %d bytes, two writes took the other's piece: %v, and a reply: %v", size, other.left, checkout.left)
		}
	}
}

// FuzzConnection wants whatever a peer sends to leave nothing waiting once the connection has ended.
func FuzzConnection(f *testing.F) {
	opened := appendFrame(nil, kindCallWithBody, 1, []byte("head"))
	for _, k := range []kind{kindData, kindEnd, kindAbort, kindCredit, kindStop, kindReplyWithBody, kindCallWithBody} {
		for id := range uint64(4) {
			f.Add(opened, appendFrame(appendFrame(nil, k, id, []byte{1, 0, 0, 0}), kindEnd, id, EncodeTrailer(testTrailer)))
		}
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		synctest.Test(t, func(t *testing.T) {
			m := New(Config{
				Note:     func(string, []byte) {},
				Exchange: func(_ context.Context, _ string, payload []byte, body Body) ([]byte, Body) { return payload, body },
			})
			here, there := net.Pipe()
			go m.Accept(here, "peer")
			go func() { _, _ = io.Copy(io.Discard, there) }()
			synctest.Wait()
			go func() {
				if _, rest, _ := m.Exchange(t.Context(), "peer", time.Hour, silent()); rest != nil {
					defer rest.Close()
					_, _ = readAll(rest)
				}
			}()
			for _, frames := range [][]byte{first, second, nil} {
				synctest.Wait()
				_, _ = there.Write(frames)
			}
			m.Close()
			time.Sleep(time.Second)
		})
	})
}
