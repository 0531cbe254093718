package client

import (
	"context"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

// BeginRehearsal returns a pass for the gateways, or has nodes generate the load.
func (c *Client) BeginRehearsal(ctx context.Context, request *apiv1.BeginRehearsalRequest) (*apiv1.BeginRehearsalResponse, error) {
	return anyNode(ctx, c, func(ctx context.Context, n *Node) (*apiv1.BeginRehearsalResponse, error) {
		return apiv1.NewRehearsalServiceClient(n.http, n.URL).BeginRehearsal(ctx, request)
	})
}

// WatchRehearsal reads every node.
func (c *Client) WatchRehearsal(ctx context.Context, request *apiv1.WatchRehearsalRequest) (*apiv1.WatchRehearsalResponse, error) {
	return anyNode(ctx, c, func(ctx context.Context, n *Node) (*apiv1.WatchRehearsalResponse, error) {
		return apiv1.NewRehearsalServiceClient(n.http, n.URL).WatchRehearsal(ctx, request)
	})
}
