package gateway

import (
	"context"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

// This file decides when an exchange with a client becomes a stream, and sees it into and out of the room.

const (
	// A body of no stated length is passed on whole if it ends this soon after its first piece, since a whole
	// request can be repeated, and any server can read it. For gRPC, either side may be waiting for the other to speak.
	gatherTime, h2cGatherTime = 250 * time.Millisecond, time.Millisecond
	// uploadPatience is how far a streamed body may fall behind slowestUpload, unless it is for an HTTP/2 server.
	uploadPatience = time.Minute
	// endingTime is how long a connection waits for a handler that has written its last byte.
	endingTime = 50 * time.Millisecond
	// pumpBytes is charged for the goroutines and the state with which the mesh or a runtime carries a stream.
	pumpBytes = 8 << 10

	// webSocket is the only protocol that a client may switch to. With h2c it could send requests that no gateway has seen.
	webSocket = "websocket"
)

// asksForWebSocket ignores any other upgrade, as HTTP allows.
func (x *Exchange) asksForWebSocket() bool {
	header := &x.request.Header
	upgrade := header.Peek("Upgrade")
	return len(upgrade) > 0 && httpguts.HeaderValuesContainsToken([]string{string(upgrade)}, webSocket) &&
		x.h2 == nil && header.IsHTTP11() && header.IsGet() && x.length == 0
}

func (f *Function) lacksWebSocket(x *Exchange) bool {
	return f.spec.Load().Runtime != manifest.RuntimeProcess && x.asksForWebSocket()
}

// mayStreamBody reports whether the function may get the request before its body has ended.
func (x *Exchange) mayStreamBody(spec *manifest.Function) bool {
	switch {
	case !x.bodyUnread || spec.Runtime != manifest.RuntimeProcess:
		return false
	case x.length == exchange.UnknownLength:
		return !spec.LimitsBodies() || spec.SpeaksH2C() || x.announcesTrailer()
	}
	return !spec.LimitsBodies() && x.length > spec.MaxBodyBytes
}

// receiveBody appends to x.encoded as much of the body as is worth waiting for, and leaves the rest in x.upload.
func (x *Exchange) receiveBody(spec *manifest.Function, from sender) *problem {
	if x.asksForWebSocket() {
		x.upload = x.newUpload(from, math.MaxInt64)
		x.upload.switched, x.upload.left = true, exchange.UnknownLength
		return nil
	}
	if !x.mayStreamBody(spec) {
		return x.receiveWhole(spec, from)
	}
	limit := spec.MaxBodyBytes
	if !spec.LimitsBodies() {
		limit = math.MaxInt64
	}
	x.inviteBody()
	x.upload = x.newUpload(from, limit)
	x.upload.endsAtLength = x.length != exchange.UnknownLength && !spec.SpeaksH2C()
	return x.gather(spec)
}

// receiveWhole treats a trailer that was not announced like one that was: it follows in an upload that has ended.
func (x *Exchange) receiveWhole(spec *manifest.Function, from sender) *problem {
	trouble := x.readBody(int(spec.MaxBodyBytes))
	trailer := slices.DeleteFunc(x.trailer, from.mayNotTrail)
	if trouble != nil || len(trailer) == 0 {
		return trouble
	}
	if spec.Runtime != manifest.RuntimeProcess {
		return hasTrailers
	}
	x.length = exchange.UnknownLength
	x.upload = x.newUpload(from, 0)
	x.upload.trailer = trailer
	x.upload.end(io.EOF)
	x.hangUp.beginRequest(x.in)
	return nil
}

func (x *Exchange) gather(spec *manifest.Function) *problem {
	start, enough := len(x.encoded), exchange.PieceBytes
	var timeUp <-chan time.Time
	if x.length == exchange.UnknownLength {
		enough = int(spec.MaxBodyBytes) + 1
		if spec.SpeaksH2C() {
			timeUp = time.After(h2cGatherTime)
		}
	}
	for len(x.encoded)-start < enough {
		piece, err := x.upload.nextBy(timeUp)
		if err == io.EOF && len(x.upload.Trailer()) == 0 {
			x.endUpload()
		}
		if piece == nil {
			return problemOfBody(err)
		}
		size := len(x.encoded) + len(piece)
		if size > cap(x.encoded) && !x.grow(max(size, min(2*size, start+enough)), max(size, start+enough)) {
			return x.refusal()
		}
		x.encoded = append(x.encoded, piece...)
		if timeUp == nil && x.length == exchange.UnknownLength {
			timeUp = time.After(gatherTime)
		}
	}
	return nil
}

// outgoing is the request as the function is to get it.
func (x *Exchange) outgoing() exchange.Request {
	request := exchange.Request{Head: x.encoded}
	if x.h2 != nil { // many clients in HTTP/1.1 would take a 103 for the answer, and no browser acts on it there
		request.Hints = x.h2.sendHints
	}
	if x.upload != nil {
		request.Body, request.Length = x.stream.up.watch(x.upload), x.length
		if x.upload.switched {
			request.Upgrade = webSocket
		} else if x.h2 != nil { // it takes bytes in before the first is read
			x.stream.up.lend(1, time.Now())
		} else {
			x.upload.queued = x.hangUp
			x.hangUp.setQueued(true)
		}
	}
	return request
}

// expectsStreamRoom reports whether the request may run, as far as the room for streams goes. One that is a stream enters it.
func (f *Function) expectsStreamRoom(x *Exchange, uri string) bool {
	g := f.gateway
	if x.upload == nil && !g.streams.crowded() {
		return true
	}
	client := clientOf(x.encoded)
	if !g.streams.invites(client) {
		return x.upload == nil && !abi.IsEventStream(string(x.request.Header.Peek("Accept"))) &&
			!g.streams.paths.has(time.Since(g.streams.budget.born), f.pathOf(uri))
	}
	if x.upload != nil {
		f.openStream(x, uri, client, 0)
		if !x.upload.switched && !f.spec.Load().SpeaksH2C() {
			x.upload.setPatience(uploadPatience)
		}
	}
	return true
}

// openStream moves an exchange from the budget to the room for streams.
func (f *Function) openStream(x *Exchange, uri string, client fair.Client, headBytes int) {
	hangUp, upload := x.hangUp, x.upload
	s := &openStream{
		pool: f.pool, client: client, path: f.pathOf(uri), socket: x.inHTTP1(), grace: f.spec.Load().StreamGrace,
		fixed: x.account.lend() + pumpBytes + int64(headBytes), ofInstance: x.call != nil,
	}
	s.abort = func() {
		hangUp.cancel()
		if upload != nil {
			upload.Close()
		}
		go s.down.abort()
	}
	x.room, x.stream = f.gateway.streams, s
	x.room.enter(x.stream)
	if x.h2 != nil {
		x.h2.conn.streamOpened(x.room, client)
	}
}

// endUpload returns what was wrong with the client's body, if anything.
func (x *Exchange) endUpload() *problem {
	if x.upload == nil {
		return nil
	}
	err := x.upload.finish()
	x.hangUp.endRequest()
	x.upload, x.bodyUnread = nil, x.bodyUnread && err != io.EOF
	return problemOfBody(err)
}

// endStream ends the reading of the request, and makes the exchange an ordinary one again.
func (x *Exchange) endStream() {
	x.endUpload()
	x.hangUp.endRequest()
	if x.h2 != nil {
		x.h2.dropBody()
	}
	if x.stream == nil {
		return
	}
	x.room.leave(x.stream)
	if x.h2 != nil {
		x.h2.conn.streamEnded(x.room)
	} else if x.hangUp.ctx.Err() != nil {
		x.last = true
	}
	x.stream = nil
	x.account.reclaim()
}

func (f *Function) chargeInstance(s *openStream, body exchange.Body) {
	if _, forwarded := body.(bufferedBody); !forwarded {
		f.gateway.streams.reachInstance(s)
	}
}

// relay passes on an answer that has a Body, until that ends, the client leaves or the room aborts it.
// It returns a problem only if it has sent nothing. It sees to it that the body is closed.
func (f *Function) relay(x *Exchange, uri string, head abi.Response, answer dispatch.Answer, own []abi.Field) *problem {
	spec, body := f.spec.Load(), answer.Body
	out := &pieceWriter{x: x, left: statedLength(head), allowed: allowedBytes(spec, head), patience: spec.IdleTimeout}
	out.readsOn = spec.Runtime == manifest.RuntimeProcess && x.length != 0
	out.mayTrail = spec.SpeaksH2C() && x.acceptsTrailer()
	if head.Status != http.StatusSwitchingProtocols { // which has no whole answer, and may outlast a caller that has ended
		x.finishing.Add(1) // before the client has an answer, and so until finishRequest counts it
		defer x.finishing.Add(-1)
	}
	defer func() {
		if out.early {
			f.finishRequest(x, head.Status, body, out.ending)
		} else {
			body.Close()
		}
	}()
	if max(out.left, int64(len(head.Body))) > out.allowed {
		return badResponse
	}
	if x.stream == nil {
		client := clientOf(x.encoded)
		if !f.gateway.streams.admits(client) {
			return answerDropped
		}
		f.openStream(x, uri, client, len(answer.Response))
	}
	f.chargeInstance(x.stream, body)
	f.noteAnswer(x, answer, head.Status)

	conn, interrupted := x.conn, make(chan struct{})
	stop := context.AfterFunc(x.hangUp.ctx, func() {
		defer close(interrupted)
		_ = conn.SetWriteDeadline(time.Now()) // if this fails, so does the write
		if !out.complete.Load() {
			body.Close()
		}
	})
	defer func() {
		if !stop() {
			<-interrupted
		}
	}()
	x.answerInPieces(head, x.stream.down.watch(body), out, own)
	if !x.answered {
		f.aborted.Add(1)
		f.logAbort(x, answer, head.Status)
	}
	return nil
}

// allowedBytes is the most that an answer's body may have.
func allowedBytes(spec *manifest.Function, head abi.Response) int64 {
	if spec.LimitsBodies() && !isEndless(head) {
		return spec.MaxBodyBytes
	}
	return math.MaxInt64
}

func (x *Exchange) acceptsTrailer() bool {
	return httpguts.HeaderValuesContainsToken([]string{string(x.request.Header.Peek("Te"))}, "trailers")
}

// finishRequest follows an answer that has ended before its request. It returns once the client has sent all, or the function
// takes no more. What is then still on its way to the function has a place of its own in the room, and holds up no connection.
func (f *Function) finishRequest(x *Exchange, status int, answer exchange.Body, ending bool) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for exchange.IsEarlyEnd(answer.Next()) { // however the request ends, it has had its answer
		}
	}()
	if ending { // a second place could cost another stream its own
		select {
		case <-ended:
			answer.Close()
			return
		case <-time.After(endingTime):
		}
	}
	room := x.room
	rest := &openStream{client: x.stream.client, grace: x.stream.grace, ofInstance: x.stream.ofInstance, fixed: pumpBytes + int64(len(x.encoded))}
	rest.abort = func() { go answer.Close() }
	room.enter(rest)
	f.chargeInstance(rest, answer)
	over, finishing := make(chan struct{}), x.finishing
	finishing.Add(1)
	go func() {
		defer close(over)
		defer finishing.Add(-1)
		defer room.leave(rest)
		defer answer.Close()
		<-ended
	}()
	if x.upload == nil {
		return
	}
	// In HTTP/2 an answer ends only with its request, so a client that has stopped sending must not be waited for long.
	if x.h2 != nil && status >= http.StatusMultipleChoices {
		x.upload.setPatience(lingerTime)
	} else if x.h2 != nil {
		x.upload.setPatience(readTimeout)
	}
	select {
	case <-over:
	case <-x.upload.ended:
	}
	if !x.upload.isWhole() {
		answer.Close()
	}
}

