package sdk

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/sdk/internal/goruntime"
	"github.com/forktree/forktree/sdk/internal/host"
)

// An ending finishes the program's work, before a snapshot or as a life ends.
type ending struct {
	deadline int64
	isLast   bool // the life is ending

	skipped map[hostcall.Place]bool // the pauses that this round has cut short
	news    *news

	timed  map[hostcall.Place]bool // the loops that have looked at the clock
	denied map[hostcall.Place]bool // those that were denied a later round
	resume func()                  // lets calls out again after rounds that reached nobody
}

// finishWork waits for unfinished work and empties the function's buffers. It
// reports false if something is left.
func finishWork(grace time.Duration, isLast bool) bool {
	e := &ending{deadline: deadlineIn(grace), isLast: isLast, skipped: map[hostcall.Place]bool{}, news: newNews()}
	goruntime.Pin()
	finished := e.isFinished()
	goruntime.Unpin()
	if isLast {
		host.Observe, host.ObserveAnswer = e.news.noteCall, e.news.noteAnswer
		e.watchClock()
	}
	// Each step waits for the whole program, so one stuck call would keep every buffer full.
	defer time.AfterFunc(grace/10, e.prod).Stop()
	defer time.AfterFunc(grace*8/10, e.prod).Stop()
	// Work may be waiting for a buffer to empty, and may fill it again.
	finished = finished || e.await(haveFired(e.firstRound())) && e.runFlushHooks()
	finished = finished && e.runLoops() && e.runFlushHooks()
	for again := true; again; again = e.countersTellTheTime() {
		if finished && isLast && unsettled == "" && !e.loopsStayQuiet(grace) {
			finished = e.runLoops() && e.runFlushHooks()
		}
		if !finished || unsettled != "" || len(timersWhere(isWork)) > 0 || !holdsNothing() || !e.countersHoldNothing() {
			return false
		}
	}
	return e.jobsHoldNothing()
}

func holdsNothing() bool {
	queued, holders := heldValues()
	return queued == 0 && len(holders) == 0
}

// heldValues leaves out the holders that have no way to send anything, such as one that keeps a total.
func heldValues() (queued int, holders []goruntime.Holder) {
	goruntime.Pin()
	defer goruntime.Unpin()
	queued, holders = goruntime.Held()
	return queued, slices.DeleteFunc(holders, func(h goruntime.Holder) bool {
		return !h.Forwards && roles[hostcall.PlaceOfFunction(runtime.FuncForPC(h.Entry).Name())] == hostcall.Keeper
	})
}

// progress changes whenever a loop may have got rid of some work.
type progress struct{ news, queued int }

func (e *ending) progress() progress {
	queued, _ := goruntime.Held()
	return progress{e.news.count, queued}
}

// flushRefresh sends on what the refresh hooks have buffered, while the snapshot's timers are
// held. Tickers that a deploy would wait for get one round, and are then held again.
func flushRefresh(grace time.Duration) {
	tickers := beginRound(goruntime.Now(), func(t *goruntime.Timer) bool {
		return t.When() == held && t.Repeats() && t.Period() < grace
	})
	host.RunUntil(deadlineIn(grace), haveFired(tickers))
	for t := range tickers {
		if t.When() != 0 { // or else the program has stopped it
			t.Move(held)
		}
	}
	finishWork(grace, false)
}

// prod empties the buffers without waiting for anything.
func (e *ending) prod() {
	if e.isLast {
		beginRound(goruntime.Now(), isIntervalLoop)
	}
	e.startFlushHooks()
}

// isFinished reports whether there is no unfinished work to wait for. A timer beyond the
// deadline is none, also if it only bounds a wait: nothing is left that could end that.
func (e *ending) isFinished() bool {
	if !atRest() {
		return false
	}
	for t := range goruntime.Timers() {
		if t.When() < e.deadline && isWork(t) {
			return false
		}
	}
	return true
}

// await reports false at the deadline. done is called while pinned.
func (e *ending) await(done func() bool) bool {
	// A life that asks the host to wait is replaced, and a quick round should not cost that.
	const quickTurns = 8
	for range quickTurns {
		runtime.Gosched()
	}
	mayPause := e.isLast && len(roles) > 0
	return host.RunUntil(e.deadline, func() bool {
		if mayPause && atRest() {
			mayPause = e.skipPauses()
		}
		return !mayPause && done()
	})
}

