package h2c

import (
	"io"
	"net"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A server of Go's ends the connection at a trailer that has crossed its reset.
func TestRequestBehindATrailerThatEndsItsConnectionCanBeSentAgain(t *testing.T) {
	for _, c := range []struct {
		trailer []hpack.HeaderField
		refused bool
	}{{[]hpack.HeaderField{{Name: "sum", Value: "7"}}, true}, {nil, false}} {
		if err := askBehind(t, c.trailer); (err == ErrRefused) != c.refused {
			t.Errorf("behind the trailer %v it got: %v", c.trailer, err)
		}
	}
}

// askBehind returns the error of a request that follows a refused upload, at a server that then fails.
func askBehind(t *testing.T, trailer []hpack.HeaderField) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	go io.Copy(io.Discard, far)
	pool, server := &Pool{MostIdle: 1}, http2.NewFramer(far, nil)
	defer pool.Close()
	s := pool.Open(near.(*net.TCPConn))
	server.WriteSettings()
	server.WriteSettingsAck()
	s.WriteHead([]hpack.HeaderField{{Name: ":method", Value: "POST"}}, false)
	s.WriteEnd(trailer)
	server.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte("\x88"), EndHeaders: true, EndStream: true})
	if _, err := s.ReadHead(nil); err != nil {
		t.Fatal(err)
	}
	s.Close()
	next := pool.Reuse()
	defer next.Close()
	next.WriteHead([]hpack.HeaderField{{Name: ":method", Value: "POST"}}, true)
	server.WriteRSTStream(1, http2.ErrCodeNo)
	server.WriteGoAway(1, http2.ErrCodeProtocol, nil)
	_, err = next.ReadHead(nil)
	return err
}
