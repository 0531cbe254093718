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
	const quota, alone = 8, "s0-n3"
	// The command only fails, which an event then reports.
	n := startWithArgs(t, []string{"--fence-command=false"}, []int{4},
		trial.Function{Name: checkout, Quota: quota, Service: 100 * time.Millisecond, Deadline: time.Second})
	n.Deploy(checkout)
	n.Scale(trial.Hold(checkout, quota, n.Names()...))
	others := n.Names()[:3]
	n.Offer(checkout, 200, others...)
	n.Offer(checkout, 5, alone).AwaitGood(5)

	heal := n.cut([]string{alone}, others)
	defer heal()
	for began := time.Now(); time.Since(began) < 5*fencing.DefaultPatience; time.Sleep(100 * time.Millisecond) {
		for _, e := range n.Events(event.NotFenced) {
			if strings.Contains(e.Event.Reason, "the command to power off") {
				bug.Errorf("%s would have been powered off", e.Event.Node)
				return
			}
		}
	}
}
