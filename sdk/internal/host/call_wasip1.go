package host

import (
	"cmp"
	"context"
	"errors"
	"math"
	"runtime"
	"time"
	"unsafe"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/sdk/internal/goruntime"
)

//go:wasmimport forktree call
func startCall(id uint32, service Service, payload unsafe.Pointer, size, timeoutMillis uint32)

//go:wasmimport forktree cancel
func cancelCall(id uint32)

// GiveBack ends a database loan that has no open call, and does not wait.
//
//go:wasmimport forktree give_back
func GiveBack(loan uint32)

//go:wasmimport forktree secret
func askSecret(name string) int32

type reply struct {
	answer []byte
	err    error
}

type openCall struct {
	replied   chan reply
	queue     *queue
	goroutine uint64
}

// These are changed only while pinned. A call is open until its reply has come,
// even if its caller has left.
var (
	openCalls = map[uint32]openCall{}
	callSlots = slots{free: hostcall.MaxOpenCalls(1)}
	lastCall  uint32
)

// Borrower is the same for the goroutines of one request, and differs between requests that are open together.
func Borrower() uint32 { return uint32(goruntime.Group()) }

// OpenCalls counts the calls that the node has not replied to.
func OpenCalls() int { return len(openCalls) }

// WaitingCalls counts those that wait for a slot. The caller is pinned.
func WaitingCalls() int { return callSlots.waiting() }

func call(ctx context.Context, service Service, to string, payload []byte) ([]byte, error) {
	goruntime.Pin()
	queue, turn := callSlots.take(to)
	goruntime.Unpin()
	if turn != nil {
		awaitTurn(ctx, queue, turn)
	}
	timeoutMillis, err := timeLeft(ctx)
	replied := make(chan reply, 1)
	goruntime.Pin()
	if err != nil {
		callSlots.leave(queue, turn)
		goruntime.Unpin()
		return nil, err
	}
	lastCall++
	id := lastCall
	openCalls[id] = openCall{replied, queue, goruntime.GoroutineID()}
	startCall(id, service, unsafe.Pointer(unsafe.SliceData(payload)), uint32(len(payload)), timeoutMillis)
	if !looping {
		looping = true
		go loopDuringInit()
	}
	goruntime.Unpin()

	select {
	case r := <-replied:
		if r.err != nil { // the node keeps the deadline too, and may have seen it pass first
			_, ended := timeLeft(ctx)
			r.err = cmp.Or(ended, r.err)
		}
		return r.answer, r.err
	case <-ctx.Done():
		cancelCall(id)
		return nil, ctx.Err()
	}
}

func awaitTurn(ctx context.Context, queue *queue, turn chan struct{}) {
	interrupted := true
	defer func() {
		if interrupted {
			goruntime.Pin()
			defer goruntime.Unpin()
			callSlots.leave(queue, turn)
		}
	}()
	select {
	case <-turn:
	case <-ctx.Done():
	}
	interrupted = false
}

// Interrupt fails the call that a goroutine waits for, or else is goruntime.Interrupt. The caller is pinned.
func Interrupt(goroutine uint64) {
	if id, calling := callOf(goroutine); calling {
		cancelCall(id)
	} else {
		goruntime.Interrupt(goroutine)
	}
}

// IsCalling reports whether a goroutine has a call open. The caller is pinned.
func IsCalling(goroutine uint64) bool {
	_, calling := callOf(goroutine)
	return calling
}

func callOf(goroutine uint64) (id uint32, calling bool) {
	for id, c := range openCalls {
		if c.goroutine == goroutine {
			return id, true
		}
	}
	return 0, false
}

// timeLeft rounds up, and returns 0 if ctx has no deadline.
func timeLeft(ctx context.Context) (millis uint32, err error) {
	deadline, limited := ctx.Deadline()
	if err := ctx.Err(); err != nil || !limited {
		return 0, err
	}
	left := time.Until(deadline)
	if left <= 0 {
		runtime.Gosched() // for ctx's timer, so that ctx.Err agrees
		return 0, cmp.Or(ctx.Err(), context.DeadlineExceeded)
	}
	return uint32(min(left.Milliseconds()+1, math.MaxUint32)), nil
}

// deliver ends a call. The caller is pinned.
func deliver(id uint32, r reply) {
	c := openCalls[id]
	delete(openCalls, id)
	c.replied <- r
	callSlots.release(c.queue)
}

// Secret reads a secret from the node, which answers from its own memory.
func Secret(name string) (string, error) {
	goruntime.Pin()
	defer goruntime.Unpin()
	size := askSecret(name)
	if size < 0 {
		return "", errors.New(string(Take(nil, uint32(-size))))
	}
	value := Take(nil, uint32(size))
	return unsafe.String(unsafe.SliceData(value), len(value)), nil
}
