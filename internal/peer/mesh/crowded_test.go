package mesh

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A slowLink is a socket that is read at some 3 MB/s until it is opened up.
type slowLink struct {
	net.Conn
	open *atomic.Bool
}

func (l slowLink) Read(p []byte) (int, error) {
	if !l.open.Load() {
		time.Sleep(5 * time.Millisecond)
		p = p[:min(len(p), 16<<10)]
	}
	return l.Conn.Read(p)
}

// A crowd is two meshes on a slow link. The server answers a call for "large"
// with large, and any other with its payload.
type crowd struct {
	caller, server *Mesh
	large          []byte
	open           atomic.Bool
	served         atomic.Int64
	notes          chan string // from the server
}

func newCrowd(t *testing.T) *crowd {
	c := &crowd{large: make([]byte, 24<<20), notes: make(chan string, 1)}
	rand.Read(c.large)
	c.caller = New(Config{Note: func(_ string, payload []byte) { c.notes <- string(payload) }})
	c.server = New(Config{Exchange: whole(func(_ context.Context, _ string, payload []byte) []byte {
		defer c.served.Add(1)
		if string(payload) == "large" {
			return c.large
		}
		return payload
	})})
	t.Cleanup(c.caller.Close)
	t.Cleanup(c.server.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	for _, conn := range []net.Conn{dialled, accepted} { // the kernel must not swallow the backlog
		conn.(*net.TCPConn).SetReadBuffer(128 << 10)
		conn.(*net.TCPConn).SetWriteBuffer(128 << 10)
	}
	go c.caller.Accept(slowLink{dialled, &c.open}, "server")
	go c.server.Accept(slowLink{accepted, &c.open}, "caller")
	await(func() bool { return c.caller.conn("server") != nil && c.server.conn("caller") != nil })
	return c
}

func await(done func() bool) {
	for !done() {
		time.Sleep(time.Millisecond)
	}
}

// awaitCall returns once the connection has taken a call.
func (c *crowd) awaitCall() {
	conn := c.caller.conn("server")
	await(func() bool {
		conn.mu.Lock()
		defer conn.mu.Unlock()
		return len(conn.calls) > 0
	})
}

func (c *crowd) expect(t *testing.T, request, want []byte) {
	if reply, err := c.caller.Call(t.Context(), "server", time.Hour, request); err != nil || !bytes.Equal(reply, want) {
		t.Errorf("a call of %d bytes got %d, and %v; want its own %d", len(request), len(reply), err, len(want))
	}
}

func (c *crowd) checkOut(t *testing.T) { c.expect(t, []byte("checkout"), []byte("checkout")) }

func TestLargeRepliesCostNoOtherCallAndNoNote(t *testing.T) {
	c := newCrowd(t)
	var calls sync.WaitGroup
	var ended atomic.Int64
	for range 3 {
		calls.Go(func() {
			c.expect(t, []byte("large"), c.large)
			ended.Add(1)
		})
	}
	await(func() bool { return c.served.Load() == 3 })
	for range 3 {
		c.checkOut(t)
	}
	c.server.Send("caller", []byte("report"))
	if !t.Failed() {
		<-c.notes
	}
	if ended.Load() == 3 {
		t.Error("the checkouts and the note waited for all the large replies")
	}
	c.open.Store(true)
	calls.Wait()
}

// The server has nothing to say until the whole call has come.
func TestALongUploadIsNotADeadNode(t *testing.T) {
	c := newCrowd(t)
	time.AfterFunc(deadAfter+time.Second, func() { c.open.Store(true) })
	c.expect(t, c.large, c.large)
}

// On a path with deep queues, the sender's pings are too far behind to help.
func TestPiecesAreAnsweredWithASignOfLife(t *testing.T) {
	here, there := net.Pipe()
	m := New(Config{})
	defer m.Close()
	go m.Accept(here, "peer")
	go func() {
		_, err := there.Write(appendFrame(nil, kindLong, 0, appendHeader(nil, kindCall, 1, MaxPayload)))
		for ; err == nil; time.Sleep(time.Millisecond) {
			_, err = there.Write(appendFrame(nil, kindPiece, 0, []byte("piece")))
		}
	}()
	there.SetReadDeadline(time.Now().Add(time.Minute))
	for r := (frameReader{in: bufio.NewReader(there)}); ; {
		if f, err := r.next(); err != nil {
			t.Fatal(err)
		} else if f.kind == kindAlive {
			return
		}
	}
}

func TestACallThatDoesNotFitIsNotRun(t *testing.T) {
	c := newCrowd(t)
	var first sync.WaitGroup
	first.Go(func() { c.expect(t, c.large, c.large) })
	c.awaitCall()
	if _, err := c.caller.Call(t.Context(), "server", time.Hour, c.large); !errors.Is(err, ErrNotSent) {
		t.Errorf("a second large call gave %v", err)
	}
	c.checkOut(t)
	c.open.Store(true)
	first.Wait()
	if served := c.served.Load(); served != 2 {
		t.Errorf("%d calls were served, want the first and the checkout", served)
	}
}

func TestACallThatRunsOutOfTimeEndsAlone(t *testing.T) {
	c := newCrowd(t)
	conn := c.caller.conn("server")
	if _, err := c.caller.Call(t.Context(), "server", 100*time.Millisecond, c.large); err == nil {
		t.Fatal("a large call crossed a slow link at once")
	}
	c.checkOut(t)
	c.open.Store(true)
	c.expect(t, c.large[1:], c.large[1:]) // nothing of the first is mixed in
	if served := c.served.Load(); served != 2 || c.caller.conn("server") != conn {
		t.Errorf("%d calls were served, want the last two, on the same connection", served)
	}
}

func TestAPeerWithTooMuchToSendRunsNoMoreCalls(t *testing.T) {
	c := newCrowd(t)
	var calls sync.WaitGroup
	var answered, refused atomic.Int64
	for sent := int64(1); refused.Load() == 0 && !t.Failed(); sent++ {
		if sent > 20 {
			t.Fatal("the server takes on replies without limit")
		}
		calls.Go(func() {
			switch reply, err := c.caller.Call(t.Context(), "server", time.Hour, []byte("large")); {
			case errors.Is(err, ErrNotSent):
				refused.Add(1)
			case err == nil && bytes.Equal(reply, c.large):
				answered.Add(1)
			default:
				t.Errorf("got %d bytes, and %v", len(reply), err)
			}
		})
		await(func() bool { return c.served.Load()+refused.Load() == sent || t.Failed() })
	}
	c.open.Store(true)
	calls.Wait()
	if served := c.served.Load(); served != answered.Load() {
		t.Errorf("%d calls were served, and %d answered", served, answered.Load())
	}
	c.checkOut(t)
}
