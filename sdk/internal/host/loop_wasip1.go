package host

import (
	"errors"
	"slices"
	"structs"
	"unsafe"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/sdk/internal/goruntime"
)

//go:wasmimport forktree take
func take(place unsafe.Pointer)

//go:wasmimport forktree respond
func respond(response unsafe.Pointer, size uint32)

//go:wasmimport forktree answer
func answer(lane uint32, response unsafe.Pointer, size uint32)

//go:wasmimport forktree lanes
func askLanes() uint32

//go:wasmimport forktree wait
func wait(until int64, event unsafe.Pointer)

//go:wasmimport forktree go_preempt
func preempt(running unsafe.Pointer)

//go:wasmimport forktree replica
func askReplica() uint32

// Replica returns a replica's identity, and "" in a clone or its parent.
func Replica() string { return string(Take(nil, askReplica())) }

// Take reads what the host has announced, into buffer if it fits.
func Take(buffer []byte, size uint32) []byte {
	buffer = slices.Grow(buffer[:0], int(size))[:size]
	take(unsafe.Pointer(unsafe.SliceData(buffer)))
	return buffer
}

// Answer ends a lane's request.
func Answer(lane int, response []byte) {
	answer(uint32(lane), unsafe.Pointer(unsafe.SliceData(response)), uint32(len(response)))
}

// Respond gives the running export's result.
func Respond(response []byte) {
	respond(unsafe.Pointer(unsafe.SliceData(response)), uint32(len(response)))
}

// AllowPreemption lets the host interrupt a goroutine that computes for long, as
// Go's monitor thread does on other platforms. Without it no timer would fire
// and no reply be seen meanwhile.
func AllowPreemption(allow bool) {
	var running unsafe.Pointer
	if allow {
		running = goruntime.Running()
	}
	preempt(running)
}

// A Server takes requests from the loop. Its methods are called while pinned.
type Server interface {
	// Begin must Take the request.
	Begin(lane int, size uint32)
	HangUp(lane int)
	// SetAside follows HangUp, for a handler that has had its grace.
	SetAside(lane int)
}

var (
	server     Server
	lanes      = 1
	mustReturn bool

	looping  bool // some goroutine will see to the replies of calls
	exported bool // the init functions are over
)

var event struct {
	_            structs.HostLayout
	kind         hostcall.EventKind
	number, size uint32
}

// Serve passes requests to s until the host wants the export to return.
func Serve(s Server) {
	server, mustReturn = s, false
	setLanes(int(askLanes()))
	RunUntil(goruntime.Never, func() bool { return mustReturn })
}

// Lanes is how many requests the instance takes at once.
func Lanes() int { return lanes }

func setLanes(n int) {
	goruntime.Pin()
	defer goruntime.Unpin()
	callSlots.free += hostcall.MaxOpenCalls(n) - hostcall.MaxOpenCalls(lanes)
	callSlots.serve()
	lanes = n
}

// RunUntil runs all other goroutines until done, which is called while pinned.
// It reports false if the deadline has passed, or if nothing can happen before
// then. Every export that runs the function's code must do so through it.
func RunUntil(deadline int64, done func() bool) bool {
	looping, exported = true, true
	return loop(deadline, done)
}

// loopDuringInit serves calls from init functions, which no RunUntil surrounds.
func loopDuringInit() {
	loop(goruntime.Never, func() bool {
		looping = exported || len(openCalls) > 0
		return exported || !looping
	})
}

func loop(deadline int64, done func() bool) bool {
	for {
		goruntime.Yield() // fires the timers that are due, too
		goruntime.Pin()
		finished := done()
		goOn := !finished && awaitEvent(deadline)
		goruntime.Unpin()
		if !goOn {
			return finished
		}
	}
}

// awaitEvent blocks the whole program, but only while no goroutine can run.
func awaitEvent(deadline int64) (inTime bool) {
	until := goruntime.NextTimer()
	if goruntime.OthersRunnable() {
		until = 0
	}
	if deadline != goruntime.Never && (until > deadline && len(openCalls) == 0 || goruntime.Now() >= deadline) {
		return false
	}
	// Beside a goroutine that computes, the loop's turn comes only every few milliseconds, so it takes all that is waiting.
	for handleEvent(min(until, deadline)) && until == 0 {
	}
	return true
}

// handleEvent reports whether there was one, after which the loop goes on.
func handleEvent(until int64) bool {
	wait(until, unsafe.Pointer(&event))
	switch event.kind {
	case hostcall.EventRequest:
		server.Begin(int(event.number), event.size)
	case hostcall.EventHangUp:
		if server.HangUp(int(event.number)); event.size > 0 {
			server.SetAside(int(event.number))
		}
	case hostcall.EventAnswer:
		deliver(event.number, reply{answer: Take(nil, event.size)})
	case hostcall.EventFailure:
		deliver(event.number, reply{err: errors.New(string(Take(nil, event.size)))})
	case hostcall.EventReturn:
		mustReturn = true
		return false
	case hostcall.EventNone:
		return false
	}
	return true
}

// Initialising reports whether the init functions are still running.
func Initialising() bool { return !exported }
