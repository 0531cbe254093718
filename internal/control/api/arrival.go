package api

import (
	"context"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/takeover"
)

// Progress implements publish.Peers.
func (p *Peers) Progress(ctx context.Context, node, function string, id snapshot.ID) (progress takeover.Progress, err error) {
	status, err := p.node(node).NodeStatus(ctx, &apiv1.NodeStatusRequest{Function: function})
	for _, instance := range status.GetInstances() {
		if instance.Ready {
			progress.Ready++
		}
	}
	for _, image := range status.GetImages() {
		switch {
		case image.Snapshot != id.String():
			progress.Behind = progress.Behind || !image.Whole
		case image.Whole:
			progress.Arrived = 1
		default:
			progress.Arrived = float64(image.ChunksHere) / float64(max(1, image.Chunks))
		}
	}
	return progress, err
}
