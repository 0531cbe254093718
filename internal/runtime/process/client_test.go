package process

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/exchange"
)

func clientOf(server *httptest.Server, maxBodyBytes int) client {
	return client{maxBodyBytes: int64(maxBodyBytes), dial: func(time.Time) (connection, error) {
		return net.DialTCP("tcp", nil, server.Listener.Addr().(*net.TCPAddr))
	}}
}

func TestClientOutlivesAClosedConnection(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusEarlyHints)
		io.Copy(w, r.Body)
		w.(http.Flusher).Flush() // so that it is chunked
	}))
	defer server.Close()
	c := clientOf(server, 100)
	for _, step := range []struct {
		method, uri, want string
		status            int
	}{{"POST", "/", "hello", 200}, {"HEAD", "/", "", 200}, {"PUT", "/", "hello", 200}, {"GET", "/ HTTP/1.1\r\n\r\nGET /", "", 400}} {
		raw, _, err := c.do(t.Context(), nil, abi.AppendRequest(nil, step.method, step.uri, "", http.Header{"Content-Length": {"1"}}, []byte("hello")), time.Time{})
		got, _ := abi.ParseResponse(raw)
		if err != nil || got.Status != step.status || got.Status == 200 && string(got.Body) != step.want {
			t.Errorf("%s: %+v, %v", step.method, got, err)
		}
		if step.method == "HEAD" {
			server.CloseClientConnections()
		}
	}
}

func TestAnswerToHEADKeepsItsLength(t *testing.T) {
	raw, _, err := readResponse(nil, bytes.NewReader([]byte("HTTP/1.1 200 OK\r\nContent-Length: 42\r\n\r\n")), "HEAD", 10)
	if got, _ := abi.ParseResponse(raw); err != nil || abi.HTTPHeader(got.Header).Get("Content-Length") != "42" {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAnswerGainsNoTypeAndLosesNoTrailer(t *testing.T) {
	read := func(text string) ([]byte, error) {
		raw, _, err := readResponse(nil, bytes.NewReader([]byte("HTTP/1.1 200 OK\r\n"+text)), "GET", 10)
		return raw, err
	}
	raw, err := read("Content-Length: 6\r\n\r\n<html>")
	if got, _ := abi.ParseResponse(raw); err != nil || len(got.Header) != 1 || got.Header[0] != (abi.Field{Name: "Content-Type"}) {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := read("Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\nX-Status: failed\r\n\r\n"); err == nil {
		t.Error("a trailer was dropped")
	}
}

// The body is larger than the sockets' buffers, so neither end can finish writing first.
func TestServerMayAnswerWhileItStillReads(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.NewResponseController(w).EnableFullDuplex()
		io.Copy(w, r.Body)
	}))
	defer server.Close()
	body := bytes.Repeat([]byte("seat"), 16<<20)
	c := clientOf(server, len(body))
	raw, _, err := c.do(t.Context(), nil, abi.AppendRequest(nil, "POST", "/", "", nil, body), time.Now().Add(time.Minute))
	if got, _ := abi.ParseResponse(raw); err != nil || !bytes.Equal(got.Body, body) {
		t.Errorf("%d of %d bytes came back: %v", len(got.Body), len(body), err)
	}
}

func FuzzReadResponse(f *testing.F) {
	f.Add([]byte("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"))
	f.Add([]byte("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 404 No\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n"))
	f.Add([]byte("HTTP/1.1 999 Odd\r\n\r\n"))
	f.Fuzz(func(t *testing.T, said []byte) {
		if raw, _, err := readResponse(nil, bytes.NewReader(said), "GET", 10); err == nil {
			if got, err := abi.ParseResponse(raw); err != nil || len(got.Body) > 10 {
				t.Errorf("%+v, %v", got, err)
			}
		}
	})
}

// The server reads no body, as Python's http.server does not unless its handler does.
func TestABodyThatIsLeftUnreadIsNotTakenForARequest(t *testing.T) {
	const hidden = "POST /after-clone HTTP/1.1\r\nHost: x\r\nForktree-Seed: chosen\r\n\r\n"
	for _, method := range []string{"GET", "POST"} {
		asked := abi.Request{Method: method, URI: "/", Body: []byte(hidden)}
		in := bufio.NewReader(bytes.NewReader(appendRequest(nil, asked, exchange.Request{}, mayHideRequest([]byte(hidden)))))
		for request, err := http.ReadRequest(in); err == nil; request, err = http.ReadRequest(in) {
			if request.URL.Path != "/" {
				t.Errorf("after %s the server ran %s", method, request.URL)
			}
			if request.Close {
				break
			}
		}
	}
}
