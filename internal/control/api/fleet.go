package api

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// Tree implements FleetService.
func (s *Server) Tree(ctx context.Context, request *apiv1.TreeRequest) (*apiv1.TreeResponse, error) {
	if request.Function != "" {
		if _, err := s.viewWith(ctx, request.Function); err != nil {
			return nil, err
		}
	}
	wanted := func(function string) bool { return request.Function == "" || function == request.Function }
	nodes, unreachable := s.statusesOf(ctx, s.config.Catalog.View().Members, request.Function)
	tree := &apiv1.TreeResponse{Unreachable: unreachable}
	// Two functions may have the very same snapshot, so an image's name for it does not decide.
	snapshots := map[string]bool{}
	for name, fn := range s.config.Catalog.View().Functions {
		for _, publication := range fn.History() {
			if wanted(name) {
				snapshots[publication.Snapshot.String()] = true
			}
		}
	}
	for _, node := range nodes {
		for _, instance := range node.Instances {
			if wanted(instance.Function) {
				tree.Instances = append(tree.Instances, instance)
			}
		}
		for _, image := range node.Images {
			if snapshots[image.Snapshot] {
				tree.Images = append(tree.Images, image)
			}
		}
	}
	return tree, nil
}

// Explain implements FleetService.
func (s *Server) Explain(ctx context.Context, request *apiv1.ExplainRequest) (*apiv1.ExplainResponse, error) {
	response := &apiv1.ExplainResponse{}
	function, subject := request.Function, request.Node
	if request.Instance != "" {
		tree, err := s.Tree(ctx, &apiv1.TreeRequest{Function: function})
		if err != nil {
			return nil, err
		}
		i := slices.IndexFunc(tree.Instances, func(i *apiv1.Instance) bool { return i.Id == request.Instance })
		if i < 0 {
			return nil, errorf(connect.CodeNotFound, "no function, node or running instance is named %q; see `forktree status` and `forktree tree`", request.Instance)
		}
		response.Instance = tree.Instances[i]
		function, subject = response.Instance.Function, response.Instance.Node
	}
	// Any node may have been a planner at the time.
	var logs []*apiv1.EventsResponse
	logs, response.Unreachable = fanOut(ctx, s, s.config.Catalog.View().Members, func(ctx context.Context, node apiv1.NodeServiceClient) (*apiv1.EventsResponse, error) {
		kinds := []string{string(event.Placed), string(event.Serving), string(event.Refused), string(event.Allotted)}
		return node.Events(ctx, &apiv1.EventsRequest{Function: function, Kinds: kinds})
	})
	for _, log := range logs {
		for _, e := range log.Events {
			if subject == "" || e.Subject() == subject {
				response.Events = append(response.Events, e)
			}
		}
	}
	slices.SortStableFunc(response.Events, func(a, b *apiv1.Event) int { return a.Time.AsTime().Compare(b.Time.AsTime()) })
	return response, nil
}

// Status implements FleetService.
func (s *Server) Status(ctx context.Context, _ *apiv1.StatusRequest) (*apiv1.StatusResponse, error) {
	status := s.takeCensus(ctx)
	s.noteFullEtcd(ctx, status)
	status.VoterFaults = s.voterFaults(ctx, status)
	return status, nil
}

// takeCensus names what does not answer, and never fails.
func (s *Server) takeCensus(ctx context.Context) *apiv1.StatusResponse {
	return s.takeCensusOf(ctx, "")
}

// takeCensusOf asks about one function, or about all if that is "".
func (s *Server) takeCensusOf(ctx context.Context, function string) *apiv1.StatusResponse {
	catalogError := s.catchUp(ctx)
	view := s.config.Catalog.View()
	status := &apiv1.StatusResponse{Members: describeMembers(view), CatalogError: catalogError}
	if function == "" {
		status.Functions = describeFunctions(view)
	}
	status.Nodes, status.Unreachable = s.statusesOf(ctx, view.Members, function)
	if catalogError == "" && len(status.Unreachable) > 0 {
		ctx, cancel := context.WithTimeout(ctx, catalogPatience)
		defer cancel()
		ledger, err := s.config.Catalog.Ledger(ctx)
		if err != nil {
			status.CatalogError = err.Error()
		}
		status.Stranded = stranded(ledger, status.Unreachable)
	}
	now := cmp.Or(agreedTime(status.Nodes, len(view.Members)), time.Now())
	fleet := newCensus(view, status, now, function)
	if fn, one := view.Functions[function]; one && fleet.fallsShort(fn) { // that turns on the other functions' holds
		status.Nodes, status.Unreachable = s.statusesOf(ctx, view.Members, "")
		fleet = newCensus(view, status, now, function)
	}
	fleet.discreet = callerOf(ctx).Limited()
	status.Shortfalls, status.Readiness = fleet.shortfalls(), fleet.readiness()
	s.noteSealedSecrets(fleet)
	status.Laggards = fleet.laggards()
	return status
}

func stranded(ledger []catalog.Parcel, unreachable []*apiv1.Unreachable) (list []*apiv1.StrandedRights) {
	away := map[string]bool{}
	for _, node := range unreachable {
		away[node.Node] = true
	}
	sums := map[[2]string]*apiv1.StrandedRights{}
	for _, parcel := range ledger {
		if !away[parcel.Node] {
			continue
		}
		key := [2]string{parcel.Node, parcel.Function}
		if sums[key] == nil {
			sums[key] = &apiv1.StrandedRights{Node: parcel.Node, Function: parcel.Function}
			list = append(list, sums[key])
		}
		sums[key].Count += int32(parcel.Count)
	}
	return list
}
