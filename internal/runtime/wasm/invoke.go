package wasm

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

var errNoResponse = fmt.Errorf("%w; `forktree logs` says why", runtime.ErrBadResponse)

// Invoke waits for a lane that an overdue request holds, which has a limit of its own.
func (in *instance) Invoke(ctx context.Context, dst, request []byte) ([]byte, error) {
	answer, took, err := in.InvokePipelined(ctx, dst, request, math.MaxInt64)
	if err != nil {
		return dst, err
	}
	return in.gather(answer, time.Now().Add(in.fn.Timeout-took), abi.IsSample(request))
}

// InvokePipelined implements runtime.Pipeliner. Every client's request takes this way.
func (in *instance) InvokePipelined(ctx context.Context, dst, request []byte, patience time.Duration) (
	exchange.Answer, time.Duration, error) {
	r, err := in.run(ctx, dst, request, patience, in.fn.Timeout)
	var took time.Duration
	if r != nil && err != runtime.ErrOccupied { // a wait in line is no use of the instance
		took = time.Since(r.began)
	}
	switch {
	case err == runtime.ErrTimeout && in.state.Schedules && in.image != nil:
		err = in.awaitLateAnswer(r, in.fn.Grace)
	case err == runtime.ErrTimeout, err == errStalled:
		in.stop(runtime.ErrTimeout)
	case err != nil:
	case in.imageLost():
		in.kill(errImageLost)
		err = fmt.Errorf("%w: %w", runtime.ErrCrashed, errImageLost)
	case r.head != nil:
		answer, err := in.newStream(r, dst)
		return answer, took, err
	case len(r.response) == len(dst) || r.unwanted != nil: // the second is an end with no head
		err = errNoResponse
	default:
		dst = r.response
	}
	return exchange.Answer{Head: dst}, took, err
}

// run sends a request and waits for its end, or for its first part. After runtime.ErrTimeout it is still open.
// The request is nil if it was never sent.
func (in *instance) run(ctx context.Context, dst, encoded []byte, patience, timeout time.Duration) (*request, error) {
	r, err := in.post(ctx, dst, encoded, patience, timeout)
	if err != nil {
		return nil, err
	}
	wait := timeout
	if r.followed {
		wait = min(patience, timeout)
	}
	timer := time.NewTimer(wait)
	defer timer.Stop()
	for clientGone := ctx.Done(); ; {
		select {
		case <-r.done:
			return r, r.err
		case r.head = <-r.parts:
			return r, nil
		case <-clientGone:
			clientGone = nil
			in.notify(r, wire.HangUp)
		case <-in.line.hurried:
			if in.line.abandon(r) {
				return r, &death{runtime.ErrCrashed, errStopped}
			}
		case <-timer.C:
			again, overdue := in.line.review(r, patience, timeout)
			if overdue {
				return r, runtime.ErrTimeout
			}
			timer.Reset(again)
		}
	}
}

// post puts a request in the line, and sends it.
func (in *instance) post(ctx context.Context, dst, encoded []byte, patience, timeout time.Duration) (*request, error) {
	if err := in.checkAlive(); err != nil {
		return nil, err
	}
	select {
	case in.traffic.sending <- struct{}{}:
	default:
		failure := errStalled
		if !in.line.hasFreeLane() {
			timeout, failure = min(patience, timeout), runtime.ErrOccupied
		}
		select {
		case in.traffic.sending <- struct{}{}:
		case <-time.After(timeout):
			return nil, failure
		}
	}
	r, err := in.line.join(dst, in.caller.Expect(ctx, encoded))
	if err != nil {
		<-in.traffic.sending
		return nil, err
	}
	in.traffic.sendInTurn(wire.Request, uint64(r.ticket), encoded)
	return r, nil
}

// notify sends the guest a notice about a request. It does not wait for a worker that reads nothing.
func (in *instance) notify(r *request, notice wire.Kind) {
	go func() {
		select {
		case in.traffic.sending <- struct{}{}:
			in.traffic.sendInTurn(notice, uint64(r.ticket), nil)
		case <-r.done:
		}
	}()
}
