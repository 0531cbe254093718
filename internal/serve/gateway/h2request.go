package gateway

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/exchange"
)

// abandonTime is how long a cancelled request keeps its place on the connection. It bounds how fast a client can pile such requests up.
const abandonTime = 100 * time.Millisecond

// An h2Request is one request on an h2Conn.
type h2Request struct {
	h2Stream
	conn    *h2Conn
	account account
	hangUp  hangUp
	gone    atomic.Bool // from its place on the connection

	method, path, authority string
	fields                  []hpack.HeaderField // the others
	length                  int64               // as stated, or exchange.UnknownLength
	goesOn                  bool                // after its head
	truncated, faulty       bool                // its header was too long to read; it states no one length, or speaks of the connection
	announced               []string            // the names of its trailer
	// ofHog says that it is refused, with no body that the client could hold up. One write can open hundreds
	// of requests, so a hog must stop short of the budget's end, and cannot be left to be shed.
	ofHog bool
}

// beginRequest takes a new stream's head.
func (h *h2Conn) beginRequest(head *http2.MetaHeadersFrame) error {
	r := &h2Request{
		conn: h, method: head.PseudoValue("method"), path: head.PseudoValue("path"), authority: head.PseudoValue("authority"),
		fields: head.RegularFields(), goesOn: !head.StreamEnded(), truncated: head.Truncated,
	}
	scheme := head.PseudoValue("scheme")
	whole := r.method != "" && r.path != "" && (scheme == "https" || scheme == "http")
	if r.method == http.MethodConnect {
		whole = r.authority != "" && r.path == "" && scheme == ""
	}
	if !whole || head.PseudoValue("protocol") != "" {
		return faultIn(head.StreamID)
	}
	if h.wire.isFull() {
		return http2.StreamError{StreamID: head.StreamID, Code: http2.ErrCodeRefusedStream}
	}
	taken, first := h.requestBegan(head.StreamID)
	if !taken {
		return nil // the client has been told so
	}
	r.noteFraming()
	r.hangUp.ctx, r.hangUp.cancel = context.WithCancel(context.Background())
	r.id, r.left, r.received, r.failed, r.account.hadOwnAnswer = head.StreamID, r.length, !r.goesOn, r.abandon, !first
	h.wire.open(&r.h2Stream)
	h.client.server.crew.start(r.serve)
	return nil
}

// noteFraming reads the fields that say where the request ends, and finds those that HTTP/2 forbids.
func (r *h2Request) noteFraming() {
	r.length = exchange.UnknownLength
	for _, field := range r.fields {
		switch field.Name {
		case "content-length":
			length, err := strconv.ParseUint(field.Value, 10, 63)
			if err != nil || r.length != exchange.UnknownLength && r.length != int64(length) || !r.goesOn && length > 0 {
				r.faulty = true
			} else {
				r.length = int64(length)
			}
		case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
			r.faulty = true
		case "te":
			r.faulty = r.faulty || field.Value != "" && !strings.EqualFold(field.Value, "trailers")
		}
	}
	if !r.goesOn {
		r.length = 0
	}
}

// abandon cancels the request. Its function may work on, but must not keep the client's other requests out for long.
func (r *h2Request) abandon() {
	r.hangUp.cancel()
	time.AfterFunc(abandonTime, r.leave)
}

func (r *h2Request) leave() {
	if !r.gone.Swap(true) {
		r.conn.requestEnded()
	}
}

// serve makes an Exchange of the request.
func (r *h2Request) serve() {
	defer r.leave()
	defer r.Close()
	defer r.hangUp.cancel()
	c := r.conn.client
	budget := c.server.budget
	// Nothing may wait between this look at the budget and the charge.
	r.ofHog = budget.nearlyFull() && budget.isOverShare(c.owner, 0)
	if r.ofHog && budget.strained() && budget.isHog(c.owner, 0) { // as a new connection of its would be
		c.conn.Close()
		return
	}
	own, a := c.connection, &r.account
	a.stream, a.ready, a.fixed, a.owner = &r.h2Stream, r.mayBeReady, connectionBytes, c.owner
	defer budget.close(budget.enter(a, leastExchangeBytes))
	own.account, own.conn, own.hangUp, own.h2 = a, a, &r.hangUp, r

	x := newExchange(own)
	defer x.release()
	x.takeHeader()
	c.server.handler(x)
	if x.last || a.wasShed() {
		r.conn.goAway()
	}
	if x.answered && !r.sent { // which only this goroutine sets
		a.awaitClient(writeTimeout)
		_ = x.endInHTTP2() // otherwise it is reset
	}
}

