package gateway

import (
	"bufio"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/net/http/httpguts"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/sys/hop"
)

const (
	// An exchange's buffers begin at newBuffer, and are not kept beyond keptBuffer.
	newBuffer, keptBuffer = 4 << 10, 16 << 10
)

// A connection is what an exchange needs to know of the one that it is on.
type connection struct {
	conn     stream      // the account, or TLS over it
	peer     address     // the other end, which may be a proxy
	https    bool        // the client speaks TLS
	unnamed  bool        // a proxy has left out the PROXY header that it owes
	from     *calls.Conn // nil unless it carries an instance's calls
	hangUp   *hangUp
	account  *account
	owner    *share // of the account, between requests; nil for a trusted proxy
	draining *atomic.Bool
}

// An Exchange is a client's request, and the means to answer it.
type Exchange struct {
	connection
	in      *bufio.Reader // short, or after a long header a larger one that reads from it
	short   *bufio.Reader
	request fasthttp.Request
	parsed  int // the most bytes that request has held

	uri, host   string   // empty if the request is unreadable
	unreadable  *problem // set if the header was not HTTP, or too long
	head        bool     // the method is HEAD
	last        bool     // the connection ends with this answer
	bodyUnread  bool
	answering   bool // some of the answer may have been sent
	answered    bool
	traceparent string      // if set, it replaces the client's
	call        *calls.Call // nil for a client's request

	// Scratch space: the request and the response in package abi's format, and
	// the response in HTTP's.
	encoded, response, out []byte
}

var exchanges = sync.Pool{New: func() any {
	return &Exchange{short: bufio.NewReaderSize(nil, newBuffer), response: make([]byte, 0, newBuffer)}
}}

func newExchange(c connection) *Exchange {
	x := exchanges.Get().(*Exchange)
	x.connection, x.in = c, x.short
	x.in.Reset(c.conn)
	x.hold(0)
	return x
}

// hold charges the connection for the exchange and that many bytes more, and
// reports whether the request may go on.
func (x *Exchange) hold(more int) bool {
	return x.account.hold(int64(requestBytes + x.in.Size() + x.parsed + cap(x.encoded) + cap(x.response) + cap(x.out) + more))
}

// refusal is the answer to a request that hold did not let go on.
func (x *Exchange) refusal() *problem {
	if x.account.wasShed() {
		return tooSlow
	}
	return overloaded
}

// trim lets go of what one large request or answer has made grow.
func (x *Exchange) trim() {
	x.uri, x.host = "", ""
	if cap(x.encoded) > keptBuffer {
		x.dropEncoded()
	}
	if cap(x.out) > keptBuffer {
		x.out = nil
	}
	if x.parsed > keptBuffer {
		x.request, x.parsed = fasthttp.Request{}, 0
	}
	x.hold(0)
}

func (x *Exchange) release() {
	x.trim()
	x.account.hold(0)
	if x.in != x.short {
		x.in.Reset(nil)
		longReaders.Put(x.in)
	}
	x.short.Reset(nil)
	x.connection, x.in = connection{}, nil
	exchanges.Put(x)
}

func (x *Exchange) chunked() bool { return x.request.Header.ContentLength() == -1 }

// moreArrived reports whether the client has sent on without waiting.
func (x *Exchange) moreArrived() bool { return x.in.Buffered()+x.short.Buffered() > 0 }

// Target returns the request's path and query as they were sent, and its host.
func (x *Exchange) Target() (uri, host string) { return x.uri, x.host }

// answer sends the response, with the platform's own fields after the others.
// Of those others it drops any that HTTP forbids, or that do not pass through.
func (x *Exchange) answer(r abi.Response, own ...abi.Field) {
	out := strconv.AppendInt(append(x.out[:0], "HTTP/1.1 "...), int64(r.Status), 10)
	out = append(append(append(out, ' '), http.StatusText(r.Status)...), "\r\n"...)
	typed, dated := false, false
	var named hop.Named
	for _, field := range r.Header {
		named.Note(field.Name, field.Value)
	}
	for _, field := range r.Header {
		value, valid := oneLine(field.Value)
		if !valid || !httpguts.ValidHeaderFieldName(field.Name) || !passesThrough(field.Name) || named.Has(field.Name) {
			continue
		}
		isType := strings.EqualFold(field.Name, "Content-Type")
		if !isType || value != "" { // an empty type only says not to guess one
			out = appendField(out, field.Name, value)
		}
		dated = dated || strings.EqualFold(field.Name, "Date")
		typed = typed || isType || strings.EqualFold(field.Name, "Content-Encoding") // encoded bytes say nothing of the type
	}
	for _, field := range own {
		out = appendField(out, field.Name, field.Value)
	}
	if !dated {
		out = appendField(out, "Date", dateOf(time.Now()))
	}
	if x.last = x.last || x.bodyUnread || x.draining.Load() || x.account.wasShed(); x.last {
		out = appendField(out, "Connection", "close")
	}
	hasBody := r.Status != http.StatusNoContent && r.Status != http.StatusNotModified
	if length, known := x.lengthOf(r); hasBody && known {
		out = appendField(out, "Content-Length", strconv.FormatUint(length, 10))
		if !typed && len(r.Body) > 0 {
			out = appendField(out, "Content-Type", http.DetectContentType(r.Body))
		}
	}
	if !hasBody || x.head {
		r.Body = nil
	}
	x.answered = x.write(append(out, "\r\n"...), r.Body) == nil
}

// write sends a header and a body, of which it copies only what goes with the header.
func (x *Exchange) write(header, body []byte) error {
	first := min(len(body), keptBuffer/2)
	x.out = append(header, body[:first]...)
	x.account.awaitClient(writeTimeout)
	if len(body) > smallRequest {
		x.account.beginTransfer(readingCredit, readingCredit) // at first the kernel's buffers hide whether it reads
	}
	x.hold(cap(body))
	x.answering = true
	_, err := x.conn.Write(x.out)
	if err == nil && first < len(body) {
		_, err = x.conn.Write(body[first:])
	}
	return err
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

// oneLine turns the line breaks in a field's value into spaces, as net/http does.
func oneLine(value string) (_ string, valid bool) {
	if httpguts.ValidHeaderFieldValue(value) {
		return value, true
	}
	value = strings.ReplaceAll(strings.ReplaceAll(value, "\r", " "), "\n", " ")
	return value, httpguts.ValidHeaderFieldValue(value)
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
