package bench

import (
	"maps"
	"slices"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/load"
	"github.com/forktree/forktree/internal/lab/report"
)

// report puts together what was seen. No task may be running.
func (r *run) report(summary *load.Summary, s *samples, verdict check.Verdict) *report.Report {
	for _, cause := range slices.Sorted(maps.Keys(summary.Errors)) {
		r.note("%d attempts ended as %s", summary.Errors[cause], cause)
	}
	o := r.seen
	o.Network, o.CPUPct, o.IdleBytes = r.network(s), s.cpuPct, s.idle
	o.Time, o.Outages = &s.time, verdict.Outages(r.zero)
	for _, status := range r.watcher.everyLife() {
		if intake := r.intakes[status.Name]; intake != nil {
			intake.Count(status)
		}
	}
	var arrivals []Arrivals
	for _, events := range r.watcher.eventsByNode() {
		arrivals = append(arrivals, ArrivalsOf(events))
	}
	o.Notes = append(o.Notes, DescribeSpread(r.deployer.Published(), arrivals)...)
	o.Functions = map[string]report.FunctionObservations{}
	for _, f := range r.Scenario.Functions {
		o.Functions[f.Name] = r.observeFunction(f.Name, s, verdict.Instances[f.Name])
	}
	result := report.Build(r.Scenario, summary.Tally, o)
	result.Host.CPUSeconds = s.cpuSeconds
	return result
}

// network leaves out what was copied during set-up.
func (r *run) network(s *samples) report.Network {
	type place struct{ name, snapshot string }
	intoSite, outOfNode := map[place]float64{}, map[place]float64{}
	network := r.seen.Network
	network.Links = s.links
	var copied float64
	for f, bytes := range r.flows() {
		published, from, to := r.publishedAs(f.snapshot), r.cluster.Node(f.from), r.cluster.Node(f.to)
		if published.Snapshot == "" || from == nil || to == nil {
			continue
		}
		images := float64(bytes-s.flows[f]) / float64(published.WireBytes)
		copied += images
		outOfNode[place{from.Name, f.snapshot}] += images
		if from.Site != to.Site {
			intoSite[place{to.Site, f.snapshot}] += images
		}
		network.MaxImagesOutOfNode = max(network.MaxImagesOutOfNode, outOfNode[place{from.Name, f.snapshot}])
		network.MaxImagesIntoSite = max(network.MaxImagesIntoSite, intoSite[place{to.Site, f.snapshot}])
	}
	network.CopyCPUS = r.watcher.takeCost().PerImage(copied)
	return network
}

// publishedAs returns the zero value for a snapshot that no deploy returned.
func (r *run) publishedAs(snapshot string) Published {
	for _, f := range r.deployer.Published() {
		if f.Snapshot == snapshot {
			return f
		}
	}
	return Published{}
}

func (r *run) observeFunction(name string, s *samples, census check.Census) report.FunctionObservations {
	o := report.FunctionObservations{Executions: s.executions[name], StagedImages: s.staged[name], Instances: census.OverTime(r.zero)}
	var events []report.LoggedEvent
	for _, e := range r.watcher.history() {
		if e.Function == name || r.publishedAs(e.Snapshot).Function == name {
			events = append(events, e)
		}
	}
	o.Tree = r.tree(wholeImages(s.statuses, name), events, census)
	byNode := map[string][]report.LoggedEvent{}
	for _, e := range events {
		byNode[e.LoggedBy] = append(byNode[e.LoggedBy], e)
	}
	o.Staffing, o.WireBytes = map[string]report.Staffing{}, WireBytes(r.deployer.Published(), name)
	for node, own := range byNode {
		o.Staffing[node] = report.StaffingOf(r.Scenario, own, r.zero)
	}
	scored := slices.DeleteFunc(events, func(e report.LoggedEvent) bool { return !r.Scenario.Score.Contains(e.Time.Sub(r.zero)) })
	o.Forks, o.Orphans = report.CountForks(scored), report.CountOrphans(scored)
	o.Placements, o.CloneMS = report.ListPlacements(scored), report.CloneTimes(scored)
	o.Published = ObservePublishes(r.Scenario.Releases(name), r.deployer.Published(), slices.Collect(maps.Values(r.intakes)), r.zero)
	return o
}

// tree shows how each node first got an image of the function. Those that had
// one before the load are its roots.
func (r *run) tree(roots map[string]*apiv1.Image, events []report.LoggedEvent, census check.Census) []report.Holder {
	var tree []report.Holder
	orders := report.Orders(events, r.zero)
	for _, n := range r.cluster.Nodes {
		holder := &report.Holder{Node: n.Name, Site: n.Site}
		if roots[n.Name] == nil {
			holder = report.FirstCopy(n.Name, n.Site, events, r.zero, r.Scenario.Score.To)
		}
		if holder != nil {
			holder.OrderedS = orders[n.Name]
			own := slices.DeleteFunc(slices.Clone(census), func(p check.Process) bool { return p.Node != n.Name })
			holder.Instances = own.Peak(r.zero, r.zero.Add(r.Scenario.Duration()))
			tree = append(tree, *holder)
		}
	}
	return tree
}
