package fleet

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/bench"
	"github.com/forktree/forktree/internal/sys/poll"
)

// awaitRest lets the fleet come to rest, as one that has run for long would be.
// It must stay so for quiet beyond one round of questions.
func (m *machine) awaitRest(ctx context.Context, quiet, patience time.Duration) {
	seen, changed, last := lastSeen{}, time.Now(), ""
	for began := time.Now(); poll.Sleep(ctx, time.Second); {
		status, err := m.near.Status(ctx, &apiv1.StatusRequest{})
		unrest := m.unrest(seen, status)
		if err != nil {
			unrest = err.Error()
		}
		if unrest != "" {
			changed, last = time.Now(), unrest
		} else if time.Since(changed) >= quiet {
			m.Log.Info("at rest", "took", time.Since(began).Round(time.Millisecond), "silent", len(status.Unreachable))
			return
		}
		if time.Since(began) > patience {
			m.note("the fleet had not come to rest after %v: %s", patience, last)
			return
		}
	}
}

// lastSeen is each node's latest answer. In a large fleet some miss every round
// of questions, which shows neither rest nor change.
type lastSeen map[string]*apiv1.NodeStatusResponse

// unrest takes a round of answers, and names one thing that is still going on.
func (m *machine) unrest(seen lastSeen, status *apiv1.StatusResponse) (what string) {
	for _, n := range status.GetNodes() {
		what = cmp.Or(bench.Change(seen[n.Name], n), what)
		seen[n.Name] = n
	}
	for _, member := range status.GetMembers() {
		switch n := seen[member.Name]; {
		case n == nil:
			what = fmt.Sprint(member.Name, " had not answered")
		case m.Policy.Staged && len(n.Images) < len(m.Scenario.Functions):
			what = n.Name + " was waiting for an image"
		default:
			what = cmp.Or(bench.Unfinished(n), what)
		}
	}
	return what
}

// awaitSpread lets standby copy the only function's image to the idle fleet. The first instances would break that
// off, and the report could not say how long it takes. It ends when all nodes hold the image, or no more come to.
func (m *machine) awaitSpread(ctx context.Context) {
	holders, changed := map[string]bool{}, time.Now()
	for len(holders) < len(m.Layout.Nodes) && time.Since(changed) < spreadPatience && poll.Sleep(ctx, time.Second) {
		status, _ := m.near.Status(ctx, &apiv1.StatusRequest{})
		for _, n := range status.GetNodes() {
			if len(wholeImages(n)) > 0 && !holders[n.Name] {
				holders[n.Name], changed = true, time.Now()
			}
		}
	}
}
