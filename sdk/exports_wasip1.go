package sdk

import (
	"cmp"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/forktree/forktree/sdk/internal/goruntime"
	"github.com/forktree/forktree/sdk/internal/host"
)

// docs/guest-interface.md has the rules for these exports. What one of them responds
// with is why it failed, but for serve, rest, finish and warn.

func init() {
	if err := goruntime.Check(); err != nil {
		panic(err)
	}
	function.identity = host.Replica()
	function.isReplica = function.identity != ""
	// A package that was initialised earlier may have kept the name that it drew, which is as much its own.
	if function.isReplica && !goruntime.ProcessWasAskedFor() {
		nameProcess()
	}
}

func nameProcess() {
	const mostProcessIDs = 1 << 22 // as on Linux
	goruntime.NameProcess(strings.ReplaceAll(function.identity, "/", "-"), 2+rand.IntN(mostProcessIDs-2))
}

func deadlineIn(d time.Duration) int64 { return goruntime.Now() + int64(d) }

func fromMillis(millis uint32) time.Duration { return time.Duration(millis) * time.Millisecond }

// run runs hooks in a goroutine of their own, beside all others. The host limits
// how long that may take.
func run(hooks ...func()) {
	if len(hooks) == 0 {
		return
	}
	done := false
	go func() {
		for _, hook := range hooks {
			hook()
		}
		done = true
	}()
	host.RunUntil(goruntime.Never, func() bool { return done })
}

// These are kept from the deploy, for its snapshot and for a refresh.
var restLimit, grace time.Duration

//go:wasmexport forktree_start
func start(restMillis uint32) {
	if function.handler == nil {
		panic("the function has no handler; call sdk.Handle from an init function, since main never runs")
	}
	restLimit = fromMillis(restMillis)
	host.AllowPreemption(true)
}

//go:wasmexport forktree_rest
func rest(limitMillis uint32) {
	if !host.RunUntil(deadlineIn(fromMillis(limitMillis)), atRest) {
		host.Respond([]byte(describeWork()))
	}
	if !requests.begun {
		noteBackground()
	}
}

//go:wasmexport forktree_serve
func serve() { host.Serve(&requests) }

// setsAsideAlone is never called. It tells the node that SetAside is safe with one lane.
//
//go:wasmexport forktree_sets_aside
func setsAsideAlone() {}

//go:wasmexport forktree_finish
func finish(graceMillis, isLast uint32) {
	for lane := range requests.lanes { // nobody waits for the handlers that are left
		requests.HangUp(lane)
	}
	grace = fromMillis(graceMillis)
	finished := !requests.onlyRunaways() && finishWork(grace) && requests.open+requests.aside == 0
	if isLast == 0 {
		return
	}
	logPendingTimers()
	if !finished {
		host.Respond([]byte(describeWork()))
	}
}

//go:wasmexport forktree_snapshot
func beforeSnapshot() {
	run(function.beforeSnapshot...)
	if function.isReplica {
		return
	}
	// A request to yield that is left in the snapshot would let timers run in a
	// clone before its random source is renewed.
	host.AllowPreemption(false)
	goruntime.CollectForSnapshot()
	restOrFail("the sample request")
	clockOffset = readClockOffset()
	goruntime.EmptyPools() // again, since other goroutines have run
	goruntime.FreezeHeap()
}

// restOrFail is for a function that is to become a snapshot.
func restOrFail(after string) {
	if !host.RunUntil(deadlineIn(restLimit), atRest) {
		host.Respond([]byte("it did not come to rest after " + after + ": it still has " + describeWork() +
			". A snapshot cannot hold a call or a running goroutine: poll with a ticker in place of a call that stays open, " +
			"raise warmup_timeout if it only needs longer, or say `clone: false`"))
	}
}

//go:wasmexport forktree_warn
func warn() {
	if goruntime.ProcessWasAskedFor() {
		host.Respond([]byte("the program called os.Hostname or os.Getpid before the snapshot, or sdk.Identity in an init function, " +
			"and what it kept of them is the same in every clone; " +
			"if that names the owner of a lease or a lock, ask again at each use or in sdk.AfterClone"))
	}
}

//go:wasmexport forktree_refresh
func refresh(size uint32) {
	goruntime.Reseed()
	goruntime.NameProcess("", 0) // each start draws its own
	input := host.Take(nil, size)
	goruntime.Pin()
	followClock()
	// The snapshot's timers fire in the clones, as they would have. A frequent ticker may have to send what the hooks buffer.
	releaseTickers := holdTimers(func(t *goruntime.Timer) bool { return t.Repeats() && t.Period() < grace })
	releaseOthers := holdTimers(anyTimer)
	goruntime.Unpin()
	var err error
	run(func() { err = runRefreshHooks(input) })
	if err != nil {
		host.Respond([]byte(cmp.Or(err.Error(), "it failed")))
		return
	}
	releaseTickers()
	finishWork(grace)
	goruntime.CollectForSnapshot()
	restOrFail("its refresh hooks")
	releaseOthers()
	goruntime.EmptyPools()
	goruntime.FreezeHeap()
}

//go:wasmexport forktree_clone
func afterClone(size uint32) {
	requests.begun = false
	if function.isReplica {
		run(function.afterClone...)
		return
	}
	goruntime.Reseed()
	goruntime.AdoptHeap()
	function.identity = string(host.Take(nil, size))
	nameProcess()
	goruntime.Pin() // no timer fires before it is held or moved
	host.AllowPreemption(true)
	followClock()
	if len(function.afterClone) > 0 {
		release := holdTimers(anyTimer) // the hooks renew what timers may use
		goruntime.Unpin()
		run(function.afterClone...)
		goruntime.Pin()
		release()
	}
	makeOverdueTimersDueNow()
	goruntime.Unpin()
}
