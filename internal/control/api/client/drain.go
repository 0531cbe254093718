package client

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

// Drain takes a node out of service, and waits that long for it to be empty.
func (c *Client) Drain(ctx context.Context, name string, within time.Duration) error {
	return c.drain(ctx, name, within, false)
}

// ForceDrain is Drain, even for a voter that etcd could not spare, or a node whose
// stored copies cannot move.
func (c *Client) ForceDrain(ctx context.Context, name string, within time.Duration) error {
	return c.drain(ctx, name, within, true)
}

func (c *Client) drain(ctx context.Context, name string, within time.Duration, force bool) error {
	_, err := change(ctx, c, func(ctx context.Context, n *Node, cmd *apiv1.Command) (*apiv1.DrainResponse, error) {
		return n.Drain(ctx, &apiv1.DrainRequest{Command: cmd, Name: name, Within: durationpb.New(within), Force: force})
	})
	return err
}

// Stop returns once a node has begun to drain and exit.
func (c *Client) Stop(ctx context.Context, name string, force bool) error {
	request := &apiv1.StopRequest{Name: name, Force: force}
	stop := func(ctx context.Context, n *Node) (*apiv1.StopResponse, error) { return n.Stop(ctx, request) }
	running, err := anyNode(ctx, c, stop)
	if err == nil {
		request.Started = running.Started
		_, err = anyNode(ctx, c, stop)
	}
	return err
}

// Resume puts a drained node back in service.
func (c *Client) Resume(ctx context.Context, name string) error {
	_, err := change(ctx, c, func(ctx context.Context, n *Node, cmd *apiv1.Command) (*apiv1.ResumeResponse, error) {
		return n.Resume(ctx, &apiv1.ResumeRequest{Command: cmd, Name: name})
	})
	return err
}
