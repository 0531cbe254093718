package sdk

import (
	"cmp"
	"runtime"
	"slices"
	"strings"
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
	if time.Duration(slip).Abs() < time.Second || survey != nil { // a trial may move only its timers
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

	appointments []appointment
}

// beginCatchUp makes the overdue timers due now, in their order. A timer's channel gets the
// time at which it was due, and programs take that for the present. The caller is pinned.
func beginCatchUp() *catchUp {
	now := goruntime.Now()
	c := &catchUp{now, host.Failures(), map[hostcall.Place]bool{}, map[hostcall.Place]bool{}, map[uint64]time.Duration{}, nil}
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
	host.Observe, goruntime.WatchSpan, goruntime.WatchUnix = c.noteCall, c.noteSpan, c.noteUnix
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
	host.Observe, goruntime.WatchSpan, goruntime.WatchUnix = nil, nil, nil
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
	case !inTime && !c.passed[place] && !t.Repeats() && host.Failures() == c.failures && time.Duration(t.When()-now) < c.periods[t.Owner().Goroutine] && !c.isForATime(t):
		return now, true // it is within a ticker's round, after a call that failed in the trial
	default:
		return t.When(), inTime && !c.passed[place] && isWork(t)
	}
}

// An appointment holds the times at which a goroutine's timer may end, if its length is worked out from the clock.
type appointment struct {
	goroutine uint64
	from, to  int64
}

// noteSpan is the goruntime.WatchSpan of a catch-up. A program may add or take off a margin.
func (c *catchUp) noteSpan(end time.Time, span time.Duration) {
	if span > 0 && span < goruntime.Never/4 && end.After(time.Now()) {
		c.appoint(deadlineIn(span/2), deadlineIn(span+span/2+time.Second))
	}
}

// noteUnix is its goruntime.WatchUnix. What a Unix time is taken from does not show.
func (c *catchUp) noteUnix() { c.appoint(0, goruntime.Never) }

func (c *catchUp) appoint(from, to int64) {
	const mostAppointments = 256
	caller, _, _, _ := runtime.Caller(4)
	name := runtime.FuncForPC(caller).Name()
	for _, prefix := range []string{"time.", "context.", "net/http.", sdkPath} {
		if strings.HasPrefix(name, prefix) {
			return // a timeout, which may be as long as a pause
		}
	}
	goruntime.Pin()
	defer goruntime.Unpin()
	if len(c.appointments) == mostAppointments {
		c.appointments = c.appointments[1:]
	}
	c.appointments = append(c.appointments, appointment{goruntime.GoroutineID(), from, to})
}

// noteCall forgets the caller's appointments, which were the call's deadlines.
func (c *catchUp) noteCall(service hostcall.Service, payload []byte) {
	noteRoutineCall(service, payload)
	goruntime.Pin()
	defer goruntime.Unpin()
	c.appointments = slices.DeleteFunc(c.appointments, func(a appointment) bool { return a.goroutine == goruntime.GoroutineID() })
}

// isForATime reports whether a timer is set for a time, such as a sale's opening, and not for a length.
func (c *catchUp) isForATime(t *goruntime.Timer) bool {
	return slices.ContainsFunc(c.appointments, func(a appointment) bool {
		return a.goroutine == t.Owner().Goroutine && a.from <= t.When() && t.When() <= a.to
	})
}
