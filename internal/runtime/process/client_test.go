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
)

func TestClientOutlivesAClosedConnection(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusEarlyHints)
		io.Copy(w, r.Body)
		w.(http.Flusher).Flush() // so that it is chunked
	}))
	defer server.Close()
	c := client{maxBodyBytes: 100, dial: func(time.Time) (net.Conn, error) { return net.Dial("tcp", server.Listener.Addr().String()) }}
	defer c.hangUp()
	for _, step := range []struct {
		method, uri, want string
		status            int
	}{{"POST", "/", "hello", 200}, {"HEAD", "/", "", 200}, {"PUT", "/", "hello", 200}, {"GET", "/ HTTP/1.1\r\n\r\nGET /", "", 400}} {
		raw, _, err := c.do(nil, abi.AppendRequest(nil, step.method, step.uri, "", http.Header{"Content-Length": {"1"}}, []byte("hello")), time.Time{})
		got, _ := abi.ParseResponse(raw)
		if err != nil || got.Status != step.status || got.Status == 200 && string(got.Body) != step.want {
			t.Errorf("%s: %+v, %v", step.method, got, err)
		}
		if step.method == "HEAD" {
			server.CloseClientConnections()
		}
	}
}

// Node.js answers a request that it cannot parse, and only then closes, unannounced.
func TestConnectionIsNotUsedAgainAfterTheServerCouldNotReadARequest(t *testing.T) {
	var remotes []string
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Remote", r.RemoteAddr); r.Method == "FOO" {
			w.WriteHeader(http.StatusBadRequest)
		}
	}))
	defer server.Close()
	c := client{maxBodyBytes: 100, dial: func(time.Time) (net.Conn, error) { return net.Dial("tcp", server.Listener.Addr().String()) }}
	defer c.hangUp()
	for _, method := range []string{"FOO", "GET"} {
		raw, _, err := c.do(nil, abi.AppendRequest(nil, method, "/", "", nil, nil), time.Time{})
		if err != nil {
			t.Fatal(err)
		}
		got, _ := abi.ParseResponse(raw)
		remotes = append(remotes, abi.HTTPHeader(got.Header).Get("Remote"))
	}
	if remotes[0] == remotes[1] {
		t.Errorf("both requests came from %s", remotes[0])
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
	c := client{maxBodyBytes: int64(len(body)), dial: func(time.Time) (net.Conn, error) { return net.Dial("tcp", server.Listener.Addr().String()) }}
	defer c.hangUp()
	raw, _, err := c.do(nil, abi.AppendRequest(nil, "POST", "/", "", nil, body), time.Now().Add(time.Minute))
	if got, _ := abi.ParseResponse(raw); err != nil || !bytes.Equal(got.Body, body) {
		t.Errorf("%d of %d bytes came back: %v", len(got.Body), len(body), err)
	}
}

func FuzzReadResponse(f *testing.F) {
	f.Add([]byte("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"))
	f.Add([]byte("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 404 No\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n"))
	f.Add([]byte("HTTP/1.1 999 Odd\r\n\r\n"))
	f.Fuzz(func(t *testing.T, said []byte) {
		conn := &connection{limit: io.LimitedReader{R: bytes.NewReader(said)}}
		conn.reader = bufio.NewReader(&conn.limit)
		if raw, _, err := conn.readResponse(nil, "GET", 10); err == nil {
			if got, err := abi.ParseResponse(raw); err != nil || len(got.Body) > 10 {
				t.Errorf("%+v, %v", got, err)
			}
		}
	})
}
