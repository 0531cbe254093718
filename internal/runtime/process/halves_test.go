package process

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/exchange"
)

func TestSlowReaderDoesNotMakeAnAnswerIdle(t *testing.T) {
	const size = 2 << 20
	handler := func(w http.ResponseWriter, _ *http.Request) { w.Write(make([]byte, size)) }
	inBothProtocols(t, handler, func(t *testing.T, send exchanger) {
		answer, err := send(exchange.Request{Head: abi.AppendRequest(nil, "GET", "/", "", nil, nil)})
		if err != nil {
			t.Fatal(err)
		}
		answer.Take(size / 2)
		time.Sleep(2 * testIdle) // while buffers pass that on
		if got, err := answer.Rest(); len(got) != size/2 || err != nil {
			t.Errorf("%d more bytes came: %v", len(got), err)
		}
	})
}

func TestDirectRequestGetsAllOfItsAnswerOrAnError(t *testing.T) {
	const limit, events = 100, "data: 1\n\ndata: 2\n\n"
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/events":
			w.Header().Set("Content-Type", abi.EventStream)
			io.WriteString(w, events)
		case "/long":
			io.WriteString(w, strings.Repeat("x", 1000*limit))
		case "/trailer":
			w.Header().Set(http.TrailerPrefix+"X-Status", "failed")
		}
	}))
	server.Config.Protocols = bothProtocols()
	server.Start()
	defer server.Close()
	c := clientOf(server, limit)
	c.direct = true
	for _, c.h2c = range []bool{false, true} {
		for uri, want := range map[string]string{"/events": events, "/long": "", "/trailer": ""} {
			raw, _, err := c.do(t.Context(), nil, abi.AppendRequest(nil, "GET", uri, "", nil, nil), time.Now().Add(time.Minute))
			if got, _ := abi.ParseResponse(raw); string(got.Body) != want || (err == nil) != (want != "") {
				t.Errorf("with h2c %v, %s gave %d bytes, %v", c.h2c, uri, len(got.Body), err)
			}
		}
	}
}

func bothProtocols() *http.Protocols {
	var both http.Protocols
	both.SetHTTP1(true)
	both.SetUnencryptedHTTP2(true)
	return &both
}

// h2cClientOf returns a client that keeps its connections to what serve runs.
func h2cClientOf(t *testing.T, serve func(net.Listener) error) client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go serve(listener)
	c := client{h2c: true, timeout: time.Minute, idle: time.Minute, kept: &keepAlive{}, dial: func(time.Time) (connection, error) {
		return net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	}}
	c.kept.h2c.MostIdle = spareConns
	t.Cleanup(func() {
		c.kept.end()
		listener.Close()
	})
	return c
}
