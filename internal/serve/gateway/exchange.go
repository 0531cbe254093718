package gateway

import (
	"bufio"
	"sync"
	"sync/atomic"

	"github.com/valyala/fasthttp"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/sys/rawio"
)

const (
	// An exchange's buffers begin at newBuffer, and are not kept beyond keptBuffer.
	newBuffer, keptBuffer = 4 << 10, 16 << 10
	// leastExchangeBytes is what a new exchange holds.
	leastExchangeBytes = requestBytes + 2*newBuffer
)

// A connection is what an exchange needs to know of the one that it is on.
type connection struct {
	conn      stream      // the account, or TLS over it
	peer      address     // the other end, which may be a proxy
	https     bool        // the client speaks TLS
	viaProxy  bool        // the socket's other end is a trusted proxy
	unnamed   bool        // a proxy has left out the PROXY header that it owes
	from      *calls.Conn // nil unless it carries an instance's calls
	socket    rawio.Socket
	h2        *h2Request  // nil in HTTP/1; otherwise conn and account are this one request's
	memory    *memoryCall // nil unless it is a call with no socket; conn and account are then its own too
	hangUp    *hangUp
	account   *account
	owner     *share // of the account, between requests; nil for a trusted proxy
	draining  *atomic.Bool
	finishing *atomic.Int64 // its server's
}

// resetOnClose says whether the socket's close drops what is unsent, and tells the client of a failure.
func (c *connection) resetOnClose(reset bool) {
	var linger unix.Linger
	if reset {
		linger.Onoff = 1
	}
	if raw, err := c.socket.SyscallConn(); err == nil { // these fail only if it is closed
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &linger) })
	}
}

// An Exchange is a client's request, and the means to answer it.
type Exchange struct {
	connection
	in      *bufio.Reader // short, or after a long header a larger one that reads from it
	short   *bufio.Reader
	request fasthttp.Request
	parsed  int // the most bytes that request has held

	uri, host      string   // empty if the request is unreadable
	unreadable     *problem // set if the header was not HTTP, or too long
	head           bool     // the method is HEAD
	last           bool     // the connection ends with this answer
	length         int64    // of the request's body, or exchange.UnknownLength
	bodyUnread     bool
	answering      bool // some of the answer may have been sent
	answered       bool
	traceparent    string      // if set, it replaces the client's
	ownTraceparent bool        // see setTraceparent
	call           *calls.Call // nil for a client's request
	buyer          buyer

	cookies []string // for the answer; see setCookie
	passage passage
	trailer []abi.Field // of a body that was read whole
	upload  *upload     // nil unless the request goes on beyond encoded
	stream  *openStream // nil unless the exchange counts in room, and not in the budget
	room    *streamRoom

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
func (x *Exchange) hold(more int) bool { return x.account.hold(int64(x.bytes() + more)) }

func (x *Exchange) bytes() int {
	return requestBytes + x.in.Size() + x.parsed + cap(x.encoded) + cap(x.response) + cap(x.out)
}

// reserve is hold, for memory that has yet to be taken. A large request that cannot have it is
// not charged for asking, or a crowd of them would use up the overdraft while they wait to be refused.
func (x *Exchange) reserve(more int) bool {
	if x.bytes()+more > smallRequest && x.account.budget.staysStrained() {
		return false
	}
	return x.hold(more)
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
	x.uri, x.host, x.trailer, x.cookies = "", "", nil, x.cookies[:0]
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
	if x.upload != nil || x.stream != nil { // a panic has left them open, and no other request may inherit them
		return
	}
	if x.in != x.short {
		x.dropLongReader()
	}
	x.short.Reset(nil)
	x.connection, x.in = connection{}, nil
	exchanges.Put(x)
}

func (x *Exchange) inHTTP1() bool { return x.h2 == nil && x.memory == nil }

func (x *Exchange) chunked() bool { return x.inHTTP1() && x.length == exchange.UnknownLength }

// moreArrived reports whether the client has sent on without waiting.
func (x *Exchange) moreArrived() bool { return x.in.Buffered()+x.short.Buffered() > 0 }

// Target returns the request's path and query as they were sent, and its host.
func (x *Exchange) Target() (uri, host string) { return x.uri, x.host }
