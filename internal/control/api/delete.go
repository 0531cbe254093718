package api

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/control/publish"
)

const (
	// burnPatience is the wait for instances' last requests.
	burnPatience = 30 * time.Second
	ledgerPeriod = 200 * time.Millisecond
)

// DeleteFunction implements AuthorService. A node burns its rights only when its
// instances are gone, so the ledger shows when they all are.
func (s *Server) DeleteFunction(ctx context.Context, request *apiv1.DeleteFunctionRequest) (*apiv1.DeleteFunctionResponse, error) {
	name := request.Function
	patience := burnPatience + publish.StopPatience(s.config.Catalog.View().Functions[name])
	err := s.write(ctx, request.Command, func(ctx context.Context, cmd catalog.Command) error {
		return s.config.Catalog.Delete(ctx, cmd, name)
	})
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil, errorf(connect.CodeNotFound, "no function is named %q; `forktree list` shows those that are", name)
	} else if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	response := &apiv1.DeleteFunctionResponse{Function: name, Unreachable: s.spread(ctx)}
	for ; ctx.Err() == nil; time.Sleep(ledgerPeriod) {
		ledger, err := s.config.Catalog.Ledger(ctx)
		if _, again := s.config.Catalog.View().Functions[name]; again {
			return response, nil
		}
		ledger = slices.DeleteFunc(ledger, func(p catalog.Parcel) bool { return p.Function != name })
		awaited := func(p catalog.Parcel) bool {
			return !slices.ContainsFunc(response.Unreachable, func(u *apiv1.Unreachable) bool { return u.Node == p.Node })
		}
		if err == nil && !slices.ContainsFunc(ledger, awaited) && !s.isRepublishing(ctx, name, response.Unreachable) {
			response.Stranded = stranded(ledger, response.Unreachable)
			return response, nil
		}
	}
	return nil, errorf(connect.CodeFailedPrecondition, "%s is deleted, but not all nodes have said that its instances are gone; "+
		"open streams keep one for their stream_grace, so run the command again to wait longer", name)
}

// isRepublishing reports whether a node has yet to end a renewal's start, which holds no right.
func (s *Server) isRepublishing(ctx context.Context, function string, silent []*apiv1.Unreachable) bool {
	members := slices.DeleteFunc(slices.Clone(s.config.Catalog.View().Members), func(m catalog.Member) bool {
		return slices.ContainsFunc(silent, func(u *apiv1.Unreachable) bool { return u.Node == m.Name })
	})
	nodes, _ := s.statusesOf(ctx, members, function)
	return ctx.Err() != nil || slices.ContainsFunc(nodes, func(n *apiv1.NodeStatusResponse) bool { return slices.Contains(n.Republishing, function) })
}
