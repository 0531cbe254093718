package sdk

import (
	"cmp"
	"context"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/sdk/internal/goruntime"
	"github.com/forktree/forktree/sdk/internal/host"
)

// The exports are a function's life, in order. docs/guest-interface.md has the
// rules. What one of them but serve responds with is why it failed,
// or from warn, a warning.

func init() {
	if err := goruntime.Check(); err != nil {
		panic(err)
	}
}

func deadlineIn(d time.Duration) int64 { return goruntime.Now() + int64(d) }

// run runs hooks in a goroutine of their own, beside all others. The host limits
// how long that may take.
func run(hooks ...func()) {
	done := false
	go func() {
		defer func() { done = true }() // a trial goes on if a hook exits
		for _, hook := range hooks {
			hook()
		}
	}()
	host.RunUntil(goruntime.Never, func() bool { return done })
}

//go:wasmexport forktree_start
func start(restMillis uint32) {
	if function.handler == nil {
		panic("the function has no handler; call sdk.Handle from an init function, since main never runs")
	}
	host.AllowPreemption(true)
	host.Allow = requests.checkData
	go requests.serve()
	restLimit = time.Duration(restMillis) * time.Millisecond
	restOrFail("its init functions")
	background.addAll()
	startUp.sealed = true
}

// restLimit is how long a function that is to become a snapshot may take to rest.
var restLimit time.Duration

// restOrFail is for a function that is to become a snapshot.
func restOrFail(after string) {
	if !host.RunUntil(deadlineIn(restLimit), atRest) {
		host.Respond([]byte("it did not come to rest after " + after + ": it still has " + describeWork(false) +
			". A snapshot cannot hold a call or a running goroutine: poll with a ticker in place of a call that stays open, " +
			"use sdk.OnFlush in place of os/signal, or raise warmup_timeout if it only needs longer"))
	}
}

//go:wasmexport forktree_serve
func serve() {
	host.Serve(&requests, func() bool { return false })
}

//go:wasmexport forktree_keeps_work
func keepsWork() bool { return garbage.mayKeepWorkBesideARequest() }

//go:wasmexport forktree_reclaim
func reclaim() bool { return garbage.reclaim() }

//go:wasmexport forktree_finish
func finish(graceMillis, isLast uint32) {
	if requests.cancel != nil { // it has run past its timeout
		requests.abandoned = true
		requests.HangUp()
		garbage.warnOfTimeout()
		if requests.beganAlone {
			return
		}
	}
	if isLast == hostcall.WornOut {
		garbage.warnOfWear()
	}
	grace = time.Duration(graceMillis) * time.Millisecond
	if finished := finishWork(grace, isLast != 0); !finished && isLast != 0 {
		host.Respond([]byte(describeWork(true)))
	}
}

// grace is kept from the deploy, for a refresh.
var grace time.Duration

//go:wasmexport forktree_snapshot
func beforeSnapshot() {
	run(function.beforeSnapshot...)
	// A request to yield that is left in the snapshot would let timers run in a
	// clone before its random source is renewed.
	host.AllowPreemption(false)
	goruntime.CollectForSnapshot()
	restOrFail("the sample request")
	nameLoops()
	background.addPresent()
	clockOffset = readClockOffset()
	goruntime.EmptyPools() // again, since other goroutines have run
	goruntime.FreezeHeap()
}

//go:wasmexport forktree_warn
func warn() {
	if goruntime.ProcessWasAskedFor() {
		host.Respond([]byte("the program called os.Hostname or os.Getpid before the snapshot, or sdk.Identity in an init function, and what it kept of them is the same in every clone; " +
			"if that names the owner of a lease or a lock, ask again at each use or in sdk.AfterClone"))
	}
}

