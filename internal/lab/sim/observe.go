package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// A loggedEvent is one node's event, at a time on the world's clock.
type loggedEvent struct {
	event.Event
	at time.Duration
	by *machine
}

func (n *node) log(e event.Event) {
	n.outside(func() {
		n.events = append(n.events, loggedEvent{e, n.now, n.machine})
		if e.ScaleOut != "" {
			n.followScaleOut(e)
		}
	})
}

func (n *node) logAbout(s *snapshot, e event.Event) {
	e.Function, e.Snapshot = s.fn.Name, s.id
	n.log(e)
}

func (w *world) note(format string, args ...any) {
	w.seen.Notes = append(w.seen.Notes, fmt.Sprintf(format, args...))
}

func (w *world) countTransfer(from, to *machine, s *snapshot, bytes float64) {
	if from.sentBytes += bytes; w.now < w.zero {
		return
	}
	s.intoNode[to.index] += bytes
	if s.outOfNode[from.index] += bytes; from.site != to.site {
		s.intoSite[to.site.index] += bytes
	}
}

// beginObserving arranges the samples that are taken while the traffic runs.
func (w *world) beginObserving() {
	w.roots = make([][]bool, len(w.functions))
	for i, f := range w.functions {
		w.roots[i] = make([]bool, len(w.machines))
		for n := range w.nodes {
			w.roots[i][n.index] = n.holdsWhole(f)
		}
	}
	var cpuBefore float64
	w.after(w.Scenario.Score.From, func() {
		cpuBefore = w.cpuSeconds()
		for n := range w.nodes {
			if n.room.Free == w.Scenario.Fleet.InstancesPerNode {
				w.seen.IdleBytes = append(w.seen.IdleBytes, int64(n.heldBytes(w.Standby != policy.StandbyOff)))
			}
		}
		for _, f := range w.functions {
			for n := range w.nodes {
				if n.holdsWhole(f) {
					f.staged++
				}
			}
		}
	})
	w.after(w.Scenario.Score.To, func() {
		available := w.coreCount() * (w.Scenario.Score.To - w.Scenario.Score.From).Seconds()
		w.seen.CPUPct = 100 * min(1, (w.cpuSeconds()-cpuBefore)/available)
	})
	w.sampleLinks()
	w.seen.Network.Links = nil // that sample was of the set-up
	w.every(report.Step, nil, func() bool {
		if w.now-w.zero <= w.Scenario.Duration() {
			w.sampleLinks()
			w.sampleSites()
			w.sampleHotspots()
		}
		w.judgeOpenScaleOuts()
		return true
	})
}

func (n *node) holdsWhole(f *function) bool {
	return slices.ContainsFunc(n.images, func(img *image) bool { return img.whole && img.snapshot.fn == f })
}

func (w *world) coreCount() (total float64) {
	for _, cores := range w.cores {
		total += cores.count
	}
	return total
}

func (w *world) cpuSeconds() (total float64) {
	for _, cores := range w.cores {
		total += cores.used(w.now)
	}
	return total
}

func (w *world) sampleLinks() {
	mbit := func(r *resource) float64 {
		bytes := r.small + r.bulk - r.sampled
		r.sampled = r.small + r.bulk
		return float64(int(bytes * 8 / 1e6 / report.Step.Seconds()))
	}
	sample := report.LinkSample{AtS: report.Seconds(w.now - w.zero)}
	for _, s := range w.sites {
		sample.SiteInMbit, sample.SiteOutMbit = max(sample.SiteInMbit, mbit(&s.in)), max(sample.SiteOutMbit, mbit(&s.out))
	}
	for _, m := range w.machines {
		sample.NodeOutMbit = max(sample.NodeOutMbit, mbit(&m.out))
	}
	w.seen.Network.Links = append(w.seen.Network.Links, sample)
}

