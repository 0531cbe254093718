package runtime

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/reads"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A program may carry on without a host that it calls as it starts, and nothing shows whether that host has its data or only
// hears from it. So such a replica serves unless its answers are seen to differ, and its pool replaces it once the host is back.
// See journal/decisions/starts-during-an-outage.md.

const (
	// lateLoadLimit is how long a load may go on after its server is ready. It outlasts the usual clients' timeouts for connecting.
	lateLoadLimit = 15 * time.Second
	lateLoadPoll  = 100 * time.Millisecond
	// runningTries allows for instances that refuse most requests, as they do when more are wanted.
	runningTries = 20
)

// startJudged starts a replica, and compares its calls with those of its revision's first start.
func startJudged(ctx context.Context, r Runtime, spec CloneSpec) (Instance, error) {
	fn := spec.Function
	// The replica may stand in for a clone, or for one with the former secret, which would have had its data.
	standsIn := fn.Cloned() || fn.TriesNewSecret()
	if !standsIn && !reads.LacksStandard(fn) && len(fn.Start.Reads) == 0 {
		return r.Start(ctx, spec)
	}
	ctx, record := reads.WithRecord(ctx)
	replica, err := r.Start(ctx, spec)
	if err != nil {
		record.Seal()
		return replica, err
	}
	switch lacks := record.Lacks(fn); {
	case lacks == "":
	case standsIn:
		err = errors.New(lacks)
	default:
		err = compareSample(ctx, replica, spec, record)
	}
	if err != nil {
		record.Seal()
		replica.Stop()
		<-replica.Gone()
		return nil, err
	}
	spec.History.Add(fn, record)
	go reportCalls(replica, spec, record, record.Missed(fn))
	return replica, nil
}

// compareSample fails if a replica that no host has answered gives a steady answer of another status or length than the deploy's.
// An answer from any host could explain the difference, since data changes. So could the outage itself: see reportsOutage.
func compareSample(ctx context.Context, replica Instance, spec CloneSpec, record *reads.Record) error {
	fn := spec.Function
	if fn.Start.Sample == 0 || record.AnyAnswered() {
		return nil
	}
	var digests [2]uint32
	var shape uint32
	callsHost := true
	for i := range digests {
		failures := record.Failures()
		encoded, err := replica.Invoke(ctx, nil, fn.SampleRequest())
		if err != nil {
			return fmt.Errorf("the sample request failed: %w", err)
		}
		response, _ := abi.ParseResponse(encoded) // the runtime has checked it
		if shape = reads.Shape(response); shape == fn.Start.Sample {
			return nil
		}
		digests[i], callsHost = reads.Digest(response), callsHost && record.Failures() > failures
	}
	if digests[0] != digests[1] || record.AnyAnswered() || spec.History.SampleVaries(fn, digests[0]) || reportsOutage(ctx, spec, shape, callsHost) {
		return nil
	}
	return fmt.Errorf("%s, and it does not answer the sample as it did at the deploy", record.Lacks(fn))
}

// reportsOutage says that a replica with all its data would answer the sample in that shape too. A running instance shows
// that. With none, it is believed of a sample that has called the failed host each time, and so does not rely on the start.
func reportsOutage(ctx context.Context, spec CloneSpec, shape uint32, callsHost bool) bool {
	if spec.AskRunning == nil {
		return callsHost
	}
	for range runningTries {
		encoded, anyRuns := spec.AskRunning(ctx, spec.Function.SampleRequest())
		if !anyRuns {
			return callsHost
		}
		if response, err := abi.ParseResponse(encoded); err == nil {
			return reads.Shape(response) == shape
		}
		poll.Sleep(ctx, lateLoadPoll)
	}
	return false
}

// reportCalls takes what the start had missed when it became ready. If that is nothing, it waits until each host of the revision's
// first start has answered, or has only failed. A host that has answered is not judged again, since requests may be calling it by then.
func reportCalls(replica Instance, spec CloneSpec, record *reads.Record, missed string) {
	fn := spec.Function
	deadline := time.Now().Add(lateLoadLimit)
	for missed == "" && record.Awaits(fn) && record.Lacks(fn) == "" && time.Now().Before(deadline) && !poll.Closed(replica.Gone()) {
		time.Sleep(lateLoadPoll)
	}
	record.Seal()
	if spec.Judged != nil && !poll.Closed(replica.Gone()) {
		spec.Judged(cmp.Or(missed, record.Lacks(fn)))
	}
}
