package client

import (
	"context"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

// Tail returns the newest output or events of all nodes.
func (c *Client) Tail(ctx context.Context, request *apiv1.TailRequest) (*apiv1.TailResponse, error) {
	return anyNode(ctx, c, func(ctx context.Context, n *Node) (*apiv1.TailResponse, error) { return n.Tail(ctx, request) })
}

// DeleteFunction returns once no node that answers has an instance of it.
func (c *Client) DeleteFunction(ctx context.Context, name string) (*apiv1.DeleteFunctionResponse, error) {
	return change(ctx, c, func(ctx context.Context, n *Node, cmd *apiv1.Command) (*apiv1.DeleteFunctionResponse, error) {
		return n.DeleteFunction(ctx, &apiv1.DeleteFunctionRequest{Command: cmd, Function: name})
	})
}

// SetSecret returns once every node that answers has the new value.
func (c *Client) SetSecret(ctx context.Context, name string, value []byte) (*apiv1.SetSecretResponse, error) {
	return change(ctx, c, func(ctx context.Context, n *Node, cmd *apiv1.Command) (*apiv1.SetSecretResponse, error) {
		return n.SetSecret(ctx, &apiv1.SetSecretRequest{Command: cmd, Name: name, Value: value})
	})
}

// DeleteSecret refuses one that is in use, unless it is forced.
func (c *Client) DeleteSecret(ctx context.Context, name string, force bool) (*apiv1.DeleteSecretResponse, error) {
	return change(ctx, c, func(ctx context.Context, n *Node, cmd *apiv1.Command) (*apiv1.DeleteSecretResponse, error) {
		return n.DeleteSecret(ctx, &apiv1.DeleteSecretRequest{Command: cmd, Name: name, Force: force})
	})
}

// Secrets lists the secrets, without their values.
func (c *Client) Secrets(ctx context.Context) (*apiv1.SecretsResponse, error) {
	return current(ctx, c, func(ctx context.Context, n *Node) (*apiv1.SecretsResponse, error) {
		return n.Secrets(ctx, &apiv1.SecretsRequest{})
	})
}
