package process

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime"
)

const (
	// maxIdle is below the time after which common servers close a connection,
	// so that none does so just as a request is sent.
	maxIdle        = time.Second
	maxHeaderBytes = 64 << 10
	// smallBody fits in a socket's buffers, so writing it does not wait for the server.
	smallBody = 32 << 10
)

// hopByHop are the header fields that speak of one connection, not of the message.
var hopByHop = []string{"Connection", "Content-Length", "Expect", "Keep-Alive", "Proxy-Connection", "Te", "Trailer", "Transfer-Encoding", "Upgrade"}

// parsersRefusals are what a server says of a request that it could not read. Some
// then close the connection without notice, and the next request would be lost on it.
var parsersRefusals = []int{
	http.StatusBadRequest, http.StatusRequestTimeout, http.StatusRequestEntityTooLarge, http.StatusRequestURITooLong,
	http.StatusRequestHeaderFieldsTooLarge, http.StatusNotImplemented, http.StatusHTTPVersionNotSupported,
}

// A client speaks HTTP/1.1 to one server. Unlike package http's, it never sends
// a request twice, and it knows whether one was sent at all.
type client struct {
	dial         func(deadline time.Time) (net.Conn, error)
	maxBodyBytes int64

	mu     sync.Mutex // guards the rest
	idle   []*connection
	hungUp bool
}

type connection struct {
	net.Conn
	limit    io.LimitedReader
	reader   *bufio.Reader
	buffer   bytes.Buffer
	lastUsed time.Time
}

// unanswered is why a request that was sent got no response that can be passed on.
// It does not tell whether the server lives.
type unanswered struct{ error }

// An ending is how a response ended, and what is left of its connection.
type ending int

const (
	reusable ending = iota
	spent
	// cutOff is a body of no stated length, which the connection's end ended. The
	// death of the server ends one in just the same way.
	cutOff
)

// do takes and returns messages in package abi's format. Its error is unanswered, or
// one of package runtime's.
func (c *client) do(dst, request []byte, deadline time.Time) ([]byte, ending, error) {
	asked, err := abi.ParseRequest(request)
	if err != nil || !fitsOnLines(asked) {
		return abi.AppendResponse(dst, http.StatusBadRequest, nil, []byte("the request cannot be written as HTTP/1.1\n")), spent, nil
	}
	conn, err := c.connect(deadline)
	if err != nil {
		return nil, spent, fmt.Errorf("%w: %v", runtime.ErrNotStarted, err)
	}
	_ = conn.SetDeadline(deadline) // a closed connection fails the write too
	// A server may answer, and close, before it has read all of a body.
	var writeErr error
	var endWrite func() error
	if len(asked.Body) <= smallBody {
		_, writeErr = conn.Write(appendRequest(conn.buffer.AvailableBuffer(), asked))
	} else {
		endWrite = conn.writeMeanwhile(appendRequest(nil, asked))
	}
	dst, end, err := conn.readResponse(dst, asked.Method, c.maxBodyBytes)
	if endWrite != nil {
		writeErr = endWrite()
	}
	if err != nil || writeErr != nil || end != reusable || !c.keep(conn) {
		conn.Close()
	}
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, spent, runtime.ErrTimeout
	case err != nil:
		return nil, spent, unanswered{err}
	}
	return dst, end, nil
}

// writeMeanwhile lets the caller read, since a server that answers as it reads would
// otherwise stop both. end gives up on whatever is not written by then.
func (conn *connection) writeMeanwhile(request []byte) (end func() error) {
	written := make(chan error)
	go func() {
		_, err := conn.Write(request)
		written <- err
	}()
	return func() error {
		_ = conn.SetWriteDeadline(time.Now()) // on a closed connection the write has failed already
		return <-written
	}
}

func fitsOnLines(r abi.Request) bool {
	return !strings.ContainsAny(r.Method, " \r\n") && !strings.ContainsAny(r.URI, " \r\n") && !strings.ContainsAny(r.Host, "\r\n") &&
		!slices.ContainsFunc(r.Header, func(f abi.Field) bool {
			return strings.ContainsAny(f.Name, ": \t\r\n") || strings.ContainsAny(f.Value, "\r\n")
		})
}

