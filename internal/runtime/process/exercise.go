package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/process/egress"
)

const (
	// firstRound is in requests. Each later round is as long as all before it. A shorter one
	// could fall between two tiers of a compiler, and look like the end.
	firstRound = 2000
	// settledBytes is how much compiled code each request of the last round may add. Some
	// compilers never quite stop, and one that is at work adds hundreds.
	settledBytes = 16
	// mostCalls to other hosts end a warm-up with its round. Timers alone make fewer.
	mostCalls = 500
	// timedRequests are sent for each lane to find a server's concurrency, within timingLimit.
	timedRequests, timingLimit = 16, time.Second
	// fewTimedRequests take their place if samples have effects.
	fewTimedRequests = 3
	// zombiesEvery is how many samples are sent between looks for zombies.
	zombiesEvery = 8
)

// exercise leaves the server warm.
func (w *warmup) exercise(ctx context.Context, parent *instance) (err error) {
	if w.unused {
		return nil
	}
	w.progress("warming up")
	defer w.limit(ctx, parent, "lower warmup_requests")()
	w.answered, w.effects, w.concurrency = 0, false, 1
	if w.fn.WarmupRequests > 0 {
		_, err = w.sendSamples(parent, w.fn.Lanes(), max(w.fn.WarmupRequests, len(w.fn.WarmupSamples())), w.fn.WarmupTimeout)
	} else {
		err = w.awaitCompiler(ctx, parent)
	}
	if err == nil {
		err = w.measureConcurrency(parent)
	}
	if errors.Is(err, errManyZombies) {
		w.progress(fmt.Sprintf("warming up ends after %d requests, since %v; it could go on if the server waited for its children, or ran under an init such as `tini -s`", w.answered, err))
	} else if err != nil {
		return err
	}
	if w.effects {
		w.progress(fmt.Sprintf("the sample calls other hosts, and may change something there, so the warm-up ran it only %d times; warmup_requests sets that number", w.answered))
	}
	return nil
}

// awaitCompiler sends samples until they lead to hardly any more compiled code, since every
// clone would compile the rest at the height of a spike. A server that has no such
// code gets each sample once, and so does one whose samples have effects.
func (w *warmup) awaitCompiler(ctx context.Context, parent *instance) error {
	callsSoFar := func() []preflight.Call {
		if len(w.fn.AllowHosts) > 0 {
			parent.awaitRest(ctx, time.Second) // a call may follow an answer
		}
		return w.sent.all()
	}
	earlier := len(callsSoFar())
	until, callsBefore := time.Now().Add(w.fn.WarmupTimeout/2), w.sent.added.Load()
	if _, err := w.sendSamples(parent, 1, len(w.fn.WarmupSamples()), w.fn.WarmupTimeout); err != nil {
		return err
	}
	w.effects = slices.ContainsFunc(callsSoFar()[earlier:], func(c preflight.Call) bool { return egress.EffectOf(c.Bytes) >= egress.Write })
	for code := parent.cell.CompiledBytes(); code > 0 && !w.effects; {
		if time.Until(until) <= 0 {
			w.progress(fmt.Sprintf("warming up ends after %d requests, with the server still compiling; a longer warmup_timeout would let it finish", w.answered))
			break
		}
		codeBefore, answeredBefore := code, w.answered
		if _, err := w.sendSamples(parent, w.fn.Lanes(), max(w.answered, firstRound), time.Until(until)); err != nil {
			return err
		}
		if w.sent.added.Load()-callsBefore > mostCalls {
			break
		}
		parent.awaitRest(ctx, time.Second) // compilers work in the background
		if code = parent.cell.CompiledBytes(); code-codeBefore <= settledBytes*int64(w.answered-answeredBefore) {
			break
		}
	}
	return nil
}

// measureConcurrency finds how many times more the server gets done with all its lanes
// busy than with one. That is 1 if it computes on one thread, whatever its manifest says.
func (w *warmup) measureConcurrency(parent *instance) error {
	lanes := w.fn.Lanes()
	if lanes == 1 {
		return nil
	}
	each := timedRequests
	if w.effects {
		each = fewTimedRequests
	}
	alone, err := w.sendSamples(parent, 1, timedRequests, timingLimit)
	if err != nil {
		return err
	}
	together, err := w.sendSamples(parent, lanes, each*lanes, timingLimit)
	if err != nil {
		return err
	}
	w.concurrency = min(max(float64(lanes)*alone.Seconds()/together.Seconds(), 1), float64(lanes))
	return nil
}

// sendSamples sends the samples in turn, until count have gone or the time is up. It
// returns the median of their times.
func (w *warmup) sendSamples(in *instance, lanes, count int, limit time.Duration) (time.Duration, error) {
	samples, began := w.fn.WarmupSamples(), time.Now()
	var mu sync.Mutex // guards these three
	var sent int
	var full error
	var times []time.Duration
	next := func(took time.Duration) (sample []byte) {
		mu.Lock()
		defer mu.Unlock()
		if took > 0 {
			times = append(times, took)
		}
		if full == nil && sent%zombiesEvery == 0 && sent >= len(samples) { // each is sent, whatever start-up has left
			full = in.limitZombies()
		}
		if full != nil || sent == count || sent > 0 && time.Since(began) > limit {
			return nil
		}
		sent++
		return samples[(sent-1)%len(samples)]
	}
	var all errgroup.Group
	for range lanes {
		all.Go(func() error {
			for sample := next(0); sample != nil; {
				asked := time.Now()
				if err := in.sample(sample); err != nil {
					return err
				}
				sample = next(time.Since(asked))
			}
			return nil
		})
	}
	err := all.Wait()
	err = cmp.Or(err, full)
	if w.answered += sent; err != nil || sent == 0 {
		return 0, err
	}
	slices.Sort(times)
	return times[len(times)/2], nil
}
