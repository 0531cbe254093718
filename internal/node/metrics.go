package node

import (
	"context"
	"strconv"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/plan/heat"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/serve/gateway"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/telemetry/metrics"
)

var forkModes = []string{event.ModeLocal, event.ModeLazy, event.ModeFull, event.ModeCold}

// gather reports the node's metrics; docs/monitoring.md lists the main ones.
func (n *node) gather(sink metrics.Sink) {
	sink = sink.With("site", n.Site).With("node", n.Name)
	n.gatherNode(sink)
	n.gatherDepot(sink)
	counts := n.events.Counts()
	for _, f := range *n.loop.functions.Load() {
		n.gatherRequests(sink.With("function", f.name), f)
		gatherRevisions(sink.With("function", f.name), f)
		gatherWaitingRoom(sink.With("function", f.name), f)
		n.gatherInstances(sink.With("function", f.name), f, counts)
	}
}

func (n *node) gatherNode(sink metrics.Sink) {
	roles := n.loop.roles.Load()
	const role = "Whether the node plays the role."
	sink.With("role", "planner").Flag("role", role, roles.planner == n.Name)
	sink.With("role", "lead").Flag("role", role, roles.leads)
	sink.With("role", "etcd_leader").Flag("role", role, n.catalog.IsLeader())
	sink.Flag("draining", "Whether the node is out of service, or on its way out.", n.drainer.reached(rules.Replacing))
	sink.Gauge("heat", "How much of the node's free resources is taken, from 0 to 1.", n.heat())
	sink.Gauge("weight", "What the node tells its balancer: 100, or less while it waits for processors.", float64(n.gateway.Weight()))
	sink.Gauge("room", "Instances that the node may run.", float64(n.Room))
	sink.Gauge("room_free", "Instances that the node could still start.", float64(n.loop.shared.Room.Free()))
	sink.Gauge("stream_room_used", "How much of the room for open streams is taken, from 0 to 1.", n.gateway.StreamRoomUsed())
	sink.Gauge("members", "Nodes in the cluster, dead or alive.", float64(len(n.catalog.View().Members)))
	sink.Counter("planning_sent_bytes_total", "Planning messages sent.", n.controlBytes.Load())
	sink.Counter("request_log_dropped_total", "Entries that the request log had no room for.", n.requests.Dropped())
	sink.Flag("catalog_up", "Whether a quorum of etcd answers this node.", catalogAnswers(context.Background(), n.catalog))
	if n.certificates != nil {
		sink.Gauge("certificate_expiry_timestamp_seconds", "When the first of the gateway's certificates runs out.", float64(n.certificates.Expiry().Unix()))
	}
}

func (n *node) heat() float64 {
	if report := n.loop.lastHeat.Load(); report != nil {
		return heat.Temperature(*report)
	}
	return 0
}

func (n *node) gatherDepot(sink metrics.Sink) {
	stats := n.depot.Stats()
	sink.Gauge("link_slots", "Lazy links that the node may have.", float64(stats.SlotsUsed+stats.SlotsFree))
	sink.Gauge("link_slots_used", "Lazy links that the node has.", float64(stats.SlotsUsed))
	sink.Gauge("children", "Nodes that this one is sending an image to.", float64(stats.Children))
	sink.Gauge("image_bytes", "Memory that images take.", float64(stats.ImageBytes))
	sink.Gauge("standby_bytes", "Memory kept for functions that the node is not running.", float64(stats.StandbyBytes))
	sink.Gauge("standby_limit_bytes", "The most that it may keep for them.", float64(n.StandbyLimit))
	cache := n.depot.Cached()
	sink.Gauge("disk_cache_bytes", "Disk space that cached images take.", float64(cache.Bytes))
	sink.Gauge("disk_cache_limit_bytes", "The most that they may take, by the flag and by the disk's free space.", float64(cache.Limit))
	sink.Gauge("reserve_bytes", "Memory kept touched for the next image, and for new clones.", float64(stats.ReserveBytes))
	sink.Gauge("reserve_missing_bytes", "Memory that the reserve lacks.", float64(stats.ReserveMissingBytes))
	sink.Flag("lazy_forks_supported", "Whether the node can use userfaultfd.", stats.LazyUnsupported == nil)
	const orphans = "Orphans of a lost parent, and what became of them."
	sink.With("fate", "seen").Counter("orphans_total", orphans, uint64(stats.Orphans.Seen))
	sink.With("fate", "rescued").Counter("orphans_total", orphans, uint64(stats.Orphans.Rescued))
	sink.With("fate", "killed").Counter("orphans_total", orphans, uint64(stats.Orphans.Killed))
}