//go:wasmexport forktree_refresh
func refresh(size uint32) {
	goruntime.Reseed(false)
	goruntime.NameProcess("", 0) // each start draws its own
	input := host.Take(nil, size)
	goruntime.Pin()
	followClock()
	release := holdTimers() // they fire in the clones, as they would have
	goruntime.Unpin()
	var err error
	if run(func() { err = runRefreshHooks(input) }); err == nil {
		flushRefresh(grace)
	}
	goruntime.CollectForSnapshot()
	restOrFail("its refresh hooks")
	release()
	background.addPresent()
	goruntime.EmptyPools()
	goruntime.FreezeHeap()
	if err != nil {
		host.Respond([]byte(cmp.Or(err.Error(), "it failed")))
	}
}

//go:wasmexport forktree_survey
func surveyLoops() {
	if survey == nil && function.identity != "" { // its calls are not held back
		surveyIdleRounds()
	} else {
		goruntime.NoteExit = exits.note
	}
	surveyLocks()
	host.Respond(survey.take())
}

//go:wasmexport forktree_loops
func learnLoops(size uint32) { roles = hostcall.ParseRoles(host.Take(nil, size)) }

//go:wasmexport forktree_budget
func learnBudget(kilobytes uint32) { garbage.budget = uintptr(kilobytes) << 10 }

//go:wasmexport forktree_clone
func afterClone(size uint32) {
	goruntime.Reseed(true)
	goruntime.AdoptHeap()
	function.identity, function.inTrial = string(host.Take(nil, size)), survey != nil
	const mostProcessIDs = 1 << 22 // as on Linux
	id := 2 + rand.IntN(mostProcessIDs-2)
	if function.inTrial { // which has one name too
		id = mostProcessIDs - 1
	}
	goruntime.NameProcess(strings.ReplaceAll(Identity(), "/", "-"), id)
	goruntime.Pin() // no timer fires before it is held or moved
	host.AllowPreemption(true)
	goruntime.WatchOnces()
	followClock()
	if len(function.afterClone) > 0 {
		release := holdTimers() // the hooks renew what timers may use
		goruntime.Unpin()
		run(function.afterClone...)
		host.RunUntil(goruntime.Never, atRest)
		background.addAll()
		goruntime.Pin()
		release()
	}
	exits.beginRound()
	c := beginCatchUp()
	jobs.beginCatchUp()
	goruntime.Unpin()
	c.run()
	exits.endRound()
	if jobs.endCatchUp(); survey == nil {
		garbage.begin()
		watchLocks()
	}
}

// A server runs the handler for one request after another, in one goroutine,
// which so keeps the stack that it has grown.
type server struct {
	next       chan []byte
	buffer     []byte             // of the last response
	ctx        context.Context    // of the open request
	cancel     context.CancelFunc // nil if there is none
	beganAlone bool               // there was no other work when the open request began
	abandoned  bool               // the host no longer waits for its answer

	goroutine uint64     // the handler's
	data      *freshness // of the open request; nil if it needs no checks
}

var requests = server{next: make(chan []byte, 1)}

func (s *server) Begin(request []byte) {
	s.beganAlone = atRest() && goruntime.NextTimer() == goruntime.Never && len(function.flush) == 0
	s.ctx, s.cancel = context.WithCancel(baseContext)
	s.data = watchData(s.ctx, request)
	garbage.request++
	s.next <- request
}

func (s *server) HangUp() {
	if s.cancel != nil {
		go s.cancel() // it takes locks, which a pinned goroutine must not wait for
	}
}

func (s *server) serve() {
	defer func() { // the handler has called runtime.Goexit
		s.respond(nil)
		go s.serve()
	}()
	s.goroutine = goruntime.GoroutineID()
	for request := range s.next {
		goruntime.MarkRequest(function.identity != "")
		s.handleFreshly(request)
		s.respond(s.buffer)
	}
}

func isSample(encoded []byte) bool {
	request, _ := abi.ParseRequest(encoded)
	return abi.HTTPHeader(request.Header).Get(abi.SampleHeader) == "1"
}

func (s *server) respond(response []byte) {
	cancel := s.cancel
	s.cancel, s.data = nil, nil
	cancel()
	if !s.abandoned {
		host.Respond(response)
	}
}
