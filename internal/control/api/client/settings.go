package client

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

// Set changes a function's quota, min or priority, and returns once the quota holds.
func (c *Client) Set(ctx context.Context, request *apiv1.SetRequest) (*apiv1.Function, error) {
	return change(ctx, c, func(ctx context.Context, n *Node, cmd *apiv1.Command) (*apiv1.Function, error) {
		request := proto.CloneOf(request)
		request.Command = cmd
		return n.Set(ctx, request)
	})
}
