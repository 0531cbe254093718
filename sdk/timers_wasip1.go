package sdk

import (
	"cmp"
	"slices"
	"time"

	"github.com/forktree/forktree/sdk/internal/goruntime"
)

// A clone's timers are moved only in these ways, and none then fires before its time.

func anyTimer(*goruntime.Timer) bool { return true }

// timersWhere needs a caller that is pinned, as does all that looks at a timer.
func timersWhere(wanted func(*goruntime.Timer) bool) (found []*goruntime.Timer) {
	for t := range goruntime.Timers() {
		if wanted(t) {
			found = append(found, t)
		}
	}
	return found
}

type dueTimes map[*goruntime.Timer]int64

func dueTimesOf(wanted func(*goruntime.Timer) bool) dueTimes {
	due := dueTimes{}
	for _, t := range timersWhere(wanted) {
		due[t] = t.When()
	}
	return due
}

// holdTimers keeps some of the present timers from firing until release is called. The caller is pinned.
func holdTimers(wanted func(*goruntime.Timer) bool) (release func()) {
	const held = goruntime.Never - 1
	due := dueTimesOf(func(t *goruntime.Timer) bool { return t.When() != held && wanted(t) })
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

// makeOverdueTimersDueNow keeps their order. A timer's channel gets the time at which
// it was due, and programs take that for the present. The caller is pinned.
func makeOverdueTimersDueNow() {
	now := goruntime.Now()
	overdue := timersWhere(func(t *goruntime.Timer) bool { return t.When() < now })
	slices.SortFunc(overdue, func(a, b *goruntime.Timer) int { return cmp.Compare(a.When(), b.When()) })
	for i, t := range overdue {
		t.Move(now - int64(len(overdue)-i))
	}
}

// clockOffset is how far the wall clock was ahead of the monotonic one in the snapshot.
var clockOffset int64

func readClockOffset() int64 { return time.Now().UnixNano() - goruntime.Now() }

// followClock is for a machine whose clock reads earlier than the snapshot's did. A timer that
// fires once keeps its time of day there, since it may stand for one. The caller is pinned.
func followClock() {
	behind := clockOffset - readClockOffset()
	if behind < int64(time.Second) {
		return
	}
	clockOffset -= behind
	for _, t := range timersWhere(func(t *goruntime.Timer) bool { return !t.Repeats() && t.When() < goruntime.Never/2 }) {
		t.Move(t.When() + behind)
	}
}
