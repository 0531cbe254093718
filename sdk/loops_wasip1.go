package sdk

import (
	"runtime"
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

// origin returns where the calling goroutine began.
func origin() hostcall.Place {
	var callers [128]uintptr
	count := runtime.Callers(0, callers[:])
	return hostcall.Place(runtime.FuncForPC(callers[count-2] - 1).Entry()) // the last is runtime.goexit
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
func noteRoutineCall(hostcall.Service, []byte) {
	place := origin()
	goruntime.Pin()
	defer goruntime.Unpin()
	if roles == nil {
		roles = map[hostcall.Place]hostcall.Role{}
	}
	if roles[place] = hostcall.Routine; survey != nil {
		survey[place] = hostcall.Sighting{Place: place, Kind: hostcall.Called, Name: "-"}
	}
}
