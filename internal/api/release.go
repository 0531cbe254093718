package api

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forktree/forktree/internal/api/apiv1"
	"github.com/forktree/forktree/internal/catalog"
	"github.com/forktree/forktree/internal/plan/calendar"
)

// Revisions implements ReleaseService.
func (s *Server) Revisions(ctx context.Context, request *apiv1.RevisionsRequest) (*apiv1.RevisionsResponse, error) {
	view, err := s.viewWith(ctx, request.Function)
	if err != nil {
		return nil, err
	}
	return s.describeRevisions(ctx, view.Functions[request.Function]), nil
}

// SetTraffic implements ReleaseService.
func (s *Server) SetTraffic(ctx context.Context, request *apiv1.SetTrafficRequest) (*apiv1.RevisionsResponse, error) {
	percents := map[int64]int{}
	for number, percent := range request.Percents {
		percents[int64(number)] = int(percent)
	}
	var changed catalog.Function
	err := s.writeFunction(ctx, request.Function, func(ctx context.Context) (err error) {
		changed, err = s.config.Catalog.SetTraffic(ctx, request.Function, percents)
		return err
	})
	if err != nil {
		return nil, err
	}
	return s.describeRevisions(ctx, changed), nil
}

// Refresh implements ReleaseService.
func (s *Server) Refresh(ctx context.Context, request *apiv1.RefreshRequest, stream *connect.ServerStream[apiv1.DeployResponse]) error {
	percent, err := trafficPercent(request.TrafficPercent)
	if err != nil {
		return err
	}
	if _, err := s.viewWith(ctx, request.Function); err != nil {
		return err
	}
	if err := s.deploys.enter("deploys"); err != nil {
		return err
	}
	defer s.deploys.leave()

	progress := progressStream{stream: stream}
	published, err := s.config.Publisher.Refresh(ctx, request.Function, request.Input, percent, progress.send)
	if err != nil {
		return connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return progress.finish(describeRevision(published, published.Generation))
}

// writeFunction is write for a function's record, which may have been deployed a moment ago.
func (s *Server) writeFunction(ctx context.Context, function string, change func(context.Context) error) error {
	if _, err := s.viewWith(ctx, function); err != nil {
		return err
	}
	return write(ctx, change)
}

func trafficPercent(asked *int32) (*int, error) {
	if asked == nil {
		return nil, nil
	}
	if *asked < 0 || *asked > 100 {
		return nil, errorf(connect.CodeInvalidArgument, "the share of traffic must be from 0 to 100, not %d", *asked)
	}
	return new(int(*asked)), nil
}

func (s *Server) describeRevisions(ctx context.Context, fn catalog.Function) *apiv1.RevisionsResponse {
	ready := map[string]int32{}
	nodes, _ := s.statuses(ctx, s.config.Catalog.View().Members)
	for _, node := range nodes {
		for _, instance := range node.Instances {
			if instance.Ready && instance.Function == fn.Spec.Name {
				ready[instance.Snapshot]++
			}
		}
	}
	back, _ := fn.RollbackTo()
	response := &apiv1.RevisionsResponse{Function: fn.Spec.Name, RollbackTo: int32(back)}
	for _, r := range fn.Revisions() {
		id := r.Snapshot.ID().String()
		described := &apiv1.Revision{
			Number: int32(r.Number), Snapshot: id, Percent: int32(r.Percent), InUse: r.Number == fn.Main || r.Number == fn.Canary.Revision,
			Published: timestamppb.New(r.Published), StoredOn: r.Stored, Instances: ready[id],
		}
		if patch, ok := r.PatchManifest(); ok {
			described.RefreshedFrom, described.PatchBytes = r.Patch.Base.String(), patch.WireBytes
		}
		response.Revisions = append(response.Revisions, described)
	}
	slices.SortFunc(response.Revisions, func(a, b *apiv1.Revision) int { return cmp.Compare(b.Number, a.Number) })
	return response
}

// AddWindow implements ReleaseService.
func (s *Server) AddWindow(ctx context.Context, request *apiv1.AddWindowRequest) (*apiv1.Window, error) {
	asked := request.GetWindow()
	w := calendar.Window{
		ID: asked.GetId(), Instances: int(asked.GetInstances()), Zone: cmp.Or(asked.GetZone(), "UTC"),
		Start: asked.GetStart().AsTime(), End: asked.GetEnd().AsTime(), Stage: calendar.DefaultStage,
	}
	if asked.GetStage() != nil {
		w.Stage = asked.Stage.AsDuration()
	}
	if err := errors.Join(asked.GetStart().CheckValid(), asked.GetEnd().CheckValid(), w.Validate()); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if w.Phase(time.Now()) == calendar.Over {
		return nil, errorf(connect.CodeInvalidArgument, "the window is already over by the clock of %s; check its date and zone", s.config.Name)
	}
	err := s.writeFunction(ctx, asked.Function, func(ctx context.Context) error { return s.config.Catalog.AddWindow(ctx, asked.Function, w) })
	if err != nil {
		return nil, err
	}
	return describeWindow(asked.Function, w), nil
}

// RemoveWindow implements ReleaseService.
func (s *Server) RemoveWindow(ctx context.Context, request *apiv1.RemoveWindowRequest) (*apiv1.RemoveWindowResponse, error) {
	err := s.writeFunction(ctx, request.Function, func(ctx context.Context) error {
		return s.config.Catalog.RemoveWindow(ctx, request.Function, request.Id)
	})
	return &apiv1.RemoveWindowResponse{}, err
}

// Windows implements ReleaseService.
func (s *Server) Windows(ctx context.Context, request *apiv1.WindowsRequest) (*apiv1.WindowsResponse, error) {
	view := s.config.Catalog.View()
	names := slices.Sorted(maps.Keys(view.Functions))
	if request.Function != "" {
		var err error
		if view, err = s.viewWith(ctx, request.Function); err != nil {
			return nil, err
		}
		names = []string{request.Function}
	}
	response := &apiv1.WindowsResponse{}
	for _, name := range names {
		for _, w := range view.Functions[name].Windows {
			response.Windows = append(response.Windows, describeWindow(name, w))
		}
	}
	return response, nil
}

func describeWindow(function string, w calendar.Window) *apiv1.Window {
	return &apiv1.Window{
		Id: w.ID, Function: function, Instances: int32(w.Instances), Zone: w.Zone, Phase: string(w.Phase(time.Now())),
		Start: timestamppb.New(w.Start), End: timestamppb.New(w.End), Stage: durationpb.New(w.Stage),
	}
}
