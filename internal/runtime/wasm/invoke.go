package wasm

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// errStalled is for a request that lay in the tray for its whole timeout.
var errStalled = fmt.Errorf("%w: it stalled after the request before", runtime.ErrNotStarted)

// Invoke waits out a rebirth, which has a limit of its own.
func (in *instance) Invoke(ctx context.Context, dst, request []byte) ([]byte, error) {
	response, _, err := in.InvokeInLine(ctx, dst, request, math.MaxInt64)
	return response, err
}

// InvokeInLine implements runtime.Liner. Every request takes this way.
func (in *instance) InvokeInLine(ctx context.Context, dst, request []byte, patience time.Duration) ([]byte, time.Duration, error) {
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
	var worn bool
	var err error
	if f != nil && f.offered {
		response, worn, err = in.collect(f, deadline, limit)
	} else {
		response, worn, err = in.deliver(deadline, limit, request)
	}
	if worn || err != nil {
		followerStarted := !in.line.halt()
		if err == runtime.ErrTimeout && in.state.Schedules && in.image != nil {
			concluded = true
			in.rest(func() { in.outlast(followerStarted) })
			return dst, time.Since(began), runtime.ErrOverdue
		}
		if err == runtime.ErrTimeout || err == errStalled {
			in.abandon(followerStarted)
		}
	}
	dst, err = in.conclude(dst, response, worn, err)
	concluded = true
	return dst, time.Since(began), err
}

// deliver sends a request over the socket, and awaits its answer.
func (in *instance) deliver(deadline time.Time, limit int, request []byte) (response []byte, worn bool, err error) {
	if err := in.send(deadline, wire.Invoke, request); err != nil {
		return nil, false, err
	}
	in.line.noteSent()
	return in.listen(deadline, limit, wire.Invoke, wire.Ticket{})
}

// collect awaits the answer to a request that went into the tray.
func (in *instance) collect(f *follower, deadline time.Time, limit int) (response []byte, worn bool, err error) {
	if in.ctx.Err() != nil { // what is left to read may be the last request's
		err = &death{runtime.ErrCrashed, in.causeOfDeath()}
	} else {
		_ = in.socket.SetDeadline(deadline) // fails only when closed, and then so does listen
		response, worn, err = in.listen(deadline, limit, wire.Invoke, f.ticket)
	}
	switch {
	case err == nil || !in.line.withdraw(f):
		return response, worn, err
	case err == runtime.ErrTimeout: // the process lives, so it has no cause of death
		return nil, false, errStalled
	}
	return nil, false, &death{runtime.ErrNotStarted, in.causeOfDeath()}
}

// conclude appends a request's response, and ends its turn.
func (in *instance) conclude(dst, response []byte, worn bool, err error) ([]byte, error) {
	if err == nil && in.imageLost() {
		in.kill(errImageLost)
		response, worn, err = nil, false, fmt.Errorf("%w: %w", runtime.ErrCrashed, errImageLost)
	}
	if dst = append(dst, response...); err == nil && len(response) == 0 {
		err = fmt.Errorf("%w; `forktree logs` says why", runtime.ErrBadResponse)
	}
	if !worn {
		in.resting.Store(nil)
		in.passTurn()
		return dst, err
	}
	in.rest(in.renew)
	return dst, err
}

// rest hands the turn to a chore. The caller has its answer now, and the next request waits.
func (in *instance) rest(chore func()) {
	rested := make(chan struct{})
	in.resting.Store(&rested)
	go func() {
		defer close(rested)
		defer in.passTurn()
		chore()
	}()
}

// Resting implements runtime.Rester.
func (in *instance) Resting() <-chan struct{} {
	if rested := in.resting.Load(); rested != nil {
		return *rested
	}
	return nil
}

func (in *instance) passTurn() {
	if !in.line.callNext() {
		in.turn.Unlock()
	}
}
