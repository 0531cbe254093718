package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/sys/poll"
)

// Scale returns when the request has ended, as ready or failed, and always
// within 30 s. If the node that took the request dies or freezes, another gets
// it under the same id and order, which Scale chooses if the request has none.
//
// An error means that the request was turned down or never reached a node, or
// that ctx ended.
func (c *Client) Scale(ctx context.Context, request *apiv1.ScaleRequest) (*apiv1.ScaleOut, error) {
	request = proto.CloneOf(request)
	ordering := &apiv1.OrderScaleRequest{Function: request.Function, Id: request.Id}
	if request.Id == "" {
		request.Id = rand.Text()
	}
	began, within := time.Now(), apiv1.ScaleTime(request)
	limited, cancel := context.WithTimeout(ctx, within+apiv1.ScaleGrace)
	defer cancel()

	if request.Order == 0 {
		var err error
		if c, request.Order, err = c.orderScale(limited, ordering, len(request.Nodes) > 0); err != nil {
			return nil, err
		}
	}
	sent := false
	for {
		response, err := anyNode(limited, c, func(ctx context.Context, n *Node) (*apiv1.ScaleResponse, error) {
			sent = true
			request.Within = durationpb.New(max(0, within-time.Since(began)))
			return n.Scale(ctx, request)
		})
		lost := errors.Is(err, errNodeLost) || errors.Is(err, ErrUnreachable) || connect.CodeOf(err) == connect.CodeUnavailable
		switch {
		case err == nil:
			return response.ScaleOut, nil
		case ctx.Err() != nil || !sent || !lost && limited.Err() == nil:
			return nil, err
		}
		select {
		case <-time.After(stagger):
		case <-limited.Done():
			return &apiv1.ScaleOut{
				Id: request.Id, Function: request.Function, Wanted: request.Instances,
				Outcome: apiv1.OutcomeFailed,
				Reason:  fmt.Sprintf("no node reported a result by the deadline (%v)", err),
				Took:    durationpb.New(time.Since(began)),
			}, nil
		}
	}
}

// orderScale returns a request's order, and a client that prefers the node which gave it. That is one with
// etcd, if any shows in the time that the usual node waits for it. One without may be cut off, and judge by an old catalog.
// But a request that names nodes may be meant for that very side of the cut.
func (c *Client) orderScale(ctx context.Context, request *apiv1.OrderScaleRequest, namesNodes bool) (*Client, int64, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	rival := make(chan *Node, 1)
	go func() {
		if poll.Sleep(ctx, stagger) {
			if b, ok := c.firstWithEtcd(ctx); ok {
				rival <- b.node
			}
		}
	}()
	var giver *Node
	order := func(ctx context.Context, n *Node) (*apiv1.OrderScaleResponse, error) {
		giver = n
		return n.OrderScale(ctx, request)
	}
	ordered, err := anyNode(ctx, c, order)
	if len(rival) > 0 && (ordered.GetWithoutEtcd() && !namesNodes || connect.CodeOf(err) == connect.CodeUnavailable) {
		ordered, err = anyNode(ctx, c.through(beginning{node: <-rival}), order)
	}
	if err != nil {
		return nil, 0, err
	}
	return c.through(beginning{node: giver}), ordered.Order, nil
}
