package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/forktree/forktree/internal/api/apiv1"
)

// Tail returns the newest output or events of all nodes.
func (c *Client) Tail(ctx context.Context, request *apiv1.TailRequest) (*apiv1.TailResponse, error) {
	return anyNode(ctx, c, func(ctx context.Context, n *Node) (*apiv1.TailResponse, error) { return n.Tail(ctx, request) })
}

// DeleteFunction returns once no node that answers has an instance of it.
func (c *Client) DeleteFunction(ctx context.Context, name string) (*apiv1.DeleteFunctionResponse, error) {
	return askOnce(ctx, c, func(ctx context.Context, n *Node) (*apiv1.DeleteFunctionResponse, error) {
		return n.DeleteFunction(ctx, &apiv1.DeleteFunctionRequest{Function: name})
	})
}

// SetSecret returns once every node that answers has the new value.
func (c *Client) SetSecret(ctx context.Context, name string, value []byte) (*apiv1.SetSecretResponse, error) {
	return askOnce(ctx, c, func(ctx context.Context, n *Node) (*apiv1.SetSecretResponse, error) {
		return n.SetSecret(ctx, &apiv1.SetSecretRequest{Name: name, Value: value})
	})
}

// DeleteSecret refuses one that is in use, unless it is forced.
func (c *Client) DeleteSecret(ctx context.Context, name string, force bool) (*apiv1.DeleteSecretResponse, error) {
	return askOnce(ctx, c, func(ctx context.Context, n *Node) (*apiv1.DeleteSecretResponse, error) {
		return n.DeleteSecret(ctx, &apiv1.DeleteSecretRequest{Name: name, Force: force})
	})
}

// Secrets lists the secrets, without their values.
func (c *Client) Secrets(ctx context.Context) (*apiv1.SecretsResponse, error) {
	return anyNode(ctx, c, func(ctx context.Context, n *Node) (*apiv1.SecretsResponse, error) {
		return n.Secrets(ctx, &apiv1.SecretsRequest{})
	})
}

// askOnce makes a change that is not repeated on a second node, since the
// repeat could undo what someone else has done meanwhile.
func askOnce[T any](ctx context.Context, c *Client, call func(context.Context, *Node) (T, error)) (result T, err error) {
	node, err := c.pick(ctx)
	if err != nil {
		return result, err
	}
	if result, err = watched(ctx, node, patience, call); errors.Is(err, errNodeLost) {
		err = fmt.Errorf("%w; the change may or may not have been made, so run the command again", err)
	}
	return result, err
}
