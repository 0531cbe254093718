package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
)

// maxOrder is the highest that a client is believed to have been given. One near the
// end of the range would leave no room for later requests, so it gets a new one.
const maxOrder = 1 << 62

// OrderScale implements FleetService.
func (s *Server) OrderScale(ctx context.Context, request *apiv1.OrderScaleRequest) (*apiv1.OrderScaleResponse, error) {
	if _, err := s.viewWith(ctx, request.Function); err != nil {
		return nil, err
	}
	order := s.orderScale(ctx, request.Function, request.Id)
	return &apiv1.OrderScaleResponse{Order: order, WithoutEtcd: catalog.SequenceOf(order, time.Time{}).Unordered}, nil
}

// orderScale waits only briefly for etcd, since a scale-out must work without it.
func (s *Server) orderScale(ctx context.Context, function, id string) int64 {
	ctx, cancel := context.WithTimeout(ctx, catalogPatience/2+2*s.config.Catalog.ReadTime())
	defer cancel()
	var recalling sync.WaitGroup
	defer recalling.Wait()
	recalling.Go(func() { s.config.Catalog.RecallScaleOut(ctx, id) })
	order := s.config.Catalog.OrderHold(ctx, function, func() int64 { return s.config.Backend.State(function).Functions[function].HoldOrder })
	s.config.Backend.NoteOrder(function, order)
	return order
}

// Scale implements FleetService.
func (s *Server) Scale(ctx context.Context, request *apiv1.ScaleRequest) (*apiv1.ScaleResponse, error) {
	if err := request.Validate(); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := s.scales.enter("scale-outs"); err != nil {
		return nil, err
	}
	defer s.scales.leave()
	scaleOut, err := s.scaleOutFor(ctx, request)
	if err != nil {
		return nil, err
	}
	if scaleOut.Result == nil {
		// The request ends with a recorded result even if its client has gone.
		// The timeout is this node's own, since the deadline may be from a
		// clock that is far ahead.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), apiv1.ScaleTime(request)+apiv1.ScaleGrace/2)
		defer cancel()
		result, err := s.config.Backend.Scale(ctx, scaleOut)
		if errors.Is(err, catalog.ErrIDUsed) {
			return nil, connect.NewError(connect.CodeAlreadyExists, err)
		} else if err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, err) // so the client asks again
		}
		scaleOut.Result = &result
	}
	return &apiv1.ScaleResponse{ScaleOut: describeScaleOut(scaleOut)}, nil
}

// scaleOutFor takes over the recorded request of that id, or makes a new one.
func (s *Server) scaleOutFor(ctx context.Context, request *apiv1.ScaleRequest) (catalog.ScaleOut, error) {
	now := time.Now()
	view, err := s.viewWith(ctx, request.Function)
	if err != nil {
		return catalog.ScaleOut{}, err
	}
	if recorded, ok := view.ScaleOuts[request.Id]; ok {
		if who := callerOf(ctx); who.Limited() && !who.Covers(recorded.Function) {
			return catalog.ScaleOut{}, errorf(connect.CodeAlreadyExists, "the id %s has been used; choose another", request.Id)
		}
		if recorded.Function != request.Function || recorded.Instances != int(request.Instances) {
			return catalog.ScaleOut{}, errorf(connect.CodeAlreadyExists,
				"the id %s was used to scale %s to %d; choose another", request.Id, recorded.Function, recorded.Instances)
		}
		if !recorded.Names(request.Nodes) {
			return catalog.ScaleOut{}, errorf(connect.CodeAlreadyExists, "the id %s was used with other nodes; choose another", request.Id)
		}
		return recorded, nil
	}
	for _, node := range request.Nodes {
		if _, ok := view.Member(node); !ok {
			return catalog.ScaleOut{}, noSuchNode(node)
		}
	}
	hold := apiv1.DefaultHold
	if request.Hold != nil {
		hold = request.Hold.AsDuration()
	}
	order := request.Order
	if order <= 0 || order > maxOrder {
		order = s.orderScale(ctx, request.Function, request.Id)
	}
	return catalog.ScaleOut{
		ID: cmp.Or(request.Id, rand.Text()), Function: request.Function,
		Instances: int(request.Instances), Mode: cmp.Or(request.Mode, apiv1.ModeAuto), Nodes: request.Nodes,
		Order: order, Created: now, Deadline: now.Add(apiv1.ScaleTime(request)), HoldUntil: now.Add(hold),
		ClockError: s.config.Clock.Error(),
	}, nil
}

// GetScaleOut implements FleetService. Whoever finds no result after the
// deadline records a failure, so a request ends even if its node has died.
func (s *Server) GetScaleOut(ctx context.Context, request *apiv1.GetScaleOutRequest) (*apiv1.GetScaleOutResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	scaleOut, cached := s.config.Catalog.View().ScaleOuts[request.Id]
	if !cached {
		var err error
		if scaleOut, err = s.config.Catalog.GetScaleOut(ctx, request.Id); errors.Is(err, catalog.ErrNotFound) {
			return nil, errorf(connect.CodeNotFound, "no scale-out %q is on record; only recent ones are kept", request.Id)
		} else if err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
	}
	// A record that has not reached the cache is new, whatever its deadline says.
	if cached && scaleOut.Result == nil && scaleOut.TimeLeft(s.config.Clock.Now()) < -apiv1.ScaleGrace/2 {
		result := catalog.ScaleResult{
			Outcome: catalog.OutcomeFailed, Reason: "no node reported a result by the deadline",
			Took: max(0, scaleOut.Deadline.Sub(scaleOut.Created)),
		}
		if first, err := s.config.Catalog.SettleScaleOut(ctx, scaleOut.ID, result); err == nil {
			result = first
		}
		scaleOut.Result = &result
	}
	return &apiv1.GetScaleOutResponse{ScaleOut: describeScaleOut(scaleOut)}, nil
}

func describeScaleOut(s catalog.ScaleOut) *apiv1.ScaleOut {
	out := &apiv1.ScaleOut{Id: s.ID, Function: s.Function, Wanted: int32(s.Instances), Deadline: timestamppb.New(s.Deadline)}
	if r := s.Result; r != nil {
		out.Outcome, out.Ready, out.Reason, out.Took = r.Outcome, int32(r.Ready), r.Reason, durationpb.New(r.Took)
	}
	return out
}
