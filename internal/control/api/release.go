package api

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/runtime"
)

// Revisions implements ReleaseService.
func (s *Server) Revisions(ctx context.Context, request *apiv1.RevisionsRequest) (*apiv1.RevisionsResponse, error) {
	s.awaitPoll(ctx, len(s.config.Catalog.View().Members))
	view, catalogError, err := s.currentViewWith(ctx, request.Function)
	if err != nil {
		return nil, err
	}
	response := s.describeRevisions(ctx, view.Functions[request.Function])
	response.CatalogError = catalogError
	return response, nil
}

// SetTraffic implements ReleaseService.
func (s *Server) SetTraffic(ctx context.Context, request *apiv1.SetTrafficRequest) (*apiv1.RevisionsResponse, error) {
	percents := map[int64]int{}
	for number, percent := range request.Percents {
		percents[int64(number)] = int(percent)
	}
	refusal := s.tryUnprovenSecrets(ctx, request.Function, percents)
	err := s.writeFunction(ctx, request.Command, request.Function, func(ctx context.Context, cmd catalog.Command) error {
		if refusal != nil {
			if applied, err := s.config.Catalog.Applied(ctx, cmd); !applied {
				return cmp.Or(err, refusal)
			}
		}
		if err := s.checkCopiesForTraffic(ctx, cmd, request); err != nil {
			return err
		}
		if request.Rollback {
			return s.config.Catalog.Rollback(ctx, cmd, request.Function)
		}
		return s.config.Catalog.SetTraffic(ctx, cmd, request.Function, percents)
	})
	if err != nil {
		return nil, err
	}
	changed, deployed := s.config.Catalog.View().Functions[request.Function]
	if !deployed { // it has been deleted since
		return &apiv1.RevisionsResponse{Function: request.Function}, nil
	}
	if _, err := s.config.Publisher.AwaitQuota(ctx, changed, nil); err != nil {
		return nil, errorf(connect.CodeFailedPrecondition, "the change of traffic is recorded, but %w", err)
	}
	return s.describeRevisions(ctx, changed), nil
}

// Refresh implements ReleaseService.
func (s *Server) Refresh(ctx context.Context, request *apiv1.RefreshRequest, stream *connect.ServerStream[apiv1.DeployResponse]) error {
	rollout, err := s.rollout(ctx, request.Command, request.TrafficPercent)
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
	published, err := s.config.Publisher.Refresh(ctx, request.Function, request.Input, rollout, progress.send)
	if err != nil {
		return commandError(err)
	}
	s.warnOfUnfit(ctx, published, runtime.Progress(progress.send).Warn)
	return progress.finish(describeRevision(published, published.Generation))
}

// writeFunction is write for a function's record.
func (s *Server) writeFunction(ctx context.Context, given *apiv1.Command, function string, apply func(context.Context, catalog.Command) error) error {
	err := s.write(ctx, given, apply)
	if _, deployed := s.config.Catalog.View().Functions[function]; !deployed && connect.CodeOf(err) == connect.CodeNotFound {
		return noSuchFunction(function)
	}
	return err
}

func (s *Server) describeRevisions(ctx context.Context, fn catalog.Function) *apiv1.RevisionsResponse {
	ready := map[string]int32{}
	nodes, silent := s.statusesOf(ctx, s.config.Catalog.View().Members, fn.Spec.Name)
	for _, node := range nodes {
		for _, instance := range node.Instances {
			if instance.Ready && instance.Function == fn.Spec.Name {
				ready[instance.Snapshot]++
			}
		}
	}
	back, _ := fn.RollbackTo()
	response := &apiv1.RevisionsResponse{Function: fn.Spec.Name, RollbackTo: int32(back)}
	response.Laggards = append(laggardsOf(fn, nodes), s.silentLaggards(ctx, fn.Spec.Name, silent)...)
	for _, r := range fn.Revisions() {
		id := r.Snapshot.ID().String()
		described := &apiv1.Revision{
			Number: int32(r.Number), Code: int32(r.Code), Snapshot: id, Percent: int32(r.Percent), InUse: fn.InUse(r.Number),
			Published: timestamppb.New(r.Published), StoredOn: r.Stored, Instances: ready[id],
			Cloned: r.Spec.Cloned(), MaxAge: durationpb.New(r.Spec.Clone.MaxAge),
		}
		if start := r.Spec.Start; !start.At.IsZero() {
			described.Started = timestamppb.New(start.At)
		}
		if !r.Spec.ClonedAt(time.Now()) {
			described.StartTime = durationpb.New(r.Spec.Start.Took)
		}
		if patch, ok := r.PatchManifest(); ok && r.Refreshed() {
			described.RefreshedFrom, described.PatchBytes = r.Patch.Base.String(), patch.WireBytes
		}
		response.Revisions = append(response.Revisions, described)
	}
	slices.SortFunc(response.Revisions, func(a, b *apiv1.Revision) int { return cmp.Compare(b.Number, a.Number) })
	return response
}
