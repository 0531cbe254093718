package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

// ErrUncertain marks the error of a change that may have been made, or may yet
// be. Even so it is never made after a change to the same thing that began later.
var ErrUncertain = errors.New("the change may or may not have been made")

// Begin returns a client for one change that counts as given now, however long
// it takes to prepare. Without it, a change counts from its own call.
//
// It asks for the catalog's revision in a call of its own: a node that read it on
// receiving the change might do so after a long freeze.
func (c *Client) Begin(ctx context.Context) (*Client, error) {
	if c.since != 0 {
		return c, nil
	}
	return c.begin(ctx)
}

// command names the change of a client from Begin.
func (c *Client) command() *apiv1.Command { return &apiv1.Command{Id: rand.Text(), Since: c.since} }

// change sends one command that is safe to give twice, to further nodes if the first is lost.
func change[T any](ctx context.Context, c *Client, call func(context.Context, *Node, *apiv1.Command) (T, error)) (T, error) {
	return changeOnce(ctx, c, "so run the command again", call)
}

// changeOnce is change for any command. The advice follows ErrUncertain.
func changeOnce[T any](ctx context.Context, c *Client, advice string, call func(context.Context, *Node, *apiv1.Command) (T, error)) (result T, err error) {
	if c, err = c.Begin(ctx); err != nil {
		return result, err
	}
	cmd := c.command()
	unanswered := false // a copy may still be on its way
	result, err = anyNode(ctx, c, func(ctx context.Context, n *Node) (T, error) {
		result, err := call(ctx, n, cmd)
		unanswered = unanswered || err != nil && !connect.IsWireError(err)
		return result, err
	})
	if err != nil && unanswered && connect.CodeOf(err) != connect.CodeAborted {
		err = fmt.Errorf("%w; %w, %s", err, ErrUncertain, advice)
	}
	return result, err
}
