package client

import (
	"context"
	"crypto/rand"

	"google.golang.org/protobuf/proto"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

// CreateToken returns once every node that answers accepts the token.
func (c *Client) CreateToken(ctx context.Context, request *apiv1.CreateTokenRequest) (*apiv1.CreateTokenResponse, error) {
	request = proto.CloneOf(request)
	request.Seed = []byte(rand.Text())
	return change(ctx, c, func(ctx context.Context, n *Node, cmd *apiv1.Command) (*apiv1.CreateTokenResponse, error) {
		request.Command = cmd
		return n.CreateToken(ctx, request)
	})
}

// RevokeToken returns once every node that answers refuses the token.
func (c *Client) RevokeToken(ctx context.Context, name string) (*apiv1.RevokeTokenResponse, error) {
	return change(ctx, c, func(ctx context.Context, n *Node, cmd *apiv1.Command) (*apiv1.RevokeTokenResponse, error) {
		return n.RevokeToken(ctx, &apiv1.RevokeTokenRequest{Command: cmd, Name: name})
	})
}

// Tokens lists the named tokens, without the tokens themselves.
func (c *Client) Tokens(ctx context.Context) (*apiv1.TokensResponse, error) {
	return current(ctx, c, func(ctx context.Context, n *Node) (*apiv1.TokensResponse, error) {
		return n.Tokens(ctx, &apiv1.TokensRequest{})
	})
}

// Audit returns the newest entries of the audit log.
func (c *Client) Audit(ctx context.Context, request *apiv1.AuditRequest) (*apiv1.AuditResponse, error) {
	return current(ctx, c, func(ctx context.Context, n *Node) (*apiv1.AuditResponse, error) { return n.Audit(ctx, request) })
}
