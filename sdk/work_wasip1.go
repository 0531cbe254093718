package sdk

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/forktree/forktree/sdk/internal/goruntime"
	"github.com/forktree/forktree/sdk/internal/host"
)

// Unfinished work is an open call, a runnable goroutine, or a timer that is not
// part of the background. The background is the loops that would go on for ever,
// around a ticker or a one-shot timer. They are known by having been there before
// any request.

type backgroundTimers struct {
	owners map[goruntime.Owner]bool
	timers map[*goruntime.Timer]bool
}

var background = backgroundTimers{map[goruntime.Owner]bool{}, map[*goruntime.Timer]bool{}}

func (b backgroundTimers) has(t *goruntime.Timer) bool {
	return b.timers[t] || b.owners[t.Owner()]
}

// addAll is for a time when no request has left a timer. Later ones of the same
// goroutines and functions are background too.
func (b backgroundTimers) addAll() {
	for _, t := range timersWhere(func(t *goruntime.Timer) bool { return !isDeadline(t) }) {
		if !b.timers[t] {
			b.owners[t.Owner()] = true
		}
	}
	b.addPresent()
}

// addPresent takes in timers that were given up waiting for. A request may set
// another with the same function, and that one is work.
func (b backgroundTimers) addPresent() {
	for _, t := range timersWhere(func(t *goruntime.Timer) bool { return !b.has(t) }) {
		if owner := t.Owner(); owner.Goroutine != 0 {
			b.owners[owner] = true
		} else {
			b.timers[t] = true
		}
	}
}

func isWork(t *goruntime.Timer) bool { return !t.Repeats() && !background.has(t) }

// isPoll reports whether a request has left a goroutine that waits for a ticker.
func isPoll(t *goruntime.Timer) bool { return t.Repeats() && !background.has(t) }

// isDeadline reports whether a timer ends a context.
func isDeadline(t *goruntime.Timer) bool { return strings.HasPrefix(functionOf(t), "context.") }

func functionOf(t *goruntime.Timer) string { return runtime.FuncForPC(t.Owner().Function).Name() }

func timersWhere(wanted func(*goruntime.Timer) bool) (found []*goruntime.Timer) {
	goruntime.Pin()
	defer goruntime.Unpin()
	for t := range goruntime.Timers() {
		if wanted(t) {
			found = append(found, t)
		}
	}
	return found
}

// atRest reports whether nothing will happen until a timer fires.
func atRest() bool { return host.OpenCalls() == 0 && !goruntime.OthersRunnable() }

// isFinished reports whether there is no unfinished work to wait for. The caller is pinned.
func isFinished(deadline int64) bool {
	if !atRest() {
		return false
	}
	for t := range goruntime.Timers() {
		if isWork(t) && (t.When() < deadline || isTimeout(t)) {
			return false
		}
	}
	return true
}

// isTimeout reports whether a timer may only bound a wait for something else, which
// can end long before it fires.
func isTimeout(t *goruntime.Timer) bool {
	owner := t.Owner()
	return owner.Goroutine != 0 && !owner.Sleeps || isDeadline(t)
}

// awaitTimers runs the program until each timer has fired or been stopped, and
// the program is at rest. It reports false at the deadline.
func awaitTimers(timers []*goruntime.Timer, deadline int64) bool {
	due := make(map[*goruntime.Timer]int64, len(timers))
	for _, t := range timers {
		due[t] = t.When()
	}
	return host.RunUntil(deadline, func() bool {
		if !atRest() {
			return false
		}
		for t := range goruntime.Timers() {
			if due[t] == t.When() {
				return false
			}
		}
		return true
	})
}

// makeOverdueTimersDue keeps their order. A timer's channel gets the time at which it
// was due, and programs take that for the present.
func makeOverdueTimersDue() {
	goruntime.Pin()
	defer goruntime.Unpin()
	now := goruntime.Now()
	overdue := timersWhere(func(t *goruntime.Timer) bool { return t.When() < now })
	slices.SortFunc(overdue, func(a, b *goruntime.Timer) int { return cmp.Compare(a.When(), b.When()) })
	for i, t := range overdue {
		t.Move(now - int64(len(overdue)-i))
	}
}

