package sdk

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/sdk/internal/goruntime"
	"github.com/forktree/forktree/sdk/internal/host"
)

// Before a snapshot and as an instance stops, the program gets its grace. It runs on until it is at rest and no timer
// is due within that time. A loop would never let it, so a wait that it had before any request is waited out only once.

// A waitingPlace is a goroutine with the point in the program at which it waits for a timer, or the function of a time.AfterFunc.
type waitingPlace struct {
	owner goruntime.Owner
	place uint64
}

func placeOf(t *goruntime.Timer) waitingPlace { return waitingPlace{t.Owner(), t.Place()} }

var background = map[waitingPlace]bool{}

// noteBackground is for a time when the init functions or the AfterClone hooks are over, and no request has come since.
func noteBackground() {
	goruntime.Pin()
	defer goruntime.Unpin()
	for t := range goruntime.Timers() {
		background[placeOf(t)] = true
	}
}

// atRest reports whether nothing will happen until a timer fires.
func atRest() bool { return host.OpenCalls() == 0 && !goruntime.OthersRunnable() }

type ending struct {
	deadline int64
	pending  dueTimes              // the background's timers that are waited for
	seen     map[waitingPlace]bool // where those are
	flushAt  []int64               // the times at which the flush hooks run again beside work that is stuck
}

// finishWork reports false if the grace ended first.
func finishWork(grace time.Duration) bool {
	e := &ending{deadline: deadlineIn(grace), flushAt: []int64{deadlineIn(grace / 10), deadlineIn(grace / 10 * 8)}}
	e.pending, e.seen = dueTimes{}, map[waitingPlace]bool{}
	goruntime.Pin()
	hasWork := !e.isOver()
	goruntime.Unpin()
	if hasWork { // it may be waiting for a buffer to empty, and may fill it again
		e.startFlushHooks()
		if !e.await() {
			return false
		}
	}
	e.startFlushHooks()
	return e.await()
}

func (e *ending) isDue(t *goruntime.Timer) bool {
	return t.When() < e.deadline && !t.EndsAnIdleContext()
}

// isOver needs a caller that is pinned.
func (e *ending) isOver() bool {
	if flushing.Load() > 0 || !atRest() {
		return false
	}
	over := true
	var places []waitingPlace
	for _, t := range timersWhere(e.isDue) {
		place := placeOf(t)
		if background[place] && !e.seen[place] { // its loop may have been in the middle of a round until now
			e.pending[t], places = t.When(), append(places, place)
		}
		over = over && background[place] && e.pending[t] != t.When()
	}
	for _, place := range places {
		e.seen[place] = true
	}
	return over
}

func (e *ending) await() bool {
	for ; len(e.flushAt) > 0; e.flushAt = e.flushAt[1:] {
		if host.RunUntil(e.flushAt[0], e.isOver) {
			return true
		}
		e.startFlushHooks()
	}
	return host.RunUntil(e.deadline, e.isOver)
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

// describeWork says what is going on, for a log.
func describeWork() string {
	var parts []string
	if open, waiting := host.OpenCalls(), waitingCalls(); waiting > 0 {
		parts = append(parts, fmt.Sprintf("%d x call (%d not yet sent)", open+waiting, waiting))
	} else if open > 0 {
		parts = append(parts, fmt.Sprintf("%d x open call", open))
	}
	if handlers := requests.open + requests.aside; handlers > 0 {
		parts = append(parts, fmt.Sprintf("%d x handler that has not returned", handlers))
	}
	if flushing.Load() > 0 {
		parts = append(parts, "a flush hook that has not returned")
	}
	if goruntime.OthersRunnable() {
		parts = append(parts, "a running goroutine")
	}
	return strings.Join(parts, ", ")
}

// logPendingTimers tells of the timers that end with the instance, other than the background's. Nothing shows whether
// one stood for work, so they are not counted as cut off. It avoids package log, which the program may have make a call.
func logPendingTimers() {
	goruntime.Pin()
	pending := timersWhere(func(t *goruntime.Timer) bool { return !t.EndsAnIdleContext() && !background[placeOf(t)] })
	var example string
	if len(pending) > 0 {
		example = nameOf(pending[0])
	}
	goruntime.Unpin()
	if len(pending) > 0 {
		fmt.Fprintf(os.Stderr, "forktree: this instance stops with %d x pending timer, such as that of %s\n", len(pending), example)
	}
}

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
