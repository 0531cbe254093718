package report

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/lab/host"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/telemetry/plot"
	"github.com/forktree/forktree/internal/telemetry/score"
)

// These keep time.md to a page or two.
const mostRows, mostFunctions = 10, 5

// TimeObservations are what a run of real processes measured of its scored window, for time.md.
type TimeObservations struct {
	CPU      host.CPUUse
	CPUSpans []host.CPUUse // one for each CPUSpan
	Nodes    map[string]NodeWork
	// LeastCopyTime is what the machines need to receive an image. With 0 it follows from the scenario's links.
	LeastCopyTime time.Duration
}

// CPUSpan is how often the use of the cores is read in the scored window.
func CPUSpan(s *scenario.Scenario) time.Duration {
	const mostSpans = 60
	return max(500*time.Millisecond, (s.Score.To-s.Score.From)/mostSpans)
}

// A timeTable is the state that the sections of time.md share.
type timeTable struct {
	strings.Builder
	s       *scenario.Scenario
	r       *Report
	o       Observations
	shown   []scenario.Function // the busiest
	typical NodeWork
	offered int64
}

func writeTimeTable(s *scenario.Scenario, r *Report, o Observations, losses Losses) string {
	t := &timeTable{s: s, r: r, o: o, typical: typicalWork(o.Time.Nodes, o.Outages)}
	requests := map[string]int64{}
	for name, f := range r.Functions {
		requests[name], t.offered = f.Offered+f.Called, t.offered+f.Offered
	}
	var phases []phase
	for _, name := range largestFirst(requests)[:min(len(requests), mostFunctions)] {
		t.shown = append(t.shown, s.Functions[s.FunctionIndex(name)])
		phases = append(phases, phasesOf(s, name, r.Functions[name], o.Functions[name])...)
	}
	fmt.Fprintf(t, "# Where the time goes: %s\n", s.Name)
	t.say("Policy %s, standby %s, seed %d; %d nodes in %d sites; %s. Figures cover the scored window, from %g to %g s, and times count from its start.",
		r.Policy, r.Standby, r.Seed, s.Fleet.NodeCount(), len(s.Fleet.Sites), r.Hardware, r.ScoreS[0], r.ScoreS[1])
	if err := r.Err(); err != nil {
		t.say("**Beware: %v.**", err)
	}
	t.writeResult()
	t.writePhases(phases)
	slowest := phase{}
	for _, p := range phases {
		if slowest.doneS == nil || cmp.Or(cmp.Compare(p.by(0.9), slowest.by(0.9)), cmp.Compare(p.by(1), slowest.by(1))) > 0 {
			slowest = p
		}
	}
	t.writeCores(slowest.by(0.9))
	t.writeLosses(losses)
	if slowest.by(1) > 0 {
		t.say("## Why the last were last")
		t.say("The slowest phase was \"%s\". This is its last tenth.", slowest.name)
		t.writeStragglers(slowest.tail(), slowest.doneS, "Done", func(node string) string { return t.moment(slowest.doneS[node]) })
	}
	t.writeLastCopies()
	return t.String()
}

func (t *timeTable) say(format string, args ...any) { fmt.Fprintf(t, "\n"+format+"\n", args...) }
func (t *timeTable) row(cells ...string)            { fmt.Fprintf(t, "| %s |\n", strings.Join(cells, " | ")) }
func (t *timeTable) windowS() float64               { return (t.s.Score.To - t.s.Score.From).Seconds() }

func (t *timeTable) table(headings ...string) {
	t.WriteString("\n")
	t.row(headings...)
	t.WriteString(strings.Repeat("|---", len(headings)) + "|\n")
}

func (t *timeTable) moment(seconds float64) string {
	switch seconds {
	case 0:
		return "at once"
	case unfinished:
		return fmt.Sprintf("over %g s", t.windowS())
	}
	return fmt.Sprintf("%.2f s", seconds)
}

func millis(ms float64) string { return plot.Rounded(ms) + " ms" }

func (t *timeTable) writeResult() {
	s, least := t.s, countLimit(t.s, t.r, t.o)
	t.say("## The result and the limit")
	t.table("", "Measured", "The limit")
	t.row("Lost, of "+plot.Grouped(t.offered)+" requests", plot.Percent(t.r.LostPct), plot.Percent(least.lostPct()))
	var needs []string
	for _, spec := range t.shown {
		f, index := t.r.Functions[spec.Name], s.FunctionIndex(spec.Name)
		if spec.HasBuyers() {
			t.row(spec.Name+": the typical request; the slowest 1%", millis(f.P50MS)+"; "+millis(f.P99MS), millis(score.Millis(s.OpenTime(index))))
		}
		var busy float64
		for at := s.Score.From; at < s.Score.To; at += Step {
			busy = max(busy, busyInstances(s, index, at))
		}
		t.row(spec.Name+": the most instances", plot.Grouped(int64(f.PeakInstances)), plot.Grouped(int64(math.Ceil(busy))))
		need := fmt.Sprintf("%s may have %d instances at a concurrency of %d", spec.Name, mostInstances(s, spec, s.Fleet.NodeCount()), spec.Lanes())
		if copyTime := leastCopyTime(s, t.o, t.r, spec.Name); copyTime > 0 {
			need += fmt.Sprintf(", on its %d holders alone for the %.2f s that a bare copy of %d MB takes", f.StagedImages, copyTime.Seconds(), t.o.Functions[spec.Name].WireBytes/1e6)
		}
		needs = append(needs, need)
	}
	t.say("The limit supposes that no request waits or travels, and that an instance starts in no time. %s requests are then more than the instances can serve: %s. "+
		"%s more reach dead or frozen nodes in the %v before a client leaves them. The limit leaves out the cores, of which the run left %s idle.",
		plot.Grouped(int64(least.beyondRoom)), strings.Join(needs, "; "), plot.Grouped(int64(least.atOutages)), scenario.MaxSilence, percent(t.o.Time.CPU.Idle, t.o.Time.CPU.All()))
}

