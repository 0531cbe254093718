package api

import (
	"context"
	"encoding/json"
	"log/slog"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
)

// Deploy implements FleetService.
func (s *Server) Deploy(ctx context.Context, request *apiv1.DeployRequest, stream *connect.ServerStream[apiv1.DeployResponse]) error {
	var fn manifest.Function
	if err := json.Unmarshal(request.ManifestJson, &fn); err != nil {
		return errorf(connect.CodeInvalidArgument, "the manifest is not JSON of the expected shape: %w", err)
	}
	if err := fn.Validate(); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	if fn.Clone.Mode == manifest.CloneImplied {
		return errorf(connect.CodeInvalidArgument, "this forktree command is older than the cluster, and cannot say whether to clone; upgrade it")
	}
	rollout, err := s.rollout(ctx, request.Command, request.TrafficPercent)
	if err != nil {
		return err
	}
	before, known := s.config.Catalog.View().Functions[fn.Name]
	if err := s.deploys.enter("deploys"); err != nil {
		return err
	}
	defer s.deploys.leave()

	artifact := upload{content: request.Artifact, release: func() {}}
	if request.Upload != "" {
		if artifact, err = s.uploads.take(request.Upload); err != nil {
			return err
		}
	}
	defer artifact.release()

	progress := progressStream{stream: stream}
	warnOfMissingCallees(s.config.Catalog.View(), fn, runtime.Progress(progress.send).Warn) // first, since that may fail the sample
	published, err := s.config.Publisher.Deploy(ctx, fn, artifact.content, rollout, progress.send)
	if err != nil {
		slog.Warn("a deploy failed", "function", fn.Name, "err", err)
		return commandError(err)
	}
	if !known {
		s.awaitHeard(ctx, published) // so that a node that is well does not answer 404 after the deploy has returned
	}
	warn := runtime.Progress(progress.send).Warn
	s.warnOfUnfit(ctx, published, warn)
	warnOfSettings(before, published, warn)
	warnOfShortAge(published, warn)
	warnOfOtherLimits(s.config.Catalog.View(), fn, callerOf(ctx), warn)
	for _, warning := range s.shortfallsOf(ctx, fn.Name) {
		warn(warning)
	}
	if advice := s.lostSiteAdvice(ctx, fn.Name); advice != "" {
		progress.send(runtime.Note{Text: advice})
	}
	return progress.finish(describeRevision(published, published.Generation))
}

// rollout checks what a deploy and a refresh both ask for.
func (s *Server) rollout(ctx context.Context, given *apiv1.Command, percent *int32) (rollout catalog.Rollout, err error) {
	if percent != nil {
		if *percent < 0 || *percent > 100 {
			return rollout, errorf(connect.CodeInvalidArgument, "the share of traffic must be from 0 to 100, not %d", *percent)
		}
		rollout.Percent = new(int(*percent))
	}
	cmd, err := s.command(ctx, given)
	rollout.Since = cmd.Since
	return rollout, err
}

// A progressStream sends every new step, and ten updates a second within one.
type progressStream struct {
	mu       sync.Mutex // guards the fields below
	stream   *connect.ServerStream[apiv1.DeployResponse]
	step     string
	sent     time.Time
	warnings []string
}

func (p *progressStream) send(note runtime.Note) {
	step := note.String()
	p.mu.Lock()
	defer p.mu.Unlock()
	if step == p.step && time.Since(p.sent) < 100*time.Millisecond {
		return
	}
	if note.Warning {
		p.warnings = append(p.warnings, note.Text)
	}
	p.step, p.sent = step, time.Now()
	p.stream.Send(&apiv1.DeployResponse{Step: step, Done: note.Done, Total: note.Total}) // a client that has gone ends the deploy's context
}

func (p *progressStream) finish(published *apiv1.Function) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	published.Warnings = p.warnings
	return p.stream.Send(&apiv1.DeployResponse{Published: published})
}

// Store implements StoreService.
func (s *Server) Store(ctx context.Context, request *apiv1.StoreRequest) (*apiv1.StoreResponse, error) {
	m, err := snapshot.ParseManifest(request.Manifest)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := s.config.Publisher.Store(ctx, m, request.Sources); err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return &apiv1.StoreResponse{}, nil
}

// HasCopy implements StoreService.
func (s *Server) HasCopy(_ context.Context, request *apiv1.HasCopyRequest) (*apiv1.HasCopyResponse, error) {
	id, err := snapshot.ParseID(request.Snapshot)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return &apiv1.HasCopyResponse{HasCopy: s.config.Publisher.HasCopy(id)}, nil
}

// ReplicaReads implements StoreService.
func (s *Server) ReplicaReads(_ context.Context, request *apiv1.ReplicaReadsRequest) (*apiv1.ReplicaReadsResponse, error) {
	reads, err := json.Marshal(s.config.Publisher.ReplicaReads(request.Function))
	return &apiv1.ReplicaReadsResponse{ReadsJson: reads}, err
}

// Inventory implements StoreService.
func (s *Server) Inventory(context.Context, *apiv1.InventoryRequest) (*apiv1.InventoryResponse, error) {
	response := &apiv1.InventoryResponse{}
	for _, id := range s.config.Publisher.Inventory() {
		response.Snapshots = append(response.Snapshots, id[:])
	}
	return response, nil
}
