package process

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2/hpack"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/runtime/process/h2c"
	"github.com/forktree/forktree/internal/sys/hop"
)

// This file speaks HTTP/2 in the clear. Every frame names its request, so none of the guards of HTTP/1.1 is needed.

const (
	// noLimit stands for a zero deadline.
	noLimit = 366 * 24 * time.Hour
	// mostOffers is how often a server may refuse a request. All but the first are on new connections, which
	// a server that retires them young may do several times running before a starved node has sent anything.
	mostOffers = 8
)

var errRefusedOften = fmt.Errorf("%w: %v", runtime.ErrOccupied, h2c.ErrRefused)

// An h2cTransfer is an exchange under way. It takes a further stream only if the server has refused the last.
type h2cTransfer struct {
	client
	terms
	asked abi.Request // its Body is a copy, which may be sent after the answer's head has been passed on
	head  []hpack.HeaderField
	dog   *runtime.Watchdog
	rest  *replay // nil if the request is whole
	hints func([]abi.Field)

	stream atomic.Pointer[h2c.Stream]
	sent   chan struct{} // closed once nothing more is written to that
	grpc   bool          // by the answer
}

// exchangeH2C is client.exchange. A request whose client hangs up is reset.
func (c client) exchangeH2C(ctx context.Context, dst []byte, request exchange.Request, t terms) (reply, error) {
	asked, err := abi.ParseRequest(request.Head)
	if err != nil || !fitsOnLines(asked) {
		return unwritable(dst), nil
	}
	if ctx.Err() != nil {
		return reply{}, errHungUp
	}
	x := c.newH2CTransfer(asked, request, t)
	defer context.AfterFunc(ctx, func() { x.dog.Cut(errHungUp) })()

	var got reply
	head, err := x.offer(c.kept.h2cPool())
	if err == nil {
		got, err = x.read(dst, head)
	}
	if got.Body != nil {
		return got, nil
	}
	x.finish(false)
	switch cut := x.dog.Cause(); {
	case err == nil, errors.Is(err, runtime.ErrNotStarted):
		return got, err
	case cut != nil && err != errEndless:
		return reply{}, cut
	case err == h2c.ErrRefused:
		return reply{}, errRefusedOften
	}
	return reply{}, unanswered{err}
}

func (c client) newH2CTransfer(asked abi.Request, request exchange.Request, t terms) *h2cTransfer {
	timeout := noLimit
	if !t.deadline.IsZero() {
		timeout = time.Until(t.deadline)
	}
	asked.Body = bytes.Clone(asked.Body)
	x := &h2cTransfer{client: c, terms: t, asked: asked, head: h2cHead(asked, request), hints: request.Hints}
	x.dog = runtime.NewWatchdog(timeout, c.idle, func() {
		if s := x.stream.Load(); s != nil {
			s.Interrupt()
		}
	})
	if request.Body != nil {
		x.rest = &replay{upload: newUpload(request, len(asked.Body), x.dog)}
		x.dog.Follow(func() int {
			if s := x.stream.Load(); s != nil {
				return s.Backlog()
			}
			return 0
		}, request.Moved)
	}
	return x
}

func h2cHead(asked abi.Request, request exchange.Request) []hpack.HeaderField {
	head := []hpack.HeaderField{
		{Name: ":method", Value: asked.Method}, {Name: ":scheme", Value: "http"},
		{Name: ":authority", Value: cmp.Or(asked.Host, "function")}, {Name: ":path", Value: asked.URI}, {Name: "te", Value: "trailers"},
	}
	for _, f := range asked.Header {
		if isSent(f, request) {
			head = append(head, h2cField(f))
		}
	}
	if length := lengthOf(asked, request); length != exchange.UnknownLength {
		head = append(head, hpack.HeaderField{Name: "content-length", Value: strconv.FormatInt(length, 10)})
	}
	return head
}

func h2cField(f abi.Field) hpack.HeaderField {
	return hpack.HeaderField{Name: strings.ToLower(f.Name), Value: strings.Trim(f.Value, " \t")}
}

