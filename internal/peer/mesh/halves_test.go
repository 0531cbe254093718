package mesh

import (
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/abi"
)

// A freezingConn loses all that is written once it is frozen, and never tells of a close.
type freezingConn struct {
	net.Conn
	frozen *atomic.Bool
}

func (c freezingConn) Write(p []byte) (int, error) {
	if c.frozen.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (freezingConn) Close() error { return nil }

func TestBodyFromAFrozenPeerIsAborted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := New(Config{Exchange: func(context.Context, string, []byte, Body) ([]byte, Body) { return nil, silent() }})
		m := New(Config{})
		var frozen atomic.Bool
		here, there := net.Pipe()
		go m.Accept(here, "peer")
		go server.Accept(freezingConn{there, &frozen}, "caller")
		synctest.Wait()
		defer time.Sleep(time.Second)
		defer server.Close()
		defer m.Close()

		rest := open(t, m, "", nil)
		time.Sleep(10 * time.Second)
		frozen.Store(true)
		began := time.Now()
		defer time.AfterFunc(time.Minute, rest.Close).Stop()
		if _, err := rest.Next(); err != ErrAborted || time.Since(began) < deadAfter/2 || time.Since(began) > 2*deadAfter {
			t.Errorf("%v after the freeze it gave %v", time.Since(began), err)
		}
	})
}

type longTrailer struct{ Body }

func (longTrailer) Trailer() []abi.Field { return slices.Repeat(testTrailer, abi.MaxFields) }

func TestTrailerThatIsTooLongAbortsOnlyItsOwnBody(t *testing.T) {
	overPipe(t, func(string, Body) Body { return longTrailer{inPieces([]byte("seat"), io.EOF)} }, func(t *testing.T, m, _ *Mesh) {
		for i := 0; i < 2 && !t.Failed(); i++ {
			if rest := open(t, m, "", nil); rest != nil {
				if _, err := readAll(rest); err != ErrAborted {
					t.Errorf("the body ended with %v", err)
				}
			}
		}
	})
}

func TestCallWhoseBodyIsStillBeingReadDoesNotTimeOut(t *testing.T) {
	overPipe(t, func(_ string, body Body) Body {
		readAll(body)
		for range 10 {
			time.Sleep(time.Second / 2)
			body.(*receiver).Moved()
		}
		return nil
	}, func(t *testing.T, m, _ *Mesh) { open(t, m, "", inPieces([]byte("seat"), io.EOF)) })
}

func TestAnsweredCallGetsAllOfItsBodyThoughItsCallerStops(t *testing.T) {
	const size = 3 * firstWindow
	var got atomic.Int64
	overPipe(t, func(_ string, body Body) Body {
		first, _ := body.Next()
		got.Add(int64(len(first)))
		return newSource(func(s *source) ([]byte, error) {
			for s.taken.Load() > 1 {
				select {
				case <-s.closed:
					return nil, ErrAborted
				case <-time.After(time.Second):
				}
				piece, err := body.Next()
				if got.Add(int64(len(piece))); err != nil {
					return nil, err
				}
			}
			return []byte{}, nil
		})
	}, func(t *testing.T, m, _ *Mesh) {
		if piece, err := open(t, m, "", inPieces(make([]byte, size), io.EOF)).Next(); len(piece) > 0 || err != nil {
			t.Fatalf("in place of an early end came %q, %v", piece, err)
		}
		m.Drain(t.Context())
		m.Close()
		if time.Sleep(time.Hour); got.Load() != size {
			t.Errorf("%d of %d bytes could be read", got.Load(), size)
		}
	})
}
