package sdk

import (
	"context"
	"io"
	"log"
	"net/http"
	"net/url"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/abi"
)

// baseContext tells httputil.ReverseProxy that it may abort a response by a panic.
var baseContext = context.WithValue(context.Background(), http.ServerContextKey, &http.Server{})

// An exchange is one request and its response, in one allocation.
// Its buffers serve the next request, so it lets go
// of them when the handler returns: a goroutine may keep it for longer.
type exchange struct {
	request http.Request
	context requestContext
	header  http.Header
	seat    *seat

	mu        sync.Mutex
	unread    []byte // of the request's body
	closed    bool   // the body
	status    int    // 0 until the header is written
	response  []byte // encoded, but for the length of its body
	bodyAt    int
	declared  int64      // the Content-Length, or -1
	writeBy   *time.Time // the write deadline, if there is one
	written   int64      // of the body
	announced []string   // the header's Trailer
	streams   bool       // the head has been sent, and response holds only body
	part      []byte     // the last that was sent
	broken    error      // why nothing more can be written
}

// handle appends the answer to an encoded request to dst. It appends nothing
// where net/http would break the connection.
func handle(ctx context.Context, seat *seat, handler http.Handler, encoded, dst []byte) (response []byte) {
	x := &exchange{header: http.Header{}, response: dst, seat: seat}
	defer func() {
		bug := recover()
		if response = x.end(); bug != nil {
			response = response[:0]
			if bug != http.ErrAbortHandler {
				log.Printf("panic serving %s: %v\n%s", x.request.RemoteAddr, bug, debug.Stack())
			}
		}
	}()
	if err := x.decode(ctx, encoded); err != nil {
		http.Error(x, err.Error(), http.StatusBadRequest)
	} else {
		handler.ServeHTTP(x, &x.request)
	}
	return nil
}

func (x *exchange) decode(ctx context.Context, encoded []byte) error {
	request, err := abi.ParseRequest(encoded)
	if err != nil {
		return err
	}
	target, err := url.ParseRequestURI(request.URI)
	if err != nil {
		return err
	}
	r := http.Request{
		Method:        request.Method,
		URL:           target,
		RequestURI:    request.URI,
		Proto:         "HTTP/1.1",
		ProtoMajor:    1,
		ProtoMinor:    1,
		Host:          request.Host,
		RemoteAddr:    "127.0.0.1:0", // the sample has no client
		Header:        abi.HTTPHeader(request.Header),
		Body:          http.NoBody,
		ContentLength: int64(len(request.Body)),
	}
	if client := r.Header[abi.ClientAddrHeader]; client != nil {
		r.RemoteAddr = client[0]
		delete(r.Header, abi.ClientAddrHeader)
	}
	if x.unread = request.Body; len(x.unread) > 0 {
		r.Body = (*body)(x)
		r.Header["Content-Length"] = []string{strconv.Itoa(len(x.unread))}
	}
	x.context = requestContext{ctx, r.Header[abi.RequestIDHeader]}
	x.request = *r.WithContext(&x.context)
	return nil
}

type body exchange

func (b *body) Read(place []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed {
		return 0, http.ErrBodyReadAfterClose
	}
	n := copy(place, b.unread)
	if b.unread = b.unread[n:]; len(b.unread) == 0 {
		return n, io.EOF
	}
	return n, nil
}

func (b *body) Close() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unread, b.closed = nil, true
	return nil
}

func (x *exchange) Header() http.Header { return x.header }

func (x *exchange) WriteHeader(status int) {
	if status < 100 || status > 999 {
		panic("invalid WriteHeader code " + strconv.Itoa(status))
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if status >= http.StatusOK { // informational responses are not passed on
		x.writeHeader(status)
	}
}

// writeHeader fixes the status and the header, unless that has happened.
func (x *exchange) writeHeader(status int) {
	if x.status != 0 {
		return
	}
	x.status, x.declared = status, -1
	if text := x.header["Content-Length"]; len(text) > 0 {
		if length, err := strconv.ParseInt(text[0], 10, 64); err == nil && length >= 0 {
			x.declared = length
		}
	}
	header := x.header
	if types, listed := header["Content-Type"]; listed && len(types) == 0 {
		header = header.Clone()
		header.Set("Content-Type", "") // so that the gateway guesses none
	}
	for key := range x.header {
		if strings.HasPrefix(key, http.TrailerPrefix) {
			header = header.Clone()
			delete(header, key)
		}
	}
	x.announced = header["Trailer"]
	x.response = abi.AppendResponse(x.response, status, header, nil)
	x.bodyAt = len(x.response)
}

func (x *exchange) Write(data []byte) (int, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.writeHeader(http.StatusOK)
	switch {
	case x.broken != nil:
		return 0, x.broken
	case len(data) == 0:
	case !x.mayHaveBody():
		return 0, http.ErrBodyNotAllowed
	case x.declared >= 0 && x.written+int64(len(data)) > x.declared:
		return 0, http.ErrContentLength
	}
	return x.buffer(data)
}

// SetReadDeadline and EnableFullDuplex have nothing to do, since the body has arrived.
func (x *exchange) SetReadDeadline(time.Time) error { return nil }
func (x *exchange) EnableFullDuplex() error         { return nil }

// SetWriteDeadline fails a response that is not whole by then.
func (x *exchange) SetWriteDeadline(deadline time.Time) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.writeBy = &deadline
	return nil
}

func (x *exchange) isLate() bool {
	return x.writeBy != nil && !x.writeBy.IsZero() && time.Now().After(*x.writeBy)
}

func (x *exchange) mayHaveBody() bool {
	return x.status != http.StatusNoContent && x.status != http.StatusNotModified
}

// end returns the encoded response, which is empty if it must not be passed on.
func (x *exchange) end() []byte {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.writeHeader(http.StatusOK)
	defer func() { x.unread, x.response, x.part, x.closed, x.broken = nil, nil, nil, true, io.ErrClosedPipe }()
	switch trailer := x.trailer(); {
	case x.broken != nil:
	case x.written < x.declared && x.mayHaveBody() && x.request.Method != http.MethodHead:
		log.Printf("the handler declared a Content-Length of %d, and wrote %d bytes", x.declared, x.written)
	case x.status > abi.MaxStatus:
		log.Printf("the status %d cannot be passed on", x.status)
	case x.isLate():
		log.Print("the handler returned after its write deadline")
	case x.streams || trailer != nil:
		return x.lastPart(trailer)
	default:
		abi.SetBodyLength(x.response[:x.bodyAt], int(x.written))
		return x.response
	}
	return x.response[:0]
}
