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

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/plan/calendar"
)

// windowsLinger is how long a window is still listed after it has ended.
const windowsLinger = 24 * time.Hour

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
	members := s.config.Catalog.View().Members
	nodes, _ := s.statuses(ctx, members)
	now := agreedTime(nodes, len(members))
	if w.Phase(now) == calendar.Over {
		return nil, errorf(connect.CodeInvalidArgument, "the window is already over by the nodes' clocks; check its date and zone")
	}
	err := s.writeFunction(ctx, request.Command, asked.Function, func(ctx context.Context, cmd catalog.Command) error {
		return s.config.Catalog.AddWindow(ctx, cmd, asked.Function, w, now.Add(-windowsLinger))
	})
	if err != nil {
		return nil, err
	}
	added := s.describeWindow(asked.Function, w)
	status := s.takeCensusOf(ctx, asked.Function)
	added.Warnings = append(shortfallTexts(status, asked.Function), lostSiteWarnings(s.config.Catalog.View(), status, asked.Function, w)...)
	added.Warnings = append(added.Warnings, unscheduledCallees(s.config.Catalog.View(), asked.Function, w)...)
	return added, nil
}

// RemoveWindow implements ReleaseService.
func (s *Server) RemoveWindow(ctx context.Context, request *apiv1.RemoveWindowRequest) (*apiv1.RemoveWindowResponse, error) {
	err := s.writeFunction(ctx, request.Command, request.Function, func(ctx context.Context, cmd catalog.Command) error {
		return s.config.Catalog.RemoveWindow(ctx, cmd, request.Function, request.Id)
	})
	return &apiv1.RemoveWindowResponse{}, err
}

// Windows implements ReleaseService.
func (s *Server) Windows(ctx context.Context, request *apiv1.WindowsRequest) (*apiv1.WindowsResponse, error) {
	response, names := &apiv1.WindowsResponse{}, []string{request.Function}
	var view *catalog.View
	var err error
	if request.Function == "" {
		response.CatalogError = s.catchUp(ctx)
		view = s.config.Catalog.View()
		names = slices.Sorted(maps.Keys(view.Functions))
	} else if view, response.CatalogError, err = s.currentViewWith(ctx, request.Function); err != nil {
		return nil, err
	}
	for _, name := range names {
		for _, w := range view.Functions[name].Windows {
			response.Windows = append(response.Windows, s.describeWindow(name, w))
		}
	}
	return response, nil
}

func (s *Server) describeWindow(function string, w calendar.Window) *apiv1.Window {
	return &apiv1.Window{
		Id: w.ID, Function: function, Instances: int32(w.Instances), Zone: w.Zone, Phase: string(w.Phase(s.config.Clock.Now())),
		Start: timestamppb.New(w.Start), End: timestamppb.New(w.End), Stage: durationpb.New(w.Stage),
	}
}

// agreedTime returns the latest time that more than half of the members' clocks
// have reached, or the zero time if too few answered.
func agreedTime(nodes []*apiv1.NodeStatusResponse, members int) time.Time {
	if len(nodes) <= members/2 {
		return time.Time{}
	}
	var clocks []time.Time
	for _, node := range nodes {
		clocks = append(clocks, node.Now.AsTime())
	}
	slices.SortFunc(clocks, func(a, b time.Time) int { return b.Compare(a) })
	return clocks[members/2]
}
