package gateway

import (
	"context"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/sys/panics"
)

// resetTime is how long the reset of a stream may wait for the socket, before all of the connection is closed.
const resetTime = 2 * time.Second

// abandonTime is how long a cancelled request keeps its place on the connection. It bounds how fast a client can pile such requests up.
const abandonTime = 100 * time.Millisecond

// ServeHTTP makes an Exchange of a request, to which the stream is what a socket is to one in HTTP/1.
//
// net/http runs only h2Streams handlers for a connection, so this one does not wait for a cancelled request that its
// function is still working on. After an abort net/http neither reads nor reuses w, whose writes then fail.
func (h *h2Conn) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	first := h.requestBegan()
	defer h.requestEnded()
	done, answered := make(chan bool, 1), false
	go func() { done <- h.serve(w, r, first) }()
	select {
	case answered = <-done:
	case <-r.Context().Done():
		select {
		case answered = <-done:
		case <-time.After(abandonTime):
		}
	}
	if !answered {
		panic(http.ErrAbortHandler)
	}
}

func (h *h2Conn) serve(w http.ResponseWriter, r *http.Request, first bool) (answered bool) {
	c := h.client
	defer func() {
		if bug := recover(); bug != nil {
			panics.Report(c.server.log, "a client's request", bug)
		}
	}()
	s := newH2Request(h, w, r)
	budget := c.server.budget
	// Nothing may wait between this look at the budget and the charge.
	s.ofHog = budget.nearlyFull() && budget.isOverShare(c.owner, 0)
	if s.ofHog && budget.strained() && budget.isHog(c.owner, 0) { // as a new connection of its would be
		h.Close()
		return false
	}
	own := c.connection
	own.account = budget.enter(&account{stream: s, ready: s.mayBeReady, fixed: connectionBytes, owner: c.owner}, leastExchangeBytes)
	defer budget.close(own.account)
	own.account.hadOwnAnswer = !first
	own.conn, own.hangUp, own.h2 = own.account, &hangUp{}, s
	own.hangUp.ctx, own.hangUp.cancel = context.WithCancel(r.Context())
	defer own.hangUp.cancel()

	x := newExchange(own)
	defer x.release()
	x.takeHeader(r)
	c.server.handler(x)
	if x.last || x.account.wasShed() {
		h.goAway()
	}
	return x.answered
}

// mayBeReady is a request's account's ready. Bytes in the socket may be that request's, and a client
// that is no hog has the benefit of the doubt. A write needs room in the socket, and leave from flow control.
func (s *h2Request) mayBeReady(event int16) bool {
	c := s.conn.client
	if event == unix.POLLOUT {
		return s.conn.rewritten.windows.allow(s.written.Load()) && c.account.ready(event)
	}
	return event == unix.POLLIN && !c.server.budget.isHog(c.owner, 0) && c.account.ready(event)
}

// takeHeader is readHeader, for a request that net/http has read.
func (x *Exchange) takeHeader(r *http.Request) {
	x.account.awaitClient(readTimeout)
	x.request.Reset()
	target := strings.TrimPrefix(r.RequestURI, pathWrapper)
	header, size, text := &x.request.Header, len(target), len(target)+len(r.Host)
	header.DisableSpecialHeader()
	header.SetMethod(r.Method)
	for name, values := range r.Header {
		for _, value := range values {
			if text += int(hpack.HeaderField{Name: name, Value: value}.Size()); text <= maxHeaderBytes || name == "Content-Type" {
				header.Add(name, value)
			}
			size += 2*(len(name)+len(value)) + parsedFieldBytes
		}
	}
	x.parsed = max(x.parsed, size)
	x.length = r.ContentLength
	if len(x.h2.announced) > 0 && x.length != 0 {
		x.length = exchange.UnknownLength
	}
	x.unreadable, x.answering, x.answered, x.last = nil, false, false, false
	x.head, x.bodyUnread = r.Method == http.MethodHead, x.h2.goesOn
	var err error
	x.uri, x.host, err = parseTarget(target, r.Host)
	switch {
	case x.h2.ofHog:
		x.unreadable = overShare
	case len(target) > maxHeaderBytes:
		x.unreadable = targetTooLong
	case text > maxHeaderBytes:
		x.unreadable = tooManyHeaders
	case strings.EqualFold(r.Method, http.MethodConnect):
		x.unreadable = noTunnel
	case err != nil || !httpguts.ValidHeaderFieldName(r.Method) || strings.Contains(x.uri, " "): // in HTTP/1 they would say more
		x.unreadable = malformed
	case x.unnamed && !isHealthCheck(x.uri):
		x.unreadable = noProxyHeader
	case !x.hold(0) && x.parsed > smallRequest:
		x.unreadable = x.refusal()
	}
}

// writeInHTTP2 sends a whole answer.
func (x *Exchange) writeInHTTP2(body []byte, trailer []abi.Field) error {
	s := x.h2
	dropped := s.dropLongBody()
	s.conn.out.holders.Add(1)
	stop := x.account.waitBehind(s.conn.unread.patience)
	err := x.write(body)
	stop()
	s.conn.out.holders.Add(-1)
	s.setTrailer(trailer)
	if err != nil || !x.bodyUnread || s.ofHog || x.grpcType() != "" {
		return err
	}
	// net/http resets a stream whose request has not ended, and curl 7 then drops an answer that it has not read yet.
	_, err = s.Write(nil)
	if dropped {
		x.account.pause(lingerTime)
	} else {
		x.account.awaitClient(lingerTime)
		_, _ = io.Copy(io.Discard, x.conn)
	}
	return err
}

