package fleet

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/api/apiv1"
	"github.com/forktree/forktree/internal/poll"
)

// awaitRest lets the fleet come to rest, as one that has run for long would be.
func (m *machine) awaitRest(ctx context.Context, patience time.Duration) {
	seen := lastSeen{}
	for began := time.Now(); poll.Sleep(ctx, time.Second); {
		status, err := m.near.Status(ctx, &apiv1.StatusRequest{})
		unrest := m.unrest(seen, status)
		if err != nil {
			unrest = err.Error()
		}
		if unrest == "" {
			m.Log.Info("at rest", "took", time.Since(began).Round(time.Millisecond), "silent", len(status.Unreachable))
			return
		}
		if time.Since(began) > patience {
			m.note("the fleet had not come to rest after %v: %s", patience, unrest)
			return
		}
	}
}

// lastSeen is each node's latest answer. In a large fleet some miss every round
// of questions, which shows neither rest nor change.
type lastSeen map[string]*apiv1.NodeStatusResponse

// unrest takes a round of answers, and names one thing that is still going on.
func (m *machine) unrest(seen lastSeen, status *apiv1.StatusResponse) (what string) {
	sameRights := func(a, b *apiv1.FunctionState) bool { return a.Rights == b.Rights }
	for _, n := range status.GetNodes() {
		if before := seen[n.Name]; before == nil || !maps.EqualFunc(before.Functions, n.Functions, sameRights) {
			what = "rights were moving"
		}
		seen[n.Name] = n
	}
	for _, member := range status.GetMembers() {
		switch n := seen[member.Name]; {
		case n == nil:
			what = fmt.Sprint(member.Name, " had not answered")
		case slices.ContainsFunc(n.Images, func(image *apiv1.Image) bool { return !image.Whole }),
			m.Policy.Staged && len(n.Images) < len(m.Scenario.Functions):
			what = n.Name + " was waiting for an image"
		case n.ReserveMissingBytes > 0:
			what = n.Name + " was touching its reserve of memory"
		}
	}
	return what
}