func (w *world) report() *report.Report {
	o := w.seen
	o.Policy, o.Standby, o.Testbed = w.Policy.Name, w.Standby.String(), report.Simulated
	o.Hardware = fmt.Sprintf("simulated nodes with %g cores each", w.Costs.Cores)
	if len(w.Costs.Machines) > 0 {
		o.Hardware = fmt.Sprintf("simulated nodes of several kinds, with %g cores in all", w.coreCount())
	}
	if w.Costs.SharedCores {
		o.Hardware = fmt.Sprintf("simulated nodes that share %g cores", w.Costs.Cores)
	}
	var cost report.CopyCost
	var copied float64
	for _, s := range w.snapshots {
		for _, bytes := range s.outOfNode {
			copied += bytes / s.wireBytes
			cost.Copying.CPUSeconds += bytes / s.wireBytes * (w.Costs.sending(s.imageSize) + w.Costs.intake(s.imageSize)) / w.Costs.Speed
		}
		o.Network.MaxImagesIntoSite = max(o.Network.MaxImagesIntoSite, slices.Max(s.intoSite)/s.wireBytes)
		o.Network.MaxImagesOutOfNode = max(o.Network.MaxImagesOutOfNode, slices.Max(s.outOfNode)/s.wireBytes)
	}
	o.Network.SiteLinkMbit, o.Network.CopyCPUS = w.sites[0].mbit, cost.PerImage(copied)
	o.Functions = map[string]report.FunctionObservations{}
	for _, f := range w.functions {
		seen := report.FunctionObservations{Instances: f.census, Executions: f.executions(), StagedImages: f.staged, Tree: w.tree(f)}
		scored := w.scoredEvents(f)
		seen.Forks, seen.Orphans = report.CountForks(scored), report.CountOrphans(scored)
		seen.Placements, seen.CloneMS, seen.Published = report.ListPlacements(scored), report.CloneTimes(scored), w.publishes(f)
		o.Functions[f.Name] = seen
		for r, count := range f.results() {
			if count > 0 && result(r) != answered {
				o.Notes = append(o.Notes, fmt.Sprintf("%d buyers of %s ended as %s", count, f.Name, resultNames[r]))
			}
		}
	}
	o.Notes = append(o.Notes, w.hotspots.describe()...)
	o.Notes = append(o.Notes, w.describePlanning(), fmt.Sprintf("rights moved in %d transactions", w.ledger.gifts))
	return report.Build(w.Scenario, w.tally, o)
}

func (w *world) describePlanning() string {
	var shares []float64
	for _, m := range w.machines {
		shares = append(shares, 100*float64(m.planningTime)/float64(w.Scenario.Score.To-w.Scenario.Score.From))
	}
	slices.Sort(shares)
	return fmt.Sprintf("planning took %.1f%% of a core on the median node, and %.0f%% on the busiest",
		shares[len(shares)/2], slices.Max(shares))
}

func (w *world) publishes(f *function) map[int]report.PublishObservation {
	observed := map[int]report.PublishObservation{}
	for _, s := range w.snapshots {
		if s.fn != f || s.publishedAt == 0 {
			continue
		}
		seen := report.PublishObservation{Ended: s.publishedAt - w.zero}
		for _, m := range s.heldLast {
			if bytes := s.intoNode[m.index]; bytes > 0 {
				seen.WireShares = append(seen.WireShares, bytes/s.wireBytes)
			}
		}
		observed[s.version] = seen
	}
	return observed
}

// scoredEvents are the function's in the scored window.
func (w *world) scoredEvents(f *function) (events []report.LoggedEvent) {
	for _, e := range w.events {
		if e.Function == f.Name && w.Scenario.Score.Contains(e.at-w.zero) {
			events = append(events, report.LoggedEvent{LoggedBy: e.by.name, Event: e.Event})
		}
	}
	return events
}

// tree shows how each node first got an image of the function. Those that had
// one before the load are its roots.
func (w *world) tree(f *function) []report.Holder {
	holders, live := make([]report.Holder, len(w.machines)), make([]int, len(w.machines))
	holds, settled := slices.Clone(w.roots[f.index]), slices.Clone(w.roots[f.index])
	for _, e := range w.events {
		at, i := e.at-w.zero, e.by.index
		h := &holders[i]
		switch {
		case e.Function != f.Name || at >= w.Scenario.Score.To:
		case e.Kind == event.InstanceStarted:
			live[i]++
			h.Instances = min(max(h.Instances, live[i]), w.Scenario.Fleet.InstancesPerNode)
		case e.Kind == event.InstanceGone:
			live[i]--
		case e.Kind == event.InstanceReady && at > 0:
			h.Note(e.Kind, at)
		case settled[i]:
		case e.Kind == event.WorkingSet:
			h.Note(e.Kind, at)
		case e.Kind == event.FetchStarted:
			h.Parent, h.Mode, h.StartS, holds[i] = e.Parent, e.Mode, report.Seconds(at), true
		case e.Kind == event.FetchDone:
			h.Parent, h.Mode, h.WholeS, h.Fed, settled[i] = e.Parent, e.Mode, report.Seconds(at), e.Reason, true
		}
	}
	var tree []report.Holder
	for i, h := range holders {
		if h.Node, h.Site = w.machines[i].name, w.machines[i].site.name; h.Parent == "" {
			h.Mode = ""
		}
		if holds[i] {
			tree = append(tree, h)
		}
	}
	return tree
}
