package process

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/sys/hop"
)

// This file speaks HTTP/2 in the clear, by package http. Every frame names its request, so none of the guards of HTTP/1.1 is needed.

// noLimit stands for a zero deadline.
const noLimit = 366 * 24 * time.Hour

// exchangeH2C is client.exchange. A request whose client hangs up is reset.
func (c client) exchangeH2C(ctx context.Context, dst []byte, request exchange.Request, t terms) (reply, error) {
	asked, err := abi.ParseRequest(request.Head)
	target, targetErr := targetOf(asked.URI)
	if err != nil || targetErr != nil || !fitsOnLines(asked) {
		return unwritable(dst), nil
	}
	timeout := noLimit
	if !t.deadline.IsZero() {
		timeout = time.Until(t.deadline)
	}
	stream, reset := context.WithCancel(context.Background())
	dog := runtime.NewWatchdog(timeout, c.idle, reset)
	defer context.AfterFunc(ctx, func() { dog.Cut(errHungUp) })()

	body := &h2cBody{unread: asked.Body}
	out := newH2CRequest(stream, asked, target)
	if request.Body != nil && request.Upgrade == "" {
		body.rest, body.trailer = newUpload(request, len(asked.Body), dog), http.Header{}
		out.Body, out.GetBody, out.ContentLength, out.Trailer = body, nil, request.Length, body.trailer
	}
	session, release := c.kept.session(c)
	answer, err := session.RoundTrip(out)
	finish := func(bool) {
		dog.Stop()
		body.Close()
		if answer != nil {
			answer.Body.Close()
		}
		reset()
		release()
	}
	var got reply
	if err == nil {
		got, err = c.readH2C(dst, answer, t, &download{trailer: &answer.Trailer, dog: dog, finish: finish})
	}
	if got.Body != nil {
		return got, nil
	}
	finish(false)
	if err == nil || errors.Is(err, runtime.ErrNotStarted) {
		return got, err
	}
	return reply{}, cmp.Or[error](dog.Cause(), unanswered{err})
}

// targetOf leaves the path as the client has spelt it, where package http allows that.
func targetOf(uri string) (*url.URL, error) {
	if strings.HasPrefix(uri, "//") {
		return url.Parse("http://server" + uri)
	}
	return &url.URL{Scheme: "http", Host: "server", Opaque: uri}, nil
}

// newH2CRequest makes one that is whole. Package http sends it again only if the server says that it has not begun with it.
func newH2CRequest(ctx context.Context, asked abi.Request, target *url.URL) *http.Request {
	header := abi.HTTPHeader(asked.Header)
	for name := range header {
		if hop.Is(name) || name == "Host" || name == "Expect" {
			delete(header, name)
		}
	}
	header.Set("Te", "trailers")
	if header["User-Agent"] == nil {
		header.Set("User-Agent", "") // so that package http adds none
	}
	r := &http.Request{Method: asked.Method, URL: target, Host: cmp.Or(asked.Host, "function"), Header: header}
	if len(asked.Body) > 0 {
		own := bytes.Clone(asked.Body) // package http may read it after the exchange is over
		r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(own)), nil }
		r.Body, _ = r.GetBody()
		r.ContentLength = int64(len(own))
	}
	return r.WithContext(ctx)
}

// readH2C makes rest the answer's Body, unless the answer is soon whole.
func (c client) readH2C(dst []byte, answer *http.Response, t terms, rest *download) (reply, error) {
	r, err := newResponse(answer, answer.Request.Method, nil)
	if err != nil {
		return reply{}, err
	}
	if t.whole {
		return c.readWholeH2C(dst, r, answer)
	}
	rest.dog.Answered()
	patience := time.NewTimer(r.patience())
	defer patience.Stop()
	from := &impatientReader{from: answer.Body, giveUp: patience.C}
	for err == nil && int64(len(r.body)) <= r.mostLingered() && r.patience() > 0 {
		err = r.readMore(from)
	}
	switch err {
	case io.EOF:
		return reply{Answer: exchange.Answer{Head: r.appendHead(dst, true), Trailer: trailerOf(answer.Trailer)}}, nil
	case nil, errGaveUp:
		from.giveUp, rest.from = nil, from
		return reply{Answer: exchange.Answer{Head: r.appendHead(dst, false), Body: rest}}, nil
	}
	return reply{}, fmt.Errorf("reading its response: %w", err)
}

// readWholeH2C is for the node's own requests, which go by the status. So that of a gRPC call takes the place of HTTP's.
func (c client) readWholeH2C(dst []byte, r response, answer *http.Response) (_ reply, err error) {
	for err == nil && int64(len(r.body)) <= c.maxBodyBytes && !r.endless() {
		err = r.readMore(answer.Body)
	}
	if err != nil && err != io.EOF {
		return reply{}, fmt.Errorf("reading its response: %w", err)
	}
	if err == io.EOF && abi.IsGRPC(r.header.Get("Content-Type")) {
		r.adoptGRPCStatus(answer)
	}
	return reply{Answer: exchange.Answer{Head: r.appendHead(dst, true)}}, nil
}

var errGaveUp = errors.New("the read took too long")

// An impatientReader gives a deadline to a reader that has none. A read that it has given up on goes on, for the next to take.
type impatientReader struct {
	from   io.Reader
	giveUp <-chan time.Time // nil is never

	pending chan struct{} // closed when the read is over; nil if there is none
	unread  []byte
	err     error
}

func (r *impatientReader) Read(p []byte) (int, error) {
	if r.pending == nil && r.giveUp == nil {
		return r.from.Read(p)
	}
	if r.pending == nil {
		r.pending = make(chan struct{})
		go func(place []byte) {
			n, err := r.from.Read(place)
			r.unread, r.err = place[:n], err
			close(r.pending)
		}(make([]byte, min(len(p), exchange.PieceBytes)))
	}
	select {
	case <-r.pending:
	case <-r.giveUp:
		return 0, errGaveUp
	}
	n := copy(p, r.unread)
	if r.unread = r.unread[n:]; len(r.unread) > 0 {
		return n, nil
	}
	r.pending, r.unread = nil, nil
	return n, r.err
}

// An h2cBody is a request's body as package http reads it. One that was never read leaves the rest as it is.
type h2cBody struct {
	rest    *upload
	trailer http.Header

	reading sync.Mutex // guards unread
	unread  []byte

	mu            sync.Mutex // guards the rest
	begun, closed bool
}

func (b *h2cBody) Read(p []byte) (_ int, err error) {
	b.reading.Lock()
	defer b.reading.Unlock()
	if !b.begin() {
		return 0, exchange.ErrClosed
	}
	if len(b.unread) == 0 {
		b.unread, err = b.rest.Next()
	}
	if err == io.EOF {
		for _, f := range b.rest.Trailer() {
			b.trailer.Add(f.Name, f.Value)
		}
	}
	n := copy(p, b.unread)
	b.unread = b.unread[n:]
	return n, err
}

func (b *h2cBody) begin() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.begun = b.begun || !b.closed
	return !b.closed
}

// Close returns once nothing is reading.
func (b *h2cBody) Close() error {
	b.mu.Lock()
	begun := b.begun
	b.closed = true
	b.mu.Unlock()
	if begun {
		b.rest.Close()
	}
	b.reading.Lock()
	defer b.reading.Unlock()
	b.unread = nil
	return nil
}
