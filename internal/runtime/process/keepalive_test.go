package process

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/process/jail"
)

// A keeper is a client that keeps connections to a server which the test plays. Its clock moves only when told to.
type keeper struct {
	client
	t           *testing.T
	elapsed     atomic.Int64
	dials       int
	beforeWrite func(own jail.Conn) // called once
	requests    chan received
}

type received struct {
	*http.Request
	conn *net.TCPConn
}

func (r received) answer(body string) {
	fmt.Fprintf(r.conn, "HTTP/1.1 200 OK\r\n%s: %s\r\nContent-Length: %d\r\n\r\n%s", echoHeader, r.Header.Get(idHeader), len(body), body)
}

type watchedConn struct {
	jail.Conn
	k *keeper
}

func (c watchedConn) Write(p []byte) (int, error) {
	if hook := c.k.beforeWrite; hook != nil {
		c.k.beforeWrite = nil
		hook(c.Conn)
	}
	return c.Conn.Write(p)
}

func newKeeper(t *testing.T) *keeper {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	k := &keeper{t: t, requests: make(chan received, 8)}
	k.maxBodyBytes, k.kept = 100, newKeepAlive("on", 1)
	k.kept.now = func() time.Time { return time.Unix(1, k.elapsed.Load()) }
	t.Cleanup(func() { listener.Close(); k.kept.end() })
	k.dial = func(time.Time) (connection, error) {
		k.dials++
		conn, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		if err != nil {
			return nil, err
		}
		defer conn.Close()
		file, err := conn.File()
		return watchedConn{jail.NewConn(file), k}, err
	}
	go func() {
		for conn, err := listener.AcceptTCP(); err == nil; conn, err = listener.AcceptTCP() {
			go func() {
				defer conn.Close()
				in := bufio.NewReader(conn)
				for r, err := http.ReadRequest(in); err == nil; r, err = http.ReadRequest(in) {
					io.Copy(io.Discard, r.Body)
					k.requests <- received{r, conn}
				}
			}()
		}
	}()
	return k
}

// post has serve take the next request that the server reads. It fails the test if the server reads a second.
func (k *keeper) post(body string, serve func(received)) (abi.Response, error) {
	served := make(chan struct{})
	go func() { defer close(served); serve(<-k.requests) }()
	raw, _, err := k.do(k.t.Context(), nil, abi.AppendRequest(nil, "POST", "/", "", nil, []byte(body)), time.Now().Add(time.Minute))
	<-served
	if len(k.requests) > 0 {
		k.t.Error("the server read the request twice")
	}
	if err != nil {
		return abi.Response{}, err
	}
	return abi.ParseResponse(raw)
}

// buy must get its own answer. It returns the request as the server read it.
func (k *keeper) buy(body string) (last received) {
	k.t.Helper()
	got, err := k.post(body, func(r received) { last = r; r.answer("yours") })
	if err != nil || string(got.Body) != "yours" || abi.HTTPHeader(got.Header).Get(echoHeader) != "" {
		k.t.Fatalf("got %+v, %v", got, err)
	}
	return last
}

// awaitNoise returns once the connection has ended, or has something to be read.
func awaitNoise(conn jail.Conn) {
	raw, _ := conn.SyscallConn()
	raw.Read(func(fd uintptr) bool {
		_, _, err := unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
		return err != unix.EAGAIN
	})
}

func (k *keeper) wantDials(want int, why string) {
	k.t.Helper()
	if k.dials != want {
		k.t.Fatalf("%s: %d connections, want %d", why, k.dials, want)
	}
}

