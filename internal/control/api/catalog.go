package api

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// Functions implements FleetService.
func (s *Server) Functions(_ context.Context, request *apiv1.FunctionsRequest) (*apiv1.FunctionsResponse, error) {
	if request.Ping {
		return &apiv1.FunctionsResponse{Stopping: s.stopping.Load()}, nil
	}
	return &apiv1.FunctionsResponse{Functions: describeFunctions(s.config.Catalog.View()), Stopping: s.stopping.Load()}, nil
}

// Members implements FleetService.
func (s *Server) Members(context.Context, *apiv1.MembersRequest) (*apiv1.MembersResponse, error) {
	return &apiv1.MembersResponse{
		Members: describeMembers(s.config.Catalog.View()), AnsweredBy: s.config.Name, Hosts: s.config.Hosts, Domain: s.config.Domain,
		HeedsClone: true,
	}, nil
}

// RemoveNode implements FleetService. Taking the rights of a node that still
// runs instances would break the quota, so it refuses one that answers. It
// also refuses the last holder of a kept revision, whose disk would be wiped next.
func (s *Server) RemoveNode(ctx context.Context, request *apiv1.RemoveNodeRequest) (*apiv1.RemoveNodeResponse, error) {
	err := s.write(ctx, request.Command, func(ctx context.Context, cmd catalog.Command) error {
		if applied, err := s.config.Catalog.Applied(ctx, cmd); applied || err != nil {
			return err
		}
		member, ok := s.config.Catalog.View().Member(request.Name)
		if !ok {
			return catalog.ErrNotFound
		}
		// A machine that has lost power and is back fails a call on a connection from before.
		s.config.Peers.http.CloseIdleConnections()
		if alive, _ := s.statuses(ctx, []catalog.Member{member}); len(alive) > 0 {
			return fmt.Errorf("%s is running; stop it first", request.Name)
		}
		if !request.DiskLost {
			if err := s.checkNotLastHolder(ctx, request.Name); err != nil {
				return err
			}
		}
		return s.config.Catalog.RemoveNode(ctx, cmd, request.Name)
	})
	if connect.CodeOf(err) == connect.CodeNotFound {
		err = noSuchNode(request.Name)
	}
	return &apiv1.RemoveNodeResponse{}, err
}

// viewWith returns a view that holds the function. It waits a little, since the news of a deploy
// through another node may still be on its way. It needs etcd only to say that there is none.
func (s *Server) viewWith(ctx context.Context, function string) (*catalog.View, error) {
	brief, cancel := context.WithTimeout(ctx, catalogPatience/2)
	defer cancel()
	for {
		view := s.config.Catalog.View()
		if _, ok := view.Functions[function]; ok {
			return view, nil
		}
		select {
		case <-view.Stale():
		case <-brief.Done():
			view, _, err := s.currentViewWith(ctx, function)
			return view, err
		}
	}
}

func noSuchFunction(name string) error {
	return errorf(connect.CodeNotFound, "no function is named %q; `forktree list` shows those that are, and `forktree deploy` adds one", name)
}

func noSuchNode(name string) error {
	return errorf(connect.CodeNotFound, "no node is named %q; `forktree status` lists them", name)
}

func describeMembers(view *catalog.View) (members []*apiv1.Member) {
	for _, m := range view.Members {
		members = append(members, &apiv1.Member{
			Name: m.Name, Site: m.Site, Room: int32(m.Room), Fenced: m.Fenced,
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
	var patch snapshot.Manifest
	before, _ := fn.RollbackTo()
	if revision.Refreshed() {
		patch, _ = revision.PatchManifest()
		base, _ := fn.BaseOf(revision)
		before = base.Number
	}
	declared := map[string]int32{}
	for key, value := range fn.Declared {
		declared[key] = int32(value)
	}
	return &apiv1.Function{
		Name: fn.Spec.Name, Snapshot: m.ID().String(), Generation: fn.Generation, StoredOn: revision.Stored,
		Revision: int32(number), TrafficPercent: int32(revision.Percent), PatchBytes: patch.WireBytes, Before: int32(before),
		Quota: int32(fn.Spec.Quota), Minted: int32(fn.Minted),
		Min: int32(fn.Spec.Min), Priority: int32(fn.Spec.Priority), Declared: declared,
		CodeBytes: m.CodeBytes, MemoryBytes: m.MemoryBytes, WireBytes: m.WireBytes, Chunks: int32(m.Chunks()),
		ManifestJson: manifestJSON,
	}
}
