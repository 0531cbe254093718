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
)

// Scale returns when the request has ended, as ready or failed, and always
// within 30 s. If the node that took the request dies or freezes, another gets
// it under the same id and order, which Scale chooses if the request has none.
//
// An error means that the request was turned down or never reached a node, or
// that ctx ended.
func (c *Client) Scale(ctx context.Context, request *apiv1.ScaleRequest) (*apiv1.ScaleOut, error) {
	request = proto.CloneOf(request)
	if request.Id == "" {
		request.Id = rand.Text()
	}
	began, within := time.Now(), apiv1.ScaleTime(request)
	limited, cancel := context.WithTimeout(ctx, within+apiv1.ScaleGrace)
	defer cancel()

	sent := false
	for {
		response, err := anyNode(limited, c, func(ctx context.Context, n *Node) (*apiv1.ScaleResponse, error) {
			if request.Order == 0 {
				ordered, err := n.OrderScale(ctx, &apiv1.OrderScaleRequest{Function: request.Function})
				if err != nil {
					return nil, err
				}
				request.Order = ordered.Order
			}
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
