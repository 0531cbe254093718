package report

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/telemetry/score"
)

// Parts of reasons and notes by which a soak tells them apart.
const (
	HitNothing     = "hit nothing"
	GeneratorFell  = "the load generator fell"
	ExitedByItself = "exited by itself"
	NotSettled     = "the fleet had not settled"
)

// Observations are what a test bed saw of the fleet, beside the buyers' tally.
type Observations struct {
	Policy   string
	Standby  string
	Testbed  Testbed
	Hardware string // in words
	// InvalidBecause gives the test bed's own reasons. Build adds a lagging
	// generator, each fault in Events that hit nothing, and warmed publishes that failed.
	InvalidBecause []string

	Functions          map[string]FunctionObservations
	ScaleOuts          []ScaleOut
	AutomaticScaleOuts AutomaticScaleOuts
	Network            Network
	CPUPct             float64
	IdleBytes          []int64 // held at the window's start, by each node that had no instance
	Promises           Promises
	Violations         []string // examples, in words
	Events             []Event
	Notes              []string
	Outages            Outages
	Time               *TimeObservations // nil for a simulated run
}

// FunctionObservations are what a test bed saw of one function's instances.
type FunctionObservations struct {
	// Instances is their number over the whole run, starting ones included,
	// in rising time. Each sample holds until the next.
	Instances    []InstanceSample
	Executions   int64 // runs of the function in the scored window
	StagedImages int   // whole images held in the fleet at the window's start
	Forks        Forks
	Orphans      Orphans
	Placements   []Placement
	Tree         []Holder
	CloneMS      []float64                  // see CloneTimes
	Published    map[int]PublishObservation // by data version
	Staffing     map[string]Staffing        // by node
	WireBytes    int64                      // of its first image
}

// Build scores a run of s.
func Build(s *scenario.Scenario, t *Tally, o Observations) *Report {
	lag := t.Lag.Quantile(0.99)
	r := &Report{
		Scenario: s.Name, Policy: o.Policy, Standby: o.Standby, Seed: s.Seed, Testbed: o.Testbed, Hardware: o.Hardware,
		InvalidBecause:     invalidBecause(s, o, lag),
		Sites:              s.Fleet.Sites,
		DurationS:          s.Duration().Seconds(),
		ScoreS:             [2]float64{s.Score.From.Seconds(), s.Score.To.Seconds()},
		DeadlineMS:         score.Millis(s.Deadline),
		Functions:          map[string]*Function{},
		ScaleOuts:          append([]ScaleOut{}, o.ScaleOuts...),
		AutomaticScaleOuts: o.AutomaticScaleOuts,
		Network:            o.Network,
		Host:               Host{CPUPct: o.CPUPct, GeneratorLagP99MS: score.Millis(lag)},
		Promises:           o.Promises, Violations: o.Violations, Events: o.Events, Notes: o.Notes,
	}
	r.Valid = len(r.InvalidBecause) == 0
	if r.Network.SiteLinkMbit == 0 {
		r.Network.SiteLinkMbit = s.Fleet.SiteLinkMbit
	}
	var idle int64
	for _, bytes := range o.IdleBytes {
		idle += bytes
	}
	r.IdleMB, r.IdleNodes = math.Round(score.Ratio(float64(idle)/1e6, float64(len(o.IdleBytes)))), len(o.IdleBytes)
	published := map[int]map[int]PublishObservation{}
	for i, f := range s.Functions {
		published[i] = o.Functions[f.Name].Published
	}
	var all Counts
	tallies := make([]*FunctionTally, len(s.Functions))
	calls := make([]Counts, len(s.Functions)) // that buyers needed, by what became of the buyer
	for i := range s.Functions {
		tallies[i] = t.Functions[i].withStaleAsLate(published)
		buyers := score.Sum(tallies[i].Scored)
		all.Add(buyers)
		for _, call := range s.CallTree(i) {
			calls[call.Function].Add(buyers)
		}
	}
	for i, f := range s.Functions {
		r.Functions[f.Name] = buildFunction(s, f, tallies[i], calls[i], t.Slice, o.Functions[f.Name])
		r.Functions[f.Name].Stale = score.Sum(tallies[i].Scored)[Late] - score.Sum(t.Functions[i].Scored)[Late]
		r.Functions[f.Name].AtDeadNodes, r.Functions[f.Name].SentLate = t.Losses.excused(i, o.Outages)
		r.Functions[f.Name].Purchases = scorePurchases(s, f, t.Functions[i].Purchases, o.Outages)
	}
	r.LostPct = all.LostPct()
	if o.Time != nil {
		cpu, each := o.Time.CPU, func(seconds float64) float64 { return microsEach(seconds, all.Offered()) }
		r.Host.CPUMicrosPerRequest = RequestCost{Nodes: each(cpu.Nodes), Instances: each(cpu.Instances), Lab: each(cpu.Lab), Other: each(cpu.Other)}
		r.Host.WorkedPct, r.Host.Nodes = 100*(1-score.Ratio(cpu.Idle+cpu.Disk, cpu.All()-cpu.Withheld)), o.Time.Nodes
		r.TimeTable = writeTimeTable(s, r, o, t.Losses)
	}
	return r
}

