package sdk

import (
	"cmp"
	"hash/maphash"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/sdk/internal/goruntime"
)

// roles is what the deploy's trial has found out about this program's loops.
var roles map[hostcall.Place]hostcall.Role

func roleOf(t *goruntime.Timer) hostcall.Role {
	if len(roles) == 0 {
		return 0
	}
	return roles[placeOf(t)]
}

// isInterval reports whether a timer only parts the rounds of a loop, so that it may fire early.
func isInterval(t *goruntime.Timer) bool { return t.Repeats() || roleOf(t) == hostcall.Interval }

// isJob reports whether a slow timer's round is work of its own, such as a daily settlement: its
// loop calls with no request to work on, or it is no loop. A life's end does not bring that forward.
func isJob(t *goruntime.Timer) bool {
	const slow = 30 * time.Minute
	return intervalOf(t) > slow && background.places[t.Owner()] != nil && (roleOf(t) != hostcall.Interval || isRoutine(loopOf(t)))
}

func intervalOf(t *goruntime.Timer) time.Duration {
	return cmp.Or(t.Period(), background.delays[loopOf(t)])
}

func isRoutine(place hostcall.Place) bool { return roles[place] == hostcall.Routine }

// A loop is a goroutine or a time.AfterFunc that waits for a timer once start-up or the AfterClone
// hooks are over, with all that it starts. It has the same name in every life.
var (
	founders   = map[uint64]bool{}        // those goroutines
	loopsAlike = map[hostcall.Place]int{} // how many loops have begun with some code and period
)

// nameLoops is for a time when no request has left a timer. Loops that begin alike, as through
// one helper, are told apart by their order.
func nameLoops() {
	goruntime.Pin()
	defer goruntime.Unpin()
	timers := timersWhere(func(t *goruntime.Timer) bool { return !isDeadline(t) })
	slices.SortFunc(timers, func(a, b *goruntime.Timer) int {
		return cmp.Or(cmp.Compare(a.Owner().Goroutine, b.Owner().Goroutine), cmp.Compare(a.Period(), b.Period()), cmp.Compare(a.When(), b.When()))
	})
	for _, t := range timers {
		goroutine := t.Owner().Goroutine
		if founders[goroutine] || goroutine == 0 && t.Family() != 0 {
			continue
		}
		kind := within(entryOf(t.Stack()), t.Period())
		loopsAlike[kind]++
		t.Found(uint64(within(kind, loopsAlike[kind])))
		founders[goroutine] = goroutine != 0
	}
}

// within names a part of something, alike in every clone of a snapshot.
func within[Part comparable](whole hostcall.Place, part Part) hostcall.Place {
	return hostcall.Place(maphash.Comparable(callSeed, struct {
		hostcall.Place
		part Part
	}{whole, part}))
}

// entryOf is the function that a goroutine began with, or that a timer will call.
func entryOf(stack []uintptr) hostcall.Place {
	return hostcall.Place(runtime.FuncForPC(stack[max(len(stack)-2, 0)] - 1).Entry()) // the last is runtime.goexit
}

// loopOf names a timer's loop. What belongs to none is known by its code.
func loopOf(t *goruntime.Timer) hostcall.Place {
	return cmp.Or(hostcall.Place(t.Family()), entryOf(t.Stack()))
}

// origin names the caller's loop.
func origin() hostcall.Place {
	if family := goruntime.Family(); family != 0 {
		return hostcall.Place(family)
	}
	return ownEntry()
}

// reader names the caller within its loop. It is routine if that makes GET or HEAD calls with no request.
func reader() hostcall.Place { return within(origin(), ownEntry()) }

func ownEntry() hostcall.Place {
	var callers [128]uintptr
	return entryOf(callers[:runtime.Callers(0, callers[:])])
}

// A loopSurvey holds a trial clone's sightings in one round. It is nil in any other life.
type loopSurvey map[hostcall.Place]hostcall.Sighting

var survey loopSurvey

// take begins a round, and returns the last.
func (s *loopSurvey) take() (lines []byte) {
	const mostBytes = 32 << 10
	for _, sighting := range *s {
		if len(lines) < mostBytes {
			lines = hostcall.AppendSighting(lines, sighting)
		}
	}
	*s = loopSurvey{}
	return lines
}

func (s loopSurvey) noteTimers(kind hostcall.SightingKind, timers []*goruntime.Timer) {
	if s == nil {
		return
	}
	goruntime.Pin()
	defer goruntime.Unpin()
	for _, t := range timers {
		if t.Owner() == (goruntime.Owner{}) {
			continue // it has fired meanwhile
		}
		sighting := hostcall.Sighting{Place: placeOf(t), Kind: kind, Name: nameOf(t)}
		for library, frequent := range goruntime.OnlyFrequent {
			if frequent && strings.HasPrefix(sighting.Name, library+".") {
				sighting.Name = hostcall.FrequentJobs
			}
		}
		if !t.Repeats() {
			now := time.Now()
			sighting.Delay = time.Duration(t.When() - goruntime.Now())
			sighting.Due = time.Duration(now.UnixNano()) + sighting.Delay
		}
		s[sighting.Place] = sighting
	}
}

// markRoutine needs a caller that is pinned.
func markRoutine(place hostcall.Place) {
	if roles == nil {
		roles = map[hostcall.Place]hostcall.Role{}
	}
	roles[place] = hostcall.Routine
}

// noteRoutine tells a trial's node too.
func noteRoutine(place hostcall.Place) {
	if markRoutine(place); survey != nil {
		survey[place] = hostcall.Sighting{Place: place, Kind: hostcall.Called, Name: "-"}
	}
}

// noteDetail is for the places of which a program may have thousands. They must not crowd out its timers.
func noteDetail(place hostcall.Place) {
	const mostSightings = 512
	if markRoutine(place); len(survey) < mostSightings {
		noteRoutine(place)
	}
}
