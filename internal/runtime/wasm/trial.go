package wasm

import (
	"context"
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/snapshot"
)

// trialSkip makes even a yearly timer due.
const trialSkip = 400 * 24 * time.Hour

// examine returns the capture's contents if its trial clones pass. No clone's
// calls are let through before its background calls are known to be allowed.
func (w *warmup) examine(progress func(string)) (snapshot.Contents, error) {
	progress(preflight.Step(w.fn))
	err := preflight.Check(w.ctx, w.fn, w.startTrial, runtime.Warner(progress))
	if err == nil {
		err = w.inNewProcess(w.findHotMemory)
	}
	if err != nil {
		return snapshot.Contents{}, fmt.Errorf("trying a clone: %w", err)
	}
	return w.contents()
}

// startTrial is a preflight.Starter.
func (w *warmup) startTrial(ctx context.Context, trial preflight.Trial) (runtime.Instance, error) {
	in, err := w.runtime.newInstance(fmt.Sprint("trial-", w.trials.Add(1)), w.fn, nil)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, in.Kill)()
	in.serves, in.trial = true, &trial
	// One whose calls are held back may fail for just that reason.
	if err := in.restore(w.code, w.memory, w.state); err != nil && (!trial.TimersDue || ctx.Err() != nil) {
		return nil, in.postMortem(err)
	}
	return in, nil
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
