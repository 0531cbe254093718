package sdk

import (
	"fmt"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/sdk/internal/goruntime"
)

// A loop that exits in a trial sets no second timer, and nor does one that waits for a lock which such
// a loop has left taken. So it is judged by its last timer: one that ends on a whole minute kept a schedule.

type exitWatch struct {
	exited   map[uint64]bool // by family
	sleepers []sleeper       // those whose timers, as this round began, ended on a whole minute
}

type sleeper struct {
	family, goroutine uint64
	sighting          hostcall.Sighting
}

var exits = exitWatch{exited: map[uint64]bool{}}

func (w *exitWatch) note() {
	goruntime.Pin()
	defer goruntime.Unpin()
	w.exited[goruntime.Family()] = true
}

// beginRound needs a caller that is pinned.
func (w *exitWatch) beginRound() {
	const tolerance = 10 * time.Millisecond
	if w.sleepers = nil; survey == nil {
		return
	}
	for _, t := range timersWhere(func(t *goruntime.Timer) bool { return !t.Repeats() && !isDeadline(t) && t.Family() != 0 }) {
		if due := time.Duration(t.When() + readClockOffset()); (due - due.Round(time.Minute)).Abs() < tolerance {
			w.sleepers = append(w.sleepers, sleeper{t.Family(), t.Owner().Goroutine, hostcall.Sighting{Place: placeOf(t), Kind: hostcall.Ended, Name: nameOf(t)}})
		}
	}
}

func (w *exitWatch) endRound() {
	if len(w.exited) == 0 || len(w.sleepers) == 0 {
		return
	}
	stacks := allStacks()
	goruntime.Pin()
	defer goruntime.Unpin()
	for _, s := range w.sleepers {
		goesOn := len(timersWhere(func(t *goruntime.Timer) bool { return t.Family() == s.family && !isDeadline(t) })) > 0
		isStuck := s.goroutine != 0 && strings.Contains(stacks, fmt.Sprint("\ngoroutine ", s.goroutine, " [sync."))
		if !goesOn && (w.exited[s.family] || isStuck) {
			survey[s.sighting.Place] = s.sighting
		}
	}
}
