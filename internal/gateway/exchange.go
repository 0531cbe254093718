package gateway

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/net/http/httpguts"

	"github.com/forktree/forktree/internal/abi"
)

const (
	maxHeaderBytes = 32 << 10
	// An exchange does not keep a buffer that has grown beyond keptBuffer. Up to
	// keptLargeBuffer, a request's is kept for the next large request.
	newBuffer, keptBuffer, keptLargeBuffer = 4 << 10, 64 << 10, 2 << 20
)

// An Exchange is a client's request, and the means to answer it.
type Exchange struct {
	conn     net.Conn
	peer     address // the connection's other end, which may be a proxy
	hangUp   *hangUp
	draining *atomic.Bool
	in       *bufio.Reader
	request  fasthttp.Request

	unreadable  *problem // set if the header was not HTTP, or too long
	head        bool     // the method is HEAD
	last        bool     // the connection ends with this answer
	bodyUnread  bool
	answered    bool
	traceparent string // if set, it replaces the client's

	// Scratch space: the request and the response in package abi's format, and
	// the response in HTTP's.
	encoded, response, out []byte
}

var exchanges = sync.Pool{New: func() any {
	return &Exchange{in: bufio.NewReaderSize(nil, maxHeaderBytes), response: make([]byte, 0, newBuffer)}
}}

func newExchange(h *hangUp, peer address, draining *atomic.Bool) *Exchange {
	x := exchanges.Get().(*Exchange)
	x.conn, x.hangUp, x.peer, x.draining = h.conn, h, peer, draining
	x.in.Reset(x.conn)
	return x
}

func (x *Exchange) release() {
	x.request.ReleaseBody(keptBuffer)
	if buffer := x.encoded; cap(buffer) > keptBuffer {
		if x.encoded = nil; cap(buffer) <= keptLargeBuffer {
			largeBuffers.Put(&buffer)
		}
	}
	if cap(x.out) <= keptBuffer {
		exchanges.Put(x)
	}
}

// largeBuffers spares the heap the requests that an overloaded node refuses.
var largeBuffers sync.Pool // of *[]byte

func (x *Exchange) borrowLargeBuffer() {
	if cap(x.encoded) <= keptBuffer {
		if buffer, ok := largeBuffers.Get().(*[]byte); ok {
			x.encoded = *buffer
		}
	}
}

// readHeader begins the next request. One that cannot be read is still due an
// answer, unless the client has gone or stalled.
func (x *Exchange) readHeader() error {
	header := &x.request.Header
	x.request.Reset()
	err := header.Read(x.in)
	if err == nil && x.endsInDoubt() {
		err = errDoubtful
	}
	x.unreadable, x.answered = nil, false
	x.head, x.last = header.IsHead(), err != nil || header.ConnectionClose() || !header.IsHTTP11()
	x.bodyUnread = header.ContentLength() > 0 || x.chunked()
	if _, tooLong := errors.AsType[*fasthttp.ErrSmallBuffer](err); tooLong {
		x.unreadable = tooManyHeaders
	} else if err != nil {
		x.unreadable = malformed
	}
	return err
}

var errDoubtful = errors.New("the end of the request is in doubt")

// endsInDoubt catches what the parser lets by, though a proxy in front may see
// the request end elsewhere: a line that ends in a bare LF, and a transfer
// coding other than chunked.
func (x *Exchange) endsInDoubt() bool {
	const coding = "Transfer-Encoding:"
	for line := range bytes.Lines(x.request.Header.RawHeaders()) {
		if !bytes.HasSuffix(line, []byte("\r\n")) ||
			len(line) > len(coding) && bytes.EqualFold(line[:len(coding)], []byte(coding)) && !x.chunked() {
			return true
		}
	}
	return false
}

func (x *Exchange) chunked() bool { return x.request.Header.ContentLength() == -1 }

// moreArrived reports whether the client has sent on without waiting.
func (x *Exchange) moreArrived() bool { return x.in.Buffered() > 0 }

// Target returns the request's path and query as they were sent, and its host.
func (x *Exchange) Target() (uri, host string) {
	uri, host = string(x.request.Header.RequestURI()), string(x.request.Header.Host())
	if scheme, rest, ok := strings.Cut(uri, "://"); ok && !strings.HasPrefix(scheme, "/") {
		host, uri, _ = strings.Cut(rest, "/") // the form that proxies send
		uri = "/" + uri
	}
	return uri, host
}

