package exchanges

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"testing"
	"time"
)

// hangsAfter is far beyond each of the witnesses' limits.
const hangsAfter = 2 * time.Minute

var errNoRoom = errors.New("refused for now")

// An errand is what a client and a witness are to do.
type errand struct {
	query            string // see the witness
	upload, download int    // bytes
	noLength         bool
	trailer          trailerKind
	// These are called once half of the bytes have been sent, or read.
	midUpload, midDownload func(*exchange)
}

type trailerKind int

const (
	noTrailer trailerKind = iota
	announced
	unannounced
)

// An exchange is one errand on one way.
type exchange struct {
	*court
	way
	errand
	id   string
	body []byte
	conn net.Conn

	failure error // nil if the client had a whole answer of the witness's
	notRun  bool  // so the client was told
}

func (c *court) newExchange(w way, e errand) *exchange {
	x := &exchange{court: c, way: w, errand: e, id: rand.Text(), body: make([]byte, e.upload)}
	rand.Read(x.body)
	return x
}

// A step is an empty reader that does something when it is reached.
type step func()

func (s step) Read([]byte) (int, error) {
	s()
	return 0, io.EOF
}

func (x *exchange) step(do func(*exchange)) step {
	if do == nil {
		return func() {}
	}
	return func() { do(x) }
}

func (x *exchange) request(ctx context.Context, url string) *http.Request {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { x.conn = got.Conn }})
	r, _ := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("%s?id=%s&size=%d&%s", url, x.id, x.download, x.query), nil)
	r.Header.Set("TE", "trailers")
	if x.door == byControlPort {
		r.Header.Set("Authorization", "Bearer "+x.cluster.APIToken())
	}
	seal := step(func() {})
	if x.trailer != noTrailer {
		r.Trailer, seal = http.Header{}, func() { r.Trailer.Set("Seal", x.id) }
	}
	if x.trailer == announced {
		seal()
	}
	if half := x.upload / 2; half > 0 {
		r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(x.body[:half]), x.step(x.midUpload), seal, bytes.NewReader(x.body[half:])))
	}
	if r.ContentLength = int64(x.upload); x.noLength || x.trailer != noTrailer && !x.http2 {
		r.ContentLength = -1
	}
	return r
}

// run sends the request once, and fails the test if a wrong answer looks whole, or if there is no end.
func (x *exchange) run(t *testing.T) {
	url, transport := x.reach(x.way)
	ctx, cancel := context.WithTimeout(t.Context(), hangsAfter)
	t.Cleanup(func() { cancel(); transport.CloseIdleConnections() })
	send := transport.RoundTrip
	if !x.http2 {
		send = func(r *http.Request) (*http.Response, error) { return x.sendInHTTP1(transport, r) }
	}
	response, err := send(x.request(ctx, url))
	if x.failure, x.notRun = err, false; err == nil {
		x.failure = x.read(t, response)
	}
	if ctx.Err() != nil {
		t.Errorf("%v hung", x.way)
	}
}

// sendInHTTP1 sends all of a request whatever the answer is, unlike package http.
func (x *exchange) sendInHTTP1(transport *http.Transport, r *http.Request) (*http.Response, error) {
	conn, err := transport.DialContext(r.Context(), "tcp", r.URL.Host)
	if err != nil {
		return nil, err
	}
	x.conn = conn
	context.AfterFunc(r.Context(), func() { conn.Close() })
	go r.Write(conn)
	return http.ReadResponse(bufio.NewReader(conn), r)
}

func (x *exchange) read(t *testing.T, response *http.Response) error {
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(response.Body)
		x.notRun = bytes.Contains(text, []byte(`"may_have_run":false`)) || bytes.HasPrefix(text, []byte("the request has not run"))
		if response.StatusCode == http.StatusTooManyRequests {
			return fmt.Errorf("%w: %s", errNoRoom, text)
		}
		return fmt.Errorf("%s: %s", response.Status, text)
	}
	got, err := io.ReadAll(io.MultiReader(io.LimitReader(response.Body, int64(x.download/2)), x.step(x.midDownload), response.Body))
	if err != nil {
		return err
	}
	if !bytes.Equal(got, bytes.Repeat([]byte(x.id), x.download/len(x.id)+1)[:x.download]) {
		t.Errorf("%v: a wrong answer of %d bytes looked whole: %.50q", x.way, len(got), got)
	}
	if x.query == "trailer=1" && response.Trailer.Get("Seal") != x.id {
		t.Errorf("%v: an answer looked whole with the trailer %v", x.way, response.Trailer)
	}
	return nil
}

// judge checks what must hold however the exchange has ended.
func (x *exchange) judge(t *testing.T) {
	if runs := x.runs(x.id); runs > 1 || runs > 0 && x.notRun {
		t.Errorf("%v ran %d times, and ended with %v", x.way, runs, x.failure)
	}
	want := fmt.Sprintf("%x", sha256.Sum256(x.body))
	if x.trailer == announced || x.trailer == unannounced && x.witness != h2cServer { // there the witness's own package http drops it
		want += x.id
	}
	for _, got := range x.said(x.id, "got ") {
		if got != want {
			t.Errorf("%v: a request looked whole with the hash and trailer %s; want %s", x.way, got, want)
		}
	}
}
