package process

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/process/egress"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	// farAhead passes a monthly timer, but not the 49 days that 32 bits of milliseconds hold.
	farAhead = 32 * 24 * time.Hour
	// A trial clone whose timers are due is watched for watchTime once it rests, and for flushTime after SIGTERM.
	watchTime, flushTime = time.Second, 500 * time.Millisecond
	// trialSteps is how many times warmup_timeout all trials may take.
	trialSteps = 4
	// mostSampleRounds bounds how often sampleEveryWorker sends each the sample, whose calls are real.
	mostSampleRounds = 8
)

// examine tries clones of the snapshot before anyone relies on it, and returns one refusal with all that the
// deploy has found. It also finds the memory that a new clone needs first.
func (w *warmup) examine(ctx context.Context, parent parentEvidence) error {
	ctx, cancel := context.WithTimeout(ctx, trialSteps*w.fn.WarmupTimeout)
	defer cancel()
	aboutHosts := preflight.Join(preflight.CheckWarmupHosts(w.fn, parent.called.calls()), checkConnections(w.fn, parent))
	others := preflight.Join(parent.findings, checkDevices(parent.files))
	t, err := w.trialTemplate(parent)
	if err != nil {
		return preflight.Join(aboutHosts, others, err)
	}
	defer t.jail.Close()

	w.progress.Step(preflight.Step(w.fn))
	timers, err := w.watchTimers(ctx, t, parent)
	w.warnAll(timerWarnings(w.fn, parent, timers))
	aboutHosts = preflight.Join(aboutHosts, preflight.JudgeBackground(w.fn, timers.called.calls(), w.warn))
	others = preflight.Join(others, timers.findings)
	if err != nil {
		return preflight.Join(aboutHosts, others, err)
	}
	if aboutHosts != nil {
		return preflight.Join(aboutHosts, others, w.compareIDsInIsolation(ctx, t))
	}

	// Only from here on do trial clones' calls reach their hosts.
	err = w.compareIDs(ctx, t, false)
	if errors.Is(err, preflight.ErrNeverReady) {
		err = adviseOnConnections(err, parent)
	}
	if refusal := preflight.Join(others, err); refusal != nil {
		return refusal
	}
	return adviseOnConnections(w.measureClone(ctx, t, parent), parent)
}

// trialTemplate unpacks the snapshot.
func (w *warmup) trialTemplate(parent parentEvidence) (*template, error) {
	var files io.ReaderAt
	if w.container != nil {
		files = &w.container.clonesRead
	}
	t, err := w.runtime.unpack(bytes.NewReader(w.code.Bytes()), files)
	if err == nil {
		t.platform.Reconnects = parent.reopened
	}
	return t, err
}

func (w *warmup) trialBirth(tap egress.Tap) birth {
	return birth{memory: w, files: jail.Files{Memory: w.memory}, tap: tap}
}

// watchTimers runs a clone whose timers have come due, and whose calls are held back.
// It gets no request at the manifest's after_clone path: what that starts is meant for every clone.
func (w *warmup) watchTimers(ctx context.Context, t *template, parent parentEvidence) (e timerEvidence, err error) {
	log, in := newCallLog(), w.runtime.newInstance("warm-up", w.fn)
	in.fn.AfterClone = ""
	b := w.trialBirth(egress.Tap{Dial: log.add, HoldBack: true})
	b.ahead = farAhead
	b.whileStopped = func() { e.findings = checkHeldFiles(ctx, parent.files, in.cell) }
	if err := in.restore(ctx, t, b); err != nil {
		return timerEvidence{rested: true, findings: e.findings}, fmt.Errorf("trying a clone: %w", err)
	}
	defer in.end()
	mayCall := len(w.fn.ReachableHosts()) > 0
	e.rested = in.awaitRest(ctx, restLimit) || in.cell.Err() != nil
	if mayCall {
		poll.Sleep(ctx, watchTime)
	}
	e.called = log.soFar()
	if err := in.cell.Err(); err != nil && len(e.called) == 0 { // it may well die of a call that was held back
		return e, in.postMortem("trying a clone with its clock moved a month ahead, as an old snapshot's is", err)
	}
	if mayCall {
		in.dismiss(errKilled)
		select {
		case <-in.gone:
		case <-time.After(flushTime):
		}
		e.calledEnd = log.soFar().since(e.called)
	} else if w.fn.AfterClone == "" {
		e.unready = in.checkInService(ctx)
	}
	return e, context.Cause(ctx)
}