// catchUp lets a new life's overdue timers fire, and waits for what follows from
// them, which may include one pause such as a reload's jitter.
func catchUp(deadline int64) {
	host.RunUntil(goruntime.Never, atRest)
	pauses := timersWhere(func(t *goruntime.Timer) bool { return isWork(t) && t.When() < deadline && !isDeadline(t) })
	if len(pauses) > 0 {
		awaitTimers(pauses, goruntime.Never)
	}
	background.addPresent()
}

// holdTimers keeps the present timers from firing until release is called.
func holdTimers() (release func()) {
	const held = goruntime.Never - 1
	due := map[*goruntime.Timer]int64{}
	for _, t := range timersWhere(func(*goruntime.Timer) bool { return true }) {
		due[t] = t.When()
		t.Move(held)
	}
	return func() {
		goruntime.Pin()
		defer goruntime.Unpin()
		for t, when := range due {
			if t.When() == held { // or else the program has stopped or reset it
				t.Move(when)
			}
		}
	}
}

// finishWork waits for unfinished work and empties the function's buffers. It
// reports false if the deadline came first. isLast means that the life is ending.
func finishWork(deadline int64, isLast bool) bool {
	goruntime.Pin()
	finished := isFinished(deadline)
	goruntime.Unpin()
	finished = finished && len(timersWhere(isPoll)) == 0
	// Work may fill the buffers again, but it may also never end.
	finished = (finished || flush(deadline, isLast) && awaitPolls(deadline)) && flush(deadline, isLast)
	return finished && len(timersWhere(isWork)) == 0
}

// awaitPolls waits for the tickers that requests left, for as long as their ticks
// lead to calls. It reports false if that outlasts the deadline.
func awaitPolls(deadline int64) bool {
	for called := false; ; called = true {
		polls, calls := timersWhere(isPoll), host.CallsMade()
		due := slices.DeleteFunc(slices.Clone(polls), func(t *goruntime.Timer) bool { return t.When() >= deadline })
		if len(due) == 0 {
			return len(polls) == 0 || !called
		}
		if !awaitTimers(due, deadline) {
			return false
		}
		if host.CallsMade() == calls {
			return true
		}
	}
}

// flush runs the flush hooks, and one more round of each background loop that is
// due before the deadline, since such a loop often empties a buffer. A life that
// is ending has its tickers' round at once. No other timer ever fires early: it may
// stand for a time of day.
func flush(deadline int64, isLast bool) bool {
	failures, tickBy := host.Failures(), int64(goruntime.Never)
	if isLast {
		tickBy = goruntime.Now()
	}
	loops := beginRound(nil, tickBy, deadline)
	if !awaitTimers(loops, deadline) {
		return false
	}
	// One loop may feed another whose turn has passed.
	const longestChain = 3
	tickers := slices.DeleteFunc(slices.Clone(loops), func(t *goruntime.Timer) bool { return !isLast || !t.Repeats() })
	for range min(len(tickers), longestChain) - 1 {
		if !awaitTimers(tickNow(tickers), deadline) {
			return false
		}
	}
	failed := isLast && len(loops) > 0 && host.Failures() != failures
	return runFlushHooks(deadline) && (!failed || retryRounds(loops, deadline))
}

// tickNow fires those of the tickers that still have a goroutine waiting, and returns them.
func tickNow(tickers []*goruntime.Timer) []*goruntime.Timer {
	goruntime.Pin()
	defer goruntime.Unpin()
	waiting := timersWhere(func(t *goruntime.Timer) bool { return slices.Contains(tickers, t) })
	for _, t := range waiting {
		t.Move(goruntime.Now())
	}
	return waiting
}

