package sdk

import (
	"runtime"
	"strings"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/sdk/internal/goruntime"
	"github.com/forktree/forktree/sdk/internal/host"
)

// A job gets no last round, and may be what empties a buffer. Then it takes that buffer's lock even in
// a trial, where every call fails, while a reload takes its lock to store what a call has brought.

// lockPlace is like no place that stands for code.
func lockPlace(address uintptr) hostcall.Place { return hostcall.Place(address) | 1<<63 }

// surveyLocks has a trial note which locks each loop takes in the program's own code.
func surveyLocks() {
	goruntime.WatchUnlock = func(address uintptr) {
		loop := hostcall.Place(goruntime.Family())
		if loop == 0 || !goruntime.IsInherited(address) {
			return
		}
		if name := unlocker(); strings.HasPrefix(name, "main.") || strings.HasPrefix(name, mainModule+"/") && !strings.HasPrefix(name, sdkPath) {
			goruntime.Pin()
			defer goruntime.Unpin()
			noteDetail(lockPlace(address))
			noteDetail(within(loop, address))
		}
	}
}

const sdkPath = "github.com/forktree/forktree/sdk"

// unlocker names the function that has called Unlock, for a goruntime.WatchUnlock.
func unlocker() string {
	var callers [8]uintptr
	for frames := runtime.CallersFrames(callers[:runtime.Callers(3, callers[:])]); ; {
		frame, more := frames.Next()
		if pkg, _, _ := strings.Cut(frame.Function, "."); !more || pkg != "sync" && pkg != "internal/sync" && pkg != "runtime" {
			return frame.Function
		}
	}
}

// filled holds those of the loops' locks that a request has had, and no flush hook since.
var filled = map[uintptr]bool{}

// watchLocks is for a life that has caught up.
func watchLocks() {
	hasJobs := len(timersWhere(isJob)) > 0
	goruntime.WatchUnlock = func(address uintptr) {
		goruntime.Pin()
		defer goruntime.Unpin()
		if goruntime.LogMayKeepLines || garbage.isNew(use{address: address}) && isProgram(unlocker()) {
			garbage.keepsWork = true
		}
		switch {
		case !hasJobs || !isRoutine(lockPlace(address)):
		case goruntime.OfRequest():
			filled[address] = true
		case flushing.Load() > 0:
			delete(filled, address)
		}
	}
}

// isFilledJob reports whether a timer is that of a job for which requests may have left something.
func isFilledJob(t *goruntime.Timer) bool {
	for address := range filled {
		if isRoutine(within(loopOf(t), address)) && isJob(t) {
			return true
		}
	}
	return false
}

// jobsHoldNothing is a life's last act. It gives those jobs a round that reaches nobody and prints nothing,
// as a trial does. One that then tries only what it tried there had no buffer to empty.
func (e *ending) jobsHoldNothing() bool {
	return !e.isLast || len(timersWhere(isFilledJob)) == 0 || e.triesNothingNew(1, isFilledJob)
}

// triesNothingNew runs such rounds of the wanted loops. No call leaves the life after it, short of e.resume.
func (e *ending) triesNothingNew(rounds int, wanted func(*goruntime.Timer) bool) bool {
	allow, observe, holdBack := host.Allow, host.Observe, host.HoldBack
	e.resume = func() { host.Allow, host.Observe, host.HoldBack, goruntime.Muted = allow, observe, holdBack, false }
	sends, writers := false, map[uint64]bool{}
	host.Allow = func(writes bool) error {
		goruntime.Pin()
		defer goruntime.Unpin()
		writers[goruntime.GoroutineID()] = writes
		return nil
	}
	host.Observe = func(service hostcall.Service, payload []byte) {
		c := describeCall(service, payload)
		goruntime.Pin()
		defer goruntime.Unpin()
		if service == hostcall.ServiceDatabase {
			sends = sends || writers[goruntime.GoroutineID()]
		} else {
			sends = sends || !isRoutine(c.content) && !(c.gets && isRoutine(c.address))
		}
	}
	host.HoldBack = func(service hostcall.Service, payload []byte) bool {
		session, _ := abi.ParseSessionCall(payload)
		return service != hostcall.ServiceDatabase || session.Steps != abi.Greet
	}
	goruntime.Muted = true
	for range rounds {
		clear(e.skipped)
		fired := haveFired(beginRound(goruntime.Now(), wanted))
		if !e.await(func() bool { return sends || fired() }) || sends || len(timersWhere(isWork)) > 0 {
			return false
		}
	}
	return holdsNothing() // it may have passed its buffer to another goroutine
}
