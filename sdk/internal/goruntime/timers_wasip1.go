package goruntime

import (
	"errors"
	"iter"
	"math/bits"
	"reflect"
	"runtime"
	"time"
	"unsafe"
)

// A Timer mirrors the start of the runtime's timer.
type Timer struct {
	_            uintptr
	_, state     uint8
	hasChannel   bool
	_            [3]uint32
	when, period int64
	_            func()
	argument     any // the channel, the function, or the sleeping goroutine
	_            uintptr
	heap         *timerHeap
}

// stopped is the bit of Timer.state for one that is yet to leave the heap.
const stopped = 4

type timerHeap struct {
	_       uintptr
	entries []struct {
		timer *Timer
		_     int64
	}
}

// channel mirrors the start of the runtime's hchan.
type channel struct {
	_        [8]uintptr
	receiver *struct{ goroutine *goroutine }
}

//go:linkname resetTimer runtime.(*timer).reset
func resetTimer(t *Timer, when, period int64) bool

var (
	timers        *timerHeap   // of the only processor
	goroutineType reflect.Type // of a sleeping goroutine's timer's argument
)

func inside(t *time.Timer) *Timer {
	type wrapper struct {
		_     [2]uintptr
		timer Timer
	}
	return &(*wrapper)(unsafe.Pointer(t)).timer
}

// Timers yields each timer that something waits for: those of time.AfterFunc and
// time.Sleep, and those with a channel on which a goroutine is blocked. The
// caller must be pinned.
func Timers() iter.Seq[*Timer] {
	return func(yield func(*Timer) bool) {
		for _, entry := range timers.entries {
			t := entry.timer
			if t.state&stopped == 0 && t.Owner() != (Owner{}) && !yield(t) {
				return
			}
		}
	}
}

// When is the reading of the monotonic clock at which it fires next.
func (t *Timer) When() int64 { return t.when }

// Repeats reports whether it is a time.Ticker's.
func (t *Timer) Repeats() bool { return t.period != 0 }

// Period is a ticker's.
func (t *Timer) Period() time.Duration { return time.Duration(t.period) }

// Move changes when it fires next.
func (t *Timer) Move(when int64) { resetTimer(t, when, t.period) }

// An Owner is what waits for a timer. It stays the same through the rounds of a
// loop that makes a new timer each time.
type Owner struct {
	Goroutine uint64 // 0 for time.AfterFunc
	Function  uintptr
	Repeats   bool
}

// Owner returns the zero Owner for the runtime's own timers.
func (t *Timer) Owner() Owner {
	if function, isFunction := t.argument.(func()); isFunction {
		return Owner{Function: reflect.ValueOf(function).Pointer()}
	}
	if waiter := t.waiter(); waiter != nil {
		return Owner{Goroutine: waiter.id, Repeats: t.Repeats()}
	}
	return Owner{}
}

func (t *Timer) waiter() *goroutine {
	switch pointer := (*[2]unsafe.Pointer)(unsafe.Pointer(&t.argument))[1]; {
	case t.hasChannel && (*channel)(pointer).receiver != nil:
		return (*channel)(pointer).receiver.goroutine
	case reflect.TypeOf(t.argument) == goroutineType:
		return (*goroutine)(pointer)
	}
	return nil
}

//go:linkname callersOf runtime.gcallers
//go:noescape
func callersOf(g *goroutine, skip int, callers []uintptr) int

var stackBuffer [64]uintptr

// Stack returns the calls in which the timer's goroutine waits, as runtime.Callers would,
// or else its function. The caller is pinned, and the result is valid until the next call.
func (t *Timer) Stack() []uintptr {
	if waiter := t.waiter(); waiter != nil {
		return stackBuffer[:callersOf(waiter, 0, stackBuffer[:])]
	}
	stackBuffer[0] = t.Owner().Function + 1 // like a return address
	return stackBuffer[:1]
}

// Place tells where in the program a timer is waited for, and whether it repeats. It
// is the same in every clone of a snapshot. The caller is pinned.
func (t *Timer) Place() (place uint64) {
	if t.Repeats() {
		place = 1
	}
	for _, address := range t.Stack() {
		const odd = 0x9e3779b97f4a7c15
		place = bits.RotateLeft64((place^uint64(address))*odd, 31)
	}
	return place
}

// Check compares the mirrored types with the runtime's, and must come before any
// other use of this package's timers.
func Check() error {
	if !schedulerIsAsMirrored() || !timersAreAsMirrored() {
		return errors.New("this release of the forktree SDK does not work with " + runtime.Version() +
			"; upgrade the SDK, or build with the Go that its go.mod names")
	}
	findDeadlines()
	return nil
}

// timersAreAsMirrored sets one timer of each kind, and looks for them.
func timersAreAsMirrored() bool {
	function := func() {}
	before := Now()
	after := time.AfterFunc(time.Hour, function)
	if t := inside(after); t.when < before+int64(time.Hour) || t.when > Now()+int64(time.Hour) || t.heap == nil {
		return false
	}
	timers = inside(after).heap
	ticker := time.NewTicker(time.Hour)
	var sleeper, receiver uint64
	go func() { sleeper = GoroutineID(); time.Sleep(time.Hour) }()
	go func() { receiver = GoroutineID(); <-ticker.C; ticker.Stop() }()
	for sleeper == 0 || receiver == 0 {
		runtime.Gosched()
	}
	Pin()
	defer Unpin()
	for _, entry := range timers.entries {
		if kind := reflect.TypeOf(entry.timer.argument); kind != nil && kind.String() == "*runtime.g" {
			goroutineType = kind
		}
	}
	missing := map[Owner]bool{
		{Function: reflect.ValueOf(function).Pointer()}: true,
		{Goroutine: sleeper}:                            true,
		{Goroutine: receiver, Repeats: true}:            true,
	}
	for t := range Timers() {
		if missing[t.Owner()] && len(t.Stack()) > 0 {
			delete(missing, t.Owner())
			t.Move(1)
		}
	}
	return len(missing) == 0
}
