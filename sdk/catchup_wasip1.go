package sdk

import (
	"cmp"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/sdk/internal/goruntime"
	"github.com/forktree/forktree/sdk/internal/host"
)

// clockOffset is how far the wall clock was ahead of the monotonic one in the snapshot.
var clockOffset int64

func readClockOffset() int64 { return time.Now().UnixNano() - goruntime.Now() }

// followClock is for a life on a machine whose clock disagrees with that of the snapshot,
// so that nobody knows its age. Every loop is taken to be overdue, and any other timer
// keeps its time of day. The caller is pinned.
func followClock() {
	slip := readClockOffset() - clockOffset
	if time.Duration(slip).Abs() < time.Second {
		return
	}
	clockOffset += slip
	for _, t := range timersWhere(anyTimer) {
		if isInterval(t) {
			hasten(t, goruntime.Now())
		} else if when := t.When(); when < goruntime.Never/2 {
			t.Move(max(when-slip, 1))
		}
	}
}

// A catchUp lets a new life's overdue timers fire, and follows each of their loops
// until it is back where it was.
type catchUp struct {
	began    int64
	failures uint32
	starts   map[hostcall.Place]bool // where the snapshot's timers are waited for
	passed   map[hostcall.Place]bool
	periods  map[uint64]time.Duration // of the overdue tickers, by goroutine
}

// beginCatchUp makes the overdue timers due now, in their order. A timer's channel gets the
// time at which it was due, and programs take that for the present. The caller is pinned.
func beginCatchUp() *catchUp {
	now := goruntime.Now()
	c := &catchUp{now, host.Failures(), map[hostcall.Place]bool{}, map[hostcall.Place]bool{}, map[uint64]time.Duration{}}
	var overdue []*goruntime.Timer
	for _, t := range timersWhere(anyTimer) {
		if c.starts[placeOf(t)] = true; t.When() < now {
			overdue = append(overdue, t)
			if owner := t.Owner(); owner.Repeats && roleOf(t) == hostcall.Interval {
				c.periods[owner.Goroutine] = t.Period()
			}
		}
	}
	slices.SortFunc(overdue, func(a, b *goruntime.Timer) int { return cmp.Compare(a.When(), b.When()) })
	for i, t := range overdue {
		t.Move(now - int64(len(overdue)-i))
	}
	host.Observe = noteRoutineCall
	return c
}

func (c *catchUp) run() {
	const mostPauses = 1024
	host.RunUntil(goruntime.Never, atRest)
	for range mostPauses {
		done := c.nextPauses()
		if done == nil {
			break
		}
		host.RunUntil(goruntime.Never, done)
	}
	host.Observe = nil
	if survey != nil {
		survey.noteTimers(hostcall.Rested, timersWhere(func(t *goruntime.Timer) bool { return !isDeadline(t) }))
	}
	background.addPresent()
}

// nextPauses returns a test of whether the present pauses are over, or nil if there are none.
func (c *catchUp) nextPauses() (done func() bool) {
	goruntime.Pin()
	defer goruntime.Unpin()
	if !atRest() { // a timer has fired meanwhile
		return atRest
	}
	var pauses []*goruntime.Timer
	var ends []int64
	for t := range goruntime.Timers() {
		if end, wanted := c.endOf(t); wanted {
			pauses, ends = append(pauses, t), append(ends, end)
		}
	}
	if len(pauses) == 0 {
		return nil
	}
	survey.noteTimers(hostcall.Paused, pauses)
	for i, t := range pauses {
		c.passed[placeOf(t)] = true
		hasten(t, ends[i])
	}
	return haveFired(dueTimesOf(pauses))
}

// endOf says whether a timer is a pause that the life must wait for, and until when. On
// a server that had been running, a loop's pauses would be long over.
func (c *catchUp) endOf(t *goruntime.Timer) (end int64, wanted bool) {
	place, now := placeOf(t), goruntime.Now()
	if c.starts[place] || isDeadline(t) || isHousekeeping(t) {
		return 0, false
	}
	// A pause that comes again may keep to a rate limit, so it is cut short only after this time.
	patience := c.began + int64(time.Second)
	switch role, inTime := roleOf(t), t.When() < c.began+int64(hostcall.CatchUpLimit); {
	case survey != nil: // a trial's calls reach nobody, and it is to see where the loop leads
		return now, now < patience
	case role == hostcall.Pause && host.Failures() != c.failures: // it backs off
		return t.When(), inTime
	case role == hostcall.Pause && c.passed[place] && t.When() < patience:
		return t.When(), true
	case role == hostcall.Pause, role == hostcall.Interval && !c.passed[place]:
		return now, true
	case !inTime && !c.passed[place] && !t.Repeats() && host.Failures() == c.failures && time.Duration(t.When()-now) < c.periods[t.Owner().Goroutine] && !endsOnAMinute(t):
		return now, true // it is within a ticker's round, after a call that failed in the trial
	default:
		return t.When(), inTime && !c.passed[place] && isWork(t)
	}
}

// endsOnAMinute reports whether a timer seems to be set for a time of day, such as a sale's opening.
func endsOnAMinute(t *goruntime.Timer) bool {
	const tolerance = 25 * time.Millisecond // the program read the clock a little before it set the timer
	due := time.Duration(t.When() + readClockOffset())
	return (due - due.Round(time.Minute)).Abs() < tolerance
}
