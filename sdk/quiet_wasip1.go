package sdk

import (
	"runtime"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/sdk/internal/goruntime"
)

// A loop whose last round made no call may send its batch only at some age, so it gets later rounds. If it
// looks at the clock, a tick that comes early cannot mislead it. Any other may count its ticks, and gets none early.

const laterRounds = 3

// watchClock notes which loops look at the clock from now on.
func (e *ending) watchClock() {
	e.timed, e.denied = map[hostcall.Place]bool{}, map[hostcall.Place]bool{}
	var last uint64 // a janitor compares once for each entry
	note := func() {
		goruntime.Pin()
		defer goruntime.Unpin()
		if goroutine := goruntime.GoroutineID(); goroutine != last && !isLogging() {
			last, e.timed[origin()] = goroutine, true
		}
	}
	goruntime.WatchClock, goruntime.WatchUnix, goruntime.WatchSpan = note, note, func(time.Time, time.Duration) { note() }
}

// isLogging reports whether the time is only wanted for a log's line.
func isLogging() bool {
	var callers [6]uintptr
	for frames := runtime.CallersFrames(callers[:runtime.Callers(3, callers[:])]); ; {
		frame, more := frames.Next()
		if pkg, _, _ := strings.Cut(frame.Function, "."); !more || pkg != "time" {
			return pkg == "log" || pkg == "log/slog"
		}
	}
}

// loopsStayQuiet runs those rounds after 10, 30 and 70% of the grace, or when they are due. It reports false
// once a loop calls. The host spends no time on waits that lead to no call.
func (e *ending) loopsStayQuiet(grace time.Duration) bool {
	isQuiet := func(t *goruntime.Timer) bool {
		return isIntervalLoop(t) && !isRoutine(loopOf(t)) && !e.news.callers[loopOf(t)]
	}
	if len(timersWhere(isQuiet)) == 0 {
		return true
	}
	defer holdTimers()()
	began, before, rounds := goruntime.Now(), e.progress(), map[hostcall.Place]int{}
	keyOf := func(t *goruntime.Timer) hostcall.Place { return within(within(loopOf(t), placeOf(t)), t.Period()) }
	nextRound := func(t *goruntime.Timer) int64 {
		round := rounds[keyOf(t)] + 1
		wait := grace / 10 * (1<<round - 1)
		if round > laterRounds || began+int64(wait) >= e.deadline-int64(grace/5) {
			return held
		}
		if !e.timed[loopOf(t)] {
			wait = max(wait, time.Duration(round)*min(intervalOf(t), grace))
		}
		if began+int64(wait) >= e.deadline-int64(grace/5) {
			e.denied[loopOf(t)] = true
			return held
		}
		return began + int64(wait)
	}
	for {
		goruntime.Pin()
		clear(e.skipped)
		first := int64(held)
		for _, t := range timersWhere(isQuiet) {
			t.Move(held)
			first = min(first, nextRound(t))
		}
		timers := timersWhere(func(t *goruntime.Timer) bool { return first != held && isQuiet(t) && nextRound(t) == first })
		for _, t := range timers {
			t.Move(first)
			rounds[keyOf(t)]++
		}
		loops := dueTimesOf(timers)
		goruntime.Unpin()
		if len(loops) == 0 {
			return true
		}
		if !e.awaitRound(loops) || e.progress() != before {
			return false
		}
	}
}

// countersHoldNothing gives the loops the rounds that they were denied, but lets those reach nobody.
func (e *ending) countersHoldNothing() bool {
	if len(e.denied) == 0 || e.triesNothingNew(laterRounds, func(t *goruntime.Timer) bool { return isIntervalLoop(t) && e.denied[loopOf(t)] }) {
		return true
	}
	unsettled = "background loop that was to call some ticks after the grace (sdk.OnFlush can make that call)"
	return false
}

// countersTellTheTime reports whether one of those loops has looked at the clock in them, as one does that compares
// a tick's time with the next. It has tried no call, so it can still have its later rounds.
func (e *ending) countersTellTheTime() bool {
	for loop := range e.denied {
		if e.timed[loop] {
			clear(e.denied)
			e.resume()
			return true
		}
	}
	return false
}
