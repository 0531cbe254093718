package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/lab/bench"
	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/host"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

const mostNotes = 40

// An OperatorFault is one that was inflicted from outside the run.
type OperatorFault struct {
	Do       string // kill, pause and partition excuse what they do in a scenario
	Nodes    []string
	From, To time.Duration // To is 0 for never
}

// ParseFault reads "kill,s0-n1+s2-n0,12.5,14": what was done, to which nodes,
// and from which second of the run until which, if it ended.
func ParseFault(text string) (OperatorFault, error) {
	bad := fmt.Errorf("the fault %q must have the form DO,NODE[+NODE...],FROM_S[,TO_S]", text)
	fields := strings.Split(text, ",")
	if len(fields) < 3 || len(fields) > 4 {
		return OperatorFault{}, bad
	}
	var times [2]time.Duration
	for i, field := range fields[2:] {
		s, err := strconv.ParseFloat(field, 64)
		if err != nil || !(math.Abs(s) < 1e6) {
			return OperatorFault{}, bad
		}
		times[i] = time.Duration(s * float64(time.Second))
	}
	return OperatorFault{Do: fields[0], Nodes: strings.Split(fields[1], "+"), From: times[0], To: times[1]}, nil
}

// A merger is the state that the steps of Merge share.
type merger struct {
	scenario  *scenario.Scenario
	summaries []Summary
	conductor *Summary
	seen      report.Observations
}

// Merge judges the promises over the whole fleet, and scores the run. floor is the least time that
// a copy can take, or 0 to go by the scenario's links.
func Merge(s *scenario.Scenario, summaries []Summary, faults []OperatorFault, floor time.Duration) (*report.Report, error) {
	at := slices.IndexFunc(summaries, func(one Summary) bool { return one.Conducted })
	if at < 0 {
		return nil, errors.New("the summary of the machine that conducted is missing")
	}
	for _, f := range faults {
		for _, name := range f.Nodes {
			if !slices.ContainsFunc(s.Fleet.Nodes(), func(n scenario.Node) bool { return n.Name == name }) {
				return nil, fmt.Errorf("a fault names %q; use the scenario's names for nodes, such as s0-n0, and not their hosts'", name)
			}
		}
	}
	m := &merger{scenario: s, summaries: summaries, conductor: &summaries[at]}
	m.seen = report.Observations{Policy: m.conductor.Policy, Standby: m.conductor.Standby, Testbed: report.ManyMachines, Hardware: m.hardware()}
	tally, err := m.tally()
	if err != nil {
		return nil, err
	}
	m.checkCoverage()
	m.describeMachines()
	m.describeSpread()
	m.events(faults)
	m.seen.Network = m.network()
	if slow := len(m.seen.Network.SlowNodes); slow != s.Fleet.Slow.Count {
		m.seen.InvalidBecause = append(m.seen.InvalidBecause, fmt.Sprintf("%d nodes had a slow link, and the scenario asks for %d", slow, s.Fleet.Slow.Count))
	}
	verdict := m.judge(faults)
	verdict.AddTo(&m.seen)
	m.auditCharges()
	m.seen.Outages, m.seen.Time = verdict.Outages(m.conductor.Start), m.time(floor)
	m.seen.Functions = map[string]report.FunctionObservations{}
	for _, f := range s.Functions {
		m.seen.Functions[f.Name] = m.function(f.Name, verdict.Instances[f.Name])
	}
	cpuSeconds := map[string]float64{}
	for _, one := range summaries {
		for kind, s := range one.CPUSeconds {
			cpuSeconds[kind] = math.Round(100*(cpuSeconds[kind]+s)) / 100
		}
		m.seen.CPUPct += one.CPUPct / float64(s.Fleet.NodeCount())
		m.seen.Notes = append(m.seen.Notes, one.Notes...)
		if one.IdleBytes != nil {
			m.seen.IdleBytes = append(m.seen.IdleBytes, *one.IdleBytes)
		}
	}
	if extra := len(m.seen.Notes) - mostNotes; extra > 0 {
		m.seen.Notes = append(m.seen.Notes[:mostNotes], fmt.Sprintf("and %d more notes", extra))
	}
	result := report.Build(s, tally, m.seen)
	result.Host.CPUSeconds = cpuSeconds
	return result, nil
}

