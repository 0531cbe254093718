package dispatch

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
)

// A stream is a visit with a body that follows its head. It counts as any other request until it is open.
// Its fields are under the pool's lock.
type stream struct {
	visit
	pool *Pool

	timer                *time.Timer   // that opens it
	hangUp               func()        // ends the wait for the head; nil unless there is an upload
	body                 exchange.Body // the answer's; nil until its head has come
	toHead               time.Duration // 0 if an upload opened it
	open, aborted, ended bool
}

// A watchedUpload knows whether it is over.
type watchedUpload struct {
	exchange.Body
	ended atomic.Bool
}

func (u *watchedUpload) Next() ([]byte, error) {
	piece, err := u.Body.Next()
	u.ended.Store(err != nil)
	return piece, err
}

// watchUpload opens the stream if the request's body goes on for long. It returns the context to run the request in.
func (s *stream) watchUpload(ctx context.Context, request *exchange.Request) context.Context {
	upload := &watchedUpload{Body: request.Body}
	request.Body = upload
	ctx, s.hangUp = context.WithCancel(ctx)
	s.openLater(func() bool { return !upload.ended.Load() })
	return ctx
}

func (s *stream) openLater(goesOn func() bool) {
	if s.timer != nil {
		s.timer.Stop()
	}
	s.timer = time.AfterFunc(pool.StreamAfter, func() {
		s.pool.mu.Lock()
		defer s.pool.mu.Unlock()
		if goesOn() {
			s.pool.openStream(s)
		}
	})
}

// answered takes an answer that is not whole, with mu held, and returns the Body for its reader.
func (s *stream) answered(answer exchange.Answer, took time.Duration) exchange.Body {
	s.body = answer.Body
	if s.aborted { // just as the head came
		s.abort()
	}
	if !s.open {
		s.toHead = took
	}
	if isEndless(answer.Head) {
		s.pool.openStream(s)
		return s
	}
	s.openLater(func() bool { return true })
	return readAhead(s, &s.pool.node.readAhead)
}

// isEndless reports whether the head of an answer that is not whole says that it is a stream.
func isEndless(head []byte) bool {
	answer, _ := abi.ParseHead(head) // whoever passes it on refuses one that is malformed
	return answer.Status == http.StatusSwitchingProtocols || slices.ContainsFunc(answer.Header, func(f abi.Field) bool {
		return strings.EqualFold(f.Name, "Content-Type") && (abi.IsEventStream(f.Value) || abi.IsGRPC(f.Value))
	})
}

func (s *stream) Next() ([]byte, error) {
	piece, err := s.body.Next()
	if err != nil {
		s.close(err)
	}
	return piece, err
}

func (s *stream) Trailer() []abi.Field { return s.body.Trailer() }

func (s *stream) Close() { s.close(exchange.ErrClosed) }

func (s *stream) close(err error) {
	s.body.Close()
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	switch {
	case s.ended:
	case err == io.EOF:
		s.end(nil)
	case runtime.CostsOneRequest(err):
		s.end(s.leftBehind(err))
	default:
		s.end(err)
	}
}

// leftBehind is for an answer that was cut short, with mu held. Its handler may not notice until it next
// writes, so the result is an Overdue that keeps the lane, or else err.
func (s *stream) leftBehind(err error) error {
	in := s.on
	if handled, ok := s.body.(runtime.HandledBody); ok {
		return &runtime.Overdue{Over: handled.Over()}
	}
	prober, ok := in.process.(runtime.Prober)
	if !ok || !in.Streams.OccupyWorkers() {
		return err
	}
	over := make(chan struct{})
	go func() {
		defer close(over)
		if _, answered := prober.Probe(time.Now().Add(in.limits.timeout)); !answered {
			s.pool.mu.Lock()
			defer s.pool.mu.Unlock()
			s.pool.retire(in, "it was still busy with a stream long after the client had left")
		}
	}()
	return &runtime.Overdue{Over: over}
}

// end is called once, with mu held.
func (s *stream) end(err error) {
	s.ended = true
	if s.timer != nil {
		s.timer.Stop()
	}
	if s.hangUp != nil {
		s.hangUp()
	}
	if s.open {
		s.pool.closeStream(s, err)
	} else {
		s.pool.settle(&s.visit, time.Since(s.began), err)
	}
}

// abort cuts the stream off, with mu held.
func (s *stream) abort() {
	s.aborted = true
	if s.body != nil {
		go s.Close()
	} else {
		s.hangUp()
	}
}

// gather makes a request whole, for an instance that takes no other. It returns nil if there is no need.
func (in *instance) gather(ctx context.Context, request exchange.Request) ([]byte, error) {
	if _, streams := in.process.(runtime.Streamer); streams || request.Body == nil || request.Upgrade != "" {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, in.limits.IdleTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, request.Body.Close)()
	head, _ := abi.ParseRequest(request.Head) // the gateway wrote it
	whole, err := exchange.Gather(slices.Clip(request.Head), len(head.Body), request.Body, in.limits.bodyBytes)
	if err != nil {
		return nil, fmt.Errorf("%w: reading the request: %v", runtime.ErrBadResponse, err)
	}
	return whole, nil
}
