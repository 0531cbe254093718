package process

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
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
)

// exercise leaves the server warm.
func (w *warmup) exercise(ctx context.Context, parent *instance) (err error) {
	w.progress("warming up")
	defer w.limit(ctx, parent, "lower warmup_requests")()
	w.answered = 0
	if w.fn.WarmupRequests > 0 {
		_, err = w.sendSamples(parent, w.fn.Lanes(), max(w.fn.WarmupRequests, len(w.fn.WarmupSamples())), w.fn.WarmupTimeout)
	} else {
		err = w.awaitCompiler(ctx, parent)
	}
	if err != nil {
		return err
	}
	return w.measureConcurrency(parent)
}

// awaitCompiler sends samples until they lead to hardly any more compiled code, since every
// clone would compile the rest at the height of a spike. A server that has no such
// code gets each sample once.
func (w *warmup) awaitCompiler(ctx context.Context, parent *instance) error {
	until, callsBefore := time.Now().Add(w.fn.WarmupTimeout/2), w.sent.added.Load()
	if _, err := w.sendSamples(parent, 1, len(w.fn.WarmupSamples()), w.fn.WarmupTimeout); err != nil {
		return err
	}
	for code := parent.cell.CompiledBytes(); code > 0; {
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
	if w.concurrency = 1; lanes == 1 {
		return nil
	}
	alone, err := w.sendSamples(parent, 1, timedRequests, timingLimit)
	if err != nil {
		return err
	}
	together, err := w.sendSamples(parent, lanes, timedRequests*lanes, timingLimit)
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
	var mu sync.Mutex // guards sent and times
	var sent int
	var times []time.Duration
	next := func(took time.Duration) (sample []byte) {
		mu.Lock()
		defer mu.Unlock()
		if took > 0 {
			times = append(times, took)
		}
		if sent == count || sent > 0 && time.Since(began) > limit {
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
	if err := all.Wait(); err != nil || sent == 0 {
		return 0, err
	}
	w.answered += sent
	slices.Sort(times)
	return times[len(times)/2], nil
}
