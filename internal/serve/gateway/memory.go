package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/sys/panics"
)

// A memoryCall is a calls.Direct at the gateway. It is its exchange's stream, from which only the
// request's body is read and to which only the answer's is written. Neither ever waits.
type memoryCall struct {
	*calls.Direct
	from    calls.Conn
	account account
	hangUp  hangUp
	unread  bytes.Reader

	answer  abi.Response
	refusal error // of Take
}

func (m *memoryCall) Read(p []byte) (int, error)     { return m.unread.Read(p) }
func (*memoryCall) Await() error                     { return nil }
func (*memoryCall) Close() error                     { return nil }
func (*memoryCall) CloseWrite() error                { return nil }
func (*memoryCall) SetDeadline(time.Time) error      { return nil }
func (*memoryCall) SetReadDeadline(time.Time) error  { return nil }
func (*memoryCall) SetWriteDeadline(time.Time) error { return nil }
func (*memoryCall) LocalAddr() net.Addr              { return &net.UnixAddr{} }
func (*memoryCall) RemoteAddr() net.Addr             { return &net.UnixAddr{} }

func (m *memoryCall) Write(p []byte) (int, error) {
	if m.refusal = m.Take(len(p)); m.refusal != nil {
		return 0, m.refusal
	}
	m.answer.Body = append(m.answer.Body, p...)
	return len(p), nil
}

// usualFields is room for those of most answers.
const usualFields = 8

func (m *memoryCall) addField(name, value string) {
	m.answer.Header = append(m.answer.Header, abi.Field{Name: http.CanonicalHeaderKey(name), Value: strings.Trim(value, " \t")})
}

func alwaysReady(int16) bool { return true }

var errCallFailed = errors.New("the node failed on the call")

func (s *Server) serveDirect(ctx context.Context, call *calls.Direct) (answer abi.Response, err error) {
	defer func() {
		if bug := recover(); bug != nil {
			panics.Report(s.log, "a function's call", bug)
			answer, err = abi.Response{}, errCallFailed
		}
	}()
	m := &memoryCall{Direct: call, from: calls.Conn{Caller: call.Caller, Callee: call.Callee}}
	m.unread.Reset(call.Body)
	m.hangUp.ctx, m.hangUp.cancel = context.WithCancel(ctx)
	defer m.hangUp.cancel()
	a := &m.account
	a.stream, a.ready, a.fixed = m, alwaysReady, connectionBytes
	defer s.budget.close(s.budget.enter(a, leastExchangeBytes))

	x := newExchange(connection{conn: a, account: a, from: &m.from, memory: m, hangUp: &m.hangUp, draining: &s.draining, finishing: &s.finishing})
	defer x.release()
	x.takeCall()
	if s.handler(x); !x.answered {
		return abi.Response{}, cmp.Or(m.refusal, io.ErrUnexpectedEOF)
	}
	return m.answer, nil
}

// takeCall is readHeader, for a call in memory.
func (x *Exchange) takeCall() {
	m, header := x.memory, &x.request.Header
	x.request.Reset()
	header.DisableSpecialHeader()
	header.SetMethod(m.Method)
	text, fields := len(m.URI)+len(m.Host), 0
	for name, values := range m.Header {
		for _, value := range values {
			if text += len(name) + len(value) + len(": \r\n"); text <= maxHeaderBytes {
				header.Add(name, value)
				fields++
			}
		}
	}
	x.parsed = max(x.parsed, 2*min(text, maxHeaderBytes)+parsedFieldBytes*fields)
	x.length, x.head, x.bodyUnread = int64(len(m.Body)), m.Method == http.MethodHead, len(m.Body) > 0
	x.unreadable, x.answering, x.answered, x.last = nil, false, false, false
	var err error
	x.uri, x.host, err = parseTarget(m.URI, m.Host)
	switch {
	case len(m.URI) > maxHeaderBytes:
		x.unreadable = targetTooLong
	case text > maxHeaderBytes:
		x.unreadable = tooManyHeaders
	case strings.EqualFold(m.Method, http.MethodConnect):
		x.unreadable = noTunnel
	case err != nil || strings.ContainsAny(x.uri, " \t"):
		x.unreadable = malformed
	case !x.hold(0) && x.parsed > smallRequest:
		x.unreadable = x.refusal()
	}
}

// eachField is as h2Request's.
func (m *memoryCall) eachField(do func(name, value []byte)) {
	text := make([]byte, 0, 128)
	for name, values := range m.Header {
		for _, value := range values {
			text = append(fasthttp.AppendNormalizedHeaderKey(text[:0], name), value...)
			do(text[:len(name)], text[len(name):])
		}
	}
}
