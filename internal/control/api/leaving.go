package api

import (
	"context"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
)

// FunctionsOutOfService returns, for each node that answers, the functions of its instances if it drains or stops.
func FunctionsOutOfService(ctx context.Context, peers *Peers, members []catalog.Member) map[string][]string {
	statuses, _ := askEach(ctx, members, func(ctx context.Context, node string) (*apiv1.NodeStatusResponse, error) {
		return peers.node(node).NodeStatus(ctx, &apiv1.NodeStatusRequest{})
	})
	byNode := map[string][]string{}
	for _, status := range statuses {
		var functions []string
		for _, instance := range status.Instances {
			if status.Draining {
				functions = append(functions, instance.Function)
			}
		}
		byNode[status.Name] = functions
	}
	return byNode
}
