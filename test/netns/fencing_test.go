package netns_test

import (
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/plan/fencing"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// The kernel drops all packets between one node and the others, and none of its buyers'. No node can tell that
// from a death, so the command is run. It refuses, as one that asks the load balancer would.
func TestNodeThatOnlyBuyersStillReachSellsOnIfTheCommandRefuses(t *testing.T) {
	if !testenv.Isolated(t) {
		return
	}
	if !commandRunsForACutNode(t, []int{4}, "s0-n3", "s0-n0", "s0-n1", "s0-n2") {
		t.Fatal("the command was never run")
	}
	testenv.KnownBug(t, "J7").Errorf("a node that sells would have been powered off")
}

// Both nodes of the second site still reach it.
func TestNodeThatIsCutOnlyFromTheLeadsSiteAndItsOwnIsSpared(t *testing.T) {
	if !testenv.Isolated(t) {
		return
	}
	if commandRunsForACutNode(t, []int{2, 2, 2}, "s2-n1", "s0-n0", "s0-n1", "s2-n0") {
		t.Error("the node would have been powered off")
	}
}

// commandRunsForACutNode cuts a node that sells from others, whose buyers need its rights. It must keep those, and sell on.
func commandRunsForACutNode(t *testing.T, sites []int, alone string, others ...string) (ran bool) {
	const quota = 8
	// The command only fails, which an event then reports.
	n := startWithArgs(t, []string{"--fence-command=false"}, sites,
		trial.Function{Name: checkout, Quota: quota, Service: 100 * time.Millisecond, Deadline: time.Second})
	n.Deploy(checkout)
	n.Scale(trial.Hold(checkout, quota, n.Names()...))
	n.Offer(checkout, 200, others...)
	itsBuyers := n.Offer(checkout, 5, alone)
	itsBuyers.AwaitGood(5)

	heal := n.cut([]string{alone}, others)
	defer heal()
	for began := time.Now(); !ran && time.Since(began) < 5*fencing.DefaultPatience; time.Sleep(100 * time.Millisecond) {
		for _, e := range n.Events(event.NotFenced) {
			ran = ran || strings.Contains(e.Event.Reason, "the command to power off")
		}
	}
	itsBuyers.AwaitGood(5)
	if fenced := n.Events(event.Fenced); len(fenced) > 0 {
		t.Errorf("rights were taken though the command failed: %v", fenced)
	}
	return ran
}