// offer begins to send the request, and returns the answer's head.
func (x *h2cTransfer) offer(pool *h2c.Pool) (*http.Response, error) {
	for s, offers := pool.Reuse(), 1; ; s, offers = nil, offers+1 {
		if s == nil {
			was := x.deadline
			conn, err := x.connect(&x.terms)
			if err != nil {
				return nil, fmt.Errorf("%w: %v", runtime.ErrNotStarted, err)
			}
			if x.deadline.After(was) {
				x.dog.AwaitFunction()
			}
			s = pool.Open(conn)
		}
		x.stream.Store(s)
		if x.dog.Cause() != nil {
			s.Interrupt()
		}
		x.sent = inBackground(func() { x.write(s) })
		head, err := s.ReadHead(x.hint)
		if err != h2c.ErrRefused {
			return head, err
		}
		s.Interrupt()
		<-x.sent
		if offers == mostOffers || x.rest != nil && x.rest.forgotten {
			return nil, err
		}
		x.stream.Swap(nil).Close()
	}
}

func (x *h2cTransfer) hint(header http.Header) {
	if x.hints != nil {
		x.hints(passedOn(fieldsOf(header), noneNeeded))
	}
}

// write ends the request only if it is whole.
func (x *h2cTransfer) write(s *h2c.Stream) {
	whole, first := x.rest == nil, x.asked.Body
	if whole && len(first) == 0 {
		s.WriteHead(x.head, true)
		return
	}
	if !s.WriteHead(x.head, false) || !x.writeFirst(s, first, whole) || whole || !x.rest.copyTo(s) {
		return
	}
	var trailer []hpack.HeaderField
	for _, f := range x.rest.upload.Trailer() {
		if fitsOnALine(f) && !hop.Is(f.Name) {
			trailer = append(trailer, h2cField(f))
		}
	}
	s.WriteEnd(trailer)
}

// writeFirst sends the part of the body that came with the head.
func (x *h2cTransfer) writeFirst(s *h2c.Stream, part []byte, last bool) bool {
	for ; len(part) > smallBody; part = part[smallBody:] {
		if !s.WriteBody(part[:smallBody], false) {
			return false
		}
		if x.rest != nil || s.Answered() { // a whole request has one timeout for all until then
			x.dog.AwaitFunction()
		}
	}
	return s.WriteBody(part, last)
}

// read returns an answer that has a Body, unless both halves of the exchange are soon over.
func (x *h2cTransfer) read(dst []byte, head *http.Response) (reply, error) {
	r, err := newH2CResponse(head, x.asked.Method)
	if err != nil {
		return reply{}, err
	}
	s, sent := x.stream.Load(), x.sent
	if x.grpc = r.isGRPC(); x.grpc || x.asked.Method == http.MethodHead { // gRPC's status ends a call both ways
		sent = nil
	}
	if x.whole {
		if err := x.readWhole(&r, s, sent); err != nil {
			return reply{}, err
		}
		return reply{Answer: exchange.Answer{Head: r.appendHead(dst, true)}}, nil
	}
	x.dog.Answered()
	whole, err := r.linger(s, s.SetReadDeadline)
	if err != nil {
		return reply{}, err
	}
	answer, over, err := r.answer(dst, whole, s.Trailer, sent)
	if err == nil && !over {
		_ = s.SetReadDeadline(time.Time{}) // which cannot fail
		rest := &download{from: s, trailer: s.Trailer, sent: sent, dog: x.dog, finish: x.finish}
		answer.Body = rest.begin(x.client, r.status)
	}
	return reply{Answer: answer}, err
}

// readWhole is for requests that are judged by their status. So that of a gRPC call takes the place of HTTP's.
func (x *h2cTransfer) readWhole(r *response, s *h2c.Stream, sent <-chan struct{}) error {
	if r.endless() && !x.direct {
		return nil
	}
	if err := r.readAll(s, x.maxBodyBytes, x.skims); err != nil && r.endless() && x.dog.Cause() == runtime.ErrTimeout {
		return errEndless
	} else if err != nil {
		return err
	}
	if x.direct && (!endsWithin(sent, time.Until(x.deadline)) || x.dog.Cause() != nil) {
		return errUnread
	}
	if x.grpc {
		r.adoptGRPCStatus(x.asked.URI, s.Trailer())
	} else if len(s.Trailer()) > 0 && x.direct {
		return errTrailers
	}
	return nil
}

// finish returns when nothing more of the request will be read.
func (x *h2cTransfer) finish(bool) {
	x.dog.Stop()
	if s := x.stream.Swap(nil); s != nil {
		s.Interrupt()
		<-x.sent
		s.Close()
	}
	if x.rest != nil {
		x.rest.close()
	}
}
