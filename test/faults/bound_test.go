package faults_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/load"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
)

// The promised bound is the deadline, the timeout and one second. The slack is
// for a busy machine; without its limit, each wait below would last a minute.
const (
	boundDeadline, boundTimeout = 2 * time.Second, 4 * time.Second
	bound, boundSlack           = boundDeadline + boundTimeout + time.Second, 3 * time.Second
)

func bounded(f trial.Function) trial.Function {
	f.Name, f.Deadline = checkout, boundDeadline
	f.Adjust = func(fn *manifest.Function) { fn.Timeout = boundTimeout }
	return f
}

// endWithinTheBound also demands that some request was held until a limit ended it.
func endWithinTheBound(t *testing.T, records trial.Records) {
	t.Helper()
	var longest time.Duration
	for _, r := range records {
		if longest = max(longest, r.Done-r.Sent); r.Transport != load.Answered || r.Done-r.Sent > bound+boundSlack {
			t.Errorf("no answer within %v: %+v", bound, r)
			break
		}
	}
	t.Logf("the longest took %v; they ended as %v", longest, records.Endings())
	if longest < boundTimeout {
		t.Error("the fault held no request up")
	}
}

// Buyers enter both at the instances' node and at one that must hand over.
func TestRequestsInFrozenInstancesEndWithinTheBound(t *testing.T) {
	tr := start(t, fleet(2, 1), bounded(trial.Function{Quota: 4}))
	tr.Deploy(checkout, "s0-n0")
	tr.Scale(trial.Hold(checkout, 4, "s0-n0"))
	buyers := tr.Offer(checkout, 40)
	buyers.AwaitGood(20)
	for _, instance := range tr.Instances(checkout) {
		if err := syscall.Kill(int(instance.Pid), syscall.SIGSTOP); err != nil {
			t.Fatal(err)
		}
	}
	time.Sleep(boundTimeout)
	buyers.AwaitGood(40)
	endWithinTheBound(t, buyers.Stop())
}

func TestRequestsInStarvedLazyClonesEndWithinTheBound(t *testing.T) {
	const clones = 4
	tr := start(t, withoutStandby(fleet(3)), bounded(trial.Function{Quota: clones, HeapMB: 256}))
	stored := tr.Deploy(checkout).StoredOn
	child := slices.DeleteFunc(tr.Names(), func(n string) bool { return slices.Contains(stored, n) })[0]
	slowDown(t, tr, child, 100)
	request := trial.Hold(checkout, clones, child)
	request.Mode = "lazy"
	tr.Scale(request, child)
	slowDown(t, tr, child, 2)
	buyers := tr.Offer(checkout, 20, child)
	time.Sleep(boundTimeout)
	endWithinTheBound(t, buyers.Stop())
}

func slowDown(t *testing.T, tr *trial.Trial, node string, mbit float64) {
	t.Helper()
	tr.Struck(check.SlowLink, node)
	if err := tr.Links.SetNodeRate(node, mbit); err != nil {
		t.Fatal(err)
	}
}
