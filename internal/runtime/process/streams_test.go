package process_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/runtime/exchange/exchangetest"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

func tryExchange(ctx context.Context, in runtime.Instance, r exchange.Request) (*exchangetest.Response, error) {
	return exchangetest.Open(in.(runtime.Streamer).Exchange(ctx, nil, r))
}

func open(t testing.TB, in runtime.Instance, r exchange.Request) *exchangetest.Response {
	t.Helper()
	response, err := tryExchange(t.Context(), in, r)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(response.Close)
	return response
}

func getting(uri string) exchange.Request { return exchange.Request{Head: request("GET", uri, "")} }

func uploading(uri, first string, length int64) (exchange.Request, *exchangetest.Pipe) {
	rest := exchangetest.NewPipe()
	return exchange.Request{Head: request("POST", uri, first), Body: rest, Length: length}, rest
}

func awaitAnswer(t *testing.T, in runtime.Instance, uri, want string) {
	t.Helper()
	for began := time.Now(); ask(t, in, request("GET", uri, "")) != want; time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("%s never said %s", uri, want)
		}
	}
}

func TestWaitingRoomStreamsAsAReplicaAndAsAClone(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.WaitingRoom(t)
	s := warm(t, fn, artifact)
	for way, in := range map[string]runtime.Instance{"replica": s.replica(s.whole()), "clone": s.clone(s.whole())} {
		t.Run(way, func(t *testing.T) {
			checkEvents(t, in)
			checkWebSocket(t, in)
			checkEcho(t, in)
			checkUploads(t, in)
			checkDownloads(t, in)
			checkDeath(t, in)
		})
	}
}

func checkEvents(t *testing.T, in runtime.Instance) {
	events := open(t, in, getting("/events"))
	for _, news := range []string{"one", "two"} {
		ask(t, in, request("GET", "/announce?news="+news, ""))
		if want := "data: " + news + "\n\n"; events.Take(len(want)) != want {
			t.Errorf("the event %s did not come", news)
		}
	}
	events.Close()
	awaitAnswer(t, in, "/listeners", "0")
}

func webSocket(uri string) (exchange.Request, *exchangetest.Pipe) {
	frames := exchangetest.NewPipe()
	head := abi.AppendRequest(nil, "GET", uri, "test", http.Header{"Sec-Websocket-Key": {"dGhlIHNhbXBsZSBub25jZQ=="}}, nil)
	return exchange.Request{Head: head, Body: frames, Upgrade: "websocket"}, frames
}

func checkWebSocket(t *testing.T, in runtime.Instance) {
	asked, frames := webSocket("/ws")
	socket := open(t, in, asked)
	header := abi.HTTPHeader(socket.Header)
	if socket.Status != 101 || header.Get("Upgrade") != "websocket" || header.Get("Sec-Websocket-Accept") != "s3pPLMBiTxaQ9kYGzzhZRbK+xOo=" {
		t.Fatalf("the switch was answered with %d, %v", socket.Status, header)
	}
	io.WriteString(frames.Writer, "ping")
	if got := socket.Take(4); got != "ping" {
		t.Errorf("%q came back", got)
	}
	frames.Writer.Close()
	if rest, err := socket.Rest(); rest != "" || err != nil {
		t.Errorf("after the client's end: %q, %v", rest, err)
	}

	asked, frames = webSocket("/refused")
	if refusal := open(t, in, asked); refusal.Status != 404 {
		t.Errorf("a refused switch was answered with %d", refusal.Status)
	}
	go io.WriteString(frames.Writer, "next")
	if piece, err := frames.Next(); string(piece) != "next" {
		t.Errorf("what followed a refused switch was touched: %v", err)
	}
}

func checkEcho(t *testing.T, in runtime.Instance) {
	asked, rest := uploading("/echo", "a", exchange.UnknownLength)
	rest.Fields = []abi.Field{{Name: "X-Sum", Value: "7"}}
	echo := open(t, in, asked)
	got := echo.Take(1)
	io.WriteString(rest.Writer, "b")
	got += echo.Take(1)
	rest.Writer.Close()
	_, err := echo.Rest()
	if got != "ab" || err != nil || !slices.Equal(echo.Trailer(), rest.Fields) || abi.HTTPHeader(echo.Header).Get("Trailer") != "X-Sum" {
		t.Errorf("the echo was %v, %q, %v: %v", echo.Header, got, echo.Trailer(), err)
	}
}

func checkUploads(t *testing.T, in runtime.Instance) {
	const size = 20 << 20
	for i, length := range []int64{size + 1, exchange.UnknownLength} {
		asked, rest := uploading("/upload", "a", length)
		go func() {
			rest.Writer.Write(make([]byte, size))
			rest.Writer.Close()
		}()
		if got, err := open(t, in, asked).Rest(); got != fmt.Sprint(size+1) {
			t.Errorf("the server counted %q: %v", got, err)
		}

		asked, half := uploading("/upload", "a", length)
		go func() {
			half.Writer.Write(make([]byte, size/2))
			half.Writer.CloseWithError(io.ErrUnexpectedEOF)
		}()
		if _, err := tryExchange(t.Context(), in, asked); !runtime.CostsOneRequest(err) {
			t.Errorf("half an upload gave %v", err)
		}
		awaitAnswer(t, in, "/broken", fmt.Sprint(i+1))
	}
}

