package gateway

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/peer/mesh"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

// flushingPeers answer with a head, and leave the rest to the test.
type flushingPeers struct {
	Peers
	head []byte
	rest *feed
}

func (p flushingPeers) Exchange(context.Context, string, time.Duration, mesh.Body, ...[]byte) ([]byte, mesh.Body, error) {
	return handBack{answer: dispatch.Answer{Response: p.head, Body: p.rest}}.encode(), p.rest, nil
}

// callFlusher returns once the connection has served its next request too.
func callFlusher(t *testing.T, method string, status int, first string) (*http.Response, *feed) {
	s, rest := newStreamShop(t, true, Options{}), newFeed()
	s.entry.peers = flushingPeers{s.entry.peers, abi.AppendResponse(nil, status, nil, []byte(first)), rest}
	s.front.SetSpec(*s.front.spec.Load()) // which orders that before any request
	c := call(t, s.Server, method+" /function/f/ HTTP/1.1\r\nHost: shop\r\n\r\nGET /function/none/ HTTP/1.1\r\nHost: shop\r\n\r\n")
	got := c.expect(t, method, status, "")
	c.expect(t, http.MethodGet, http.StatusNotFound, "")
	return got, rest
}

func TestHandlerGoesOnAfterAHeadWithNoBody(t *testing.T) {
	for _, status := range []int{http.StatusNoContent, http.StatusNotModified} {
		_, rest := callFlusher(t, http.MethodGet, status, "")
		time.Sleep(100 * time.Millisecond) // the handler's work
		if !rest.send(nil, io.EOF) {
			t.Errorf("after a %d it was cancelled, though its client had stayed", status)
		}
	}
}

func TestHeadStatesNoLengthForAnAnswerInParts(t *testing.T) {
	if got, _ := callFlusher(t, http.MethodHead, http.StatusOK, "the first part"); got.Header["Content-Length"] != nil || got.Header["Content-Type"] == nil {
		t.Errorf("got %v", got.Header)
	}
}

func TestHandlerThatGoesOnAfterAllOfItsAnswerHoldsNoConnection(t *testing.T) {
	for status, body := range map[int]string{http.StatusOK: "ok", http.StatusNoContent: ""} {
		s, rest := newStreamShop(t, true, Options{}), newFeed()
		head := abi.AppendResponse(nil, status, http.Header{"Content-Length": {strconv.Itoa(len(body))}}, []byte(body))
		s.entry.peers = flushingPeers{s.entry.peers, head, rest}
		spec := *s.front.spec.Load()
		spec.Runtime = manifest.RuntimeProcess
		s.front.SetSpec(spec)
		c := call(t, s.Server, "POST /function/f/ HTTP/1.1\r\nHost: shop\r\nContent-Length: 2\r\n\r\n{}GET /function/none/ HTTP/1.1\r\nHost: shop\r\n\r\n")
		c.expect(t, http.MethodPost, status, body)
		c.expect(t, http.MethodGet, http.StatusNotFound, "")
		if !rest.send(exchange.EarlyEnd()) || !rest.send(nil, io.EOF) {
			t.Errorf("after a %d it was cancelled, though its client had stayed", status)
		}
	}
}

func TestDrainWaitsForAHandlerThatGoesOnAfterItsAnswer(t *testing.T) {
	s, rest := newStreamShop(t, true, Options{}), newFeed()
	head := abi.AppendResponse(nil, http.StatusOK, http.Header{"Content-Length": {"2"}}, []byte("ok"))
	s.entry.peers = flushingPeers{s.entry.peers, head, rest}
	s.front.SetSpec(*s.front.spec.Load()) // which orders that before any request
	c := call(t, s.Server, "GET /function/f/ HTTP/1.1\r\nHost: shop\r\n\r\nGET /function/none/ HTTP/1.1\r\nHost: shop\r\nConnection: close\r\n\r\n")
	c.expect(t, http.MethodGet, http.StatusOK, "ok")
	c.expect(t, http.MethodGet, http.StatusNotFound, "")
	c.expectEnd(t)
	c.Close()
	drains := func(patience time.Duration) bool {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		s.Drain(ctx)
		return ctx.Err() == nil
	}
	if drains(time.Second) {
		t.Error("the drain ended before the handler")
	}
	if rest.send(nil, io.EOF); !drains(time.Minute) {
		t.Error("the drain outlasted the handler")
	}
}

func TestClientThatAStopTellsToCloseCancelsNoHandlerThatHasAnswered(t *testing.T) {
	s, rest := newStreamShop(t, true, Options{}), newFeed()
	head := abi.AppendResponse(nil, http.StatusOK, http.Header{"Content-Length": {"2"}}, []byte("ok"))
	s.entry.peers = flushingPeers{s.entry.peers, head, rest}
	s.front.SetSpec(*s.front.spec.Load()) // which orders that before any request
	s.front.gateway.SetDraining(true)
	c := call(t, s.Server, "GET /function/f/ HTTP/1.1\r\nHost: shop\r\n\r\n")
	c.expect(t, http.MethodGet, http.StatusOK, "ok")
	c.expectEnd(t)
	c.Close()
	if !rest.send(exchange.EarlyEnd()) || !rest.send(nil, io.EOF) {
		t.Error("it was cancelled")
	}
}

// A lateWriter's writes return only some time after the client has left, as on a busy machine.
type lateWriter struct {
	stream
	left, cancelled <-chan struct{}
}

func (w lateWriter) Write(p []byte) (int, error) {
	n, err := w.stream.Write(p)
	<-w.left
	select {
	case <-w.cancelled:
	case <-time.After(200 * time.Millisecond):
	}
	return n, err
}

func TestClientThatClosesAtOnceCancelsNoHandlerThatHasAnswered(t *testing.T) {
	for _, body := range []string{"ok", ""} {
		s, rest := newStreamShop(t, true, Options{}), newFeed()
		head := abi.AppendResponse(nil, http.StatusOK, http.Header{"Content-Length": {strconv.Itoa(len(body))}}, []byte(body))
		s.entry.peers = flushingPeers{s.entry.peers, head, rest}
		s.front.SetSpec(*s.front.spec.Load()) // which orders that before any request
		s.front.gateway.SetDraining(true)
		busy := serve(t, func(x *Exchange) {
			x.conn = lateWriter{x.conn, x.hangUp.ctx.Done(), rest.closed}
			s.entry.Handle(x)
		}, func(server *Server) { server.budget = s.entry.budget })
		c := call(t, busy, "GET /function/f/ HTTP/1.1\r\nHost: shop\r\n\r\n")
		c.expect(t, http.MethodGet, http.StatusOK, body)
		c.Close()
		if !rest.send(exchange.EarlyEnd()) || !rest.send(nil, io.EOF) {
			t.Errorf("after %q it was cancelled", body)
		}
	}
}

// Its caller may have ended, which the other side need not act on.
func TestLastStepOfAStopWaitsForNoWebSocket(t *testing.T) {
	s := newStreamShop(t, true, Options{})
	c := call(t, s.Server, "GET /function/f/feed"+askForWebSocket)
	c.expect(t, http.MethodGet, http.StatusSwitchingProtocols, "")
	defer (<-s.feeds).Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if s.AwaitFinishing(ctx); ctx.Err() != nil {
		t.Error("the stop waited for the feed")
	}
}