func (n *node) gatherRequests(sink metrics.Sink, f *function) {
	counters, latencies, status := f.front.Counters(), f.front.Latencies(), f.pool.Status()
	sink.Counter("streams_aborted_total", "Answers that entered at this node, were begun and did not end whole.", counters.Aborted)
	const ended = "Requests that entered at this node, by how they ended."
	sink.With("outcome", "answered").Counter("requests_total", ended, counters.Answered)
	sink.With("outcome", "refused").Counter("requests_total", ended, counters.Refused)
	sink.With("outcome", "failed").Counter("requests_total", ended, counters.Failed)
	sink.Counter("requests_over_share_total", "Refused requests whose client had had its share under overload.", counters.OverShare)
	sink.Counter("requests_rate_limited_total", "Requests beyond a client's rate limit. They are not in requests_total.", counters.RateLimited)
	sink.Counter("requests_late_total", "Requests that were answered after their deadline.", latencies.Late)
	sink.Counter("spills_total", "Times that a request was handed to another node.", counters.Spilled)
	sink.Counter("executions_total", "Requests run here, wherever they entered.", status.Executed)
	sink.Gauge("requests_queued", "Requests that wait for an instance here.", float64(status.Queued))
	sink.Durations("request_duration_seconds", "From the end of a request's body to its answer.", latencies.Count, counters.RequestTime, latencies.Within)
	waits, runs := f.front.Times()
	sink.Durations("request_wait_seconds", "Of an answered request's duration, the wait for an instance and the way to its node.", waits.Count, waits.Sum, waits.Within)
	sink.Durations("request_handler_seconds", "Of an answered request's duration, the handler's part.", runs.Count, runs.Sum, runs.Within)
}

func countedRevisions(record catalog.Function) (revisions []gateway.Revision) {
	for _, r := range record.Revisions() {
		inUse := r.Number == record.Main || r.Number == record.Canary.Revision
		revisions = append(revisions, gateway.Revision{
			Number: r.Number, Snapshot: r.Snapshot.ID().String(), InUse: inUse, Percent: r.Percent, Metrics: r.Spec.Metrics,
		})
	}
	return revisions
}

func gatherRevisions(sink metrics.Sink, f *function) {
	for _, r := range f.front.RevisionCounters() {
		sink := sink.With("revision", strconv.FormatInt(r.Number, 10))
		const ended = "Requests that entered at this node and reached the revision, by the class of status that the client got."
		for class, count := range r.ByClass {
			sink.With("code", strconv.Itoa(class+1)+"xx").Counter("revision_requests_total", ended, count)
		}
		sink.Counter("revision_requests_late_total", "Requests that the revision answered after their deadline.", r.Late)
		sink.Durations("revision_request_duration_seconds", "From the end of a request's body to its answer.", r.Count, r.RequestTime, r.Within)
	}
}

func (n *node) gatherInstances(sink metrics.Sink, f *function, counts map[event.Class]uint64) {
	status, record := f.pool.Status(), n.catalog.View().Functions[f.name]
	sink.Gauge("instances", "Instances that count against the quota.", float64(status.Live+status.Spares))
	sink.Gauge("instances_frozen", "Those that have been restored ahead, and wait to be needed.", float64(status.Spares))
	sink.Gauge("instances_ready", "Instances that take requests.", float64(status.Ready))
	r := f.readiness()
	sink.Gauge("instances_at_once", "Instances that the node has, or could start without waiting for an image.", float64(r.AtOnce()))
	sink.Gauge("instances_possible", "Instances that its room, memory and software allow, given the image.", float64(r.Most))
	sink.Gauge("last_start_seconds", "What a local fork has taken lately; 0 if none was timed.", r.Start.Seconds())
	sink.Gauge("last_copy_seconds", "What the last copy for demand took, scaled to the main image; 0 if none was timed.", r.Copy.Seconds())
	sink.Gauge("quota", "The function's quota, for the whole fleet.", float64(record.Spec.Quota))
	sink.Gauge("quota_rights", "The part of the quota that this node holds.", float64(status.Rights))
	sink.Flag("stored_copy", "Whether this node's disk holds the main snapshot.", n.depot.Stores(record.Snapshot.ID()))
	for _, mode := range forkModes {
		class := event.Class{Kind: event.InstanceStarted, Function: f.name, Mode: mode}
		sink.With("mode", mode).Counter("forks_total", "Instances started.", counts[class])
	}
	sink.Counter("work_cut_off_total", "Instances that ended with unfinished work.", counts[event.Class{Kind: event.WorkCutOff, Function: f.name}])
	const scaleOuts = "Automatic scale-outs that this node saw to their end as a planner."
	sink.With("outcome", "ready").Counter("scale_outs_total", scaleOuts, counts[event.Class{Kind: event.ScaleOutReady, Function: f.name}])
	sink.With("outcome", "failed").Counter("scale_outs_total", scaleOuts, counts[event.Class{Kind: event.ScaleOutFailed, Function: f.name}])
}