func appendRequest(dst []byte, r abi.Request) []byte {
	dst = fmt.Appendf(dst, "%s %s HTTP/1.1\r\nHost: %s\r\n", r.Method, r.URI, cmp.Or(r.Host, "function"))
	for _, f := range r.Header {
		if name := http.CanonicalHeaderKey(f.Name); name != "Host" && !slices.Contains(hopByHop, name) {
			dst = append(append(append(append(dst, f.Name...), ": "...), f.Value...), "\r\n"...)
		}
	}
	if len(r.Body) > 0 || r.Method != http.MethodGet && r.Method != http.MethodHead {
		dst = append(strconv.AppendInt(append(dst, "Content-Length: "...), int64(len(r.Body)), 10), "\r\n"...)
	}
	return append(append(dst, "\r\n"...), r.Body...)
}

func (conn *connection) readResponse(dst []byte, method string, maxBodyBytes int64) (_ []byte, end ending, err error) {
	conn.limit.N = maxHeaderBytes
	var response *http.Response
	for response == nil || response.StatusCode < http.StatusOK {
		if response, err = http.ReadResponse(conn.reader, &http.Request{Method: method}); err != nil {
			return nil, spent, fmt.Errorf("reading its response: %w", err)
		}
	}
	fields := 0
	for _, values := range response.Header {
		fields += len(values)
	}
	if response.StatusCode > 599 || fields > abi.MaxFields {
		return nil, spent, fmt.Errorf("a response with status %d and %d header fields cannot be passed on", response.StatusCode, fields)
	}
	conn.limit.N = math.MaxInt64
	defer conn.buffer.Reset()
	if _, err := conn.buffer.ReadFrom(io.LimitReader(response.Body, maxBodyBytes+1)); err != nil {
		return nil, spent, fmt.Errorf("reading its response: %w", err)
	}
	if int64(conn.buffer.Len()) > maxBodyBytes {
		return nil, spent, fmt.Errorf("the response's body is over %d bytes; raise max_body_kb in the manifest", maxBodyBytes)
	}
	for _, name := range hopByHop {
		delete(response.Header, name)
	}
	switch {
	case response.Body != http.NoBody && response.ContentLength < 0 && len(response.TransferEncoding) == 0:
		end = cutOff
	case response.Close || conn.reader.Buffered() > 0 || slices.Contains(parsersRefusals, response.StatusCode):
		end = spent
	}
	return abi.AppendResponse(dst, response.StatusCode, response.Header, conn.buffer.Bytes()), end, nil
}

func (c *client) connect(deadline time.Time) (*connection, error) {
	for conn := c.take(); conn != nil; conn = c.take() {
		if time.Since(conn.lastUsed) < maxIdle && conn.silent() {
			return conn, nil
		}
		conn.Close()
	}
	raw, err := c.dial(deadline)
	if err != nil {
		return nil, err
	}
	conn := &connection{Conn: raw, limit: io.LimitedReader{R: raw}}
	conn.reader = bufio.NewReader(&conn.limit)
	return conn, nil
}

// silent reports whether the server has neither closed the connection nor said
// anything unasked.
func (conn *connection) silent() (yes bool) {
	raw, err := conn.Conn.(syscall.Conn).SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) {
		_, err := unix.Read(int(fd), make([]byte, 1))
		yes = err == unix.EAGAIN
	}) == nil && yes
}

func (c *client) take() (conn *connection) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := len(c.idle) - 1; last >= 0 {
		conn, c.idle = c.idle[last], c.idle[:last]
	}
	return conn
}

// keep holds no more connections than there have been requests at once.
func (c *client) keep(conn *connection) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.hungUp {
		conn.lastUsed, c.idle = time.Now(), append(c.idle, conn)
	}
	return !c.hungUp
}

// hangUp closes the idle connections, and keeps none from then on.
func (c *client) hangUp() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.idle {
		conn.Close()
	}
	c.idle, c.hungUp = nil, true
}
