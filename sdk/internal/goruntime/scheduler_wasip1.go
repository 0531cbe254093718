package goruntime

import (
	"bytes"
	"math"
	"runtime"
	"strconv"
	"unsafe"
)

// Never is later than any reading of the monotonic clock.
const Never = math.MaxInt64

// Now reads the monotonic clock, in nanoseconds.
//
//go:linkname Now runtime.nanotime
func Now() int64

// NextTimer returns a time before which no timer fires, or Never.
//
//go:linkname NextTimer runtime.timeSleepUntil
func NextTimer() int64

//go:linkname pollWork runtime.pollWork
func pollWork() bool

//go:linkname collectorPhase runtime.gcphase
var collectorPhase uint32

// OthersRunnable reports whether any goroutine but the caller could run now, or the garbage collector has work.
func OthersRunnable() bool {
	return pollWork() || collectorPhase != 0 || hasIdleWork != nil && hasIdleWork()
}

// Yield lets all other goroutines run. If none is left that can, it does a little of the collector's work.
func Yield() {
	runtime.Gosched()
	if collectIdly != nil && !pollWork() {
		collectIdly()
	}
}

//go:linkname procPin runtime.procPin
func procPin() int

// Pin keeps every other goroutine from running until Unpin. The caller must not
// block meanwhile. Calls may nest.
func Pin() { procPin() }

// Unpin undoes one Pin.
//
//go:linkname Unpin runtime.procUnpin
func Unpin()

// thread mirrors the start of the runtime's m. WebAssembly has one.
type thread struct {
	_       [17]uintptr
	running *goroutine
}

// goroutine mirrors the start of the runtime's g.
type goroutine struct {
	_      [6]uintptr
	thread *thread
	_      [11]uintptr
	status uint32
	_      uint32
	id     uint64
}

// Running returns the address of the pointer to whichever goroutine is running.
func Running() unsafe.Pointer { return unsafe.Pointer(&getm().running) }

// GoroutineID returns the caller's id. Ids are never used again.
func GoroutineID() uint64 { return getm().running.id }

// Two of a goroutine's statuses.
const isRunning, isWaiting = 2, 4

// A Goroutine is valid for as long as it lives. The zero value is none.
type Goroutine struct{ g *goroutine }

// Self returns the calling goroutine.
func Self() Goroutine { return Goroutine{getm().running} }

// Waits reports whether it is blocked or asleep.
func (g Goroutine) Waits() bool { return g.g != nil && g.g.status == isWaiting }

// hold mirrors a variable that forktree's build adds to package runtime.
//
//go:linkname hold runtime.forktreeHold
var hold func(unsafe.Pointer)

// CanHold is false in a module that was built without forktree's changes to Go.
func CanHold() bool { return hold != nil }

// Hold keeps a goroutine that waits from running again, until any goroutine waits for a lock. Only one is held at a time.
func (g Goroutine) Hold() { hold(unsafe.Pointer(g.g)) }

func schedulerIsAsMirrored() bool {
	var text [64]byte
	want := []byte("goroutine " + strconv.FormatUint(GoroutineID(), 10) + " ")
	return getm().running.thread == getm() && getm().running.status == isRunning &&
		bytes.HasPrefix(text[:runtime.Stack(text[:], false)], want)
}
