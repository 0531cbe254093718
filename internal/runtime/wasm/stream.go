package wasm

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// A guest may send an answer in parts, each as a call: the head, and then pieces of the body. A call is answered when its
// part has been taken, which is all the back-pressure. What the guest then answers in the lane is the body's end, and the trailer.

var errNoReader = errors.New("the client has gone")

// deliver carries out a call whose payload is a ticket and a part.
func (l *line) deliver(ctx context.Context, payload []byte) error {
	if len(payload) <= wire.NumberBytes {
		return errors.New("a part of an answer must not be empty")
	}
	r := l.beginParts(wire.Ticket(binary.LittleEndian.Uint64(payload)))
	if r == nil {
		return errNoReader
	}
	select {
	case r.parts <- payload[wire.NumberBytes:]:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-r.unwanted:
	case <-r.done:
	}
	return errNoReader
}

// beginParts returns nil unless somebody waits for the request.
func (l *line) beginParts(ticket wire.Ticket) *request {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.find(ticket)
	if r == nil || r.overdue {
		return nil
	}
	if r.unwanted == nil {
		r.unwanted, r.response = make(chan struct{}), nil
		r.calls.StopClock()
	}
	return r
}

// abandon makes a request overdue, and reports whether it was still open.
func (l *line) abandon(r *request) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	open := l.find(r.ticket) == r
	if open {
		l.makeOverdue(r)
	}
	return open
}

// A stream is the rest of an answer that comes in parts.
type stream struct {
	in  *instance
	r   *request
	dog *runtime.Watchdog

	unread  []byte
	end     error
	trailer []abi.Field

	leaving sync.Once
	left    chan struct{}
	over    chan struct{} // closed once it has been left, and its handler has returned
}

// newStream takes a request that has its first part, and appends that to dst.
func (in *instance) newStream(r *request, dst []byte) (exchange.Answer, error) {
	s := &stream{in: in, r: r, left: make(chan struct{}), over: make(chan struct{})}
	s.dog = runtime.NewWatchdog(in.fn.IdleTimeout, in.fn.IdleTimeout, s.leave)
	s.dog.AwaitReader()
	if _, err := abi.ParseResponse(r.head); err != nil {
		s.Close()
		<-s.over
		return exchange.Answer{}, fmt.Errorf("%w: its head is a %w", runtime.ErrBadResponse, err)
	}
	dst, r.head = append(dst, r.head...), nil
	return exchange.Answer{Head: dst, Body: s}, nil
}

func (s *stream) Next() ([]byte, error) {
	if len(s.unread) == 0 && s.end == nil {
		s.dog.Answered()
		s.receive()
	}
	if s.in.imageLost() { // the guest may have read zeros in place of its pages
		s.unread, s.end = nil, fmt.Errorf("%w: %w", runtime.ErrCrashed, errImageLost)
	}
	if cut := s.dog.Cause(); cut != nil || len(s.unread) == 0 {
		return nil, cmp.Or(cut, s.end)
	}
	s.dog.AwaitReader()
	piece := s.unread[:min(len(s.unread), exchange.PieceBytes)]
	s.unread = s.unread[len(piece):]
	return piece, nil
}

func (s *stream) receive() {
	s.unread = nil // so that one that waits holds no part
	select {
	case s.unread = <-s.r.parts:
	case <-s.left:
	case <-s.r.done:
		last, err := abi.ParseResponse(s.r.response)
		s.unread, s.trailer, s.end = last.Body, last.Header, io.EOF
		if err != nil {
			s.end = cmp.Or(s.r.err, errNoResponse)
		}
	}
}

func (s *stream) Trailer() []abi.Field { return s.trailer }

func (s *stream) Close() {
	s.dog.Cut(exchange.ErrClosed)
	s.leave()
}

// leave treats a handler that has yet to return as one that has run past its timeout.
func (s *stream) leave() {
	s.leaving.Do(func() {
		var returned <-chan struct{} = s.r.done
		if s.in.line.abandon(s.r) {
			returned = s.in.awaitLateAnswer(s.r, s.in.fn.Grace+s.in.fn.StreamGrace).Over // it may notice only at its next write
		}
		close(s.left)
		go func() {
			<-returned
			close(s.over)
		}()
	})
}

// Over implements runtime.HandledBody.
func (s *stream) Over() <-chan struct{} { return s.over }

// gather makes an answer whole by the deadline, and returns once its handler has. Of a sample's answer it
// keeps only the head, if that is an event stream, or is too long to be whole but could be streamed.
func (in *instance) gather(answer exchange.Answer, deadline time.Time, isSample bool) ([]byte, error) {
	s, streams := answer.Body.(*stream)
	if !streams {
		return answer.Head, nil
	}
	defer func() {
		s.Close()
		<-s.over
	}()
	defer time.AfterFunc(time.Until(deadline), func() { s.dog.Cut(runtime.ErrTimeout) }).Stop()
	head, _ := abi.ParseResponse(answer.Head) // newStream has checked it
	isEventStream := func(f abi.Field) bool { return strings.EqualFold(f.Name, "Content-Type") && abi.IsEventStream(f.Value) }
	if isSample && slices.ContainsFunc(head.Header, isEventStream) {
		return answer.Head, nil
	}
	whole, err := exchange.Gather(answer.Head, len(head.Body), s, in.fn.MaxBodyBytes)
	if err == exchange.ErrTooLarge && isSample && !in.fn.LimitsBodies() {
		return answer.Head, nil
	}
	if err == exchange.ErrTooLarge {
		fmt.Fprintf(in.output, "forktree: a response of over %d bytes is too long; raise max_body_kb in the manifest\n", in.fn.MaxBodyBytes)
		return nil, errNoResponse
	}
	if err == nil && !isSample && len(s.Trailer()) > 0 { // one may say that the body is not to be trusted
		return nil, fmt.Errorf("%w: it has trailers, which cannot be passed on", runtime.ErrBadResponse)
	}
	return whole, err
}
