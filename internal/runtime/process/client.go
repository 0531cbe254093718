package process

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/reseed"
	"github.com/forktree/forktree/internal/sys/hop"
)

const (
	maxHeaderBytes = 64 << 10
	// smallBody fits in a socket's buffers, so writing it does not wait for the server.
	smallBody = 32 << 10
	// A server may refuse a header over usualHeaderBytes, and on a new connection its own words can be passed on.
	usualHeaderBytes = 8000
	// addedBytes is room for what HTTP/1.1 adds to a request.
	addedBytes = 128
	// spoilerLimit is for a write that waits only if the sockets' buffers are full.
	spoilerLimit = 100 * time.Millisecond
)

// A request's id goes out in one field and comes back in another, so that a handler that reflects fields returns none by chance.
const idHeader, echoHeader = "Forktree-Exchange", "Forktree-Answers"

// errRefused says that a kept connection was closed before the request reached it.
var errRefused = errors.New("the server had closed the connection")

var errHungUp = fmt.Errorf("%w: its client hung up", runtime.ErrBadResponse)

var errNoLength = errors.New("its body looks like HTTP, so it said Connection: close, and then the answer had no length and may not be whole; set Content-Length")

var errNotItsAnswer = errors.New("an answer came without " + echoHeader + ", unlike those before, so it may be another request's; " +
	"if the server writes to its sockets by hand, set " + reseed.EchoSwitch + ": off under env")

// A client speaks HTTP/1.1 to one server. Unlike package http's, it never lets a
// server read a request twice, and it knows whether one was sent at all.
//
// Nothing in HTTP/1.1 shows whose answer arrives on a shared connection: a server may take a body that it left
// unread for a further request, or answer twice. So a request has a random id, a connection is kept only if its
// answer returned that id, and an answer on a kept connection is passed on only if it does. The agents in
// package reseed have Node.js and Java servers return it. With others, each request has a connection of its own.
//
// No server may run a request that a body hides, so such a body always gets a connection of its own, and says
// "Connection: close". The others do not, since on that some servers stop sending chunks, and an
// answer that is cut short then looks whole.
type client struct {
	dial         func(deadline time.Time) (connection, error)
	kept         *keepAlive // nil if requests have no id
	maxBodyBytes int64
	hangUps      *hangUps // nil if the server is told of none
	// readsOneRequest, unless nil, reports whether the server cannot take a body for a request.
	readsOneRequest func() bool
}

type connection interface {
	io.ReadWriteCloser
	CloseWrite() error
	SetDeadline(time.Time) error
}

// unanswered is why a request that was sent got no response that can be passed on.
// It does not tell whether the server lives.
type unanswered struct{ error }

// do takes and returns messages in package abi's format. Its error is unanswered, or
// one of package runtime's. unframed is a body of no stated length, which the
// connection's end ended. The death of the server ends one in just the same way.
//
// When ctx ends the server reads the end of the connection, if hangUps allows. do then waits
// for its next sign of life, because until then it is still at work on the request.
func (c client) do(ctx context.Context, dst, request []byte, deadline time.Time) (response []byte, unframed bool, err error) {
	asked, err := abi.ParseRequest(request)
	if err != nil || !fitsOnLines(asked) {
		return abi.AppendResponse(dst, http.StatusBadRequest, nil, []byte("the request cannot be written as HTTP/1.1\n")), false, nil
	}
	hides := mayHideRequest(asked.Body)
	x := roundTrip{method: asked.Method, deadline: deadline, open: endsOpen(asked.Body), large: len(asked.Body) > smallBody}
	x.last = hides && (c.readsOneRequest == nil || !c.readsOneRequest())
	if c.kept != nil && !hides && !x.open && !x.large && asked.Method != http.MethodConnect {
		x.id = rand.Text()
		asked.Header = append(asked.Header, abi.Field{Name: idHeader, Value: x.id})
	}
	x.text = appendRequest(make([]byte, 0, len(request)+addedBytes), asked, x.last)

	if x.id != "" && len(x.text)-len(asked.Body) <= usualHeaderBytes {
		if conn, found := c.kept.take(); found {
			again := x
			again.conn, again.reused, again.opened = conn.reusable, conn.reusable, conn.opened
			if response, unframed, err = c.send(ctx, dst, again); err != errRefused {
				return response, unframed, err
			}
		}
	}
	if x.conn, err = c.dial(deadline); err != nil {
		return nil, false, fmt.Errorf("%w: %v", runtime.ErrNotStarted, err)
	}
	if x.id != "" {
		x.opened = c.kept.now()
	}
	return c.send(ctx, dst, x)
}

