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

//go:wasmimport forktree wait
func wait(until int64, event unsafe.Pointer)

//go:wasmimport forktree go_preempt
func preempt(running unsafe.Pointer)

//go:wasmimport forktree retire
func retire()

// Retire has the life end in good order, as if it were worn, once no request is open.
func Retire() { retire() }

//go:wasmimport forktree idempotent
func idempotent() bool

// Idempotent reports whether the manifest lets a request be run again.
func Idempotent() bool { return idempotent() }

//go:wasmimport forktree may_be_stale
//go:noescape
func mayBeStale(name string) bool

// MayBeStale reports whether the manifest lets a life keep what start-up read from a host or a database.
func MayBeStale(name string) bool { return mayBeStale(name) }

//go:wasmimport forktree may_repeat
//go:noescape
func mayRepeat(name string) bool

// MayRepeat reports whether the manifest lets every life run a job that calls a host or a database.
func MayRepeat(name string) bool { return mayRepeat(name) }

// Take reads what the host has announced, into buffer if it fits.
func Take(buffer []byte, size uint32) []byte {
	buffer = slices.Grow(buffer[:0], int(size))[:size]
	take(unsafe.Pointer(unsafe.SliceData(buffer)))
	return buffer
}

// Respond answers the open request, or gives the running export's result.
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
	// Begin gets a request, whose bytes are valid until it is answered.
	Begin(request []byte)
	HangUp()
}

var (
	server        Server
	requestBuffer []byte
	mustReturn    bool

	looping  bool // some goroutine will see to the replies of calls
	exported bool // the init functions are over
)

var event struct {
	_          structs.HostLayout
	kind       hostcall.EventKind
	call, size uint32
}

// Serve passes requests to s until the host wants the export to return, and then reports
// true, or until pause, which is called while pinned.
func Serve(s Server, pause func() bool) bool {
	server, mustReturn = s, false
	RunUntil(goruntime.Never, func() bool { return mustReturn || pause() })
	return mustReturn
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

var (
	turnsLeft int // 0 unless a goroutine is in Yield
	resume    chan struct{}
)

// Yield returns once no other goroutine can run, or each has had a few turns.
func Yield() {
	goruntime.Pin()
	if turnsLeft == 0 {
		resume = make(chan struct{})
	}
	resumed := resume
	turnsLeft = 3
	goruntime.Unpin()
	<-resumed
}

func endTurn() {
	if turnsLeft == 0 {
		return
	}
	if turnsLeft--; turnsLeft == 0 || !goruntime.OthersRunnable() {
		turnsLeft = 0
		close(resume)
	}
}

func loop(deadline int64, done func() bool) bool {
	for {
		goruntime.Yield() // fires the timers that are due, too
		goruntime.Pin()
		endTurn()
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
	wait(min(until, deadline), unsafe.Pointer(&event))
	switch event.kind {
	case hostcall.EventRequest:
		requestBuffer = Take(requestBuffer, event.size)
		server.Begin(requestBuffer)
	case hostcall.EventHangUp:
		server.HangUp()
	case hostcall.EventAnswer:
		deliver(event.call, reply{answer: Take(nil, event.size)})
	case hostcall.EventFailure:
		deliver(event.call, reply{err: errors.New(string(Take(nil, event.size)))})
	case hostcall.EventReturn:
		mustReturn = true
	}
	return true
}

// Initialising reports whether the init functions are still running.
func Initialising() bool { return !exported }

//go:wasmimport forktree go_rehearsal
func isRehearsal() bool

// Rehearsing reports whether this start is thrown away, and only shows the deploy its seeds.
func Rehearsing() bool { return isRehearsal() }