// hidesAborts reports whether the client would take an aborted answer for whole.
// Without a length, HTTP/1.0 has only the connection's reset to tell by, and HAProxy makes a close of that.
func (x *Exchange) hidesAborts(head abi.Response) bool {
	return x.viaProxy && x.h2 == nil && !x.request.Header.IsHTTP11() && statedLength(head) == exchange.UnknownLength
}

// awaitWhole gives an answer the function's timeout to end, within its max_body_kb.
func (f *Function) awaitWhole(x *Exchange, head abi.Response, answer dispatch.Answer) (dispatch.Answer, *problem) {
	if isEndless(head) {
		return answer, needsHTTP11
	}
	ctx, cancel := context.WithTimeout(x.hangUp.ctx, f.spec.Load().Timeout)
	defer cancel()
	answer.Body = &heldBody{Body: answer.Body, x: x}
	whole, err := f.makeWhole(ctx, answer)
	switch {
	case err == nil:
		return whole, nil
	case err == errNoRoom:
		return whole, answerDropped
	case err == exchange.ErrTooLarge || ctx.Err() != nil:
		return whole, needsHTTP11
	}
	return whole, badResponse
}

// A heldBody charges an exchange for all that has been read of it.
type heldBody struct {
	exchange.Body
	x     *Exchange
	bytes int
}

func (b *heldBody) Next() ([]byte, error) {
	piece, err := b.Body.Next()
	b.bytes += len(piece)
	if !b.x.hold(b.bytes) && b.bytes > smallRequest {
		return nil, errNoRoom
	}
	return piece, err
}

// isEndless reports whether an answer is a series of messages, and not one body that max_body_kb could bound.
func isEndless(head abi.Response) bool {
	return head.Status == http.StatusSwitchingProtocols || slices.ContainsFunc(head.Header, func(f abi.Field) bool {
		return abi.IsEventStream(f.Value) && strings.EqualFold(f.Name, "Content-Type")
	})
}

// fits reports whether a function may answer this request so.
func (x *Exchange) fits(head abi.Response, body exchange.Body) bool {
	return head.Status != http.StatusSwitchingProtocols || body != nil && x.upload != nil && x.upload.switched
}