func (m *merger) time(floor time.Duration) *report.TimeObservations {
	t := &report.TimeObservations{Nodes: map[string]report.NodeWork{}, LeastCopyTime: floor}
	for _, one := range m.summaries {
		if one.Node != "" {
			t.Nodes[one.Node] = one.Work
		}
		t.CPU.Add(one.CPU)
		for i, use := range one.CPUSpans {
			if i == len(t.CPUSpans) {
				t.CPUSpans = append(t.CPUSpans, host.CPUUse{})
			}
			t.CPUSpans[i].Add(use)
		}
	}
	return t
}

func (m *merger) note(format string, args ...any) {
	m.seen.Notes = append(m.seen.Notes, fmt.Sprintf(format, args...))
}

func (m *merger) hardware() string {
	counts, machines := map[string]int{}, map[string]bool{}
	for i, one := range m.summaries {
		counts[one.Hardware]++
		machines[cmp.Or(one.Work.Machine, strconv.Itoa(i))] = true
	}
	each := "machines"
	if len(machines) < len(m.summaries) {
		each = fmt.Sprintf("parts of %d machines, each", len(machines))
	}
	var kinds []string
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		kinds = append(kinds, fmt.Sprintf("%d %s of %s", counts[kind], each, kind))
	}
	return strings.Join(kinds, "; ")
}

func (m *merger) tally() (*report.Tally, error) {
	tally, causes := report.NewTally(m.scenario), map[string]int64{}
	for _, one := range m.summaries {
		if !one.Start.Equal(m.conductor.Start) {
			return nil, fmt.Errorf("the summary of %q is of another run, which started at %v", one.Node, one.Start)
		}
		if one.Policy != m.conductor.Policy {
			return nil, fmt.Errorf("%q ran the policy %s, and the conductor %s; give every machine the same", one.Node, one.Policy, m.conductor.Policy)
		}
		if one.Standby != m.conductor.Standby || one.Seed != m.conductor.Seed {
			return nil, fmt.Errorf("%q had another --standby or --seed than the conductor; give every machine the same", one.Node)
		}
		if one.Load == nil || one.Load.Tally == nil {
			continue
		}
		if err := tally.Merge(one.Load.Tally); err != nil {
			return nil, fmt.Errorf("the summary of %q: %w", one.Node, err)
		}
		for cause, n := range one.Load.Errors {
			causes[cause] += n
		}
	}
	for _, cause := range slices.Sorted(maps.Keys(causes)) {
		m.note("%d attempts ended as %s", causes[cause], cause)
	}
	return tally, nil
}

// checkCoverage makes the run invalid unless every node was watched once, all
// of the traffic was offered once and on time, and all records go by one clock.
func (m *merger) checkCoverage() {
	watched, offered := map[string]int{}, make([]float64, len(m.scenario.Fleet.Sites))
	for _, one := range m.summaries {
		watched[one.Node]++
		for site := range offered {
			if one.Load != nil {
				offered[site] += one.Load.Share.Fraction(site)
			}
		}
	}
	var gaps []string
	for _, one := range m.summaries {
		if one.ClockError != "" {
			gaps = append(gaps, fmt.Sprintf("%s could not read the fleet's clock: %s", cmp.Or(one.Node, "a machine with no node"), one.ClockError))
		}
		if one.LateS > 0 { // its generator's lag is lost in the fleet's 99th percentile
			gaps = append(gaps, fmt.Sprintf("%s heard of the start %.1f s late", cmp.Or(one.Node, "a machine with no node"), one.LateS))
		}
	}
	for _, n := range m.scenario.Fleet.Nodes() {
		if watched[n.Name] != 1 {
			gaps = append(gaps, fmt.Sprintf("%s has %d summaries", n.Name, watched[n.Name]))
		}
	}
	for site, share := range offered {
		if math.Abs(share-1) > 1e-6 {
			gaps = append(gaps, fmt.Sprintf("%.0f%% of %s's traffic was offered", 100*share, scenario.SiteName(site)))
		}
	}
	m.seen.InvalidBecause = append(m.seen.InvalidBecause, gaps[:min(len(gaps), mostNotes)]...)
}

