package api

import (
	"context"
	"maps"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// SetSecret implements AuthorService.
func (s *Server) SetSecret(ctx context.Context, request *apiv1.SetSecretRequest) (*apiv1.SetSecretResponse, error) {
	if err := manifest.CheckSecret(request.Name, request.Value); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	err := s.write(ctx, request.Command, func(ctx context.Context, cmd catalog.Command) error {
		return s.config.Catalog.PutSecret(ctx, cmd, request.Name, s.config.Sealer.Seal(request.Name, request.Value))
	})
	if err != nil {
		return nil, err
	}
	return &apiv1.SetSecretResponse{Secret: describeSecret(s.config.Catalog.View(), request.Name, s.nodesOnDemand(ctx)), Unreachable: s.spread(ctx)}, nil
}

// DeleteSecret implements AuthorService.
func (s *Server) DeleteSecret(ctx context.Context, request *apiv1.DeleteSecretRequest) (*apiv1.DeleteSecretResponse, error) {
	err := s.write(ctx, request.Command, func(ctx context.Context, cmd catalog.Command) error {
		return s.config.Catalog.DeleteSecret(ctx, cmd, request.Name, request.Force)
	})
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil, errorf(connect.CodeNotFound, "no secret is named %q; `forktree secret list` shows those that are", request.Name)
	} else if err != nil {
		return nil, err
	}
	return &apiv1.DeleteSecretResponse{Name: request.Name, Unreachable: s.spread(ctx)}, nil
}

// Secrets implements AuthorService.
func (s *Server) Secrets(ctx context.Context, _ *apiv1.SecretsRequest) (*apiv1.SecretsResponse, error) {
	response := &apiv1.SecretsResponse{CatalogError: s.catchUp(ctx)}
	view, nodes := s.config.Catalog.View(), s.nodesOnDemand(ctx)
	ledger := sync.OnceValues(func() ([]catalog.Parcel, error) {
		ctx, cancel := context.WithTimeout(ctx, catalogPatience)
		defer cancel()
		return s.config.Catalog.Ledger(ctx)
	})
	for _, name := range slices.Sorted(maps.Keys(view.Secrets)) {
		described := describeSecret(view, name, nodes)
		addSilentHolders(described, view, nodes, ledger)
		response.Secrets = append(response.Secrets, described)
	}
	return response, nil
}

// addSilentHolders counts a node that does not answer as one that has missed the secret's change, if it may have rights to a function that uses it.
func addSilentHolders(secret *apiv1.Secret, view *catalog.View, nodes func() []*apiv1.NodeStatusResponse, ledger func() ([]catalog.Parcel, error)) {
	for function, fn := range view.Functions {
		changed := secret.Version > 1 && slices.Contains(secret.UsedBy, function)
		if !changed && len(holdersOfFormer(view, fn, secret.Name)) == 0 {
			continue
		}
		for _, m := range view.Members {
			if m.Fenced || slices.ContainsFunc(nodes(), func(n *apiv1.NodeStatusResponse) bool { return n.Name == m.Name }) {
				continue
			}
			holds := func(p catalog.Parcel) bool { return p.Node == m.Name && p.Function == function }
			if parcels, err := ledger(); err != nil || slices.ContainsFunc(parcels, holds) {
				secret.FormerValueIn, secret.SilentNodes = append(secret.FormerValueIn, function), append(secret.SilentNodes, m.Name)
			}
		}
	}
	for _, names := range []*[]string{&secret.FormerValueIn, &secret.SilentNodes} {
		slices.Sort(*names)
		*names = slices.Compact(*names)
	}
}

// nodesOnDemand returns a function that asks the nodes for their status, the first time that it is called.
func (s *Server) nodesOnDemand(ctx context.Context) func() []*apiv1.NodeStatusResponse {
	return sync.OnceValue(func() []*apiv1.NodeStatusResponse {
		nodes, _ := s.statuses(ctx, s.config.Catalog.View().Members) // status names the silent ones
		return nodes
	})
}

func describeSecret(view *catalog.View, name string, nodes func() []*apiv1.NodeStatusResponse) *apiv1.Secret {
	secret := view.Secrets[name]
	described := &apiv1.Secret{Name: name, Version: secret.Version, Updated: timestamppb.New(secret.Updated), UsedBy: view.UsersOf(name)}
	for _, function := range slices.Sorted(maps.Keys(view.Functions)) {
		if sellsWithFormer(view, view.Functions[function], name, nodes) {
			described.FormerValueIn = append(described.FormerValueIn, function)
		}
	}
	return described
}

// sellsWithFormer reports whether a snapshot with a former value of the secret has traffic or instances.
func sellsWithFormer(view *catalog.View, fn catalog.Function, secret string, nodes func() []*apiv1.NodeStatusResponse) bool {
	return slices.ContainsFunc(holdersOfFormer(view, fn, secret), func(id snapshot.ID) bool {
		r, _ := fn.RevisionOf(id)
		return r.Percent > 0 || hasInstance(nodes(), id)
	})
}

// holdersOfFormer lists the function's snapshots with a former value of the secret.
func holdersOfFormer(view *catalog.View, fn catalog.Function, secret string) (ids []snapshot.ID) {
	for _, r := range fn.Revisions() {
		if slices.Contains(view.RotatedSince(r.Spec), secret) {
			ids = append(ids, r.Snapshot.ID())
		}
	}
	for _, o := range fn.Outgoing {
		if slices.Contains(view.RotatedIn(o), secret) {
			ids = append(ids, o.Snapshot)
		}
	}
	return ids
}

// hasInstance reports whether a snapshot still runs, as a replaced one does until its successor has taken over.
func hasInstance(nodes []*apiv1.NodeStatusResponse, of snapshot.ID) bool {
	id := of.String()
	return slices.ContainsFunc(nodes, func(node *apiv1.NodeStatusResponse) bool {
		return slices.ContainsFunc(node.Instances, func(i *apiv1.Instance) bool { return i.Snapshot == id })
	})
}
