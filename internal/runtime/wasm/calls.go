package wasm

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// A callSocket is the node's end of the socket that carries a guest's calls.
type callSocket struct {
	net.Conn
	frames *wire.Conn

	sending sync.Mutex

	mu   sync.Mutex
	open map[wire.CallID]context.CancelFunc

	held atomic.Int64 // bytes of the open calls' payloads and answers
}

// maxHeldBytes bounds what the node holds for one instance's open calls, unless
// its memory limit is lower or one call's bodies are larger.
const maxHeldBytes = 128 << 20

// account returns the means to count one call's bytes against that bound, and to end it.
func (s *callSocket) account(fn *manifest.Function) (hold func(bytes int) error, release func()) {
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

func newCallSocket() (_ *callSocket, theirs *os.File, err error) {
	ours, theirs, err := socketPair()
	if err != nil {
		return nil, nil, err
	}
	defer ours.Close()
	conn, err := net.FileConn(ours)
	if err != nil {
		theirs.Close()
		return nil, nil, err
	}
	return &callSocket{Conn: conn, frames: wire.NewConn(plainSocket{conn}), open: map[wire.CallID]context.CancelFunc{}}, theirs, nil
}

// A plainSocket passes no files.
type plainSocket struct{ conn net.Conn }

func (s plainSocket) Write(data, _ []byte) (int, error) { return s.conn.Write(data) }

func (s plainSocket) Read(data, _ []byte) (n, controlBytes int, err error) {
	n, err = s.conn.Read(data)
	return n, 0, err
}

// hangUp is about the request that follows that many answers.
func (s *callSocket) hangUp(answered uint64) {
	s.sending.Lock()
	defer s.sending.Unlock()
	_ = s.frames.Send(wire.HangUp, binary.LittleEndian.AppendUint64(nil, answered)) // it fails only with the process
}

// begin reports false for a call that the worker should not have made.
func (s *callSocket) begin(id wire.CallID, cancel context.CancelFunc) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open[id] != nil || len(s.open) > hostcall.MaxOpenCalls { // one more may be blocking
		return false
	}
	s.open[id] = cancel
	return true
}

func (s *callSocket) cancel(id wire.CallID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if cancel := s.open[id]; cancel != nil {
		cancel()
	}
}

// reply ends a call. Its place is freed only when its turn to be sent has come,
// so a worker that reads nothing cannot make replies pile up.
func (s *callSocket) reply(id wire.CallID, answer []byte, err error) {
	kind := wire.Answer
	if err != nil {
		kind, answer = wire.NoAnswer, []byte(err.Error())
	}
	s.sending.Lock()
	defer s.sending.Unlock()
	s.mu.Lock()
	delete(s.open, id)
	s.mu.Unlock()
	_ = s.frames.Send(kind, append(binary.LittleEndian.AppendUint64(nil, uint64(id)), answer...)) // it fails only with the process
}

// serveCalls runs until the process has gone. Each call gets a goroutine, and a
// context that ends with the process at the latest.
func (in *instance) serveCalls() {
	for {
		kind, message, err := in.calls.frames.Receive(wire.CallIDBytes + wire.TimeoutBytes + in.fn.MaxMessageBytes())
		if hungUp(err) || errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			err = in.handleMessage(kind, message)
		}
		if err != nil {
			in.kill(err)
			return
		}
	}
}

func (in *instance) handleMessage(kind wire.Kind, message []byte) error {
	current := in.access.Load()
	switch {
	case in.imageLost():
		return errImageLost
	case current == nil:
	case kind == wire.Grown && len(message) == 8:
		in.reserve(int64(binary.LittleEndian.Uint64(message)))
		return nil
	case kind == wire.Retire:
		in.retire(in.quote(message))
		return nil
	case kind == wire.Cancel && len(message) == wire.CallIDBytes:
		in.calls.cancel(wire.CallID(binary.LittleEndian.Uint64(message)))
		return nil
	case len(message) >= wire.CallIDBytes+wire.TimeoutBytes:
		id := wire.CallID(binary.LittleEndian.Uint64(message))
		ctx, cancel := withTimeout(in.ctx, binary.LittleEndian.Uint32(message[wire.CallIDBytes:]))
		if !in.calls.begin(id, cancel) {
			cancel()
			break
		}
		payload := message[wire.CallIDBytes+wire.TimeoutBytes:]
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
					in.calls.reply(id, nil, err)
				}()
				return nil
			}
		}
		payload = bytes.Clone(payload)
		go func() {
			defer cancel()
			defer release()
			answer, err := current.call(ctx, kind, payload, hold)
			in.calls.reply(id, answer, err)
		}()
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
