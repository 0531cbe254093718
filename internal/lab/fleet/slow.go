package fleet

import (
	"context"
	"math"
	"slices"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/sys/poll"
)

// slowOwnLink caps the node's link if it is one of the scenario's slow nodes,
// which every machine works out for itself once the publishers are known.
func (m *machine) slowOwnLink(ctx context.Context) {
	for poll.Sleep(ctx, watchPeriod) {
		asked, cancel := context.WithTimeout(ctx, askPatience)
		response, _ := m.near.Functions(asked, &apiv1.FunctionsRequest{})
		cancel()
		var publishers [][]string
		for _, f := range response.GetFunctions() {
			if f.Snapshot != "" {
				publishers = append(publishers, f.StoredOn)
			}
		}
		if len(publishers) < len(m.Scenario.Functions) {
			continue
		}
		if slices.Contains(m.Scenario.DrawSlowNodes(publishers), m.Layout.Nodes[m.Node].Name) {
			m.switches.LinkKbit.Store(int64(math.Ceil(1000 * m.Scenario.Fleet.Slow.LinkMbit)))
		}
		return
	}
}
