package wasm

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// A pace is how a trial clone's clocks move. The zero value moves both by over a year in each round.
type pace struct {
	step       time.Duration // before its first round
	dateStands bool
	dateShift  time.Duration
}

// checkDailyJobs judges the calls of three trials. In the first, which is over, they all failed. The second gets
// start-up's answers, and so shows what follows a reload. The third goes through each minute of a day too.
func (w *warmup) checkDailyJobs() error {
	defer func() { w.answers = nil }()
	answers, unexcused := w.answers, w.fn
	unexcused.RepeatingJobs, w.days.Rounds = nil, len(w.sightings)
	switch {
	case w.module == nil: // a refresh has no start-up to compare with, and the jobs of its deploy
		return nil
	case !w.state.Schedules:
		return nil
	case preflight.CheckSchedules(unexcused, w.sightings) != nil: // the calls may be those of a schedule that is excused
		return nil
	}
	defer func() {
		if w.rehearsal != nil {
			w.rehearsal.memory.Close()
		}
	}()
	const step = 10 * time.Minute
	if err := w.compareWithHalfADay(nil, step, w.days.Rounds); err != nil || !w.mayHaveJobs() {
		return err
	}
	w.tryWith(answers, func(in *instance) { w.days.Rounds = len(in.tickOn()) })
	if err := w.compareWithHalfADay(answers, step, w.days.Rounds); err != nil {
		return err
	}
	rounds := w.goThroughADay(answers, 0, 3*time.Second)
	if lone := w.days.Years.LoneWrites(); len(lone) > 0 {
		const late = 3                                                                       // minutes
		if rounds = w.goThroughADay(answers, late, 20*time.Second); rounds > minutesOfADay { // or else it may come every few hours
			w.days.Years.ConfirmLoneWrites(lone, late)
		}
	}
	w.days.Rounds = math.MaxInt // a call may name the day in most of these, so its route must do
	return w.compareWithHalfADay(answers, preflight.HalfADay/(minutesOfADay+10), rounds)
}

const minutesOfADay = 24 * 60

// goThroughADay has a round for each minute, after the first. It passes over so many at the beginning.
func (w *warmup) goThroughADay(answers *transcript, late int, patience time.Duration) (rounds int) {
	rounds = 1
	w.tryWith(answers, func(in *instance) {
		for began := time.Now(); rounds <= minutesOfADay && time.Since(began) < patience; rounds++ {
			if w.days.Years.NextRound(); in.skip(time.Duration(1+late)*time.Minute) != nil {
				return
			}
			late = 0
		}
	})
	return rounds
}

// mayHaveJobs reports whether there is a timer, and something to call that is not excused.
func (w *warmup) mayHaveJobs() bool {
	return slices.ContainsFunc(w.sightings, func(round []hostcall.Sighting) bool { return len(round) > 0 }) &&
		slices.ContainsFunc(slices.Concat(w.fn.AllowHosts, w.fn.Databases), func(name string) bool { return !slices.Contains(w.fn.RepeatingJobs, name) })
}

// tryWith puts a new trial's calls in the place of the last one's. However it ends, those until then count.
func (w *warmup) tryWith(answers *transcript, goRound func(*instance)) {
	w.days.Years, w.days.Hours, w.days.Spells = preflight.CallSet{}, preflight.CallSet{}, nil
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
		in.pace = pace{step: step, dateStands: true}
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
	return w.checkFrequentLoops(answers)
}

// checkFrequentLoops excuses the loops that need the date to move, but call all day long. A daily job that tries again
// after a trial's failures looks the same from its time on. But that time cannot be just after each of two starts that are hours apart.
func (w *warmup) checkFrequentLoops(answers *transcript) error {
	refusal := w.days.Check(w.fn)
	if refusal == nil {
		return nil
	}
	if w.goThroughTwoSpells(w, 0, answers) != nil || w.days.Check(w.fn) != nil {
		return cmp.Or(context.Cause(w.ctx), w.days.Check(w.fn), refusal)
	}
	// The other start is earlier, or a job would be overdue in it by the recorded answers. A job that runs twice a day has no time that fits both.
	const shift = -9 * time.Hour
	var err error
	if w.rehearsal == nil {
		w.rehearsal, err = w.startAgain(func(other *warmup, in *instance) error {
			in.pace.dateShift = shift
			return other.coldStart(in)
		}, w.answers.rehearsal(math.MaxInt))
	}
	if err != nil || w.goThroughTwoSpells(w.rehearsal, shift, answers) != nil {
		return cmp.Or(context.Cause(w.ctx), refusal)
	}
	return w.days.Check(w.fn)
}

// goThroughTwoSpells has a clone of a start go round each minute, with both its clocks moving.
func (w *warmup) goThroughTwoSpells(from *warmup, shift time.Duration, answers *transcript) error {
	const patience = 10 * time.Second
	spells := []*preflight.CallSet{{}, {}}
	w.days.Spells = append(w.days.Spells, spells...)
	var passed atomic.Int64
	return w.inNewProcess(func(in *instance) error {
		w.makeQuietTrial(in, answers)
		in.pace = pace{step: time.Minute, dateShift: shift}
		in.trial = &preflight.Trial{TimersDue: true, Observe: func(call preflight.Call) { spells[passed.Load()/int64(preflight.Spell)].Add(call) }}
		err := in.restore(from.code, from.memory, from.state)
		for step, began := time.Minute, time.Now(); err == nil && passed.Load()+int64(step) < 2*int64(preflight.Spell); {
			passed.Add(int64(step))
			if err = in.skip(step); time.Since(began) > patience {
				step = preflight.Spell / 4
			}
		}
		return err
	})
}

// makeQuietTrial keeps what so many rounds print out of the logs.
func (w *warmup) makeQuietTrial(in *instance, answers *transcript) {
	in.id, in.serves, in.answers, in.pace = w.nextTrial(), true, answers, w.pace
	in.output.Mute()
}

// skip moves a trial clone's clock on, and has it catch up.
func (in *instance) skip(by time.Duration) error {
	_, err := in.order(time.Now().Add(hostcall.CatchUpLimit), in.fn.MaxMessageBytes(), wire.SkipAgain, binary.LittleEndian.AppendUint64(nil, uint64(by)))
	return err
}
