package fleet

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/bench"
	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/host"
	"github.com/forktree/forktree/internal/lab/labnode"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/telemetry/event"
)

const (
	watchPeriod = 250 * time.Millisecond
	// askPatience bounds a question to a node that may have been frozen.
	askPatience = 2 * time.Second
	mostSamples = 120
)

// A life is one run of the node's process. Counters start again with each.
type life struct {
	status *apiv1.NodeStatusResponse // the latest
	work   report.Work               // as of status
	events []event.Event
}

// watch follows the node until ctx ends. What the node had not yet said when it
// was killed is lost, which is at most watchPeriod's worth.
func (m *machine) watch(ctx context.Context) {
	if m.until(ctx, -watchPeriod) {
		m.takeBaseline(m.askStatus(ctx))
	}
	every := int(m.Scenario.Duration()/watchPeriod)/mostSamples + 1
	before := m.cpu.Read(nil)
	for turn := max(0, int(m.now()/watchPeriod)); m.until(ctx, time.Duration(turn)*watchPeriod); turn++ {
		status := m.askStatus(ctx)
		m.askEvents(ctx)
		m.read(ctx, true)
		if at := time.Duration(turn) * watchPeriod; turn%every == 0 && at <= m.Scenario.Duration() {
			after := m.cpu.Read(nil)
			_, busy := after.Since(before)
			before = after
			m.update(func(s *Summary) { s.Samples = append(s.Samples, sampleOf(at, busy, status)) })
		}
	}
}

func sampleOf(at time.Duration, busyPct float64, status *apiv1.NodeStatusResponse) Sample {
	s := Sample{AtS: report.Seconds(at), CPUPct: int(busyPct), Instances: len(status.GetInstances()), Children: int(status.GetDepot().GetChildren())}
	s.Silent, s.Planner = status == nil, status.GetPlanner()
	for _, instance := range status.GetInstances() {
		if instance.Ready {
			s.Ready++
		}
	}
	for _, image := range status.GetImages() {
		s.ImagePct = max(s.ImagePct, int(100*image.ChunksHere/max(1, image.Chunks)))
	}
	for _, f := range status.GetFunctions() {
		s.Rights += int(f.Rights)
		s.Offered, s.Spilled, s.Refused, s.Executed = s.Offered+f.Offered, s.Spilled+f.Spilled, s.Refused+f.Refused, s.Executed+f.Executed
	}
	if len(status.GetFunctions()) > 1 {
		s.Functions = sampleFunctions(status)
	}
	return s
}

func sampleFunctions(status *apiv1.NodeStatusResponse) map[string]FunctionSample {
	samples := map[string]FunctionSample{}
	for name, f := range status.Functions {
		samples[name] = FunctionSample{
			Rights: f.Rights, Queued: f.Queued, Offered: f.Offered, Spilled: f.Spilled, Refused: f.Refused, Failed: f.Failed,
			Executed: f.Executed, RequestSeconds: float32(f.RequestSeconds),
		}
	}
	for _, instance := range status.Instances {
		s := samples[instance.Function]
		s.Instances++
		if instance.Ready {
			s.Ready++
		}
		samples[instance.Function] = s
	}
	return samples
}

// takeBaseline notes what set-up left behind.
func (m *machine) takeBaseline(status *apiv1.NodeStatusResponse) {
	m.update(func(s *Summary) {
		s.Roots, s.CopyCost = wholeImages(status), report.CopyCost{}
		for _, t := range status.GetDepot().GetTraffic() {
			s.Flows = append(s.Flows, Flow{t.Snapshot, t.Peer, -t.SentBytes, -t.ReceivedBytes})
		}
		s.Roles = bench.Roles(status)
		if !status.GetLeadsEtcd() && slices.Contains(m.Layout.voters(), m.Node) {
			s.Roles = append(s.Roles, "etcd voter")
		}
	})
}

func wholeImages(status *apiv1.NodeStatusResponse) (functions []string) {
	for _, image := range status.GetImages() {
		if image.Whole {
			functions = append(functions, image.Function)
		}
	}
	return functions
}

// sampleWindow takes readings at both ends of the scored window.
func (m *machine) sampleWindow(ctx context.Context) {
	if !m.until(ctx, m.Scenario.Score.From-bench.Early) {
		return
	}
	m.profile(labnode.StartProfile)
	first := m.cpu.Read(m.groups())
	status := m.askStatus(ctx)
	staged, before := wholeImages(status), m.executions()
	workBefore := m.work(first)
	m.weighIfIdle(status)
	if !m.until(ctx, m.Scenario.Score.To-bench.Early) {
		return
	}
	m.profile(labnode.StopProfile)
	last := m.cpu.Read(m.groups())
	m.askStatus(ctx)
	work := bench.WorkBetween(workBefore, m.work(last), last.UseSince(first))
	work.Machine = m.Layout.machine(m.Node)
	executions := m.executions()
	for function := range executions {
		executions[function] -= before[function]
	}
	m.update(func(s *Summary) {
		s.Staged, s.Executions = staged, executions
		s.CPUSeconds, s.CPUPct = last.Since(first)
		s.CPU, s.Work = last.UseSince(first), work
	})
}

