package process

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/sys/hop"
)

const (
	maxHeaderBytes = 64 << 10
	// smallBody fits in a socket's buffers, so writing it does not wait for the server.
	smallBody = 32 << 10
	// spoilerLimit is for a write that waits only if the sockets' buffers are full.
	spoilerLimit = 100 * time.Millisecond
)

var errHungUp = fmt.Errorf("%w: its client hung up", runtime.ErrBadResponse)

var errNoLength = errors.New("its body looks like HTTP, so it said Connection: close, and then the answer had no length and may not be whole; set Content-Length")

// A client speaks HTTP/1.1 to one server. Unlike package http's, it never sends
// a request twice, and it knows whether one was sent at all.
//
// Each request has a connection of its own. On a shared one nothing shows whose
// answer arrives: a server may take a body that it left unread for a further
// request, or answer twice. Such a server must not run that request either, so one whose
// body may hide another says "Connection: close". The others do not, since on that some
// servers stop sending chunks, and an answer that is cut short then looks whole.
type client struct {
	dial         func(deadline time.Time) (connection, error)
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
	last := mayHideRequest(asked.Body) && (c.readsOneRequest == nil || !c.readsOneRequest())
	conn, err := c.dial(deadline)
	if err != nil {
		return nil, false, fmt.Errorf("%w: %v", runtime.ErrNotStarted, err)
	}
	defer conn.Close()
	if ctx.Err() != nil {
		return nil, false, errHungUp
	}
	_ = conn.SetDeadline(deadline) // fails only on a closed connection
	// A server may answer, and close, before it has read all of a body. So the
	// answer alone says how the write went.
	text, written, open := appendRequest(nil, asked, last), make(chan struct{}), endsOpen(asked.Body)
	write := func() {
		defer close(written)
		_, _ = conn.Write(text)
	}
	if len(asked.Body) <= smallBody {
		write()
	} else {
		go write() // a server that answers as it reads would otherwise stop both
	}
	if open {
		defer func() {
			<-written
			_ = conn.SetDeadline(time.Now().Add(spoilerLimit))
			_, _ = io.WriteString(conn, spoiler)
		}()
	}
	began, from, over, decided := time.Now(), &wanted{from: conn}, make(chan struct{}), make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		defer close(decided)
		if c.hangUps != nil && !open && c.hangUps.tell(began, over) {
			from.told.Store(true)
			_ = conn.CloseWrite()
		}
	})
	response, framed, err := readResponse(dst, from, asked.Method, c.maxBodyBytes)
	if close(over); !stop() {
		<-decided
	}
	if from.told.Load() {
		conn.Close()
		c.hangUps.end(err != nil && from.ended, deadline)
	}
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, false, runtime.ErrTimeout
	case ctx.Err() != nil:
		return nil, false, errHungUp
	case err != nil:
		return nil, false, unanswered{err}
	case last && framed.unframed && framed.couldChunk:
		return nil, false, unanswered{errNoLength}
	}
	return response, framed.unframed, nil
}

// wanted fails a read that ends after the server was told of a hang-up, so that one which
// streams finds its connection closed.
type wanted struct {
	from  io.Reader
	told  atomic.Bool
	ended bool // by the server
}

func (w *wanted) Read(p []byte) (int, error) {
	n, err := w.from.Read(p)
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
	dst = fmt.Appendf(dst, "%s %s HTTP/1.1\r\nHost: %s\r\n", r.Method, r.URI, cmp.Or(r.Host, "function"))
	for _, f := range r.Header {
		if name := http.CanonicalHeaderKey(f.Name); name != "Host" && name != "Expect" && !hop.Is(name) {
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

func readResponse(dst []byte, from io.Reader, method string, maxBodyBytes int64) (_ []byte, f framing, err error) {
	// dst has no other use until the header has been read.
	limit := headerTap{LimitedReader: io.LimitedReader{R: from, N: maxHeaderBytes}, text: dst[len(dst):]}
	var named hop.Named
	reader := bufio.NewReader(&limit)
	var response *http.Response
	for response == nil || response.StatusCode < http.StatusOK {
		if response, err = http.ReadResponse(reader, &http.Request{Method: method}); err != nil {
			return nil, f, fmt.Errorf("reading its response: %w", err)
		}
		named = limit.named(response, reader)
	}
	f.couldChunk = response.ProtoAtLeast(1, 1)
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
	return abi.AppendResponse(dst, response.StatusCode, response.Header, body), f, nil
}