// describeMachines tells how long joining took, and how busy the machines with
// a part in the control plane were.
func (m *merger) describeMachines() {
	var launches, joins []time.Time
	busiest := map[string]*Summary{}
	for i, one := range m.summaries {
		if !one.Launched.IsZero() && !one.SawAll.IsZero() && one.Earlier == nil {
			launches, joins = append(launches, one.Launched), append(joins, one.SawAll)
		}
		for _, role := range append([]string{"node"}, one.Roles...) {
			if busiest[role] == nil || one.CPUPct > busiest[role].CPUPct {
				busiest[role] = &m.summaries[i]
			}
		}
	}
	if len(launches) > 0 {
		first := slices.MinFunc(launches, time.Time.Compare)
		m.note("%d nodes were started within %.1f s, and each served and knew of all others %.1f s after the first was",
			len(launches), slices.MaxFunc(launches, time.Time.Compare).Sub(first).Seconds(), slices.MaxFunc(joins, time.Time.Compare).Sub(first).Seconds())
	}
	for _, role := range slices.Sorted(maps.Keys(busiest)) {
		one := busiest[role]
		m.note("the busiest %s, %s, had its machine %.0f%% busy in the scored window; the node took %.1f CPU seconds, and etcd %.1f",
			role, one.Node, one.CPUPct, one.CPUSeconds["nodes"], one.CPUSeconds["etcd"])
	}
}

func (m *merger) describeSpread() {
	var nodes []bench.Arrivals
	for _, one := range m.summaries {
		if one.Node != "" {
			nodes = append(nodes, one.Arrivals)
		}
	}
	m.seen.Notes = append(m.seen.Notes, bench.DescribeSpread(m.conductor.Published, nodes)...)
}

func (m *merger) events(faults []OperatorFault) {
	for index, e := range m.scenario.Events {
		done := report.Event{AtS: e.At.Seconds(), ForS: e.For.Seconds(), Do: string(e.Do), Target: string(e.Target) + e.Function}
		last := done.AtS
		for _, one := range m.summaries {
			if at := slices.IndexFunc(one.Hits, func(h Hit) bool { return h.Event == index }); at >= 0 {
				done.Hit, last = append(done.Hit, one.Node), max(last, one.Hits[at].AtS)
			}
		}
		if slices.Sort(done.Hit); len(done.Hit) > 0 {
			done.Note = fmt.Sprintf("the last was hit at %.2f s", last)
		}
		m.seen.Events = append(m.seen.Events, done)
	}
	for _, one := range m.summaries {
		for _, at := range one.FencedAtS {
			m.seen.Events = append(m.seen.Events, report.Event{AtS: at, Do: report.Fence, Hit: []string{one.Node}})
		}
	}
	for _, f := range faults {
		m.seen.Events = append(m.seen.Events, report.Event{
			AtS: report.Seconds(f.From), ForS: report.Seconds(max(0, f.To-f.From)), Do: f.Do, Hit: f.Nodes, Note: "by the operator",
		})
	}
	for _, s := range m.conductor.History.ScaleOuts {
		m.seen.ScaleOuts = append(m.seen.ScaleOuts, scaleOutReport(s))
	}
}

