package gateway

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

func (f *framer) trail() {
	_ = f.WriteHeaders(http2.HeadersFrameParam{StreamID: f.lastID, BlockFragment: []byte("\x00\x03sum\x017"), EndHeaders: true, EndStream: true})
}

// lastOutcome is outcome, for the newest stream alone.
func (f *framer) lastOutcome() string {
	for {
		if stream, got := f.anyOutcome(); stream == f.lastID || got == "closed" {
			return got
		}
	}
}

// An unwatchedConn does not show its rewriter what is written, as if that were still in net/http's buffer.
type unwatchedConn struct {
	net.Conn
	rewritten io.Reader
}

func (c unwatchedConn) Read(p []byte) (int, error) { return c.rewritten.Read(p) }

func TestTrailerThatComesBeforeItsResetIsWrittenLeavesItsConnectionOpen(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	server := http.Server{Handler: http.NotFoundHandler(), Protocols: new(http.Protocols)}
	server.Protocols.SetUnencryptedHTTP2(true)
	go server.Serve(&oneConnection{conn: unwatchedConn{far, newH2Rewriter(far)}, addr: far.LocalAddr()})

	near.SetDeadline(time.Now().Add(time.Minute))
	io.WriteString(near, http2.ClientPreface)
	f := &framer{Framer: http2.NewFramer(near, near), lastID: 1}
	f.ReadMetaHeaders = hpack.NewDecoder(h2TableBytes, nil)
	f.WriteSettings()
	f.ask("POST", "/", false)
	if got := f.outcome() + " " + f.outcome(); got != "404 reset" {
		t.Fatalf("got %s", got)
	}
	f.trail()
	f.ask("GET", "/", true)
	if got := f.lastOutcome(); got != "404" {
		t.Errorf("the next request got %s", got)
	}
}

func TestUploadsThatAreOverLeaveRoomForMoreOnTheirConnection(t *testing.T) {
	f := frameTo(t, serve(t, echo), 1<<20)
	f.WriteWindowUpdate(0, 1<<20)
	for i := range h2MostUploads + 1 {
		f.ask("POST", "/", false)
		f.WriteRSTStream(f.lastID, http2.ErrCodeCancel)
		f.ask("POST", "/", false)
		f.WriteData(f.lastID, true, nil)
		if got := f.lastOutcome(); got != "200" {
			t.Fatalf("upload %d got %s", i, got)
		}
	}
}

func TestRequestCannotNameAnotherStreamAsItsOwn(t *testing.T) {
	v := newStreamShop(t, false, Options{}).visitor(t, 1, true)
	answer := v.post(t, "/count", strings.NewReader("abc"), func(r *http.Request) { r.Header.Set(uploadField, "99") })
	expectBody(t, answer, http.StatusOK, "3")
}