// beginRound returns the timers of the loops that are due before the deadline, and the
// tickers of the round before. The tickers among them fire at tickBy or sooner.
func beginRound(before []*goruntime.Timer, tickBy, deadline int64) []*goruntime.Timer {
	goruntime.Pin()
	defer goruntime.Unpin()
	loops := timersWhere(func(t *goruntime.Timer) bool {
		return background.has(t) && t.When() < deadline || t.Repeats() && slices.Contains(before, t)
	})
	for _, t := range loops {
		if t.Repeats() && t.When() > tickBy {
			t.Move(tickBy)
		}
	}
	return loops
}

// retryRounds follows a last round in which a call failed, since its loop may have kept
// something to try again. It runs more until one has no failure. It reports false if a
// loop can have no further round before the deadline.
func retryRounds(loops []*goruntime.Timer, deadline int64) bool {
	const longestPause = time.Second
	for retrying = true; retrying; {
		failures, before := host.Failures(), loops
		loops = beginRound(before, deadlineIn(longestPause), deadline)
		if len(loops) < len(before) || !awaitTimers(loops, deadline) {
			return false
		}
		retrying = host.Failures() != failures
	}
	return runFlushHooks(deadline)
}

// retrying says that a call failed in the loops' latest round.
var retrying bool

// runFlushHooks also waits for unfinished work.
func runFlushHooks(deadline int64) bool {
	if len(function.flush) == 0 {
		return host.RunUntil(deadline, func() bool { return isFinished(deadline) })
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(deadline-goruntime.Now()))
	flushing++
	go func() {
		defer func() { flushing-- }()
		defer cancel()
		for _, hook := range function.flush {
			hook(ctx)
		}
	}()
	return host.RunUntil(deadline, func() bool { return flushing == 0 && isFinished(deadline) })
}

// flushing counts the runs of the flush hooks that have not returned.
var flushing int

// describeWork says what is unfinished, for a log.
func describeWork(withTimers bool) string {
	const mostKinds = 8
	stacks := sync.OnceValue(allStacks)
	counts := map[string]int{"open call": host.OpenCalls(), "flush hook": flushing}
	if retrying {
		counts["background loop whose last call failed"] = 1
	}
	if goruntime.OthersRunnable() {
		counts["running goroutine"] = 1
	}
	for _, t := range timersWhere(func(t *goruntime.Timer) bool { return withTimers && !background.has(t) }) {
		if id := t.Owner().Goroutine; id != 0 {
			counts["goroutine that waits for a timer"+startedBy(stacks(), id)]++
		} else {
			counts["timer for "+functionOf(t)]++
		}
	}
	var parts []string
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		if counts[kind] > 0 && len(parts) < mostKinds {
			parts = append(parts, fmt.Sprintf("%d x %s", counts[kind], kind))
		}
	}
	return strings.Join(parts, ", ")
}

// logAbandonedTickers is for a life that ends with nothing cut off. A ticker is no
// unfinished work, but one that a request left may have been counting down to some.
func logAbandonedTickers() {
	if polls := timersWhere(isPoll); len(polls) > 0 {
		fmt.Fprintf(os.Stderr, "forktree: this life ends without waiting for %d tickers that requests left, such as that of a goroutine%s; "+
			"work that must be done needs a one-shot timer, or sdk.OnFlush\n", len(polls), startedBy(allStacks(), polls[0].Owner().Goroutine))
	}
}

func allStacks() string {
	text := make([]byte, 256<<10)
	return "\n" + string(text[:runtime.Stack(text, true)])
}

// startedBy is empty for a goroutine that stacks had no room for.
func startedBy(stacks string, goroutine uint64) string {
	_, own, _ := strings.Cut(stacks, fmt.Sprint("\ngoroutine ", goroutine, " "))
	own, _, _ = strings.Cut(own, "\n\n")
	if _, creator, found := strings.Cut(own, "\ncreated by "); found {
		function, _, _ := strings.Cut(creator, " ")
		return " from " + function
	}
	return ""
}