func (m *merger) judge(faults []OperatorFault) check.Verdict {
	start := m.conductor.Start
	operator := check.History{Config: check.Config{LinkSlots: m.scenario.Fleet.LinkSlots, AnswerWithin: m.conductor.AnswerWithin}, Ended: m.conductor.History.Ended}
	for _, n := range m.scenario.Fleet.Nodes() {
		operator.Config.Nodes = append(operator.Config.Nodes, check.Node{Name: n.Name, Site: n.Site})
	}
	for _, f := range m.scenario.Functions {
		operator.Config.Functions = append(operator.Config.Functions, check.Function{Name: f.Name, Quota: f.Quota})
	}
	for _, f := range faults {
		fault := check.Fault{Kind: check.FaultKind(f.Do), Nodes: f.Nodes, Began: start.Add(f.From)}
		if f.To != 0 {
			fault.Ended = start.Add(f.To)
		}
		operator.Faults = append(operator.Faults, fault)
	}
	histories := []check.History{operator}
	for _, one := range m.summaries {
		histories = append(histories, one.History)
		for _, earlier := range one.Earlier {
			earlier.Ended = one.History.Ended // the run went on
			histories = append(histories, earlier)
		}
	}
	return check.Judge(histories...)
}

func (m *merger) network() (network report.Network) {
	siteOf := map[string]string{}
	for _, n := range m.scenario.Fleet.Nodes() {
		siteOf[n.Name] = n.Site
	}
	var copied float64
	for _, published := range m.conductor.Published {
		intoSite, size := map[string]float64{}, float64(max(1, published.WireBytes))
		for _, one := range m.summaries {
			var out float64
			for _, f := range one.Flows {
				if f.Snapshot != published.Snapshot {
					continue
				}
				copied += float64(f.Received) / size
				if out += float64(f.Sent) / size; siteOf[f.Peer] != siteOf[one.Node] {
					intoSite[siteOf[one.Node]] += float64(f.Received) / size
				}
			}
			network.MaxImagesOutOfNode = max(network.MaxImagesOutOfNode, out)
		}
		for _, images := range intoSite {
			network.MaxImagesIntoSite = max(network.MaxImagesIntoSite, images)
		}
	}
	var cost report.CopyCost
	for _, one := range m.summaries {
		if cost.Merge(one.CopyCost); one.Slow {
			network.SlowNodes = append(network.SlowNodes, one.Node)
		}
	}
	slices.Sort(network.SlowNodes)
	network.CopyCPUS = cost.PerImage(copied)
	return network
}

func (m *merger) function(name string, census check.Census) report.FunctionObservations {
	start := m.conductor.Start
	o := report.FunctionObservations{Instances: census.OverTime(start), Staffing: map[string]report.Staffing{}, WireBytes: bench.WireBytes(m.conductor.Published, name)}
	byNode := map[string]check.Census{}
	for _, p := range census {
		byNode[p.Node] = append(byNode[p.Node], p)
	}
	orders := map[string]float64{}
	for _, one := range m.summaries {
		for node, at := range one.Functions[name].Orders {
			orders[node] = min(at, cmp.Or(orders[node], at))
		}
	}
	var intakes []*bench.Intake
	for _, one := range m.summaries {
		f := one.Functions[name]
		intakes, o.CloneMS = append(intakes, &one.Intake), append(o.CloneMS, f.CloneMS...)
		o.Staffing[one.Node] = f.Staffing
		o.Executions += one.Executions[name]
		o.Forks.Local, o.Forks.Lazy, o.Forks.Full = o.Forks.Local+f.Forks.Local, o.Forks.Lazy+f.Forks.Lazy, o.Forks.Full+f.Forks.Full
		o.Forks.Cold += f.Forks.Cold
		o.Placements = append(o.Placements, f.Placements...)
		o.Orphans.Seen, o.Orphans.Rescued, o.Orphans.Killed = o.Orphans.Seen+f.Orphans.Seen, o.Orphans.Rescued+f.Orphans.Rescued, o.Orphans.Killed+f.Orphans.Killed
		if slices.Contains(one.Staged, name) {
			o.StagedImages++
		}
		if f.Holder != nil {
			holder := *f.Holder
			holder.OrderedS = orders[one.Node]
			holder.Instances = byNode[one.Node].Peak(start, start.Add(m.scenario.Duration()))
			o.Tree = append(o.Tree, holder)
		}
	}
	o.Published = bench.ObservePublishes(m.scenario.Releases(name), m.conductor.Published, intakes, start)
	slices.SortFunc(o.Tree, func(a, b report.Holder) int { return strings.Compare(a.Node, b.Node) })
	return o
}