// checkInService returns an error if a restored clone is not ready, or answers the sample as an overloaded server does.
func (in *instance) checkInService(ctx context.Context) error {
	if err := in.afterClone(ctx, false); err != nil {
		return err
	}
	if _, err := in.awaitReady(ctx, restLimit); err != nil {
		return err
	}
	if answer, call, err := in.ask(in.fn.SampleRequest()); err == nil && answer.Status == http.StatusServiceUnavailable {
		return call.Explain(errors.New("it answered the sample with 503"))
	}
	return nil
}

// compareIDs sends the sample to two clones.
func (w *warmup) compareIDs(ctx context.Context, t *template, holdBack bool) error {
	return preflight.CheckSamples(ctx, w.fn, func(ctx context.Context, trial preflight.Trial) (runtime.Instance, error) {
		observe := func(target string, data []byte) { trial.Observe(preflight.Call{To: target, Bytes: data}) }
		in := w.runtime.newInstance("warm-up", w.fn)
		return in, in.start(ctx, t, w.trialBirth(egress.Tap{Copy: observe, HoldBack: holdBack}))
	}, w.warn)
}

// compareIDsInIsolation is for a snapshot whose clones may repeat the parent's work, and so must reach no host.
// It returns only ids that repeat, since any other failure may follow from that.
func (w *warmup) compareIDsInIsolation(ctx context.Context, t *template) error {
	err := w.compareIDs(ctx, t, true)
	if _, repeat := errors.AsType[preflight.Finding](err); err == nil || repeat {
		return err
	}
	w.progress.Step("ids were not compared, since the trial clones needed a host, and are kept from all while the deploy has findings about one")
	return nil
}

// measureClone runs a last one, for the memory that it touches and takes.
func (w *warmup) measureClone(ctx context.Context, t *template, parent parentEvidence) error {
	w.progress.Step("trying a clone")
	w.takeHot()
	clone := w.runtime.newInstance("warm-up", w.fn)
	if err := clone.start(ctx, t, w.trialBirth(egress.Tap{})); err != nil {
		return fmt.Errorf("trying a clone: %w", err)
	}
	defer clone.letFinish()
	defer context.AfterFunc(ctx, func() { clone.dismiss(context.Cause(ctx)) })()
	if clone.restless && parent.rested {
		w.warn(fmt.Sprintf("a trial clone was still at work, or waiting for a host, %v after its start. "+
			"Every clone will take that long to serve. Begin a long poll a moment after the after_clone hook has answered", restLimit))
	}
	err := clone.sample(w.fn.SampleRequest())
	if err == nil {
		err = clone.Settle(ctx)
	}
	if err == nil {
		w.endBirth()
		clone.pages.Survey()
		err = w.weigh(clone, parent)
	}
	if err == nil && len(parent.held) > 0 {
		err = clone.sampleEveryWorker()
	}
	if err != nil {
		return clone.postMortem("trying a clone", err)
	}
	return nil
}

// sampleEveryWorker is for a clone that holds dead connections. Each may belong to one process or thread, and fail only a
// request that comes there. A thread cannot be aimed at, but a pool's threads take turns.
func (in *instance) sampleEveryWorker() error {
	sample := func(c client) error {
		response, call, err := calls.SendSample(context.Background(), func(ctx context.Context) ([]byte, error) {
			open := in.caller.Expect(ctx, in.fn.SampleRequest())
			open.Begin()
			defer open.End()
			response, _, err := c.do(ctx, nil, in.fn.SampleRequest(), time.Now().Add(in.fn.Timeout))
			return response, err
		})
		if answer, _ := abi.ParseResponse(response); err == nil && answer.Status >= http.StatusInternalServerError {
			err = call.Explain(fmt.Errorf("it was answered with %d", answer.Status))
		}
		if err != nil {
			return fmt.Errorf("the sample request failed in another worker or thread: %w", err)
		}
		return nil
	}
	l, rounds := in.listeners(), in.cell.Threads()
	round := func() error { return sample(in.client) }
	if len(l.onPort) > 1 && !l.proxied(in.cell) {
		rounds /= len(l.onPort)
		round = func() error {
			return forEach(in.gather(l), func(_ jail.Process, conn jail.Conn) error { return sample(in.client.over(conn)) })
		}
	}
	for range min(rounds, mostSampleRounds) {
		if err := round(); err != nil {
			return err
		}
	}
	return nil
}