func TestAConnectionIsKeptOnlyWhileThatIsSafe(t *testing.T) {
	k := newKeeper(t)
	for range 2 {
		k.post("", func(r received) { io.WriteString(r.conn, emptyAnswer) })
	}
	k.wantDials(2, "with no id returned")
	k.buy("")
	k.buy(`{"seats":2}`)
	k.wantDials(3, "with ids")
	for i, body := range []string{"GET /refund HTTP/1.1\r\n\r\n", "GET refund", strings.Repeat("x", smallBody+1)} {
		k.buy(body)
		k.buy("")
		k.wantDials(4+i, fmt.Sprintf("after the body %.20q", body))
	}
	k.elapsed.Add(int64(idleLimit) + 1)
	k.buy("")
	k.wantDials(7, "after a rest")
	for range ageLimit/idleLimit + 1 {
		k.elapsed.Add(int64(idleLimit))
		k.buy("")
	}
	k.wantDials(8, "after long use")
}

func TestALateSecondAnswerReachesNoOtherBuyer(t *testing.T) {
	for name, again := range map[string]func(received){
		"with the first id": func(r received) { r.answer("other") },
		"with none":         func(r received) { io.WriteString(r.conn, "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nother") },
	} {
		k := newKeeper(t)
		first := k.buy("")
		got, err := k.post("", func(second received) { again(first); second.answer("yours") })
		if err != (unanswered{errNotItsAnswer}) {
			t.Errorf("%s: got %q, %v", name, got.Body, err)
		}
		k.buy("")
		k.buy("")
		k.wantDials(3, name)
	}
}

func TestLateBytesThatAreNoAnswerSuspendKeeping(t *testing.T) {
	k := newKeeper(t)
	k.buy("")
	if got, err := k.post("", func(r received) { io.WriteString(r.conn, "the rest of a body\n"); r.answer("yours") }); err == nil {
		t.Errorf("got %+v", got)
	}
	k.buy("")
	k.buy("")
	k.wantDials(3, "after stray bytes")
}

func TestOnlyTheStatusOfARejectionWithNoIDIsPassedOn(t *testing.T) {
	k := newKeeper(t)
	k.buy("")
	got, err := k.post("", func(r received) {
		io.WriteString(r.conn, "HTTP/1.1 400 Bad\r\nConnection: close\r\nSet-Cookie: other\r\nContent-Length: 5\r\n\r\nother")
	})
	if err != nil || got.Status != http.StatusBadRequest || len(got.Header)+len(got.Body) > 0 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestNoRequestIsLostToWhatAServerDidToAnIdleConnection(t *testing.T) {
	for name, spoil := range map[string]func(received){
		"closed":         func(r received) { r.conn.Close() },
		"answered again": func(r received) { r.answer("other") },
	} {
		k := newKeeper(t)
		var own jail.Conn
		k.beforeWrite = func(conn jail.Conn) { own = conn }
		spoil(k.buy(""))
		awaitNoise(own)
		k.buy("")
		k.buy("")
		k.wantDials(3, name)
		k.elapsed.Add(int64(firstSuspension))
		k.buy("")
		k.buy("")
		k.wantDials(4, name+", a while later")
	}
}

func TestRequestThatMeetsAConnectionAsItClosesIsSentOnANewOne(t *testing.T) {
	k := newKeeper(t)
	first := k.buy("")
	k.beforeWrite = func(own jail.Conn) { first.conn.Close(); awaitNoise(own) }
	k.buy("")
	k.wantDials(2, "after the close")
}

func TestRequestThatAServerMayHaveReadIsNeverSentAgain(t *testing.T) {
	for name, c := range map[string]struct{ before, after func(*net.TCPConn) }{
		"closed after reading":    {after: func(conn *net.TCPConn) { conn.Close() }},
		"reset after reading":     {after: func(conn *net.TCPConn) { conn.SetLinger(0); conn.Close() }},
		"half shut, and yet read": {before: func(conn *net.TCPConn) { conn.CloseWrite() }, after: func(*net.TCPConn) {}},
	} {
		k := newKeeper(t)
		first := k.buy("")
		if c.before != nil {
			k.beforeWrite = func(own jail.Conn) { c.before(first.conn); awaitNoise(own) }
		}
		_, err := k.post("", func(r received) { c.after(r.conn) })
		if _, lost := errors.AsType[unanswered](err); !lost {
			t.Errorf("%s: got %v", name, err)
		}
		k.wantDials(1, name)
	}
}