// dropLongBody reports whether the request's body may be too long to leave uncounted. If so, net/http keeps no more of it.
func (s *h2Request) dropLongBody() bool {
	long := s.r.ContentLength == exchange.UnknownLength || s.r.ContentLength > requestBytes
	if long {
		s.Close()
	}
	return long
}

// An h2Request is one stream of an h2Conn.
type h2Request struct {
	net.Conn         // for its addresses
	conn             *h2Conn
	w                http.ResponseWriter
	r                *http.Request
	reading, writing deadline
	written          atomic.Int64 // bytes of its answer, with those of a write under way
	goesOn           bool         // after its head
	upload           *h2Upload    // nil unless it goes on
	announced        []string     // the names of its trailer
	// ofHog says that it is refused, with no body that the client could hold up. One write can open hundreds
	// of requests, so a hog must stop short of the budget's end, and cannot be left to be shed.
	ofHog bool
}

func newH2Request(h *h2Conn, w http.ResponseWriter, r *http.Request) *h2Request {
	s := &h2Request{Conn: h, conn: h, w: w, r: r}
	if stream, err := strconv.ParseUint(r.Header.Get(uploadField), 10, 32); err == nil {
		delete(r.Header, uploadField)
		if s.goesOn, s.upload = true, h.rewritten.uploads.find(uint32(stream)); s.upload == nil {
			s.Close() // it has been reset, and must not pass for whole without its trailer
		}
	}
	s.announced = slices.Sorted(maps.Keys(r.Trailer))
	control, past := http.NewResponseController(w), time.Unix(1, 0)
	// HTTP/2 supports both deadlines, so neither fails.
	s.reading.interrupt = func() { _ = control.SetReadDeadline(past) }
	s.writing.interrupt = func() {
		_ = control.SetWriteDeadline(past)
		time.AfterFunc(resetTime, func() {
			if s.writing.isWaiting() {
				h.Close()
			}
		})
	}
	return s
}

func (s *h2Request) Read(p []byte) (int, error) {
	if err := s.reading.begin(); err != nil {
		return 0, err
	}
	defer s.reading.end()
	return s.r.Body.Read(p)
}

// Write leaves nothing for net/http to send later, when no account or deadline would cover it.
func (s *h2Request) Write(p []byte) (n int, err error) {
	if err := s.writing.begin(); err != nil {
		return 0, err
	}
	defer s.writing.end()
	s.written.Add(int64(len(p)))
	if len(p) > 0 { // even an empty write fails after a status that allows no body
		n, err = s.w.Write(p)
	}
	if err == nil {
		err = http.NewResponseController(s.w).Flush()
	}
	return n, err
}

func (s *h2Request) eachField(do func(name, value []byte)) {
	for name, values := range s.r.Header {
		for _, value := range values {
			do([]byte(name), []byte(value))
		}
	}
}

func (s *h2Request) writeHeader(status int) {
	// Otherwise net/http would guess a type, and state a length of 0, after which HAProxy passes on no trailer.
	for _, name := range []string{"Content-Type", "Content-Length"} {
		if header := s.w.Header(); header[name] == nil {
			header[name] = nil
		}
	}
	s.w.WriteHeader(status)
}

func (s *h2Request) setTrailer(trailer []abi.Field) {
	for _, field := range trailer {
		if mayTrail(field) {
			s.w.Header().Add(http.TrailerPrefix+http.CanonicalHeaderKey(field.Name), field.Value)
		}
	}
}

func (s *h2Request) trailer() []abi.Field {
	if s.upload == nil || s.upload.trailer.Load() == nil {
		return nil
	}
	return *s.upload.trailer.Load()
}

func (s *h2Request) Await() error      { return nil }
func (s *h2Request) CloseWrite() error { return nil }
func (s *h2Request) Close() error      { return s.r.Body.Close() }

func (s *h2Request) SetReadDeadline(t time.Time) error {
	s.reading.set(t)
	return nil
}

func (s *h2Request) SetWriteDeadline(t time.Time) error {
	s.writing.set(t)
	return nil
}

func (s *h2Request) SetDeadline(t time.Time) error {
	s.reading.set(t)
	s.writing.set(t)
	return nil
}

// A deadline acts as a socket's does: only on a call that waits. Those of net/http end the stream whenever they pass.
type deadline struct {
	interrupt func()

	mu      sync.Mutex
	at      time.Time
	waiting bool
	timer   *time.Timer
}

func (d *deadline) set(at time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.at = at
	d.schedule()
}

func (d *deadline) begin() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.passed() {
		return os.ErrDeadlineExceeded
	}
	d.waiting = true
	d.schedule()
	return nil
}

func (d *deadline) end() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiting = false
	d.schedule()
}

func (d *deadline) isWaiting() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.waiting
}

func (d *deadline) passed() bool { return !d.at.IsZero() && time.Until(d.at) <= 0 }

func (d *deadline) schedule() {
	switch due := d.waiting && !d.at.IsZero(); {
	case due && d.timer == nil:
		d.timer = time.AfterFunc(time.Until(d.at), d.fire)
	case due:
		d.timer.Reset(time.Until(d.at))
	case d.timer != nil:
		d.timer.Stop()
	}
}

func (d *deadline) fire() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.waiting && d.passed() {
		d.interrupt()
	}
}
