package client

import (
	"context"
	"slices"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

// Revisions lists a function's revisions that may be given traffic.
func (c *Client) Revisions(ctx context.Context, function string) (*apiv1.RevisionsResponse, error) {
	return current(ctx, c, func(ctx context.Context, n *Node) (*apiv1.RevisionsResponse, error) {
		return n.Revisions(ctx, &apiv1.RevisionsRequest{Function: function})
	})
}

// SetTraffic gives each of one or two revisions its percentage of the traffic.
func (c *Client) SetTraffic(ctx context.Context, function string, percents map[int32]int32) (*apiv1.RevisionsResponse, error) {
	return change(ctx, c, func(ctx context.Context, n *Node, cmd *apiv1.Command) (*apiv1.RevisionsResponse, error) {
		return n.SetTraffic(ctx, &apiv1.SetTrafficRequest{Command: cmd, Function: function, Percents: percents})
	})
}

// Rollback gives all of a function's traffic to the code before.
func (c *Client) Rollback(ctx context.Context, function string) (*apiv1.RevisionsResponse, error) {
	advice := "and a second rollback would go further back; see `forktree revisions " + function + "`, and name the revision that you want"
	return changeOnce(ctx, c, advice, func(ctx context.Context, n *Node, cmd *apiv1.Command) (*apiv1.RevisionsResponse, error) {
		return n.SetTraffic(ctx, &apiv1.SetTrafficRequest{Command: cmd, Function: function, Rollback: true})
	})
}

// Refresh returns once the refreshed snapshot is published. It is never
// repeated on a second node. progress may be nil.
func (c *Client) Refresh(ctx context.Context, request *apiv1.RefreshRequest, progress func(step string, done, total int64)) (*apiv1.Function, error) {
	return c.preferringStores(ctx, request.Function).publish(ctx, progress, func(ctx context.Context, n *Node, cmd *apiv1.Command) (*deployStream, error) {
		return n.Refresh(ctx, &apiv1.RefreshRequest{Command: cmd, Function: request.Function, Input: request.Input, TrafficPercent: request.TrafficPercent})
	})
}

// preferringStores puts first the nodes that store a function's main revision,
// as far as it can find out.
func (c *Client) preferringStores(ctx context.Context, function string) *Client {
	if c.detoured {
		return c
	}
	functions, _ := c.Functions(ctx)
	at := slices.IndexFunc(functions, func(f *apiv1.Function) bool { return f.Name == function })
	if at < 0 {
		return c
	}
	members, _ := c.Members(ctx)
	var stores, others []*Node
	for _, n := range c.nodes {
		if slices.ContainsFunc(members.GetMembers(), func(m *apiv1.Member) bool {
			return m.ControlUrl == n.URL && slices.Contains(functions[at].StoredOn, m.Name)
		}) {
			stores = append(stores, n)
		} else {
			others = append(others, n)
		}
	}
	return &Client{nodes: append(stores, others...), since: c.since}
}

// AddWindow schedules a window, in place of any with the same id.
func (c *Client) AddWindow(ctx context.Context, window *apiv1.Window) (*apiv1.Window, error) {
	advice := "and a second window would add to it; repeat the command with --id " + window.GetId()
	return changeOnce(ctx, c, advice, func(ctx context.Context, n *Node, cmd *apiv1.Command) (*apiv1.Window, error) {
		return n.AddWindow(ctx, &apiv1.AddWindowRequest{Command: cmd, Window: window})
	})
}

// RemoveWindow cancels a window.
func (c *Client) RemoveWindow(ctx context.Context, function, id string) error {
	_, err := change(ctx, c, func(ctx context.Context, n *Node, cmd *apiv1.Command) (*apiv1.RemoveWindowResponse, error) {
		return n.RemoveWindow(ctx, &apiv1.RemoveWindowRequest{Command: cmd, Function: function, Id: id})
	})
	return err
}

// Windows lists the schedule of a function, or of all if it is empty.
func (c *Client) Windows(ctx context.Context, function string) (*apiv1.WindowsResponse, error) {
	return current(ctx, c, func(ctx context.Context, n *Node) (*apiv1.WindowsResponse, error) {
		return n.Windows(ctx, &apiv1.WindowsRequest{Function: function})
	})
}