func (m *machine) groups() []int { return []int{m.process.pid()} }

// work goes by the node's last answer.
func (m *machine) work(cpu host.CPUReading) report.NodeWork {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.lives) == 0 {
		return report.NodeWork{}
	}
	return bench.NodeWork(m.process.pid(), m.lives[len(m.lives)-1].status, cpu)
}

func (m *machine) followCores(ctx context.Context) {
	if m.now() < m.Scenario.Score.From { // else it has lost power meanwhile
		spans := bench.FollowCores(ctx, m.Scenario, m.zero, &m.cpu, m.groups)
		m.update(func(s *Summary) { s.CPUSpans = spans })
	}
}

// weighIfIdle records what a node with no instance has come to hold since before the deploys.
func (m *machine) weighIfIdle(status *apiv1.NodeStatusResponse) {
	if status == nil || len(status.Instances) > 0 {
		return
	}
	if held, err := host.HeldBytes(m.process.pid()); err != nil {
		m.note("idle_mb leaves it out: %v", err)
	} else {
		m.update(func(s *Summary) { s.IdleBytes = new(max(0, held-m.bare)) })
	}
}

func (m *machine) profile(signal syscall.Signal) {
	if m.Profile && m.process.running() {
		syscall.Kill(m.process.pid(), signal)
	}
}

// executions counts by function, over all of the node's lives.
func (m *machine) executions() map[string]int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	counts := map[string]int64{}
	for _, l := range m.lives {
		for function, state := range l.status.Functions {
			counts[function] += int64(state.Executed)
		}
	}
	return counts
}

// askStatus returns nil if the node does not answer.
func (m *machine) askStatus(ctx context.Context) *apiv1.NodeStatusResponse {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	status, err := m.near.NodeStatus(ctx, &apiv1.NodeStatusRequest{})
	if err != nil {
		return nil
	}
	work := bench.WorkOf(m.process.pid(), status)
	m.mu.Lock()
	defer m.mu.Unlock()
	if n := len(m.lives); n == 0 || !m.lives[n-1].status.Started.AsTime().Equal(status.Started.AsTime()) {
		m.lives = append(m.lives, &life{})
	}
	current := m.lives[len(m.lives)-1]
	current.status = status
	if work.CPUSeconds >= current.work.CPUSeconds { // else the process has just gone
		m.summary.CopyCost.Span(current.work, work)
		current.work = work
	}
	return status
}

// askEvents is for one goroutine at a time.
func (m *machine) askEvents(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	m.mu.Lock()
	if len(m.lives) == 0 {
		m.mu.Unlock()
		return
	}
	current := m.lives[len(m.lives)-1]
	started := current.status.Started.AsTime()
	m.mu.Unlock()

	request := &apiv1.EventsRequest{}
	if n := len(current.events); n > 0 {
		request.After = current.events[n-1].Seq
	}
	response, err := m.near.Events(ctx, request)
	if err != nil || !response.Started.AsTime().Equal(started) {
		return
	}
	// The node stamps events by the wall clock, which is not the fleet's.
	now := time.Now()
	jump := now.Round(0).Sub(m.steady(now))
	for _, wire := range response.Events {
		e := wire.Native()
		e.Time, e.Why = e.Time.Add(-jump), nil
		current.events = append(current.events, e)
	}
}

// read asks the node what is published.
func (m *machine) read(ctx context.Context, mayBeOld bool) {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	began := time.Now()
	response, err := m.near.Functions(ctx, &apiv1.FunctionsRequest{})
	if err != nil {
		return
	}
	snapshots := map[string]string{}
	for _, f := range response.Functions {
		snapshots[f.Name] = f.Snapshot
	}
	for _, f := range m.Scenario.Functions {
		m.checker.Read(check.Read{Node: m.summary.Node, Function: f.Name, Snapshot: snapshots[f.Name], Began: began, Ended: time.Now(), Cached: mayBeOld})
	}
}

func (m *machine) lastLook(ctx context.Context) {
	switch {
	case m.checker.Down(m.summary.Node):
		return
	case !m.process.running():
		m.note("the node exited by itself")
	case m.askStatus(ctx) == nil:
		m.note("the node did not answer when the run ended")
	}
	m.askEvents(ctx)
	// With a fault still in force, a node may have had no way to catch up.
	m.read(ctx, slices.ContainsFunc(m.Scenario.Events, func(e scenario.Event) bool {
		return e.Do.IsFault() && (e.For == 0 || e.At+e.For > m.length())
	}))
}