// A roundTrip is a request on its way through one connection.
type roundTrip struct {
	text     []byte
	method   string
	id       string // empty if the connection is for this request alone
	deadline time.Time
	last     bool // it says "Connection: close"
	open     bool // see endsOpen
	large    bool // its body is over smallBody

	conn   connection
	reused reusable // the same, if it has carried a request before
	opened time.Time
}

// send closes the connection, or keeps it. Its results are do's, or errRefused.
func (c client) send(ctx context.Context, dst []byte, x roundTrip) (response []byte, unframed bool, err error) {
	keep := false
	defer func() {
		if conn, can := x.conn.(reusable); can && keep {
			c.kept.put(conn, x.opened)
		} else {
			x.conn.Close()
		}
	}()
	if ctx.Err() != nil {
		return nil, false, errHungUp
	}
	_ = x.conn.SetDeadline(x.deadline) // fails only on a closed connection
	// A server may answer, and close, before it has read all of a body. So the
	// answer alone says how the write went.
	var writing sync.WaitGroup
	var written int
	sent := time.Now()
	if x.large {
		writing.Go(func() { _, _ = x.conn.Write(x.text) }) // a server that answers as it reads would otherwise stop both
	} else {
		written, _ = x.conn.Write(x.text)
	}
	if x.open {
		defer func() {
			writing.Wait()
			_ = x.conn.SetDeadline(time.Now().Add(spoilerLimit))
			_, _ = io.WriteString(x.conn, spoiler)
		}()
	}
	from := &wanted{from: x.conn, reused: x.reused}
	response, framed, err := c.await(ctx, dst, x, from)
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, false, runtime.ErrTimeout
	case ctx.Err() != nil:
		return nil, false, errHungUp
	case err != nil && x.reused != nil && !framed.echoed:
		c.kept.suspend()
		if !from.begun && neverRead(x.reused, err, written, sent, x.deadline) {
			return nil, false, errRefused
		}
		return nil, false, unanswered{err}
	case err != nil:
		return nil, false, unanswered{err}
	case x.last && framed.unframed && framed.couldChunk:
		return nil, false, unanswered{errNoLength}
	case x.reused != nil && !framed.echoed && framed.rejection != 0:
		// A server that cannot parse a request does not know its id. The status alone tells nothing of any other.
		return abi.AppendResponse(dst, framed.rejection, nil, nil), false, nil
	case x.reused != nil && !framed.echoed:
		c.kept.end()
		return nil, false, unanswered{errNotItsAnswer}
	}
	keep = framed.echoed && framed.goesOn
	return response, framed.unframed, nil
}

// await reads the answer, and meanwhile passes on a hang-up.
func (c client) await(ctx context.Context, dst []byte, x roundTrip, from *wanted) ([]byte, framing, error) {
	began, over, decided := time.Now(), make(chan struct{}), make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		defer close(decided)
		if c.hangUps != nil && !x.open && c.hangUps.tell(began, over) {
			from.told.Store(true)
			_ = x.conn.CloseWrite()
		}
	})
	response, framed, err := readResponseTo(x.id, dst, from, x.method, c.maxBodyBytes)
	close(over)
	if !stop() {
		<-decided
	}
	if from.told.Load() {
		x.conn.Close()
		c.hangUps.end(err != nil && from.ended, x.deadline)
	}
	return response, framed, err
}

// wanted fails a read that ends after the server was told of a hang-up, so that one which
// streams finds its connection closed.
type wanted struct {
	from   io.Reader
	reused reusable // nil on a new connection
	told   atomic.Bool
	begun  bool // some of an answer has come
	ended  bool // by the server
}

func (w *wanted) Read(p []byte) (int, error) {
	if w.begun && w.reused != nil {
		w.reused.Acknowledge()
	}
	n, err := w.from.Read(p)
	w.begun = w.begun || n > 0
	w.ended = err != nil && !errors.Is(err, os.ErrDeadlineExceeded)
	if err == nil && w.told.Load() {
		err = errHungUp
	}
	return n, err
}