// mayBeReady is a request's account's ready. Bytes in the socket may be that request's, and a client
// that is no hog has the benefit of the doubt. A write needs room in the socket, and leave from flow control.
func (r *h2Request) mayBeReady(event int16) bool {
	c := r.conn.client
	toRead, toWrite := r.waits()
	if event == unix.POLLOUT {
		return !toWrite && c.account.ready(event)
	}
	return event == unix.POLLIN && !c.server.budget.isHog(c.owner, 0) && (!toRead || c.account.ready(event))
}

// takeHeader is readHeader, for a request in HTTP/2.
func (x *Exchange) takeHeader() {
	r, header := x.h2, &x.request.Header
	x.account.awaitClient(readTimeout)
	x.request.Reset()
	header.DisableSpecialHeader()
	header.SetMethod(r.method)
	r.joinCookies()
	size, text := len(r.path), len(r.path)+len(r.authority)
	for _, field := range r.fields {
		if text += int(field.Size()); text <= maxHeaderBytes || field.Name == "content-type" {
			header.Add(field.Name, field.Value)
			r.noteField(field)
		}
		size += 2*(len(field.Name)+len(field.Value)) + parsedFieldBytes
	}
	slices.Sort(r.announced)
	r.announced = slices.Compact(r.announced)
	x.parsed = max(x.parsed, size+parsedFieldBytes*len(r.announced))
	if x.length = r.length; len(r.announced) > 0 && x.length != 0 {
		x.length = exchange.UnknownLength
	}
	x.unreadable, x.answering, x.answered, x.last = nil, false, false, false
	x.head, x.bodyUnread = r.method == http.MethodHead, r.goesOn
	var err error
	x.uri, x.host, err = parseTarget(r.path, r.authority)
	switch {
	case r.ofHog:
		x.unreadable = overShare
	case len(r.path) > maxHeaderBytes:
		x.unreadable = targetTooLong
	case text > maxHeaderBytes || r.truncated:
		x.unreadable = tooManyHeaders
	case strings.EqualFold(r.method, http.MethodConnect):
		x.unreadable = noTunnel
	case err != nil || r.faulty || !httpguts.ValidHeaderFieldName(r.method) || strings.ContainsAny(x.uri, " \t"): // in HTTP/1 they would say more
		x.unreadable = malformed
	case x.unnamed && !isHealthCheck(x.uri):
		x.unreadable = noProxyHeader
	case !x.hold(0) && x.parsed > smallRequest:
		x.unreadable = x.refusal()
	}
}

// joinCookies makes one field of them, as HTTP/1 has (RFC 9113, section 8.2.3).
func (r *h2Request) joinCookies() {
	crumbs := make([]string, 0, 16)
	r.fields = slices.DeleteFunc(r.fields, func(field hpack.HeaderField) bool {
		if field.Name == "cookie" {
			crumbs = append(crumbs, field.Value)
		}
		return field.Name == "cookie"
	})
	if len(crumbs) > 0 {
		r.fields = append(r.fields, hpack.HeaderField{Name: "cookie", Value: strings.Join(crumbs, "; ")})
	}
}

func (r *h2Request) noteField(field hpack.HeaderField) {
	switch {
	case field.Name == "host" && r.authority == "":
		r.authority = field.Value
	case field.Name == "trailer":
		for name := range strings.SplitSeq(field.Value, ",") {
			name = http.CanonicalHeaderKey(strings.TrimSpace(name))
			if name != "Transfer-Encoding" && name != "Trailer" && name != "Content-Length" {
				r.announced = append(r.announced, name)
			}
		}
	}
}

// eachField lends the request's fields, with their names as HTTP/1 usually spells them.
func (r *h2Request) eachField(do func(name, value []byte)) {
	text := make([]byte, 0, 128)
	for _, field := range r.fields {
		if !isExpectation(field) {
			text = append(fasthttp.AppendNormalizedHeaderKey(text[:0], field.Name), field.Value...)
			do(text[:len(field.Name)], text[len(field.Name):])
		}
	}
}

// isExpectation reports whether the client waits for an invitation to send its body, which the gateway gives.
func isExpectation(field hpack.HeaderField) bool {
	return field.Name == "expect" && strings.EqualFold(field.Value, "100-continue")
}
