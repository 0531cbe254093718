package client

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/sys/poll"
)

// etcdPatience is how long one node alone is waited for to reach etcd, and the
// least that the others then get to show that they do.
const etcdPatience = time.Second

// A beginning is a node's answer to Begin.
type beginning struct {
	node  *Node
	since int64
	err   error
}

// begin is Begin on the usual node. That may be the only one without etcd, so if it is
// slow all are asked, and the client that is returned prefers the one that answered.
func (c *Client) begin(ctx context.Context) (*Client, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	usual, rival := make(chan beginning, 1), make(chan beginning, 1)
	go func() {
		begun, err := anyNode(ctx, c, func(ctx context.Context, n *Node) (*apiv1.BeginResponse, error) {
			return n.Begin(ctx, &apiv1.BeginRequest{})
		})
		usual <- beginning{since: begun.GetSince(), err: err}
	}()
	go func() {
		if poll.Sleep(ctx, etcdPatience) {
			if b, ok := c.firstWithEtcd(ctx); ok {
				rival <- b
			}
		}
	}()
	rivalsDue := time.After(2 * etcdPatience)
	select {
	case b := <-rival:
		return c.through(b), nil
	case own := <-usual:
		if connect.CodeOf(own.err) == connect.CodeUnavailable && len(c.nodes) > 1 {
			select {
			case b := <-rival:
				return c.through(b), nil
			case <-rivalsDue:
			case <-ctx.Done():
			}
		}
		return &Client{nodes: c.nodes, since: own.since}, own.err
	}
}

// firstWithEtcd asks all nodes at once, unless there is no choice.
func (c *Client) firstWithEtcd(ctx context.Context) (_ beginning, ok bool) {
	if len(c.nodes) < 2 {
		return beginning{}, false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan beginning, len(c.nodes))
	for _, node := range c.nodes {
		go func() {
			begun, err := node.Begin(ctx, &apiv1.BeginRequest{})
			answers <- beginning{node, begun.GetSince(), err}
		}()
	}
	for range c.nodes {
		if b := <-answers; b.err == nil {
			return b, true
		}
	}
	return beginning{}, false
}

func (c *Client) through(b beginning) *Client {
	others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *Node) bool { return n == b.node })
	return &Client{nodes: append([]*Node{b.node}, others...), since: b.since, detoured: true}
}

// current is anyNode for a read, which it repeats on a node that has etcd if the first lacks it.
func current[T interface{ GetCatalogError() string }](ctx context.Context, c *Client, call func(context.Context, *Node) (T, error)) (T, error) {
	result, err := anyNode(ctx, c, call)
	if result.GetCatalogError() == "" && connect.CodeOf(err) != connect.CodeUnavailable {
		return result, err
	}
	brief, cancel := context.WithTimeout(ctx, etcdPatience)
	defer cancel()
	if b, ok := c.firstWithEtcd(brief); ok {
		if better, err := watched(ctx, b.node, patience, call); err == nil || connect.IsWireError(err) {
			return better, err
		}
	}
	return result, err
}
