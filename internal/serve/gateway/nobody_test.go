package gateway

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/peer/mesh"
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
