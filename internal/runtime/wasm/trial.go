package wasm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/outbound"
	"github.com/forktree/forktree/internal/runtime/output"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// examine returns the capture's contents if it and its trial clones pass, or else one refusal that adds to found.
// Once there is a reason to refuse, clones that call with no request open reach nobody: their snapshot may hold a job.
func (w *warmup) examine(found error) (snapshot.Contents, error) {
	w.progress.Step(preflight.Step(w.fn))
	refusal := preflight.Join(found, w.checkWarmupHosts(), preflight.CheckBackground(w.ctx, w.fn, w.watchTimers, w.warn))
	isolated := refusal != nil && w.callsUnasked.Load()
	err := preflight.CheckSamples(w.ctx, w.fn, w.trialStarter(isolated), w.warn)
	_, isFinding := err.(preflight.Finding)
	switch {
	case isolated && !isFinding:
		err = nil // a clone may fail only because its calls do
	case refusal != nil:
	case err == nil || errors.Is(err, preflight.ErrNeverReady): // this clone's error can quote the answer
		err = cmp.Or(w.inNewProcess(w.nextTrial(), w.findHotMemory), err)
	}
	if err != nil && !isFinding {
		err = fmt.Errorf("trying a clone: %w", err)
	}
	if refusal = preflight.Join(refusal, err); refusal != nil {
		return snapshot.Contents{}, w.secrets().RedactError(refusal)
	}
	return w.contents(w.memory)
}

// warn redacts, since the checks name hosts and fields, which are the guest's own words.
func (w *warmup) warn(warning string) { w.progress.Warn(w.secrets().Redact(warning)) }

func (w *warmup) secrets() *output.Redactor {
	var secrets output.Redactor
	for _, name := range w.fn.Secrets {
		if lookUp := w.runtime.services.Secret; lookUp != nil {
			value, _ := lookUp(name) // an instance cannot read it either
			secrets.Hide(value)
		}
	}
	return &secrets
}

// strayCalls holds one call to each host and database that a snapshot's parent called outside warmup_hosts.
type strayCalls struct {
	mu    sync.Mutex
	calls []preflight.Call
}

// noteCall passes over a call that the manifest forbids. That fails, in a replica too, and brings nothing into the snapshot.
func (w *warmup) noteCall(call preflight.Call) {
	const mostNamed = 64
	call = preflight.Call{To: call.To, Database: call.Database}
	allowed := call.Database && slices.Contains(w.fn.Databases, call.To) || !call.Database && outbound.Lists(w.fn.ReachableHosts(), call.To)
	if !allowed || preflight.CheckWarmupHosts(w.fn, []preflight.Call{call}) == nil {
		return
	}
	w.stray.mu.Lock()
	defer w.stray.mu.Unlock()
	if len(w.stray.calls) < mostNamed && !slices.ContainsFunc(w.stray.calls, func(seen preflight.Call) bool { return seen.To == call.To }) {
		w.stray.calls = append(w.stray.calls, call)
	}
}

func (w *warmup) checkWarmupHosts() error {
	w.stray.mu.Lock()
	defer w.stray.mu.Unlock()
	return preflight.CheckWarmupHosts(w.fn, w.stray.calls)
}

func (w *warmup) nextTrial() string { return fmt.Sprint("trial-", w.trials.Add(1)) }

func (w *warmup) newTrial(trial preflight.Trial, isolated bool) (*instance, error) {
	in, err := w.runtime.newInstance(w.nextTrial(), w.fn, nil)
	if err == nil {
		in.serves, in.observe, in.isolated = true, trial.Observe, isolated
	}
	return in, err
}

// trialStarter starts clones whose clocks are true.
func (w *warmup) trialStarter(isolated bool) preflight.Starter {
	return func(ctx context.Context, trial preflight.Trial) (runtime.Instance, error) {
		in, err := w.newTrial(trial, isolated)
		if err != nil {
			return nil, err
		}
		defer context.AfterFunc(ctx, in.Kill)()
		if err := in.restore(w.code, w.memory, w.state); err != nil {
			return nil, in.postMortem(err)
		}
		return in, nil
	}
}

// watchTimers is the preflight.Starter of a clone whose timers are made due. It may die of a call that is held
// back, and is returned all the same. If its hook does, that must not hide the timers' calls, so another goes without.
func (w *warmup) watchTimers(ctx context.Context, trial preflight.Trial) (runtime.Instance, error) {
	observe := trial.Observe
	trial.Observe = func(call preflight.Call) {
		w.callsUnasked.Store(true)
		observe(call)
	}
	for birth := (wire.Birth{}); ; birth.NoHook = true {
		in, err := w.newTrial(trial, true)
		if err != nil {
			return nil, err
		}
		stop := context.AfterFunc(ctx, in.Kill)
		if err = in.resume(hostcall.CatchUpLimit, w.code, w.memory, w.state, birth); err == nil {
			in.makeTimersDue()
		}
		if !stop() {
			in.end()
			return nil, context.Cause(ctx)
		}
		if err == nil || birth.NoHook {
			return in, nil
		}
		in.end()
	}
}

// makeTimersDue moves the clocks ahead in several steps, since a loop may pause between its tick and its call.
// The longest comes late, because a scheduler may never get through the rounds that it has missed.
func (in *instance) makeTimersDue() {
	const long, longest = 32 * time.Hour, 400 * 24 * time.Hour // a daily timer is due after each, and a yearly one in the end
	for _, step := range []time.Duration{0, long, long, long, longest, long} {
		if !in.skip(step) {
			return
		}
	}
	const laterRounds, patience = 64, 2 * time.Second // for a loop that counts its ticks, and calls on only some
	began := time.Now()
	for range laterRounds {
		if time.Since(began) > patience || !in.skip(long) {
			return
		}
	}
}

// skip moves the clocks ahead, and reports whether the instance then came to rest.
func (in *instance) skip(step time.Duration) bool {
	if _, err := in.order(time.Now().Add(leastStartTime), 0, wire.Skip, encodeDuration(step)); err != nil {
		return false
	}
	busy, err := in.rest(hostcall.CatchUpLimit)
	return err == nil && busy == ""
}

// findHotMemory sees which memory a new clone needs first.
func (w *warmup) findHotMemory(in *instance) error {
	in.serves = true
	if err := in.restore(w.code, w.memory, w.state); err != nil {
		return err
	}
	defer in.dismiss()
	w.noteTouched(in)
	if err := in.checkSample(time.Now().Add(in.startTime())); err != nil {
		return err
	}
	w.noteTouched(in)
	return nil
}

// dismiss lets a trial finish what it may have taken on from a host.
func (in *instance) dismiss() {
	if len(in.fn.ReachableHosts())+len(in.fn.Databases) > 0 {
		in.Stop()
		<-in.gone
	}
}
