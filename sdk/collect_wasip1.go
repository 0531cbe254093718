package sdk

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/forktree/forktree/sdk/internal/goruntime"
)

// No rule tells a buffer from a cache, or knows what would make a program send it. So a life that may
// have either is not left to wear out. It collects its garbage as a server does, and lasts as long.

// A collector decides that, once the life has made some garbage.
type collector struct {
	budget uintptr // of the life's own memory; 0 if its node has not said

	uses      map[use]bool       // of locks and atomics that outlast a request
	newLocks  map[uintptr]uint32 // the request in which each of the life's own was first seen; the budget bounds it between requests
	request   uint32             // counts them
	latest    uint32             // the last to add to newLocks
	ofLatest  int                // how many it has added
	keepsWork bool
}

var garbage collector

// begin is for a life that has caught up.
func (c *collector) begin() {
	if c.budget == 0 {
		return
	}
	c.uses, c.newLocks = map[use]bool{}, map[uintptr]uint32{}
	goruntime.WatchWrite = c.noteWrite
}

// A use is the unlocking of a mutex, or a write to an atomic. A mutex is made of one, so an address may have both.
type use struct {
	address uintptr
	isWrite bool
}

// isNew reports whether it matters whose use this is. The caller is pinned.
func (c *collector) isNew(u use) bool {
	const mostUses = 8192
	if c.keepsWork || c.uses == nil || c.uses[u] || !c.outlastsARequest(u.address) {
		return false
	}
	c.uses[u], c.keepsWork = true, len(c.uses) == mostUses
	return true
}

func (c *collector) noteWrite(address uintptr) {
	goruntime.Pin()
	defer goruntime.Unpin()
	if c.isNew(use{address, true}) && isProgram(writer()) {
		c.keepsWork = true
	}
	if c.keepsWork {
		goruntime.WatchWrite = nil
	}
}

// writer names the function that has written to an atomic or an expvar, for noteWrite.
func writer() string {
	var callers [8]uintptr
	for frames := runtime.CallersFrames(callers[:runtime.Callers(3, callers[:])]); ; {
		frame, more := frames.Next()
		if pkg, _, _ := strings.Cut(frame.Function, "."); !more || pkg != "sync/atomic" && pkg != "expvar" {
			return frame.Function
		}
	}
}

// outlastsARequest relies on a life that collects nothing, and so uses no address twice.
func (c *collector) outlastsARequest(lock uintptr) bool {
	if goruntime.IsInherited(lock) {
		return true
	}
	first, seen := c.newLocks[lock]
	if !seen {
		c.newLocks[lock] = c.request
		if c.latest != c.request {
			c.latest, c.ofLatest = c.request, 0
		}
		// To follow so many would cost more than to collect.
		const mostOfARequest = 8192
		c.ofLatest++
		c.keepsWork = c.keepsWork || c.ofLatest > mostOfARequest
	}
	return seen && first != c.request
}

// reclaim reports whether it has tried to give garbage back.
func (c *collector) reclaim() bool {
	debug.FreeOSMemory()
	return true
}

// mayKeepWork reports whether the program has a goroutine or a timer, or has taken a lock, written an atomic or sent on a lasting channel.
// One that is empty again may serve as a lock.
func (c *collector) mayKeepWork() bool {
	c.keepsWork = c.keepsWork || goruntime.WorkWasSeen() || countGoroutines() > 0 ||
		len(timersWhere(func(t *goruntime.Timer) bool { return isProgram(nameOf(t)) })) > 0
	return c.keepsWork
}

// mayKeepWorkBesideARequest allows for the handler's goroutine. Timers do not count, since they
// may be the handler's, and a life waits for those of other requests as it ends.
func (c *collector) mayKeepWorkBesideARequest() bool {
	return c.keepsWork || goruntime.WorkWasSeen() || countGoroutines() > 1
}

// warnOfWear is for a life that ends because it has no memory left.
func (c *collector) warnOfWear() {
	if c.mayKeepWork() {
		warnOfRestart("has used up its memory", "dirty_budget_mb and memory_limit_mb")
	}
}

// warnOfTimeout goes by what was known before, since the handler would pass for a goroutine that keeps work.
func (c *collector) warnOfTimeout() {
	if c.keepsWork || goruntime.WorkWasSeen() {
		warnOfRestart("has a request that has run far past its timeout", "timeout")
	}
}

// warnOfRestart avoids package log. The program may have that make a call, whose reply nothing would fetch here.
func warnOfRestart(cause, settings string) {
	fmt.Fprintln(os.Stderr, "forktree: this life", cause, "and ends as in a restart, which forgets what the program keeps only in memory;",
		"if that is often, raise", settings)
}

// countGoroutines counts those that run the program's code. Where there are very many, it counts all.
func countGoroutines() (count int) {
	var records [64]runtime.StackRecord
	all, complete := runtime.GoroutineProfile(records[:])
	if !complete {
		return all
	}
	for _, r := range records[:all] {
		if slices.ContainsFunc(r.Stack(), func(address uintptr) bool { return isProgram(runtime.FuncForPC(address - 1).Name()) }) {
			count++
		}
	}
	return count
}

var mainModule = func() string {
	if build, known := debug.ReadBuildInfo(); known {
		return build.Main.Path
	}
	return "main"
}()

// isProgram reports whether a function is the program's or a library's, and not Go's or the SDK's.
func isProgram(function string) bool {
	root, _, hasPath := strings.Cut(function, "/")
	return !strings.HasPrefix(function, sdkPath) &&
		(strings.HasPrefix(function, "main.") || strings.HasPrefix(function, mainModule+"/") || hasPath && strings.Contains(root, "."))
}