// skipPauses cuts short each of a round's pauses once, since jitter may be longer than the grace.
func (e *ending) skipPauses() (skipped bool) {
	for _, t := range timersWhere(func(t *goruntime.Timer) bool { return roleOf(t) == hostcall.Pause && !e.skipped[placeOf(t)] }) {
		e.skipped[placeOf(t)], skipped = true, true
		hasten(t, goruntime.Now())
	}
	return skipped
}

func isIntervalLoop(t *goruntime.Timer) bool { return background.has(t) && isInterval(t) && !isJob(t) }

// beginRound returns the wanted timers. The intervals among them fire at a time, or sooner.
func beginRound(at int64, wanted func(*goruntime.Timer) bool) dueTimes {
	goruntime.Pin()
	defer goruntime.Unpin()
	timers := timersWhere(wanted)
	for _, t := range timers {
		if isInterval(t) {
			hasten(t, at)
		}
	}
	return dueTimesOf(timers)
}

// firstRound begins one more round of each background loop, since such a loop often empties
// a buffer. A life that is ending has its tickers' round at once, and that of a loop whose
// interval would outlast it. No other timer ever fires early: its loop may look at the clock.
func (e *ending) firstRound() dueTimes {
	goruntime.Pin()
	defer goruntime.Unpin()
	if clear(e.skipped); e.isLast {
		beginRound(goruntime.Now(), func(t *goruntime.Timer) bool {
			return isIntervalLoop(t) && (t.Repeats() || t.When() >= e.deadline)
		})
	}
	return beginRound(goruntime.Never, func(t *goruntime.Timer) bool { return background.has(t) && t.When() < e.deadline })
}

// unsettled says why a loop needs another round, if one does.
var unsettled string

// runLoops runs the loops' last round, and more of them while one may have kept something.
// It reports false at the deadline.
func (e *ending) runLoops() bool {
	const longestChain, longestPause = 3, time.Second
	// One loop may feed another whose turn has passed.
	leastRounds := min(len(timersWhere(isIntervalLoop)), longestChain)
	near := map[goruntime.Owner]bool{}
	for _, t := range timersWhere(func(t *goruntime.Timer) bool { return background.has(t) && t.When() < e.deadline }) {
		near[t.Owner()] = true
	}
	failures, before := host.Failures(), e.progress()
	loops := e.firstRound()
	for round := 1; ; round++ {
		if clear(e.news.callers); !e.awaitRound(loops) {
			return false
		}
		failed, sent := host.Failures() != failures, e.progress() != before
		before, unsettled = e.progress(), ""
		switch clear(e.skipped); {
		case !e.isLast || len(loops) == 0:
			return true
		case round < leastRounds || round == 1 && sent && !failed:
			loops = beginRound(goruntime.Now(), isIntervalLoop)
		case failed:
			failures = host.Failures()
			// A loop whose time has not come holds nothing if it has made only routine calls.
			loops = beginRound(deadlineIn(longestPause), func(t *goruntime.Timer) bool {
				return background.has(t) && (near[t.Owner()] || before != (progress{}) && isIntervalLoop(t))
			})
			if len(loops) > 0 {
				unsettled = "background loop whose last call failed"
			}
		case sent: // a loop may send only so much in each round
			unsettled = "background loop that still had something to send"
			loops = beginRound(deadlineIn(longestPause), isIntervalLoop)
		default:
			return true
		}
		for _, when := range loops {
			if when >= e.deadline {
				return true
			}
		}
	}
}

func (e *ending) awaitRound(loops dueTimes) bool {
	fired := haveFired(loops)
	return e.await(func() bool { return fired() && e.isFinished() })
}

// runFlushHooks also waits for unfinished work.
func (e *ending) runFlushHooks() bool {
	if flushing.Load() > 0 && !e.await(func() bool { return flushing.Load() == 0 }) {
		return false
	}
	e.startFlushHooks()
	return e.await(func() bool { return flushing.Load() == 0 && e.isFinished() })
}

// flushing counts the runs of the flush hooks that have not returned.
var flushing atomic.Int32

// startFlushHooks runs them in order, but for any that has not returned from the time before.
func (e *ending) startFlushHooks() {
	if len(function.flush) == 0 {
		return
	}
	flushing.Add(1)
	go func() {
		defer flushing.Add(-1)
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(e.deadline-goruntime.Now()))
		defer cancel()
		for _, hook := range function.flush {
			if hook.running.CompareAndSwap(false, true) {
				hook.run(ctx)
				hook.running.Store(false)
			}
		}
	}()
}
