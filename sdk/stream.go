package sdk

import (
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"os"
	"strings"
	"sync/atomic"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/sdk/internal/host"
)

// This file sends a response in parts. All but the two that flush run with the exchange's lock held.

const (
	// wholeBytes of a body are kept back, unless the handler flushes or has declared more.
	wholeBytes = 1 << 20
	// pieceBytes are sent at a time after that.
	pieceBytes = 64 << 10
)

// A seat is a handler's hold on a lane. Once that is given up, a part would reach another client.
type seat struct {
	number int
	state  atomic.Int32
}

const (
	seatIdle = iota
	seatSending
	seatGivenUp
)

// Flush sends what has been written, and waits while the client is behind.
func (x *exchange) Flush() { _ = x.FlushError() } // the next Write fails too

// FlushError is Flush, for http.ResponseController.
func (x *exchange) FlushError() error {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.writeHeader(http.StatusOK)
	return x.send()
}

// buffer adds to the body, and sends what there is no room for.
func (x *exchange) buffer(data []byte) (n int, err error) {
	for {
		room := wholeBytes
		if x.streams || x.declared > wholeBytes {
			room = pieceBytes
		}
		fits := min(len(data)-n, room-(len(x.response)-x.bodyAt))
		x.response = append(x.response, data[n:n+fits]...)
		n, x.written = n+fits, x.written+int64(fits)
		if n == len(data) {
			return n, nil
		}
		if err := x.send(); err != nil {
			return n, err
		}
	}
}

// send passes on the head, or the next piece.
func (x *exchange) send() error {
	if x.broken != nil || len(x.response) == 0 {
		return x.broken
	}
	if !x.seat.state.CompareAndSwap(seatIdle, seatSending) {
		x.broken = http.ErrHandlerTimeout
		return x.broken
	}
	defer x.seat.state.Store(seatIdle)
	if !x.streams {
		abi.SetBodyLength(x.response[:x.bodyAt], len(x.response)-x.bodyAt)
	}
	ctx, cancel := context.Background(), func() {}
	if x.writeBy != nil && !x.writeBy.IsZero() {
		ctx, cancel = context.WithDeadline(ctx, *x.writeBy)
	}
	defer cancel()
	x.part = append(binary.LittleEndian.AppendUint32(x.part[:0], uint32(x.seat.number)), x.response...)
	_, x.broken = host.Call(ctx, host.Part, "", x.part)
	if errors.Is(x.broken, context.DeadlineExceeded) {
		x.broken = os.ErrDeadlineExceeded
	}
	x.streams, x.response, x.bodyAt = true, x.response[:0], 0
	return x.broken
}

// lastPart encodes the end of a response that has been sent in parts, or that has a trailer. It is empty if that cannot be passed on.
func (x *exchange) lastPart(trailer http.Header) []byte {
	if !x.streams && x.send() != nil {
		return x.response[:0]
	}
	return abi.AppendResponse(x.part[:0], http.StatusOK, trailer, x.response)
}

// trailer returns the fields that the header has announced, and those that have http.TrailerPrefix. It is nil if there are none.
func (x *exchange) trailer() (trailer http.Header) {
	for key, values := range x.header {
		name, late := strings.CutPrefix(key, http.TrailerPrefix)
		if !late && !x.announces(name) {
			continue
		}
		if trailer == nil {
			trailer = http.Header{}
		}
		trailer[name] = values
	}
	return trailer
}

func (x *exchange) announces(name string) bool {
	for _, names := range x.announced {
		for announced := range strings.SplitSeq(names, ",") {
			if strings.EqualFold(strings.TrimSpace(announced), name) {
				return true
			}
		}
	}
	return false
}