func invalidBecause(s *scenario.Scenario, o Observations, lag time.Duration) []string {
	reasons := append([]string{}, o.InvalidBecause...)
	if lag > MaxLag {
		reasons = append(reasons, fmt.Sprintf("%s %.0f ms behind at p99, and may fall %v", GeneratorFell, score.Millis(lag), MaxLag))
	}
	for _, e := range o.Events {
		if scenario.Action(e.Do).IsFault() && len(e.Hit) == 0 {
			reasons = append(reasons, fmt.Sprintf("%s of %s at %.4g s %s", e.Do, e.Target, e.AtS, HitNothing))
		}
	}
	faults := slices.ContainsFunc(o.Events, func(e Event) bool { return scenario.Action(e.Do).IsFault() })
	for _, f := range s.Functions {
		for _, release := range s.Releases(f.Name) {
			if _, published := o.Functions[f.Name].Published[release.Version]; release.Warmed && !published && !faults {
				reasons = append(reasons, fmt.Sprintf("the warmed publish of %s at %v failed, with no fault to explain it", f.Name, release.At))
			}
		}
	}
	return reasons
}

func buildFunction(s *scenario.Scenario, spec scenario.Function, tally *FunctionTally, calls Counts, slice time.Duration,
	o FunctionObservations) *Function {
	total := score.Sum(tally.Scored)
	instanceSeconds, peak := score.InstancesIn(o.Instances, s.Score.From, s.Score.To)
	steps := int64(max(spec.Traffic.Purchase.Steps, 1))
	f := &Function{
		Offered: total.Offered(), Good: total[Good], Late: total[Late], Refused: total[Refused],
		Failed: total[Failed], Wrong: total[Wrong], Unanswered: total[Unanswered],
		LostPct:              total.LostPct(),
		P50MS:                score.Millis(tally.Latency.Quantile(0.5)),
		P99MS:                score.Millis(tally.Latency.Quantile(0.99)),
		P999MS:               score.Millis(tally.Latency.Quantile(0.999)),
		CapacityS:            score.Capacity(tally.Scored),
		RecoveredS:           score.Recovered(tally.Scored),
		CostRatio:            score.Ratio(instanceSeconds, float64(steps*total[Good]+calls[Good])*spec.Service.Seconds()),
		PeakInstances:        peak,
		ExecutionsPerRequest: score.Ratio(float64(o.Executions), float64(steps*total.Offered()+calls.Offered())),
		Called:               calls.Offered(),
		StagedImages:         o.StagedImages, Forks: o.Forks, Orphans: o.Orphans, Prediction: judgePredictions(o.Placements),
		TreeDepth:  newForest(o.Tree).depth,
		WrongInRun: score.Sum(tally.Steps)[Wrong],
		Quota:      spec.Quota,
		Timeline:   score.NewTimeline(tally.Steps, tally.LatencyOverTime, slice, s.Duration(), o.Instances),
		Tree:       o.Tree,
		CloneMS:    median(o.CloneMS),
		Publishes:  tally.publishes(o.Published),
	}
	for second := range slices.Chunk(tally.Scored, score.StepsPerSecond) {
		f.WorstSecondLostPct = max(f.WorstSecondLostPct, score.Sum(second).LostPct())
	}
	for _, site := range tally.Sites {
		f.SiteLostPct = append(f.SiteLostPct, site.LostPct())
		f.WorstSiteLostPct = max(f.WorstSiteLostPct, site.LostPct())
	}
	for second := range slices.Chunk(tally.Steps, score.StepsPerSecond) {
		from := time.Duration(len(f.Seconds)) * time.Second
		_, instances := score.InstancesIn(o.Instances, from, from+time.Second)
		counts := score.Sum(second)
		f.Seconds = append(f.Seconds, Second{Offered: counts.Offered(), Good: counts[Good], Instances: instances})
	}
	return f
}

func microsEach(seconds float64, requests int64) float64 {
	return math.Round(1e7*score.Ratio(max(seconds, 0), float64(requests))) / 10
}

// Seconds rounds down to a tenth of a millisecond, for files that people read.
func Seconds(d time.Duration) float64 { return float64(d.Microseconds()/100) / 1e4 }
