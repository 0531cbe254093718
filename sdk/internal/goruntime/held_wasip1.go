package goruntime

import _ "unsafe" // for go:linkname

// These mirror variables that forktree's build adds to package runtime. They are nil in any other build.

//go:linkname markRequest runtime.markRequest
var markRequest func(is bool) (was bool)

//go:linkname notePassedOn runtime.notePassedOn
var notePassedOn func()

//go:linkname heldValues runtime.heldValues
var heldValues func(holder func(goroutine uint64, entry uintptr, forwards bool)) (queued int)

// MarkRequest says whether the caller, and the goroutines that it will start, work for a request.
func MarkRequest(is bool) (was bool) { return markRequest != nil && markRequest(is) }

//go:linkname descent runtime.descent
var descent func() *uint64

// Descent is a number of the caller's, which the goroutines that it starts inherit. It does not last in a module from plain go build.
func Descent() *uint64 {
	if descent == nil {
		return new(uint64)
	}
	return descent()
}

// PassOn says that what the caller has received may now leave the program.
func PassOn() {
	if notePassedOn != nil {
		notePassedOn()
	}
}

// A Holder has received a value, and then done nothing by which it could have left it.
type Holder struct {
	Goroutine uint64
	Entry     uintptr // the function that it began with
	Forwards  bool    // it has sent an earlier one on, in a channel that no request made
}

// Held finds what requests have sent on channels, and is still in the program. queued counts
// the values in channels that no request made or receives from.
func Held() (queued int, holders []Holder) {
	if heldValues == nil {
		return 0, nil
	}
	Pin()
	defer Unpin()
	queued = heldValues(func(goroutine uint64, entry uintptr, forwards bool) {
		holders = append(holders, Holder{goroutine, entry, forwards})
	})
	return queued, holders
}

// OfRequest reports whether the caller works for a request.
func OfRequest() bool {
	was := MarkRequest(false)
	MarkRequest(was)
	return was
}

// WatchUnlock mirrors a variable that forktree's build adds to the mutex. Unless it is nil, each
// Unlock calls it first. An RUnlock does not.
//
//go:linkname WatchUnlock internal/sync.watchUnlock
var WatchUnlock func(address uintptr)

// WatchWrite is the same for each write through package sync/atomic, but for its functions on pointers and uintptr.
//
//go:linkname WatchWrite sync/atomic.watchWrite
var WatchWrite func(address uintptr)

// LogMayKeepLines mirrors a variable that forktree's build adds to package log. It is set once
// that package or slog has written to something other than a file.
//
//go:linkname LogMayKeepLines log.mayKeepLines
var LogMayKeepLines bool

// Muted mirrors a variable that forktree's build adds to package syscall. While it is set, nothing is printed.
//
//go:linkname Muted syscall.muted
var Muted bool

//go:linkname watchSelect runtime.watchSelect
var watchSelect func(goroutine uint64)

//go:linkname workOffered runtime.workOffered
var workOffered bool

// WatchSelect is for a goroutine that waits in a select with a timer. The caller is pinned.
func WatchSelect(goroutine uint64) {
	if watchSelect != nil {
		watchSelect(goroutine)
	}
}

// WorkOffered reports whether a watched select has had a send or a close on a channel, or has a case that
// cannot be watched, or a request has sent on a channel that no request made.
func WorkOffered() bool { return workOffered || watchSelect == nil }

// WorkWasSeen is WorkOffered, but false in a module from plain go build, which sees none.
func WorkWasSeen() bool { return workOffered }

// TimerMoved is set once a request has reset a timer that no request made, and so may have woken its loop.
//
//go:linkname TimerMoved runtime.timerMoved
var TimerMoved bool

//go:linkname locksTaken internal/sync.taken
var locksTaken int

//go:linkname readLocksTaken sync.takenToRead
var readLocksTaken int

// Locks counts the mutexes that are locked or waited for.
func Locks() int { return locksTaken + readLocksTaken }
