package wasm

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// checkDailyJobs judges the calls of three trials. In the first, which is over, they all failed. The second gets
// start-up's answers, and so shows what follows a reload. The third goes through each minute of a day too.
func (w *warmup) checkDailyJobs() error {
	answers, unexcused := w.answers, w.fn
	w.answers, unexcused.RepeatingJobs, w.days.Rounds = nil, nil, len(w.sightings)
	switch {
	case w.module == nil: // a refresh has no start-up to compare with, and the jobs of its deploy
		return nil
	case !w.state.Schedules:
		return nil
	case preflight.CheckSchedules(unexcused, w.sightings) != nil: // the calls may be those of a schedule that is excused
		return nil
	}
	const step = 10 * time.Minute
	if err := w.compareWithHalfADay(nil, step, w.days.Rounds); err != nil || !w.mayHaveJobs() {
		return err
	}
	w.tryWith(answers, func(in *instance) { w.days.Rounds = len(in.tickOn()) })
	if err := w.compareWithHalfADay(answers, step, w.days.Rounds); err != nil {
		return err
	}
	const minutes, patience = 24 * 60, 3 * time.Second
	rounds := 1
	w.tryWith(answers, func(in *instance) {
		for began := time.Now(); rounds <= minutes && time.Since(began) < patience && in.skip(time.Minute) == nil; {
			rounds++
		}
	})
	w.days.Rounds = math.MaxInt // a call may name the day in most of these, so its route must do
	return w.compareWithHalfADay(answers, preflight.HalfADay/(minutes+10), rounds)
}

// mayHaveJobs reports whether there is a timer, and something to call that is not excused.
func (w *warmup) mayHaveJobs() bool {
	return slices.ContainsFunc(w.sightings, func(round []hostcall.Sighting) bool { return len(round) > 0 }) &&
		slices.ContainsFunc(slices.Concat(w.fn.AllowHosts, w.fn.Databases), func(name string) bool { return !slices.Contains(w.fn.RepeatingJobs, name) })
}

// tryWith puts a new trial's calls in the place of the last one's. However it ends, those until then count.
func (w *warmup) tryWith(answers *transcript, goRound func(*instance)) {
	w.days.Years, w.days.Hours = preflight.CallSet{}, preflight.CallSet{}
	_ = w.inNewProcess(func(in *instance) error {
		w.makeQuietTrial(in, answers)
		in.trial = &preflight.Trial{TimersDue: true, Observe: w.days.Years.Add}
		err := in.restore(w.code, w.memory, w.state)
		if err == nil {
			goRound(in)
		}
		return err
	})
}

// compareWithHalfADay has a trial clone go round while its date stands, at least as often as the last one did.
func (w *warmup) compareWithHalfADay(answers *transcript, step time.Duration, rounds int) error {
	const patience = 5 * time.Second
	if len(w.days.Jobs(w.fn)) == 0 {
		return nil
	}
	err := w.inNewProcess(func(in *instance) error {
		w.makeQuietTrial(in, answers)
		in.stillStep = step
		in.trial = &preflight.Trial{TimersDue: true, Observe: w.days.Hours.Add}
		err := in.restore(w.code, w.memory, w.state)
		began, left := time.Now(), preflight.HalfADay-2*step // a ticker of just that period stays out
		for round := 1; err == nil && left > 0 && len(w.days.Jobs(w.fn)) > 0; round++ {
			skip := step
			if round >= rounds && time.Since(began) > patience {
				skip = left
			}
			left -= skip
			err = in.skip(skip)
		}
		return err
	})
	if err != nil { // it may well have died of a call that was held back, and then shows nothing
		return context.Cause(w.ctx)
	}
	return w.days.Check(w.fn)
}

// makeQuietTrial keeps what so many rounds print out of the logs.
func (w *warmup) makeQuietTrial(in *instance, answers *transcript) {
	in.id, in.serves, in.answers = w.nextTrial(), true, answers
	in.output.Mute()
}

// skip moves a trial clone's clock on, and has it catch up.
func (in *instance) skip(by time.Duration) error {
	_, err := in.order(time.Now().Add(hostcall.CatchUpLimit), in.fn.MaxMessageBytes(), wire.SkipAgain, binary.LittleEndian.AppendUint64(nil, uint64(by)))
	return err
}
