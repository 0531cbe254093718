package client

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forktree/forktree/internal/api/apiv1"
)

// Drain takes a node out of service, and waits that long for it to be empty.
func (c *Client) Drain(ctx context.Context, name string, within time.Duration) error {
	_, err := change(ctx, c, func(ctx context.Context, n *Node, cmd *apiv1.Command) (*apiv1.DrainResponse, error) {
		return n.Drain(ctx, &apiv1.DrainRequest{Command: cmd, Name: name, Within: durationpb.New(within)})
	})
	return err
}

// Resume puts a drained node back in service.
func (c *Client) Resume(ctx context.Context, name string) error {
	_, err := change(ctx, c, func(ctx context.Context, n *Node, cmd *apiv1.Command) (*apiv1.ResumeResponse, error) {
		return n.Resume(ctx, &apiv1.ResumeRequest{Command: cmd, Name: name})
	})
	return err
}
