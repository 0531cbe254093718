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

// The test is the server. As Node.js does, it closes a connection when it reads its end, while the handler goes on.
func TestALaneStaysTakenWhileAHandlerMayOutliveItsConnection(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	fn, gone := manifest.New("shop"), make(chan struct{})
	fn.Concurrency = spareOneIn
	c := client{maxBodyBytes: 100, hangUps: newHangUps(fn, gone), dial: func(time.Time) (connection, error) {
		return net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	}}
	// abandon sends a request, and hangs up once the server has it.
	abandon := func() (server net.Conn, ended chan error) {
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		ended = make(chan error, 1)
		go func() {
			_, _, err := c.do(ctx, nil, abi.AppendRequest(nil, "GET", "/report", "", nil, nil), time.Now().Add(time.Minute))
			ended <- err
		}()
		server, _ = listener.Accept()
		http.ReadRequest(bufio.NewReader(server))
		return server, ended
	}
	const answer = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"

	for range 3 { // a server that answers all the same is told every time
		server, ended := abandon()
		io.ReadAll(server)
		io.WriteString(server, answer)
		<-ended
		server.Close()
	}

	server, orphan := abandon()
	io.ReadAll(server)
	server.Close()
	for drops := false; !drops && len(orphan) == 0; time.Sleep(time.Millisecond) {
		c.hangUps.mu.Lock()
		drops = c.hangUps.drops
		c.hangUps.mu.Unlock()
	}

	server, second := abandon()
	defer server.Close()
	server.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
	if _, err := server.Read(make([]byte, 1)); err == io.EOF {
		t.Error("the server was told of a hang-up, with no lane to spare")
	}
	if len(orphan)+len(second) > 0 {
		t.Fatal("a lane was freed while its handler could still be running")
	}
	io.WriteString(server, answer)
	if err := <-second; !errors.Is(err, runtime.ErrBadResponse) {
		t.Errorf("the request that was answered ended with %v", err)
	}
	close(gone)
	<-orphan
}
