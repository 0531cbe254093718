package netns_test

import (
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/event"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/plan/fencing"
	"github.com/forktree/forktree/internal/testenv"
)

// The kernel drops all packets between one node and the others, and none of its buyers'.
func TestNodeThatOnlyBuyersStillReachIsSpared(t *testing.T) {
	if !testenv.Isolated(t) {
		return
	}
	bug := testenv.KnownBug(t, "J7")
	checkSpared(t, bug.Errorf, []int{4}, "s0-n3", "s0-n0", "s0-n1", "s0-n2")
}

// Both nodes of the second site still reach it.
func TestNodeThatIsCutOnlyFromTheLeadsSiteAndItsOwnIsSpared(t *testing.T) {
	if !testenv.Isolated(t) {
		return
	}
	checkSpared(t, t.Errorf, []int{2, 2, 2}, "s2-n1", "s0-n0", "s0-n1", "s2-n0")
}

// checkSpared cuts a node that sells from others, whose buyers need its rights.
func checkSpared(t *testing.T, report func(string, ...any), sites []int, alone string, others ...string) {
	const quota = 8
	// The command only fails, which an event then reports.
	n := startWithArgs(t, []string{"--fence-command=false"}, sites,
		trial.Function{Name: checkout, Quota: quota, Service: 100 * time.Millisecond, Deadline: time.Second})
	n.Deploy(checkout)
	n.Scale(trial.Hold(checkout, quota, n.Names()...))
	n.Offer(checkout, 200, others...)
	n.Offer(checkout, 5, alone).AwaitGood(5)

	heal := n.cut([]string{alone}, others)
	defer heal()
	for began := time.Now(); time.Since(began) < 5*fencing.DefaultPatience; time.Sleep(100 * time.Millisecond) {
		for _, e := range n.Events(event.NotFenced) {
			if strings.Contains(e.Event.Reason, "the command to power off") {
				report("%s would have been powered off", e.Event.Node)
				return
			}
		}
	}
}
