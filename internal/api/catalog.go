package api

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/api/apiv1"
	"github.com/forktree/forktree/internal/catalog"
)

const (
	// catalogPatience is the wait for etcd in calls that can do without it.
	catalogPatience = 2 * time.Second
	// writePatience is the wait in those that cannot.
	writePatience = 15 * time.Second
)

// Functions implements FleetService.
func (s *Server) Functions(context.Context, *apiv1.FunctionsRequest) (*apiv1.FunctionsResponse, error) {
	return &apiv1.FunctionsResponse{Functions: describeFunctions(s.config.Catalog.View()), Stopping: s.stopping.Load()}, nil
}

// Members implements FleetService.
func (s *Server) Members(context.Context, *apiv1.MembersRequest) (*apiv1.MembersResponse, error) {
	return &apiv1.MembersResponse{Members: describeMembers(s.config.Catalog.View()), AnsweredBy: s.config.Name}, nil
}

// RemoveNode implements FleetService. Taking the rights of a node that still
// runs instances would break the quota, so it refuses one that answers.
func (s *Server) RemoveNode(ctx context.Context, request *apiv1.RemoveNodeRequest) (*apiv1.RemoveNodeResponse, error) {
	member, ok := s.config.Catalog.View().Member(request.Name)
	if !ok {
		return nil, noSuchNode(request.Name)
	}
	if alive, _ := s.statuses(ctx, []catalog.Member{member}); len(alive) > 0 {
		return nil, errorf(connect.CodeFailedPrecondition, "%s is running; stop it first", request.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, writePatience)
	defer cancel()
	if err := s.config.Catalog.RemoveNode(ctx, request.Name); err != nil && !errors.Is(err, catalog.ErrNotFound) {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return &apiv1.RemoveNodeResponse{}, nil
}

// write makes a change to the catalog, and words what went wrong with it.
func write(ctx context.Context, change func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, writePatience)
	defer cancel()
	switch err := change(ctx); {
	case err == nil:
		return nil
	case errors.Is(err, catalog.ErrNotFound):
		return connect.NewError(connect.CodeNotFound, err)
	case ctx.Err() != nil:
		return errorf(connect.CodeUnavailable, "etcd did not confirm the change, which may yet take effect; see `forktree status`, and try again: %w", err)
	default:
		return connect.NewError(connect.CodeFailedPrecondition, err)
	}
}

// viewWith returns a view that holds the function. It waits a little, since
// the news of a deploy through another node may still be on its way.
func (s *Server) viewWith(ctx context.Context, function string) (*catalog.View, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogPatience/2)
	defer cancel()
	for {
		view := s.config.Catalog.View()
		if _, ok := view.Functions[function]; ok {
			return view, nil
		}
		select {
		case <-view.Stale():
		case <-ctx.Done():
			return nil, errorf(connect.CodeNotFound, "no function is named %q; `forktree list` shows those that are, and `forktree deploy` adds one", function)
		}
	}
}

func noSuchNode(name string) error {
	return errorf(connect.CodeNotFound, "no node is named %q; `forktree status` lists them", name)
}

func describeMembers(view *catalog.View) (members []*apiv1.Member) {
	for _, m := range view.Members {
		members = append(members, &apiv1.Member{
			Name: m.Name, Site: m.Site, Room: int32(m.Room),
			PeerAddr: m.PeerAddr, GatewayUrl: m.GatewayURL, ControlUrl: m.ControlURL,
		})
	}
	return members
}

func describeFunctions(view *catalog.View) (functions []*apiv1.Function) {
	for _, name := range slices.Sorted(maps.Keys(view.Functions)) {
		functions = append(functions, describeRevision(view.Functions[name], view.Functions[name].Main))
	}
	return functions
}

// describeRevision describes a function by one of its Revisions.
func describeRevision(fn catalog.Function, number int64) *apiv1.Function {
	revision, _ := fn.Numbered(number)
	manifestJSON, _ := json.Marshal(revision.Spec) // plain data, which came from JSON
	m := revision.Snapshot
	patch, _ := revision.PatchManifest()
	return &apiv1.Function{
		Name: fn.Spec.Name, Snapshot: m.ID().String(), Generation: fn.Generation, StoredOn: revision.Stored,
		Revision: int32(number), TrafficPercent: int32(revision.Percent), PatchBytes: patch.WireBytes,
		Quota: int32(fn.Spec.Quota), Minted: int32(fn.Minted),
		CodeBytes: m.CodeBytes, MemoryBytes: m.MemoryBytes, WireBytes: m.WireBytes, Chunks: int32(m.Chunks()),
		ManifestJson: manifestJSON,
	}
}