// readBody returns a body that is valid until the next request.
func (x *Exchange) readBody(limit int64) ([]byte, *problem) {
	if !x.bodyUnread {
		return nil, nil
	}
	x.inviteBody()
	const parseForms = false
	err := x.request.ContinueReadBody(x.in, int(max(limit, 1)), parseForms) // 0 would mean no limit
	if trouble := x.endBody(err); trouble != nil {
		return nil, trouble
	}
	return x.request.Body(), nil
}

// readBodyInto reads a body of a known size, without a copy in the parser.
func (x *Exchange) readBodyInto(body []byte) *problem {
	x.inviteBody()
	_, err := io.ReadFull(x.in, body)
	return x.endBody(err)
}

func (x *Exchange) inviteBody() {
	if x.request.MayContinue() {
		x.conn.SetWriteDeadline(time.Now().Add(writeTimeout))
		io.WriteString(x.conn, "HTTP/1.1 100 Continue\r\n\r\n") // if this fails, so does the read
	}
}

func (x *Exchange) endBody(err error) *problem {
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return tooSlow
	case errors.Is(err, fasthttp.ErrBodyTooLarge):
		return tooLarge
	case err != nil:
		return malformed
	}
	x.bodyUnread = false
	return nil
}

// answer sends the response, with the platform's own fields after the others.
// Of those others it drops any that HTTP forbids, or that do not pass through.
func (x *Exchange) answer(r abi.Response, own ...abi.Field) {
	out := strconv.AppendInt(append(x.out[:0], "HTTP/1.1 "...), int64(r.Status), 10)
	out = append(append(append(out, ' '), http.StatusText(r.Status)...), "\r\n"...)
	typed := false
	for _, field := range r.Header {
		if httpguts.ValidHeaderFieldName(field.Name) && httpguts.ValidHeaderFieldValue(field.Value) &&
			passesThrough(field.Name) && !strings.EqualFold(field.Name, "Date") {
			out = appendField(out, field.Name, field.Value)
			typed = typed || strings.EqualFold(field.Name, "Content-Type") || strings.EqualFold(field.Name, "Content-Encoding") // encoded bytes say nothing of the type
		}
	}
	for _, field := range own {
		out = appendField(out, field.Name, field.Value)
	}
	now := time.Now()
	out = appendField(out, "Date", dateOf(now))
	if x.last = x.last || x.bodyUnread || x.draining.Load(); x.last {
		out = appendField(out, "Connection", "close")
	}
	hasBody := r.Status != http.StatusNoContent && r.Status != http.StatusNotModified
	if length, known := x.lengthOf(r); hasBody && known {
		out = appendField(out, "Content-Length", strconv.FormatUint(length, 10))
		if !typed && len(r.Body) > 0 {
			out = appendField(out, "Content-Type", http.DetectContentType(r.Body))
		}
	}
	if out = append(out, "\r\n"...); hasBody && !x.head {
		out = append(out, r.Body...)
	}
	x.conn.SetWriteDeadline(now.Add(writeTimeout))
	_, err := x.conn.Write(out)
	x.out, x.answered = out, err == nil
}

// lengthOf returns the length of the response's body. Servers leave the body out
// of an answer to HEAD, which must not be taken for an empty one.
func (x *Exchange) lengthOf(r abi.Response) (length uint64, known bool) {
	if !x.head {
		return uint64(len(r.Body)), true
	}
	for _, field := range r.Header {
		if strings.EqualFold(field.Name, "Content-Length") {
			if length, err := strconv.ParseUint(field.Value, 10, 63); err == nil {
				return length, true
			}
		}
	}
	return uint64(len(r.Body)), len(r.Body) > 0
}

func appendField(dst []byte, name, value string) []byte {
	return append(append(append(append(dst, name...), ": "...), value...), "\r\n"...)
}

type date struct {
	second int64
	text   string
}

var lastDate atomic.Pointer[date]

func dateOf(now time.Time) string {
	d := lastDate.Load()
	if d == nil || d.second != now.Unix() {
		d = &date{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(d)
	}
	return d.text
}
