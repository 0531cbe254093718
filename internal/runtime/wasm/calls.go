package wasm

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// openCalls are those of a guest that have had no reply.
type openCalls struct {
	mu   sync.Mutex
	open map[wire.CallID]context.CancelFunc

	held atomic.Int64 // bytes of the open calls' payloads and answers

	idle chan func() // on which the goroutines of earlier calls wait for another
}

// maxHeldBytes bounds what the node holds for one instance's open calls, unless
// its memory limit is lower or one call's bodies are larger.
const maxHeldBytes = 128 << 20

// account returns the means to count one call's bytes against that bound, and to end it.
func (s *openCalls) account(fn *manifest.Function) (hold func(bytes int) error, release func()) {
	limit, own := max(min(maxHeldBytes, fn.MemoryLimitBytes), 2*int64(fn.MaxMessageBytes())), int64(0)
	hold = func(bytes int) error {
		if s.held.Add(int64(bytes)) > limit {
			s.held.Add(-int64(bytes))
			return fmt.Errorf("the bodies of the function's open calls are over %d MB together; make fewer large calls at once", limit>>20)
		}
		own += int64(bytes)
		return nil
	}
	return hold, func() { s.held.Add(-own) }
}

// HeldBytes implements runtime.Caller.
func (in *instance) HeldBytes() int64 { return in.calls.held.Load() }

// begin reports false for a call that the worker should not have made.
func (s *openCalls) begin(id wire.CallID, cancel context.CancelFunc, lanes int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open[id] != nil || len(s.open) > hostcall.MaxOpenCalls(lanes) { // one more may be blocking
		return false
	}
	s.open[id] = cancel
	return true
}

func (s *openCalls) cancel(id wire.CallID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if cancel := s.open[id]; cancel != nil {
		cancel()
	}
}

// reply ends a call. Its place is freed only when its turn to be sent has come,
// so a worker that reads nothing cannot make replies pile up.
func (in *instance) reply(id wire.CallID, answer []byte, err error) {
	kind := wire.Answer
	if err != nil {
		kind, answer = wire.NoAnswer, []byte(err.Error())
	}
	in.traffic.sending <- struct{}{}
	in.calls.mu.Lock()
	delete(in.calls.open, id)
	in.calls.mu.Unlock()
	in.traffic.sendInTurn(kind, uint64(id), answer)
}

// carryOut runs a call beside all others. It prefers a goroutine that has grown its stack already, and
// so leaves about as many as there have been calls at once.
func (s *openCalls) carryOut(call func()) {
	select {
	case s.idle <- call:
	default:
		go func() {
			for next := range s.idle {
				next()
			}
		}()
		s.idle <- call // the goroutine's closure would keep it, and its payload
	}
}

// serveTraffic runs until the process has gone. Each call gets a goroutine, and a
// context that ends with the process at the latest.
func (in *instance) serveTraffic() {
	defer in.traffic.close()
	defer close(in.calls.idle)
	for {
		kind, message, err := in.traffic.frames.Receive(wire.NumberBytes + wire.TimeoutBytes + in.fn.MaxMessageBytes())
		if err == nil {
			err = in.handleMessage(kind, message)
		}
		if err != nil {
			in.line.close(in.killFor(err))
			return
		}
	}
}

func (in *instance) handleMessage(kind wire.Kind, message []byte) error {
	current := in.access.Load()
	switch {
	case in.imageLost():
		return errImageLost
	case kind == wire.Failed:
		return in.failure(message)
	case current == nil:
	case kind == wire.Response && len(message) >= wire.NumberBytes:
		return in.line.answer(wire.Ticket(binary.LittleEndian.Uint64(message)), message[wire.NumberBytes:])
	case kind == wire.Grown && len(message) == 8:
		in.reserve(int64(binary.LittleEndian.Uint64(message)))
		return nil
	case kind == wire.GiveBack && len(message) == wire.NumberBytes:
		if current.database != nil {
			current.database.End(binary.LittleEndian.Uint32(message))
		}
		return nil
	case kind == wire.Retire:
		in.retire(in.quote(message))
		return nil
	case kind == wire.Cancel && len(message) == wire.NumberBytes:
		in.calls.cancel(wire.CallID(binary.LittleEndian.Uint64(message)))
		return nil
	case len(message) >= wire.NumberBytes+wire.TimeoutBytes:
		id := wire.CallID(binary.LittleEndian.Uint64(message))
		ctx, cancel := withTimeout(in.ctx, binary.LittleEndian.Uint32(message[wire.NumberBytes:]))
		if !in.calls.begin(id, cancel, in.fn.Lanes()) {
			cancel()
			break
		}
		payload := message[wire.NumberBytes+wire.TimeoutBytes:]
		if request, marked := bytes.CutPrefix(payload, []byte(abi.RenewMark)); marked && kind == wire.HTTP {
			payload = request
			in.outbound.Renew(current.rules.Owner, request) // here, or the goroutines of later calls could overtake it
		}
		hold, release := in.calls.account(&in.fn)
		// A session's calls are small, and one that failed here would leave its loan in doubt.
		if kind == wire.HTTP || len(payload) > 2*abi.MaxSessionBytes {
			if err := hold(len(payload)); err != nil {
				go func() {
					defer cancel()
					in.reply(id, nil, err)
				}()
				return nil
			}
		}
		payload = bytes.Clone(payload)
		in.calls.carryOut(func() {
			defer cancel()
			defer release()
			answer, err := current.call(ctx, kind, payload, hold)
			in.reply(id, answer, err)
		})
		return nil
	}
	return fmt.Errorf("unexpected message %d", kind)
}

// withTimeout takes 0 for none.
func withTimeout(ctx context.Context, millis uint32) (context.Context, context.CancelFunc) {
	if millis == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, time.Duration(millis)*time.Millisecond)
}
