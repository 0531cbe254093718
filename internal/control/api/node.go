package api

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/memory/diskcache"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/version"
)

// NodeStatus implements NodeService.
func (s *Server) NodeStatus(_ context.Context, request *apiv1.NodeStatusRequest) (*apiv1.NodeStatusResponse, error) {
	state, view, stats := s.config.Backend.State(request.Function), s.config.Catalog.View(), s.config.Depot.Stats()
	owners := ownersOf(view, request.Function)
	unasked := func(id snapshot.ID) bool { return request.Function != "" && owners[id] == "" }
	images, sources := s.config.Depot.Images(), map[snapshot.ID]string{}
	for _, i := range images {
		sources[i.ID] = mainSource(i, stats.BytesReceived)
	}
	for _, traffic := range []map[snapshot.ID]map[string]int64{stats.BytesSent, stats.BytesReceived} {
		maps.DeleteFunc(traffic, func(id snapshot.ID, _ map[string]int64) bool { return unasked(id) })
	}
	status := &apiv1.NodeStatusResponse{
		Name: s.config.Name, Site: s.config.Site, Version: version.String(), Started: timestamppb.New(s.started),
		Planner: state.Planner, LeadsPlanners: state.Leads, LeadsEtcd: s.config.Catalog.IsLeader(),
		Lead: state.Lead, ReachesThroughOthers: state.ReachesThroughOthers, UnreachableSites: state.UnreachableSites,
		ControlMessages: state.ControlMessages, ControlBytes: state.ControlBytes, CatalogRevision: view.Revision,
		ReserveBytes: stats.ReserveBytes, ReserveMissingBytes: stats.ReserveMissingBytes,
		StandbyBytes: stats.StandbyBytes, StandbyLimitBytes: state.StandbyLimit,
		Draining:    state.Draining,
		Unconfirmed: !s.config.Catalog.Registered(),
		WithoutEtcd: s.config.Catalog.CutOff(),
		Now:         timestamppb.Now(),
		Functions:   map[string]*apiv1.FunctionState{},
		Depot:       describeDepot(stats),

		RepublishFailures: s.config.Publisher.RepublishFailures(),
		Republishing:      s.config.Publisher.Republishing(),
	}
	describeCache(status, s.config.Depot.Cached())
	for _, i := range state.Instances {
		status.Instances = append(status.Instances, &apiv1.Instance{
			Id: i.ID, Function: i.Function, Node: s.config.Name, Site: s.config.Site, Snapshot: i.Snapshot,
			Mode: i.Mode, ParentNode: i.Parent, Pid: int32(i.PID), Ready: i.Ready, Started: timestamppb.New(i.Started),
		})
	}
	slices.SortFunc(status.Instances, func(a, b *apiv1.Instance) int {
		return cmp.Or(a.Started.AsTime().Compare(b.Started.AsTime()), cmp.Compare(a.Id, b.Id))
	})
	for name, f := range state.Functions {
		status.Functions[name] = &apiv1.FunctionState{
			Rights: int32(f.Rights), RightsLeaving: int32(f.RightsLeaving), Queued: int32(f.Queued),
			Offered: f.Offered, Answered: f.Answered, Refused: f.Refused, Failed: f.Failed,
			Spilled: f.Spilled, Executed: f.Executed, RequestSeconds: f.RequestSeconds,
			Unmet: f.Unmet.Text, UnmetInstances: int32(f.Unmet.Instances),
			LastFailure: f.LastFailure, Held: int32(f.Held), HoldOrder: f.HoldOrder, Readiness: describeReadiness(f.Readiness),
			Heard: f.Heard,
		}
		for _, id := range f.Serves {
			status.Functions[name].Serves = append(status.Functions[name].Serves, id.String())
		}
		if r := f.Room; r.On {
			status.Functions[name].WaitingRoom = &apiv1.WaitingRoom{
				Closed: r.Closed, Waiting: int64(r.Waiting), Active: int64(r.Active), WaitSeconds: r.Wait.Seconds(), AdmittedPerSecond: r.Rate,
			}
		}
		if f.Ceiling != nil {
			status.Functions[name].Ceiling = new(int32(*f.Ceiling))
		}
	}
	for _, i := range images {
		if unasked(i.ID) {
			continue
		}
		image := &apiv1.Image{
			Snapshot: i.ID.String(), Function: owners[i.ID], Node: s.config.Name, Site: s.config.Site,
			ChunksHere: int32(i.Have), Chunks: int32(i.Total), Faults: int32(i.Faults),
			Startable: i.Startable, Whole: i.Whole, Lazy: i.Lazy, Standby: i.Standby || i.Ahead,
			Parents: i.Parents, LazyParent: i.LazyParent, Source: sources[i.ID],
		}
		if request.ChunkBitmaps {
			image.ChunkBitmap = i.Held
		}
		status.Images = append(status.Images, image)
	}
	for _, id := range s.config.Depot.Verifying() { // first, so that one that is verified meanwhile is not missed
		status.Unverified = append(status.Unverified, id.String())
	}
	for _, id := range s.config.Publisher.CopiesAmong(slices.DeleteFunc(s.config.Depot.Stored(), unasked)) {
		status.Stored = append(status.Stored, id.String())
	}
	return status, nil
}

