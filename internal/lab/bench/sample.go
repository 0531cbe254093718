package bench

import (
	"context"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/host"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/peer/linkmodel"
)

// samples are readings that must be taken at the right moment. Each field has
// one writer, and is read only after the run.
type samples struct {
	// From before the load.
	statuses map[string]*apiv1.NodeStatusResponse
	flows    map[flow]int64

	// Of the scored window.
	staged     map[string]int   // by function
	executions map[string]int64 // by function
	cpuSeconds map[string]float64
	cpuPct     float64
	idle       []int64 // bytes
	time       report.TimeObservations

	links []report.LinkSample
}

func (r *run) baseline(ctx context.Context) *samples {
	statuses := r.watcher.refresh(ctx, r.cluster.Nodes, watchPatience, false)
	r.watcher.takeCost()
	return &samples{statuses: statuses, flows: r.flows(), staged: map[string]int{}, executions: map[string]int64{}}
}

// Early is how long before the scored window's ends its readings are taken, since the generator's process may end with it.
const Early = 10 * time.Millisecond

// groups are those of the running nodes' processes.
func (r *run) groups() (groups []int) {
	for _, n := range r.cluster.Nodes {
		if n.Running() {
			groups = append(groups, n.PID())
		}
	}
	return groups
}

func (r *run) nodeWork(cpu host.CPUReading) map[string]report.NodeWork {
	work := map[string]report.NodeWork{}
	for _, status := range r.watcher.everyLife() { // the latest comes last
		work[status.Name] = NodeWork(r.cluster.Node(status.Name).PID(), status, cpu)
	}
	return work
}

// FollowCores reads the meter all through the scored window.
func FollowCores(ctx context.Context, s *scenario.Scenario, zero time.Time, meter *host.CPUMeter, groups func() []int) []host.CPUUse {
	return meter.Follow(ctx, zero.Add(s.Score.From-Early), zero.Add(s.Score.To), report.CPUSpan(s), groups)
}

// sampleWindow takes readings at both ends of the scored window.
func (r *run) sampleWindow(ctx context.Context, s *samples) {
	read := func() (host.CPUReading, map[string]*apiv1.NodeStatusResponse) {
		return r.cpu.Read(r.groups()), r.watcher.refresh(ctx, r.upNodes(), lookPatience, false)
	}
	if !r.until(ctx, r.Scenario.Score.From-Early) {
		return
	}
	first, statuses := read()
	workBefore, atStart := r.nodeWork(first), statuses
	if r.Scenario.Score.From == 0 {
		atStart = s.statuses // on a busy machine, those just read may show what the load has brought about
	}
	for _, f := range r.Scenario.Functions {
		s.staged[f.Name] = len(wholeImages(atStart, f.Name))
		s.executions[f.Name] = -int64(r.totals(f.Name).executed)
	}
	s.idle = r.weighIdleNodes(statuses)
	if !r.until(ctx, r.Scenario.Score.To-Early) {
		return
	}
	last, _ := read()
	s.cpuSeconds, s.cpuPct = last.Since(first)
	s.time.CPU, s.time.Nodes = last.UseSince(first), r.nodeWork(last)
	for node, work := range s.time.Nodes {
		s.time.Nodes[node] = WorkBetween(workBefore[node], work, s.time.CPU)
	}
	for _, f := range r.Scenario.Functions {
		s.executions[f.Name] += int64(r.totals(f.Name).executed)
	}
}

// weighIdleNodes returns what each node with no instance has come to hold since before the deploys.
func (r *run) weighIdleNodes(statuses map[string]*apiv1.NodeStatusResponse) (idle []int64) {
	for node, status := range statuses {
		if len(status.Instances) > 0 {
			continue
		}
		if held, err := host.HeldBytes(r.cluster.Node(node).PID()); err != nil {
			r.note("idle_mb leaves out %s: %v", node, err)
		} else {
			idle = append(idle, max(0, held-r.bare[node]))
		}
	}
	return idle
}

// sampleLinks follows the busiest links for as long as the load runs.
func (r *run) sampleLinks(ctx context.Context, s *samples) {
	const mostSamples = 1000
	period := max(report.Step, r.Scenario.Duration()/mostSamples)
	before, then := r.links.Counters(), r.now()
	for at := period; at <= r.Scenario.Duration() && r.until(ctx, at); at += period {
		after, now := r.links.Counters(), r.now()
		if now-then < period/2 {
			continue // catching up after a stall
		}
		busiest := func(before, after map[string]linkmodel.Traffic) (inMbit, outMbit float64) {
			var in, out int64
			for name, t := range after {
				in, out = max(in, t.Received-before[name].Received), max(out, t.Sent-before[name].Sent)
			}
			micros := (now - then).Microseconds()
			return float64(8 * in / micros), float64(8 * out / micros)
		}
		sample := report.LinkSample{AtS: report.Seconds(now)}
		sample.SiteInMbit, sample.SiteOutMbit = busiest(before.Sites, after.Sites)
		_, sample.NodeOutMbit = busiest(before.Nodes, after.Nodes)
		s.links = append(s.links, sample)
		before, then = after, now
	}
}

// totals are one function's counters, over all nodes and their restarts.
type totals struct {
	executed, refused uint64
	requestSeconds    float64
}

func (r *run) totals(function string) (t totals) {
	for _, status := range r.watcher.everyLife() {
		state := status.Functions[function]
		t.executed += state.GetExecuted()
		t.refused += state.GetRefused()
		t.requestSeconds += state.GetRequestSeconds()
	}
	return t
}

// A flow is the chunks of one snapshot from one node to another.
type flow struct{ snapshot, from, to string }

// flows returns bytes so far. Both ends count them, and the higher count is
// taken, since an end that was killed did not report its last.
func (r *run) flows() map[flow]int64 {
	sent, received := map[flow]int64{}, map[flow]int64{}
	for _, status := range r.watcher.everyLife() {
		for _, t := range status.GetDepot().GetTraffic() {
			sent[flow{t.Snapshot, status.Name, t.Peer}] += t.SentBytes
			received[flow{t.Snapshot, t.Peer, status.Name}] += t.ReceivedBytes
		}
	}
	for f, bytes := range received {
		sent[f] = max(sent[f], bytes)
	}
	return sent
}

// wholeImages returns the function's whole images, by node.
func wholeImages(statuses map[string]*apiv1.NodeStatusResponse, function string) map[string]*apiv1.Image {
	images := map[string]*apiv1.Image{}
	for node, status := range statuses {
		for _, image := range status.Images {
			if image.Function == function && image.Whole {
				images[node] = image
			}
		}
	}
	return images
}
