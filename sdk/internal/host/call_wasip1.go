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
	replied chan reply
	queue   *queue
}

// These are changed only while pinned. A call is open until its reply has come,
// even if its caller has left.
var (
	openCalls = map[uint32]openCall{}
	callSlots = slots{free: hostcall.MaxOpenCalls(1)}
	lastCall  uint32
)

// Borrower names the caller. request is the same for the goroutines of one, and differs between those that are open together.
func Borrower() (request uint32, goroutine uint64) {
	return uint32(goruntime.Group()), goruntime.GoroutineID()
}

// OpenCalls counts the calls that the node has not replied to.
func OpenCalls() int { return len(openCalls) }

// WaitingCalls counts those that wait for a slot. The caller is pinned.
func WaitingCalls() int { return callSlots.waiting() }

func call(ctx context.Context, service Service, to string, payload []byte) ([]byte, error) {
	goruntime.Pin()
	queue, turn := callSlots.take(to)
	goruntime.Unpin()
	if turn != nil {
		select {
		case <-turn:
		case <-ctx.Done():
		}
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
	openCalls[id] = openCall{replied, queue}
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
