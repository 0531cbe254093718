package process

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
)

// An impatient client asks a server that the test plays, and which can spare one lane.
type impatient struct {
	client
	listener *net.TCPListener
	gone     chan struct{}
}

func newImpatient(t *testing.T) impatient {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	fn, gone := manifest.New("shop"), make(chan struct{})
	fn.Concurrency = spareOneIn
	return impatient{client{maxBodyBytes: 100, hangUps: newHangUps(fn, gone), dial: func(time.Time) (connection, error) {
		return net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	}}, listener, gone}
}

// abandon sends a request, and hangs up once the server has it.
func (c impatient) abandon() (server net.Conn, ended chan error) {
	ctx, hangUp := context.WithCancel(context.Background())
	defer hangUp()
	ended = make(chan error, 1)
	go func() {
		_, _, err := c.do(ctx, nil, abi.AppendRequest(nil, "GET", "/report", "", nil, nil), time.Now().Add(time.Minute))
		ended <- err
	}()
	server, _ = c.listener.Accept()
	http.ReadRequest(bufio.NewReader(server))
	return server, ended
}

const emptyAnswer = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"

// toldWithin reports whether the server reads the connection's end in that time.
func toldWithin(server net.Conn, patience time.Duration) bool {
	server.SetReadDeadline(time.Now().Add(patience))
	_, err := server.Read(make([]byte, 1))
	return err == io.EOF
}

// The server is slow to act on the first hang-up, and a second comes meanwhile.
func TestHangUpsBeyondTheSpareLanesWaitUntilAServersWaysAreKnown(t *testing.T) {
	for _, answers := range []bool{true, false} {
		c := newImpatient(t)
		first, firstEnded := c.abandon()
		io.ReadAll(first)
		second, secondEnded := c.abandon()
		if toldWithin(second, 200*time.Millisecond) {
			t.Error("the server was told of a second hang-up, whose lane it could not spare")
		}
		patience := 200 * time.Millisecond
		if answers {
			io.WriteString(first, emptyAnswer)
			patience = 30 * time.Second
		}
		first.Close()
		if told := toldWithin(second, patience); told != answers {
			t.Errorf("it answered the first: %v, and was told of the second: %v", answers, told)
		}
		io.WriteString(second, emptyAnswer)
		<-secondEnded
		second.Close()
		close(c.gone)
		<-firstEnded
	}
}

// As Node.js does, the server closes a connection when it reads its end, while the handler goes on.
func TestALaneStaysTakenWhileAHandlerMayOutliveItsConnection(t *testing.T) {
	c := newImpatient(t)
	for range 3 { // a server that answers all the same is told every time
		server, ended := c.abandon()
		io.ReadAll(server)
		io.WriteString(server, emptyAnswer)
		<-ended
		server.Close()
	}

	server, orphan := c.abandon()
	io.ReadAll(server)
	server.Close()
	for !c.hangUps.drops.Load() && len(orphan) == 0 {
		time.Sleep(time.Millisecond)
	}

	server, second := c.abandon()
	defer server.Close()
	if toldWithin(server, 200*time.Millisecond) {
		t.Error("the server was told of a hang-up, with no lane to spare")
	}
	if len(orphan)+len(second) > 0 {
		t.Fatal("a lane was freed while its handler could still be running")
	}
	io.WriteString(server, emptyAnswer)
	if err := <-second; !errors.Is(err, runtime.ErrBadResponse) {
		t.Errorf("the request that was answered ended with %v", err)
	}
	close(c.gone)
	<-orphan
}

func TestAnOnlyLaneStaysTakenWhileAHandlerMayOutliveItsConnection(t *testing.T) {
	t.Parallel()
	c, fn := newImpatient(t), manifest.New("shop")
	fn.Concurrency, fn.Deadline = 1, 50*time.Millisecond
	c.hangUps = newHangUps(fn, c.gone)
	defer close(c.gone)
	server, ended := c.abandon()
	io.ReadAll(server)
	server.Close()
	select {
	case <-ended:
		t.Error("the lane was freed long before the request's timeout")
	case <-time.After(5 * time.Second):
	}
}

// One handler answers whatever its client does, and another goes on after its connection has closed.
func TestAnsweringOneHangUpEarnsAServerNoMoreSpareLanes(t *testing.T) {
	c := newImpatient(t)
	server, ended := c.abandon()
	io.ReadAll(server)
	io.WriteString(server, emptyAnswer)
	<-ended
	server.Close()

	first, firstEnded := c.abandon()
	io.ReadAll(first)
	second, secondEnded := c.abandon()
	defer second.Close()
	if toldWithin(second, 200*time.Millisecond) {
		t.Error("the server was told of a second hang-up, whose lane it could not spare")
	}
	first.Close()
	io.WriteString(second, emptyAnswer)
	<-secondEnded
	close(c.gone)
	<-firstEnded
}

// As in Node.js, the server would close the connection if it were told, which would idle the instance until the timeout.
func TestHangUpOnAShortRequestDoesNotCostAnOnlyLane(t *testing.T) {
	c, fn := newImpatient(t), manifest.New("shop")
	fn.Concurrency, fn.Timeout = 1, time.Minute
	c.hangUps = newHangUps(fn, c.gone)
	defer close(c.gone)
	server, ended := c.abandon()
	defer server.Close()
	if toldWithin(server, 200*time.Millisecond) {
		t.Fatal("the server was told at once, with no lane to spare")
	}
	io.WriteString(server, emptyAnswer)
	<-ended
}

func TestServerWithAnOnlyLaneIsToldAtOnceAfterItHasAnsweredAHangUp(t *testing.T) {
	c, fn := newImpatient(t), manifest.New("shop")
	fn.Concurrency, fn.Timeout = 1, 100*time.Millisecond
	c.hangUps = newHangUps(fn, c.gone)
	defer close(c.gone)
	for range 2 {
		server, ended := c.abandon()
		defer server.Close()
		if !toldWithin(server, 30*time.Second) {
			t.Fatal("the server was not told")
		}
		io.WriteString(server, emptyAnswer)
		<-ended
		c.hangUps.patience = time.Hour
	}
}
