package wasm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/internal/output"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
	"github.com/forktree/forktree/internal/snapshot"
)

// trialSkip makes even a yearly timer due.
const trialSkip = 400 * 24 * time.Hour

// trialBudget puts off a trial clone's rebirth. One that began every request afresh
// would give the same id each time, which looks like a constant.
const trialBudget = 512 << 20

// examine returns the capture's contents if its trial clones pass. No clone's
// calls are let through before its background calls are known to be allowed.
func (w *warmup) examine(progress func(string)) (snapshot.Contents, error) {
	progress(preflight.Step(w.fn))
	secrets := w.secrets() // the checks name hosts and fields, which are the guest's own words
	warn := func(warning string) { runtime.Warner(progress)(secrets.Redact(warning)) }
	if w.warning != "" {
		warn(w.warning)
	}
	err := preflight.CheckBackground(w.ctx, w.fn, w.startTrial, warn)
	if err == nil {
		err = w.checkSchedules()
	}
	if err == nil {
		err = w.checkDailyJobs()
	}
	if err == nil {
		err = preflight.CheckSamples(w.ctx, w.fn, w.startTrial, warn)
	}
	if err == nil {
		w.learnIdleCalls()
	}
	err = secrets.RedactError(err)
	if err == nil || errors.Is(err, preflight.ErrNeverReady) { // its error can quote the answer
		err = cmp.Or(w.inNewProcess(w.findHotMemory), err)
	}
	if err != nil {
		return snapshot.Contents{}, fmt.Errorf("trying a clone: %w", err)
	}
	return w.contents()
}

func (w *warmup) secrets() *output.Redactor {
	var secrets output.Redactor
	for _, name := range w.fn.Secrets {
		if lookUp := w.runtime.services.Secret; lookUp != nil {
			value, _ := lookUp(name) // a clone cannot read it either
			secrets.Hide(value)
		}
	}
	return &secrets
}

func (w *warmup) nextTrial() string { return fmt.Sprint("trial-", w.trials.Add(1)) }

// startTrial is a preflight.Starter.
func (w *warmup) startTrial(ctx context.Context, trial preflight.Trial) (runtime.Instance, error) {
	fn := w.fn
	fn.DirtyBudgetBytes = max(fn.DirtyBudgetBytes, min(trialBudget, (fn.MemoryLimitBytes-w.state.MemoryBytes)/2))
	in, err := w.runtime.newInstance(w.nextTrial(), fn, nil)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, in.Kill)()
	observe := trial.Observe
	trial.Observe = func(call preflight.Call) {
		call.Reloads = w.reads.Has(call)
		if observe(call); trial.TimersDue {
			w.days.Years.Add(call)
		}
	}
	in.serves, in.trial = true, &trial
	// One whose calls are held back may fail for just that reason.
	if err = in.restore(w.code, w.memory, w.state); err != nil && (!trial.TimersDue || ctx.Err() != nil) {
		return nil, in.postMortem(err)
	}
	if trial.TimersDue && in.state.Schedules {
		if w.sightings = in.tickOn(); !w.hasSeenLoops() {
			w.tickOnGently(&trial, errors.Is(err, runtime.ErrTimeout))
		}
		w.state.Loops = hostcall.AppendRoles(hostcall.AppendRoles(nil, w.keepers), preflight.RolesOf(w.sightings))
	}
	return in, nil
}

func (w *warmup) hasSeenLoops() bool { return len(w.sightings) >= preflight.LeastSightings }

// tickOnGently is for a program that did not get through its first trial, which would hide all its loops.
// One that insists on a reload gets start-up's answers. One that steps through each round that it
// has missed, as gocron does, misses days and not a year.
func (w *warmup) tickOnGently(trial *preflight.Trial, wasSlow bool) {
	if wasSlow {
		w.pace.step = 24 * time.Hour
	}
	_ = w.inNewProcess(func(in *instance) error {
		w.makeQuietTrial(in, w.answers)
		in.trial = trial
		err := in.restore(w.code, w.memory, w.state)
		if err == nil {
			w.sightings = in.tickOn()
		}
		return err
	})
}

// checkSchedules takes loops that no trial has shown to have a schedule. A refresh has those of its deploy.
func (w *warmup) checkSchedules() error {
	if !w.state.Schedules || w.module == nil || w.hasSeenLoops() {
		return preflight.CheckSchedules(w.fn, w.sightings)
	}
	table, _ := initialMemory(w.module) // it has been compiled
	return cmp.Or(context.Cause(w.ctx), preflight.CheckUnseenLoops(w.fn, table))
}

// tickOn makes a trial clone's timers due again and again, to find the calls that a
// loop makes only on some of its rounds, and returns what the guest saw of its loops
// in each. It gives up on a clone that is slow or dead.
func (in *instance) tickOn() (rounds [][]hostcall.Sighting) {
	const mostRounds, patience = 64, 2 * time.Second
	in.laterTicks.Store(true)
	for began := time.Now(); ; {
		deadline := time.Now().Add(hostcall.CatchUpLimit)
		seen, err := in.order(deadline, in.fn.MaxMessageBytes(), wire.Survey, nil)
		if err != nil {
			return rounds
		}
		rounds = append(rounds, hostcall.ParseSightings(seen))
		if len(rounds) > mostRounds || len(rounds) > 2*preflight.LeastSightings && time.Since(began) > patience {
			return rounds
		}
		if _, err := in.order(deadline, in.fn.MaxMessageBytes(), wire.SkipAgain, nil); err != nil {
			return rounds
		}
	}
}

// learnIdleCalls has a clone with no request go round with calls that succeed. An ending life would
// take those that only come after a success for work, and never be done if they differ each time.
func (w *warmup) learnIdleCalls() {
	calls := func(s hostcall.Sighting) bool { return s.Kind == hostcall.Called }
	if !slices.ContainsFunc(slices.Concat(w.sightings...), calls) {
		return
	}
	_ = w.inNewProcess(func(in *instance) error { // if it fails, those calls count as work
		in.id, in.serves = w.nextTrial(), true
		if err := in.restore(w.code, w.memory, w.state); err != nil {
			return err
		}
		seen, err := in.order(time.Now().Add(hostcall.CatchUpLimit), in.fn.MaxMessageBytes(), wire.Survey, nil)
		for _, s := range hostcall.ParseSightings(seen) {
			if calls(s) {
				w.state.Loops = hostcall.AppendRoles(w.state.Loops, map[hostcall.Place]hostcall.Role{s.Place: hostcall.Routine})
			}
		}
		// The rounds were real and may have taken work on, so the clone ends as any life does.
		in.Stop()
		<-in.gone
		return err
	})
}

func (in *instance) holdsCalls() bool { return in.trial != nil && in.trial.TimersDue }

// findHotMemory sees which memory a new clone needs first.
func (w *warmup) findHotMemory(in *instance) error {
	in.serves = true
	if err := in.restore(w.code, w.memory, w.state); err != nil {
		return err
	}
	w.noteTouched(in)
	if err := w.sample(in, time.Now().Add(max(w.fn.Timeout, leastStartTime))); err != nil {
		return err
	}
	w.noteTouched(in)
	return nil
}
