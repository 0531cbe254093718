package sdk

import (
	"bytes"
	"fmt"
	"net/http"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/forktree/forktree/internal/abi"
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
	owner := t.Owner()
	if max(t.Period(), background.delays[owner]) <= slow || background.places[owner] == nil {
		return false
	}
	loop := hostcall.Place(owner.Function)
	if owner.Goroutine != 0 {
		loop = loopOf(owner.Goroutine, t.Stack())
	}
	return roleOf(t) != hostcall.Interval || isRoutine(loop) || isRoutine(loop|writes) || isRoutine(loop|delegates) || isRoutine(loop|queries)
}

func isRoutine(place hostcall.Place) bool { return roles[place] == hostcall.Routine }

// A loop's place has one of these bits for some of its calls.
const (
	writes    hostcall.Place = 1 << 63 // HTTP, other than GET and HEAD
	delegates hostcall.Place = 1 << 62 // by goroutines that it starts
	queries   hostcall.Place = 1 << 61 // to a database; with no place, by any other goroutine
)

// inherited holds the goroutines that waited for a timer in the snapshot.
var inherited = map[uint64]bool{}

// knownLoops holds what loopOf says of those, and of the goroutines that a life's start has left waiting for one.
var knownLoops = map[uint64]hostcall.Place{}

func knownLoop(goroutine uint64) (loop hostcall.Place, known bool) {
	goruntime.Pin()
	defer goruntime.Unpin()
	loop, known = knownLoops[goroutine]
	return loop, known
}

// loopOf names a goroutine alike in every life. Several loops may share their code, so
// only one that is not from the snapshot is known by where it began.
func loopOf(goroutine uint64, stack []uintptr) hostcall.Place {
	if inherited[goroutine] {
		return hostcall.Place(goroutine)
	}
	return hostcall.Place(runtime.FuncForPC(stack[len(stack)-2] - 1).Entry()) // the last is runtime.goexit
}

// origin names the calling goroutine.
func origin() hostcall.Place {
	var callers [128]uintptr
	return loopOf(goruntime.GoroutineID(), callers[:runtime.Callers(0, callers[:])])
}

// originOf also tells a loop's reloads from what it sends.
func originOf(service hostcall.Service, payload []byte) hostcall.Place {
	if service == hostcall.ServiceDatabase {
		// A pool connects in a goroutine of its own, and a trial may get no further. That
		// is traced back only to a known loop. One that begins on first use is in no trial.
		goroutine := goruntime.GoroutineID()
		if loop, known := knownLoop(goroutine); known {
			return loop | queries
		} else if goruntime.StartedOnce(goroutine) {
			return origin() | queries
		}
		return queries
	}
	if request, _ := abi.ParseRequest(payload); request.Method != http.MethodGet && request.Method != http.MethodHead {
		return origin() | writes
	}
	return origin()
}

// parent returns the goroutine that started the caller's, or 0.
func parent() (goroutine uint64) {
	_, creator, _ := bytes.Cut(debug.Stack(), []byte(" in goroutine "))
	_, _ = fmt.Sscan(string(creator), &goroutine)
	return goroutine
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
		if !t.Repeats() {
			now := time.Now()
			sighting.Delay = time.Duration(t.When() - goruntime.Now())
			sighting.Due = time.Duration(now.UnixNano()) + sighting.Delay
		}
		s[sighting.Place] = sighting
	}
}

// noteRoutineCall is for the calls that a life makes before any request.
func noteRoutineCall(service hostcall.Service, payload []byte) {
	noteRoutine(originOf(service, payload))
	kind := delegates
	if service == hostcall.ServiceDatabase {
		kind = queries
		noteRoutine(queries)
	}
	if survey != nil {
		if loop, known := knownLoop(parent()); known {
			noteRoutine(loop | kind)
		}
	}
}

func noteRoutine(place hostcall.Place) {
	goruntime.Pin()
	defer goruntime.Unpin()
	if roles == nil {
		roles = map[hostcall.Place]hostcall.Role{}
	}
	if roles[place] = hostcall.Routine; survey != nil {
		survey[place] = hostcall.Sighting{Place: place, Kind: hostcall.Called, Name: "-"}
	}
}
