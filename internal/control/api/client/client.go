// Package client calls forktree's control API. A Node speaks to one node; a
// Client speaks to a cluster, through whichever of its nodes answers.
package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/manifest"
)

// A Client is safe for concurrent use and needs no closing.
type Client struct {
	nodes []*Node
	since int64 // zero unless it came from Begin
	// detoured says that the first node was put there because it has etcd.
	detoured bool
}

// New returns a client of the nodes whose control ports are at urls. It
// prefers those listed first.
func New(apiToken string, urls ...string) *Client {
	c := &Client{}
	for _, url := range urls {
		c.nodes = append(c.nodes, NewNode(url, apiToken))
	}
	return c
}

// deployPatience is generous because a warm-up can starve a small machine.
const deployPatience = 20 * time.Second

// Deploy returns once the function's new snapshot is published. It is never
// repeated on a second node. progress may be nil.
func (c *Client) Deploy(ctx context.Context, fn manifest.Function, artifact []byte, progress func(step string, done, total int64)) (*apiv1.Function, error) {
	return c.DeployShare(ctx, fn, artifact, nil, progress)
}

// DeployShare is Deploy for a revision that gets percent of the traffic, if that is set.
func (c *Client) DeployShare(ctx context.Context, fn manifest.Function, artifact []byte, percent *int32, progress func(step string, done, total int64)) (*apiv1.Function, error) {
	manifestJSON, err := json.Marshal(fn)
	if err != nil {
		return nil, err
	}
	return c.publish(ctx, progress, func(ctx context.Context, node *Node, cmd *apiv1.Command) (*deployStream, error) {
		if members, err := node.Members(ctx, &apiv1.MembersRequest{}); err != nil {
			return nil, err
		} else if !members.HeedsClone {
			return nil, connect.NewWireError(connect.CodeFailedPrecondition,
				fmt.Errorf("nothing was published, because %s runs an older version of forktree; upgrade the nodes first", members.AnsweredBy))
		}
		request := &apiv1.DeployRequest{Command: cmd, ManifestJson: manifestJSON, Artifact: artifact, TrafficPercent: percent}
		if len(artifact) > maxInlineBytes {
			var err error
			if request.Upload, err = node.upload(ctx, artifact, progress); err != nil {
				return nil, err
			}
			request.Artifact = nil
		}
		return node.Deploy(ctx, request)
	})
}

type deployStream = connect.ServerStreamForClient[apiv1.DeployResponse]

// publish follows a call that ends in a new revision.
func (c *Client) publish(ctx context.Context, progress func(step string, done, total int64), call func(context.Context, *Node, *apiv1.Command) (*deployStream, error)) (*apiv1.Function, error) {
	c, err := c.Begin(ctx)
	if err != nil {
		return nil, err
	}
	node, err := c.pick(ctx)
	if err != nil {
		return nil, err
	}
	published, err := watched(ctx, node, deployPatience, func(ctx context.Context, node *Node) (*apiv1.Function, error) {
		stream, err := call(ctx, node, c.command())
		if err != nil {
			return nil, err
		}
		defer stream.Close()
		for stream.Receive() {
			msg := stream.Msg()
			if msg.Published != nil {
				return msg.Published, nil
			}
			if progress != nil {
				progress(msg.Step, msg.Done, msg.Total)
			}
		}
		if err := stream.Err(); err != nil {
			return nil, err
		}
		return nil, errEndedEarly
	})
	if errors.Is(err, errNodeLost) {
		err = fmt.Errorf("%w; the new snapshot may or may not have been published; "+
			"repeat the command only if `forktree revisions` does not list it, since a second one would be a further release", err)
	}
	return published, err
}

// Tree lists the instances and images of a function, or of all if it is empty.
func (c *Client) Tree(ctx context.Context, function string) (*apiv1.TreeResponse, error) {
	return anyNode(ctx, c, func(ctx context.Context, n *Node) (*apiv1.TreeResponse, error) {
		return n.Tree(ctx, &apiv1.TreeRequest{Function: function})
	})
}

// Explain gives the reasons behind recent placements.
func (c *Client) Explain(ctx context.Context, request *apiv1.ExplainRequest) (*apiv1.ExplainResponse, error) {
	return anyNode(ctx, c, func(ctx context.Context, n *Node) (*apiv1.ExplainResponse, error) {
		return n.Explain(ctx, request)
	})
}

// Functions lists what is published, sorted by name.
func (c *Client) Functions(ctx context.Context) ([]*apiv1.Function, error) {
	response, err := anyNode(ctx, c, func(ctx context.Context, n *Node) (*apiv1.FunctionsResponse, error) {
		return n.Functions(ctx, &apiv1.FunctionsRequest{})
	})
	return response.GetFunctions(), err
}

// Members lists the cluster's nodes, dead or alive, sorted by name.
func (c *Client) Members(ctx context.Context) (*apiv1.MembersResponse, error) {
	return anyNode(ctx, c, func(ctx context.Context, n *Node) (*apiv1.MembersResponse, error) {
		return n.Members(ctx, &apiv1.MembersRequest{})
	})
}

// Status asks every node how it is.
func (c *Client) Status(ctx context.Context) (*apiv1.StatusResponse, error) {
	return current(ctx, c, func(ctx context.Context, n *Node) (*apiv1.StatusResponse, error) {
		return n.Status(ctx, &apiv1.StatusRequest{})
	})
}

// DashboardLink returns an address that opens the dashboard once, within minutes.
func (c *Client) DashboardLink(ctx context.Context) (string, error) {
	return anyNode(ctx, c, func(ctx context.Context, n *Node) (string, error) {
		response, err := n.Dashboard(ctx, &apiv1.DashboardRequest{})
		return strings.TrimSuffix(n.URL, "/") + response.GetPath(), err
	})
}

// RemoveNode forgets a node that is gone for good, and takes its rights back.
func (c *Client) RemoveNode(ctx context.Context, name string) error {
	return c.removeNode(ctx, name, false)
}

// RemoveNodeWithLostDisk is RemoveNode, even for the last holder of a kept revision.
func (c *Client) RemoveNodeWithLostDisk(ctx context.Context, name string) error {
	return c.removeNode(ctx, name, true)
}

func (c *Client) removeNode(ctx context.Context, name string, diskLost bool) error {
	_, err := change(ctx, c, func(ctx context.Context, n *Node, cmd *apiv1.Command) (*apiv1.RemoveNodeResponse, error) {
		return n.RemoveNode(ctx, &apiv1.RemoveNodeRequest{Command: cmd, Name: name, DiskLost: diskLost})
	})
	return err
}
