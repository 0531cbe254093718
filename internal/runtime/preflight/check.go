package preflight

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	// Each clone answers the sample mostSamples times, or as few as leastSamples
	// if they take it longer than samplingTime.
	mostSamples, leastSamples = 10, 4
	samplingTime              = 3 * time.Second
	// samplePause puts each request in a millisecond of its own. Within one, a ULID
	// or a version 7 UUID counts up instead of drawing a new number.
	samplePause = 2 * time.Millisecond

	// maxCalls and maxCallBytes bound what is kept of the calls of one request.
	maxCalls, maxCallBytes = 1024, 4 << 20
)

// Step words what the checks do, for a deploy's progress.
func Step(fn manifest.Function) string {
	return fmt.Sprintf("checking trial clones: their background calls, and their ids for %s alone", sampleName(fn))
}

// CheckBackground returns an error if clones would multiply a call that no request asked
// for. It comes before CheckSamples, because none of its trial clone's calls reaches its host.
func CheckBackground(ctx context.Context, fn manifest.Function, start Starter, warn func(string)) error {
	calls, err := watchBackground(ctx, start)
	if err != nil {
		return fmt.Errorf("watching a trial clone's background calls: %w", err)
	}
	return JudgeBackground(fn, calls, warn)
}

// JudgeBackground is CheckBackground for a runtime that has watched the trial clone itself.
func JudgeBackground(fn manifest.Function, calls []Call, warn func(string)) error {
	return judgeBackground(fn, calls).report(warn)
}

// CheckSamples returns an error if clones would never become ready, or give out the same
// ids. It runs two trial clones, one after the other, and more only if those are slow and soon worn.
func CheckSamples(ctx context.Context, fn manifest.Function, start Starter, warn func(string)) (err error) {
	// The clones do not overlap, so what comes from the clock cannot repeat.
	var clones [2][]exchange
	for i := range clones {
		if clones[i], err = sample(ctx, fn, start); len(clones[i]) == 0 || ctx.Err() != nil {
			return fmt.Errorf("sending the sample request to a trial clone: %w", err)
		}
		if err := checkStart(ctx, fn, start, clones[i]); err != nil {
			return err
		}
		if len(clones[i]) < leastSamples {
			warn(fmt.Sprintf("ids were not compared, because a trial clone answered the sample request only %d times: %v", len(clones[i]), err))
			return nil
		}
	}
	return judgeIDs(fn, clones[0], clones[1], time.Now()).report(warn)
}

// A verdict is what a check makes of its observations.
type verdict struct {
	warnings []string
	refusal  error
}

func (v verdict) report(warn func(string)) error {
	for _, warning := range v.warnings {
		warn(warning)
	}
	return v.refusal
}

// An exchange is what a clone answered to one request, in package abi's format,
// and what it sent meanwhile.
type exchange struct {
	answer []byte
	calls  []Call
	took   time.Duration
}

// A recorder keeps calls. Past its bounds it still keeps the first to each place.
type recorder struct {
	mu    sync.Mutex
	calls []Call
	bytes int
	seen  map[destination]bool
}

func (r *recorder) observe(call Call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	to, size := destinationOf(call), len(call.HTTP)+len(call.Bytes)
	switch {
	case len(r.calls) < maxCalls && r.bytes+size <= maxCallBytes:
		r.bytes += size
		call.HTTP, call.Bytes = bytes.Clone(call.HTTP), bytes.Clone(call.Bytes)
	case !r.seen[to] && len(r.seen) < maxCalls:
		call.HTTP, call.Bytes = nil, nil
	default:
		return
	}
	if r.seen == nil {
		r.seen = map[destination]bool{}
	}
	r.seen[to] = true
	r.calls = append(r.calls, call)
}

// take returns the calls since the last take.
func (r *recorder) take() []Call {
	r.mu.Lock()
	defer r.mu.Unlock()
	calls := r.calls
	r.calls, r.bytes, r.seen = nil, 0, nil
	return calls
}

func end(clone runtime.Instance) {
	clone.Kill()
	<-clone.Gone()
}

func watchBackground(ctx context.Context, start Starter) ([]Call, error) {
	var calls recorder
	clone, err := start(ctx, Trial{TimersDue: true, Observe: calls.observe})
	if err == nil {
		end(clone)
	}
	if seen := calls.take(); err == nil || len(seen) > 0 && ctx.Err() == nil {
		return seen, nil // a clone may well die of a call that was held back
	}
	return nil, err
}

var errWorn = errors.New("it had used up its memory")

// sample returns the exchanges that a new clone got through before any error.
func sample(ctx context.Context, fn manifest.Function, start Starter) (exchanges []exchange, err error) {
	var sentOut recorder
	clone, err := start(ctx, Trial{Observe: sentOut.observe})
	if err != nil {
		return nil, err
	}
	dismiss, grace := clone.Kill, time.Duration(0)
	if len(fn.ReachableHosts())+len(fn.Databases) > 0 { // it may have taken work from a host
		dismiss, grace = clone.Stop, fn.Grace
	}
	defer func() { dismiss(); <-clone.Gone() }()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(grace, clone.Kill) })()
	for began := time.Now(); len(exchanges) < leastSamples || len(exchanges) < mostSamples && time.Since(began) < samplingTime; {
		// Every try is an exchange, so that two clones' stay in step.
		encoded, call, err := calls.SendSample(ctx, func(ctx context.Context) ([]byte, error) {
			sent := time.Now()
			answer, err := clone.Invoke(ctx, nil, fn.SampleRequest())
			took := time.Since(sent)
			if !poll.Sleep(ctx, samplePause) {
				return nil, context.Cause(ctx)
			}
			if err == nil {
				exchanges = append(exchanges, exchange{answer, sentOut.take(), took})
			}
			return answer, err
		})
		if err != nil {
			return exchanges, err
		}
		if answer, _ := abi.ParseResponse(encoded); answer.Status >= http.StatusInternalServerError && call.Passing() {
			return nil, call.Explain(fmt.Errorf("it was answered with %d", answer.Status))
		}
		if poll.Closed(clone.Retiring()) {
			return exchanges, errWorn
		}
	}
	return exchanges, context.Cause(ctx)
}
