package wasm

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// errStalled is for a request that lay in the mailbox for its whole timeout.
var errStalled = fmt.Errorf("%w: it stalled after the request before", runtime.ErrNotStarted)

// Invoke waits for an instance that is recovering, which has a limit of its own.
func (in *instance) Invoke(ctx context.Context, dst, request []byte) ([]byte, error) {
	response, _, err := in.InvokePipelined(ctx, dst, request, math.MaxInt64)
	return response, err
}

// InvokePipelined implements runtime.Pipeliner. Every request takes this way.
func (in *instance) InvokePipelined(ctx context.Context, dst, request []byte, patience time.Duration) ([]byte, time.Duration, error) {
	f, first := in.line.join(request)
	switch {
	case first:
		in.turn.Lock()
	case f == nil || !in.line.await(f, patience):
		return dst, 0, runtime.ErrOccupied
	}
	concluded := false
	defer func() {
		if !concluded { // a panic must not keep the turn from the follower, or from the cleaning up
			in.Kill()
			in.line.halt()
			in.passTurn()
		}
	}()
	began := time.Now()
	deadline, limit := began.Add(in.fn.Timeout), in.fn.MaxMessageBytes()
	if ctx.Done() != nil && in.state.Schedules {
		answered := in.answered
		defer context.AfterFunc(ctx, func() { in.calls.hangUp(answered) })()
	}
	var response []byte
	var err error
	if f != nil && f.offered {
		response, err = in.collect(f, deadline, limit)
	} else {
		response, err = in.deliver(deadline, limit, request)
	}
	if err != nil {
		followerStarted := !in.line.halt()
		if err == runtime.ErrTimeout && in.state.Schedules && in.image != nil {
			concluded = true
			in.recoverFromTimeout(followerStarted)
			return dst, time.Since(began), runtime.ErrOverdue
		}
		if err == runtime.ErrTimeout || err == errStalled {
			in.abandon(followerStarted)
		}
	}
	dst, err = in.conclude(dst, response, err)
	concluded = true
	return dst, time.Since(began), err
}

// deliver sends a request over the socket, and awaits its answer.
func (in *instance) deliver(deadline time.Time, limit int, request []byte) (response []byte, err error) {
	if err := in.send(deadline, wire.Invoke, request); err != nil {
		return nil, err
	}
	in.line.noteSent()
	return in.listen(deadline, limit, wire.Invoke, wire.Ticket{})
}

// collect awaits the answer to a request that went into the mailbox.
func (in *instance) collect(f *follower, deadline time.Time, limit int) (response []byte, err error) {
	if in.ctx.Err() != nil { // what is left to read may be the last request's
		err = &death{runtime.ErrCrashed, in.causeOfDeath()}
	} else {
		_ = in.socket.SetDeadline(deadline) // fails only when closed, and then so does listen
		response, err = in.listen(deadline, limit, wire.Invoke, f.ticket)
	}
	switch {
	case err == nil || !in.line.withdraw(f):
		return response, err
	case err == runtime.ErrTimeout: // the process lives, so it has no cause of death
		return nil, errStalled
	}
	return nil, &death{runtime.ErrNotStarted, in.causeOfDeath()}
}

// conclude appends a request's response, and ends its turn.
func (in *instance) conclude(dst, response []byte, err error) ([]byte, error) {
	if err == nil && in.imageLost() {
		in.kill(errImageLost)
		response, err = nil, fmt.Errorf("%w: %w", runtime.ErrCrashed, errImageLost)
	}
	dst = append(dst, response...)
	if err == nil && len(response) == 0 {
		err = fmt.Errorf("%w; `forktree logs` says why", runtime.ErrBadResponse)
	}
	in.recovering.Store(nil)
	in.passTurn()
	return dst, err
}

func (in *instance) passTurn() {
	if !in.line.callNext() {
		in.turn.Unlock()
	}
}