// ownersOf names a function for each snapshot in the history of the given one, or of all if that is "".
func ownersOf(view *catalog.View, function string) map[snapshot.ID]string {
	names, owners := []string{function}, map[snapshot.ID]string{}
	if function == "" {
		names = slices.Sorted(maps.Keys(view.Functions))
	}
	for _, name := range slices.Backward(names) {
		for _, p := range view.Functions[name].History() {
			owners[p.Snapshot] = name
		}
	}
	return owners
}

// mainSource picks among the image's own parents, because the counts also
// cover earlier images of the same snapshot. An image with none comes from whoever sent its patch.
func mainSource(image depot.ImageStatus, bySnapshot map[snapshot.ID]map[string]int64) (source string) {
	if image.FromDisk {
		return ""
	}
	received, parents := bySnapshot[image.ID], slices.Concat(image.Parents, []string{image.LazyParent})
	for _, patch := range image.Patches {
		if cmp.Or(parents...) == "" {
			received = bySnapshot[patch.Manifest.ID()]
			parents = slices.Sorted(maps.Keys(received))
		}
	}
	for _, parent := range parents {
		if source == "" || received[parent] > received[source] {
			source = parent
		}
	}
	return source
}

func describeCache(status *apiv1.NodeStatusResponse, cache diskcache.Status) {
	status.CacheBytes, status.CacheLimitBytes = cache.Bytes, cache.Limit
	for _, id := range cache.Copies {
		status.Cached = append(status.Cached, id.String())
	}
	if cache.Writing != (snapshot.ID{}) {
		status.Caching = cache.Writing.String()
	}
}

func describeDepot(stats depot.Stats) *apiv1.DepotStats {
	out := &apiv1.DepotStats{
		SlotsUsed: int32(stats.SlotsUsed), SlotsFree: int32(stats.SlotsFree), PeakSlots: int32(stats.PeakSlots),
		Children: int32(stats.Children), Streams: int32(stats.Streams),
		MemoryFreeBytes: stats.MemoryFree, ImageBytes: stats.ImageBytes,
		OrphansSeen: int64(stats.Orphans.Seen), OrphansRescued: int64(stats.Orphans.Rescued), OrphansKilled: int64(stats.Orphans.Killed),
	}
	if stats.LazyUnsupported != nil {
		out.LazyUnsupported = stats.LazyUnsupported.Error()
	}
	for id, peers := range stats.BytesSent {
		for peer, sent := range peers {
			out.Traffic = append(out.Traffic, &apiv1.Traffic{Snapshot: id.String(), Peer: peer, SentBytes: sent, ReceivedBytes: stats.BytesReceived[id][peer]})
		}
	}
	for id, peers := range stats.BytesReceived {
		for peer, received := range peers {
			if _, listed := stats.BytesSent[id][peer]; !listed {
				out.Traffic = append(out.Traffic, &apiv1.Traffic{Snapshot: id.String(), Peer: peer, ReceivedBytes: received})
			}
		}
	}
	return out
}

// Events implements NodeService.
func (s *Server) Events(_ context.Context, request *apiv1.EventsRequest) (*apiv1.EventsResponse, error) {
	response := &apiv1.EventsResponse{Started: timestamppb.New(s.started)}
	for _, e := range s.config.Events.After(request.After) {
		if (len(request.Kinds) == 0 || slices.Contains(request.Kinds, string(e.Kind))) &&
			(request.Function == "" || e.Function == request.Function) {
			response.Events = append(response.Events, apiv1.NewEvent(s.config.Name, e))
		}
	}
	return response, nil
}
