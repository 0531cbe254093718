package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/api/apiv1"
)

// ErrUncertain marks the error of a change that may have been made, or may yet
// be. Even so it is never made after a change to the same thing that began later.
var ErrUncertain = errors.New("the change may or may not have been made, so run the command again")

// Begin returns a client for one change that counts as given now, however long
// it takes to prepare. Without it, a change counts from its own call.
func (c *Client) Begin(ctx context.Context) (*Client, error) {
	cmd, err := c.command(ctx)
	return &Client{nodes: c.nodes, since: cmd.GetSince()}, err
}

// command names a change. It asks for the catalog's revision in a call of its own:
// a node that read it on receiving the change might do so after a long freeze.
func (c *Client) command(ctx context.Context) (*apiv1.Command, error) {
	cmd := &apiv1.Command{Id: rand.Text(), Since: c.since}
	if cmd.Since != 0 {
		return cmd, nil
	}
	begun, err := anyNode(ctx, c, func(ctx context.Context, n *Node) (*apiv1.BeginResponse, error) {
		return n.Begin(ctx, &apiv1.BeginRequest{})
	})
	cmd.Since = begun.GetSince()
	return cmd, err
}

// change sends one command, to further nodes if the first is lost.
func change[T any](ctx context.Context, c *Client, call func(context.Context, *Node, *apiv1.Command) (T, error)) (result T, err error) {
	cmd, err := c.command(ctx)
	if err != nil {
		return result, err
	}
	unanswered := false // a copy may still be on its way
	result, err = anyNode(ctx, c, func(ctx context.Context, n *Node) (T, error) {
		result, err := call(ctx, n, cmd)
		unanswered = unanswered || err != nil && !connect.IsWireError(err)
		return result, err
	})
	if err != nil && unanswered && connect.CodeOf(err) != connect.CodeAborted {
		err = fmt.Errorf("%w; %w", err, ErrUncertain)
	}
	return result, err
}