func checkDownloads(t *testing.T, in runtime.Instance) {
	const size = 128 << 20
	for i, query := range []string{"", "&stated"} {
		download := open(t, in, getting(fmt.Sprint("/download?size=", size, query)))
		if stated := abi.HTTPHeader(download.Header).Get("Content-Length") == fmt.Sprint(size); stated != (query != "") {
			t.Errorf("%q has the header %v", query, download.Header)
		}
		time.Sleep(200 * time.Millisecond)
		if produced, _ := strconv.Atoi(ask(t, in, request("GET", "/produced", ""))); produced > i*size+size/2 {
			t.Errorf("the server got %d bytes ahead of its client", produced-i*size)
		}
		if n, err := io.Copy(io.Discard, download); n != size || err != nil {
			t.Errorf("%d bytes came: %v", n, err)
		}
	}
}

func checkDeath(t *testing.T, in runtime.Instance) {
	socket, _ := webSocket("/ws")
	streams := []*exchangetest.Response{open(t, in, socket)}
	for _, uri := range []string{"/events", "/download?size=999999999", "/download?size=999999999&stated"} {
		streams = append(streams, open(t, in, getting(uri)))
	}
	unix.Kill(in.PID(), unix.SIGKILL)
	for i, stream := range streams {
		if _, err := stream.Rest(); err == nil {
			t.Errorf("stream %d ended cleanly when its server died", i)
		}
	}
}

func TestStreamWithNoLengthEndsCleanlyOnlyIfItsServerLives(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, `import threading; go_on = threading.Semaphore(0)`)
	in := s.clone(s.whole())
	const begin = `request.connection.sendall(b"HTTP/1.0 200 OK\r\n\r\nhalf"); go_on.acquire(); `
	for _, c := range []struct {
		end   string
		whole bool
	}{{`request.connection.shutdown(socket.SHUT_RDWR)`, true}, {`os._exit(1)`, false}} {
		stream := open(t, in, exchange.Request{Head: python(begin + c.end)})
		in.Invoke(t.Context(), nil, python(`go_on.release()`))
		if got, err := stream.Rest(); got != "half" || (err == nil) != c.whole {
			t.Errorf("after %s: %q, %v", c.end, got, err)
		}
	}
}

func TestOnlyAServerWithAFreeWorkerAnswersAProbe(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, oneThread)
	in := s.clone(s.whole())
	if threads, answered := in.(runtime.Prober).Probe(time.Now().Add(time.Minute)); threads == 0 || !answered {
		t.Errorf("at rest it has %d threads, and has answered: %v", threads, answered)
	}
	open(t, in, exchange.Request{Head: python(`request.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n"); time.sleep(600)`)})
	if _, answered := in.(runtime.Prober).Probe(time.Now().Add(200 * time.Millisecond)); answered {
		t.Error("it answered while a stream had its only thread")
	}
}

func TestSampleMayBeALargeAnswerOrAnEventStream(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.WaitingRoom(t)
	for _, fn.Sample.Path = range []string{"/download?size=3000000", "/events"} {
		packaged(t, fn, artifact)
	}
}

func TestOneTimeoutDoesNotCostAServerItsStreams(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.WaitingRoom(t)
	s := packaged(t, fn, artifact)
	in := s.replica(s.whole())
	open(t, in, getting("/events"))
	err := process.JudgeTimeout(in)
	if !errors.Is(err, runtime.ErrTimeout) || !runtime.CostsOneRequest(err) {
		t.Errorf("it gave %v", err)
	}
	if errors.Is(err, runtime.ErrLeftRunning) {
		t.Error("it asks for a successor, which would cut its streams off")
	}
	if !errors.Is(err, runtime.ErrCancelled) {
		t.Error("its pool would not count it, and so would keep a server that answers no request")
	}
}

const echoInJetty = `var server = new org.eclipse.jetty.server.Server(8080);
server.setHandler(new org.eclipse.jetty.server.handler.AbstractHandler() {
  volatile int refunds;
  public void handle(String path, org.eclipse.jetty.server.Request base, HttpServletRequest request, HttpServletResponse response)
      throws java.io.IOException {
    base.setHandled(true);
    if (path.equals("/refund")) refunds++;
    if (path.equals("/echo")) request.getInputStream().transferTo(response.getOutputStream());
    else response.getWriter().print(refunds);
  }
});
server.start();`

func TestJettyStreamsItsAnswerToAnUploadAndRunsNoRequestInOne(t *testing.T) {
	t.Parallel()
	fn, artifact := inJava(t, echoInJetty, "javax.servlet.http", jettyJars...)
	s := packaged(t, fn, artifact)
	in := s.replica(s.whole())
	ask(t, in, request("GET", "/", ""))
	hidden := strings.Repeat("GET /refund HTTP/1.1\r\nHost: shop\r\n\r\n", 10_000)
	for uri, want := range map[string]string{"/unread": "0", "/echo": hidden} {
		asked, rest := uploading(uri, hidden, int64(len(hidden)))
		rest.Writer.Close()
		if got, err := open(t, in, asked).Rest(); got != want || err != nil {
			t.Errorf("%s gave %d bytes: %v", uri, len(got), err)
		}
	}
	if ask(t, in, request("GET", "/", "")) != "0" {
		t.Error("a body was run as a request")
	}
}