func (t *timeTable) writePhases(phases []phase) {
	t.say("## Phases")
	t.say("Buyers come at nine tenths of their highest rate from %.1f s.", (peakMoments(t.s)[0] - t.s.Score.From).Seconds())
	t.table("Phase", "Half of the nodes", "90%", "The last", "Of")
	for _, p := range phases {
		t.row(p.name, t.moment(p.by(0.5)), t.moment(p.by(0.9)), t.moment(p.by(1)), fmt.Sprint(len(p.doneS), " nodes"))
	}
	for _, f := range t.shown {
		if ms := t.o.Functions[f.Name].CloneMS; len(ms) > 0 {
			t.row(f.Name+": one clone, from order to first answer", millis(quantile(ms, 0.5)), millis(quantile(ms, 0.9)), millis(quantile(ms, 1)), fmt.Sprint(len(ms), " clones"))
		}
	}
}

func (t *timeTable) writeCores(mostDoneS float64) {
	span, all := CPUSpan(t.s).Seconds(), t.o.Time.CPU
	spans := int(min(max(1, math.Ceil(mostDoneS/span)), float64(len(t.o.Time.CPUSpans))))
	var early host.CPUUse
	for _, use := range t.o.Time.CPUSpans[:spans] {
		early.Add(use)
	}
	t.say("## Processor time")
	t.table(fmt.Sprintf("All %.0f cores", all.All()/t.windowS()), fmt.Sprintf("Up to the 90%%: %.1f s", float64(spans)*span), "The whole window", "For each request")
	share := func(name string, part, whole float64) {
		t.row(name, percent(max(part, 0), early.All()), percent(max(whole, 0), all.All()), fmt.Sprintf("%.0f µs", microsEach(whole, t.offered)))
	}
	share("Instances", early.Instances, all.Instances)
	share("Nodes, with etcd", early.Nodes, all.Nodes)
	share("The lab's generator and checker", early.Lab, all.Lab)
	share("The kernel, sending, and other programs", early.Other, all.Other)
	share("Waiting for the disk", early.Disk, all.Disk)
	share("Withheld by the host", early.Withheld, all.Withheld)
	share("Idle: waiting for buyers, for other nodes, or in a handler's own wait", early.Idle, all.Idle)
	t.say("The kernel's work within a process's own calls counts with that process.")
	if all.Other < 0 {
		t.say("The kernel's counts for processes and for idle cores overlap by %s, so the shares add up to more than the whole.", percent(-all.Other, all.All()))
	}
	var entered, forwarded float64
	for _, w := range t.o.Time.Nodes {
		entered, forwarded = entered+w.Entered, forwarded+w.Forwarded
	}
	t.say("Nodes forwarded %s of the requests that entered at them.", percent(forwarded, entered))
}

func (t *timeTable) writeLosses(losses Losses) {
	byCause, byNode, byMachine := map[string]int64{}, map[string]int64{}, map[string]int64{}
	var lost int64
	for _, loss := range losses {
		cause := loss.Cause
		if t.o.Outages.explain(loss) {
			cause = "at a dead or frozen node"
		} else if loss.SentLate {
			cause = "sent late by the generator"
		}
		lost += loss.Requests
		byCause[cause] += loss.Requests
		byNode[loss.Node] += loss.Requests
		byMachine[t.o.Time.Nodes[loss.Node].Machine] += loss.Requests
	}
	for _, f := range t.r.Functions {
		if f.Stale > 0 {
			byCause["answered from replaced data"] += f.Stale
			lost += f.Stale
		}
	}
	t.say("## The lost requests")
	if lost == 0 {
		t.say("There were none.")
		return
	}
	t.table("Why", "Requests", "Of the lost")
	for _, cause := range largestFirst(byCause)[:min(len(byCause), mostRows)] {
		t.row(cause, plot.Grouped(byCause[cause]), percent(byCause[cause], lost))
	}
	if len(byMachine) > mostRows {
		t.say("They entered at %d machines. %d of those had 90%% of them, and %d had half.", len(byMachine), len(holding(byMachine, 0.9)), len(holding(byMachine, 0.5)))
	}
	if len(byNode) > 0 {
		most := holding(byNode, 0.9)
		t.say("They entered at %d nodes. %d of those had 90%% of them.", len(byNode), len(most))
		t.writeStragglers(most, nil, "Of the lost", func(node string) string { return percent(byNode[node], lost) })
	}
}

// holding returns the fewest names that have a share of the counts between them, the largest first.
func holding(counts map[string]int64, share float64) []string {
	var wanted float64
	for _, count := range counts {
		wanted += share * float64(count)
	}
	names := largestFirst(counts)
	for i, name := range names {
		if wanted -= float64(counts[name]); wanted <= 0 {
			return names[:i+1]
		}
	}
	return names
}
