package api

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// Fit implements NodeService.
func (s *Server) Fit(ctx context.Context, request *apiv1.FitRequest) (*apiv1.FitResponse, error) {
	m, err := snapshot.ParseManifest(request.Manifest)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	select {
	case fit := <-s.config.Publisher.Fit(m):
		response := &apiv1.FitResponse{Node: s.config.Name}
		if fit.Err != nil {
			response.Unfit = fit.Err.Error()
		}
		return response, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// warnOfUnfit says how much of the fleet cannot clone the function's newest revision.
func (s *Server) warnOfUnfit(ctx context.Context, fn catalog.Function, warn func(string)) {
	revision, kept := fn.Numbered(fn.Generation)
	if !kept || revision.Spec.Runtime != manifest.RuntimeProcess { // a module takes nothing from its machine
		return
	}
	members, request := s.config.Catalog.View().Members, &apiv1.FitRequest{Manifest: revision.Snapshot.Marshal()}
	answers, silent := fanOut(ctx, s, members, func(ctx context.Context, node apiv1.NodeServiceClient) (*apiv1.FitResponse, error) {
		return node.Fit(ctx, request)
	})
	if warning := describeUnfit(members, answers, len(silent)); warning != "" {
		warn(warning)
	}
}

// describeUnfit groups the nodes by their reasons, the commonest first.
func describeUnfit(members []catalog.Member, answers []*apiv1.FitResponse, silent int) string {
	const mostReasons, mostNames = 4, 3
	why := map[string]string{}
	for _, answer := range answers {
		why[answer.Node] = answer.Unfit
	}
	nodes, fitSites, sites := map[string][]string{}, map[string]bool{}, map[string]bool{}
	unfit, room, lostRoom := 0, 0, 0
	for _, m := range members {
		room, sites[m.Site] = room+m.Room, true
		if reason := why[m.Name]; reason != "" {
			nodes[reason], unfit, lostRoom = append(nodes[reason], m.Name), unfit+1, lostRoom+m.Room
		} else {
			fitSites[m.Site] = true
		}
	}
	if unfit == 0 {
		return ""
	}
	text := fmt.Sprintf("%d of %d nodes, with %d%% of the fleet's room, cannot run this snapshot and will only pass its requests on", unfit, len(members), 100*lostRoom/max(room, 1))
	if lost := len(sites) - len(fitSites); lost > 0 {
		text += fmt.Sprintf("; %d of %d sites have no node that can", lost, len(sites))
	}
	if silent > 0 {
		text += fmt.Sprintf("; %d more did not say in time", silent)
	}
	reasons := slices.SortedFunc(maps.Keys(nodes), func(a, b string) int { return cmp.Or(len(nodes[b])-len(nodes[a]), cmp.Compare(a, b)) })
	for _, reason := range reasons[:min(len(reasons), mostReasons)] {
		names := nodes[reason]
		text += "\n  " + strings.Join(names[:min(len(names), mostNames)], ", ")
		if len(names) > mostNames {
			text += fmt.Sprintf(" and %d more", len(names)-mostNames)
		}
		text += ": " + reason
	}
	return text
}