func fitsOnLines(r abi.Request) bool {
	return !strings.ContainsAny(r.Method, " \r\n") && !strings.ContainsAny(r.URI, " \r\n") && !strings.ContainsAny(r.Host, "\r\n") &&
		!slices.ContainsFunc(r.Header, func(f abi.Field) bool {
			return strings.ContainsAny(f.Name, ": \t\r\n") || strings.ContainsAny(f.Value, "\r\n")
		})
}

// appendRequest tells the server to read no further one if it is the last.
func appendRequest(dst []byte, r abi.Request, last bool) []byte {
	for _, part := range [...]string{r.Method, " ", r.URI, " HTTP/1.1\r\nHost: ", cmp.Or(r.Host, "function"), "\r\n"} {
		dst = append(dst, part...)
	}
	for _, f := range r.Header {
		if !strings.EqualFold(f.Name, "Host") && !strings.EqualFold(f.Name, "Expect") && !hop.Is(f.Name) {
			dst = append(append(append(append(dst, f.Name...), ": "...), f.Value...), "\r\n"...)
		}
	}
	if last {
		dst = append(dst, "Connection: close\r\n"...)
	}
	if len(r.Body) > 0 || r.Method != http.MethodGet && r.Method != http.MethodHead {
		dst = append(strconv.AppendInt(append(dst, "Content-Length: "...), int64(len(r.Body)), 10), "\r\n"...)
	}
	return append(append(dst, "\r\n"...), r.Body...)
}

var readers = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

// readResponseTo takes the request's id, which may be empty.
func readResponseTo(id string, dst []byte, from io.Reader, method string, maxBodyBytes int64) (_ []byte, f framing, err error) {
	// dst has no other use until the header has been read.
	limit := headerTap{LimitedReader: io.LimitedReader{R: from, N: maxHeaderBytes}, text: dst[len(dst):]}
	var named hop.Named
	reader := readers.Get().(*bufio.Reader)
	reader.Reset(&limit)
	defer readers.Put(reader)
	var response *http.Response
	for response == nil || response.StatusCode < http.StatusOK {
		if response, err = http.ReadResponse(reader, &http.Request{Method: method}); err != nil {
			return nil, f, fmt.Errorf("reading its response: %w", err)
		}
		named = limit.named(response, reader)
	}
	f.couldChunk = response.ProtoAtLeast(1, 1)
	f.echoed = id != "" && slices.Contains(response.Header[echoHeader], id)
	delete(response.Header, echoHeader)
	if response.Close && slices.Contains(rejections, response.StatusCode) {
		f.rejection = response.StatusCode
	}
	fields := 0
	for _, values := range response.Header {
		fields += len(values)
	}
	if response.StatusCode > 599 || fields >= abi.MaxFields {
		return nil, f, fmt.Errorf("a response with status %d and %d header fields cannot be passed on", response.StatusCode, fields)
	}
	if abi.IsEventStream(response.Header.Get("Content-Type")) {
		return abi.AppendResponse(dst, http.StatusNotImplemented, http.Header{"Content-Type": {abi.EventStream}}, nil), f, nil
	}
	limit.N, limit.done = math.MaxInt64, true
	body, err := io.ReadAll(io.LimitReader(response.Body, maxBodyBytes+1))
	if err != nil {
		return nil, f, fmt.Errorf("reading its response: %w", err)
	}
	if int64(len(body)) > maxBodyBytes {
		return nil, f, fmt.Errorf("the response's body is over %d bytes; raise max_body_kb in the manifest", maxBodyBytes)
	}
	if len(response.Trailer) > 0 { // one may say that the body is not to be trusted
		return nil, f, errors.New("the response has trailers, which cannot be passed on")
	}
	for name := range response.Header {
		tellsLength := name == "Content-Length" && method == http.MethodHead // which has no body to tell it by
		if hop.Is(name) && !tellsLength || named.Has(name) {
			delete(response.Header, name)
		}
	}
	if response.Header["Content-Type"] == nil {
		response.Header.Set("Content-Type", "") // so that the gateway guesses none
	}
	f.unframed = response.Body != http.NoBody && response.ContentLength < 0 && len(response.TransferEncoding) == 0
	f.goesOn = !response.Close && !f.unframed && reader.Buffered() == 0
	return abi.AppendResponse(dst, response.StatusCode, response.Header, body), f, nil
}
