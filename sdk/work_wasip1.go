package sdk

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/sdk/internal/goruntime"
	"github.com/forktree/forktree/sdk/internal/host"
)

// Unfinished work is an open call, a runnable goroutine, or a timer that is not
// part of the background. The background is the loops that would go on for ever,
// around a ticker or a one-shot timer. They are known by having been there before
// any request. The same goroutine is at work while it waits anywhere else. A ticker
// is background too if a sync.Once from the snapshot started its goroutine, or it is a known library's.

type backgroundTimers struct {
	places map[goruntime.Owner][]hostcall.Place
	delays map[hostcall.Place]time.Duration // of a loop's one-shot timer, when that was first seen
	timers map[*goruntime.Timer]bool
}

var background = backgroundTimers{map[goruntime.Owner][]hostcall.Place{}, map[hostcall.Place]time.Duration{}, map[*goruntime.Timer]bool{}}

// endlessLoops are those that libraries start on first use, or for each cache or job.
var endlessLoops = []string{
	"github.com/hashicorp/golang-lru/v2/expirable.", "github.com/patrickmn/go-cache.",
	"github.com/rcrowley/go-metrics.(*meterArbiter).", "go.uber.org/zap/zapcore.(*BufferedWriteSyncer).",
	"github.com/go-co-op/gocron/v2.(*scheduler).selectExecJobsOutForRescheduling.",
}

func isEndless(t *goruntime.Timer) bool {
	name := nameOf(t)
	return slices.ContainsFunc(endlessLoops, func(loop string) bool { return strings.HasPrefix(name, loop) })
}

// has needs a caller that is pinned, as does all that looks at one timer.
func (b backgroundTimers) has(t *goruntime.Timer) bool {
	owner := t.Owner()
	if places := b.places[owner]; places != nil {
		return slices.Contains(places, placeOf(t))
	}
	if owner.Goroutine == 0 && roleOf(t) == hostcall.Interval && (t.Family() != 0 || isEndless(t)) {
		return true // a loop of time.AfterFunc, whose first round had another function
	}
	return b.timers[t] || owner.Repeats && (goruntime.StartedOnce(owner.Goroutine) || isEndless(t))
}

func (b backgroundTimers) addPlace(t *goruntime.Timer) {
	if loop := loopOf(t); b.delays[loop] == 0 && !t.Repeats() && t.When() != held {
		b.delays[loop] = time.Duration(t.When() - goruntime.Now())
	}
	if owner := t.Owner(); !b.has(t) {
		b.places[owner] = append(b.places[owner], placeOf(t))
	}
}

// addAll is for a time when no request has left a timer. Later ones of the same
// goroutines and functions are background too.
func (b backgroundTimers) addAll() {
	goruntime.Pin()
	defer goruntime.Unpin()
	nameLoops()
	for _, t := range timersWhere(func(t *goruntime.Timer) bool { return !isDeadline(t) }) {
		b.addPlace(t)
	}
	b.addPresent()
}

// addPresent takes in timers that were given up waiting for. A request may set
// another with the same function, and that one is work.
func (b backgroundTimers) addPresent() {
	goruntime.Pin()
	defer goruntime.Unpin()
	for _, t := range timersWhere(isWork) {
		if t.Owner().Goroutine != 0 {
			b.addPlace(t)
		} else {
			b.timers[t] = true
		}
	}
}

func isWork(t *goruntime.Timer) bool {
	return !t.EndsAnIdleContext() && !background.has(t) && !isHousekeeping(t)
}

// isHousekeeping reports whether a timer is the SDK's own, or that of a loop which the
// standard library starts on first use, and which holds nothing of the program's.
func isHousekeeping(t *goruntime.Timer) bool {
	name := nameOf(t)
	return name == "database/sql.(*DB).connectionCleaner" || strings.HasSuffix(name, "/sdk.(*ending).prod-fm")
}

// isDeadline reports whether a timer ends a context.
func isDeadline(t *goruntime.Timer) bool {
	return t.Owner().Goroutine == 0 && strings.HasPrefix(nameOf(t), "context.")
}

func placeOf(t *goruntime.Timer) hostcall.Place { return hostcall.Place(t.Place()) }

// nameOf names the function that waits for a timer, or that the timer will call.
func nameOf(t *goruntime.Timer) (name string) {
	for _, address := range t.Stack() {
		name = runtime.FuncForPC(address - 1).Name()
		if !strings.HasPrefix(name, "runtime.") && !strings.HasPrefix(name, "time.") {
			break
		}
	}
	return name
}

func anyTimer(*goruntime.Timer) bool { return true }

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

type dueTimes map[*goruntime.Timer]int64

func dueTimesOf(timers []*goruntime.Timer) dueTimes {
	due := make(dueTimes, len(timers))
	for _, t := range timers {
		due[t] = t.When()
	}
	return due
}

// haveFired returns a test of whether each timer has fired or been stopped, and the
// program is at rest.
func haveFired(due dueTimes) func() bool {
	return func() bool {
		if !atRest() {
			return false
		}
		for t := range goruntime.Timers() {
			if due[t] == t.When() {
				return false
			}
		}
		return true
	}
}

// hasten has a timer fire at a time, unless it is due before.
func hasten(t *goruntime.Timer, when int64) {
	if t.When() > when {
		t.Move(when)
	}
}

const held = goruntime.Never - 1

// holdTimers keeps the present timers from firing until release is called.
func holdTimers() (release func()) {
	goruntime.Pin()
	defer goruntime.Unpin()
	due := dueTimesOf(timersWhere(anyTimer))
	for t := range due {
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

// describeWork says what is unfinished, for a log.
func describeWork(withTimers bool) string {
	const mostKinds = 8
	stacks := sync.OnceValue(allStacks)
	counts := map[string]int{"open call": host.OpenCalls(), "flush hook": int(flushing.Load()), unsettled: 1}
	if waiting := waitingCalls(); waiting > 0 {
		counts[fmt.Sprintf("call (%d not yet sent)", waiting)] = counts["open call"] + waiting
		delete(counts, "open call")
	}
	if delete(counts, ""); goruntime.OthersRunnable() {
		counts["running goroutine"] = 1
	}
	for _, t := range timersWhere(func(t *goruntime.Timer) bool { return withTimers && isWork(t) }) {
		switch owner := t.Owner(); {
		case owner.Repeats:
			counts["goroutine that waits for a ticker"+startedBy(stacks(), owner.Goroutine)+" (a loop that never ends belongs in init)"]++
		case owner.Goroutine != 0:
			counts["goroutine that waits for a timer"+startedBy(stacks(), owner.Goroutine)]++
		default:
			counts["timer for "+runtime.FuncForPC(owner.Function).Name()]++
		}
	}
	queued, holders := heldValues()
	counts["value that a request left in a channel"] = queued
	for _, holder := range holders {
		counts["goroutine"+startedBy(stacks(), holder.Goroutine)+" that keeps what a request sent it (sdk.OnFlush can send that on)"]++
	}
	for _, t := range timersWhere(isFilledJob) {
		counts["slow loop"+startedBy(stacks(), t.Owner().Goroutine)+" that shares a lock with requests and got no last round (sdk.OnFlush can send on what they left it)"]++
	}
	var parts []string
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		if counts[kind] > 0 && len(parts) < mostKinds {
			parts = append(parts, fmt.Sprintf("%d x %s", counts[kind], kind))
		}
	}
	return strings.Join(parts, ", ")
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
