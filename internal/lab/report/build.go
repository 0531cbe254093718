package report

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
)

// MaxLag is how far the load generator may fall behind, at the 99th
// percentile, before the run is invalid.
const MaxLag = 25 * time.Millisecond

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
}

// An InstanceSample is the number of instances from a moment on.
type InstanceSample struct {
	At    time.Duration
	Count int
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
		DeadlineMS:         millis(s.Deadline),
		Functions:          map[string]*Function{},
		ScaleOuts:          append([]ScaleOut{}, o.ScaleOuts...),
		AutomaticScaleOuts: o.AutomaticScaleOuts,
		Network:            o.Network,
		Host:               Host{CPUPct: o.CPUPct, GeneratorLagP99MS: millis(lag)},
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
	r.IdleMB, r.IdleNodes = math.Round(ratio(float64(idle)/1e6, float64(len(o.IdleBytes)))), len(o.IdleBytes)
	published := map[int]map[int]PublishObservation{}
	for i, f := range s.Functions {
		published[i] = o.Functions[f.Name].Published
	}
	var all Counts
	tallies := make([]*FunctionTally, len(s.Functions))
	calls := make([]Counts, len(s.Functions)) // that buyers needed, by what became of the buyer
	for i := range s.Functions {
		tallies[i] = t.Functions[i].withStaleAsLate(published)
		buyers := sum(tallies[i].Scored)
		all.add(buyers)
		for _, call := range s.CallTree(i) {
			calls[call.Function].add(buyers)
		}
	}
	for i, f := range s.Functions {
		r.Functions[f.Name] = buildFunction(s, f, tallies[i], calls[i], t.Slice, o.Functions[f.Name])
		r.Functions[f.Name].Stale = sum(tallies[i].Scored)[Late] - sum(t.Functions[i].Scored)[Late]
	}
	r.LostPct = all.LostPct()
	return r
}

func invalidBecause(s *scenario.Scenario, o Observations, lag time.Duration) []string {
	reasons := append([]string{}, o.InvalidBecause...)
	if lag > MaxLag {
		reasons = append(reasons, fmt.Sprintf("%s %.0f ms behind at p99, and may fall %v", GeneratorFell, millis(lag), MaxLag))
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
	total := sum(tally.Scored)
	instanceSeconds, peak := instancesIn(o.Instances, s.Score)
	f := &Function{
		Offered: total.Offered(), Good: total[Good], Late: total[Late], Refused: total[Refused],
		Failed: total[Failed], Wrong: total[Wrong], Unanswered: total[Unanswered],
		LostPct:              total.LostPct(),
		P50MS:                millis(tally.Latency.Quantile(0.5)),
		P99MS:                millis(tally.Latency.Quantile(0.99)),
		P999MS:               millis(tally.Latency.Quantile(0.999)),
		CapacityS:            capacity(tally.Scored),
		RecoveredS:           recovered(tally.Scored),
		CostRatio:            ratio(instanceSeconds, float64(total[Good]+calls[Good])*spec.Service.Seconds()),
		PeakInstances:        peak,
		ExecutionsPerRequest: ratio(float64(o.Executions), float64(total.Offered()+calls.Offered())),
		Called:               calls.Offered(),
		StagedImages:         o.StagedImages, Forks: o.Forks, Orphans: o.Orphans, Prediction: judgePredictions(o.Placements),
		TreeDepth:  newForest(o.Tree).depth,
		WrongInRun: sum(tally.Steps)[Wrong],
		Quota:      spec.Quota,
		Timeline:   buildTimeline(tally, slice, s.Duration(), o.Instances),
		Tree:       o.Tree,
		CloneMS:    median(o.CloneMS),
		Publishes:  tally.publishes(o.Published),
	}
	for second := range slices.Chunk(tally.Scored, stepsPerSecond) {
		f.WorstSecondLostPct = max(f.WorstSecondLostPct, sum(second).LostPct())
	}
	for _, site := range tally.Sites {
		f.SiteLostPct = append(f.SiteLostPct, site.LostPct())
		f.WorstSiteLostPct = max(f.WorstSiteLostPct, site.LostPct())
	}
	for second := range slices.Chunk(tally.Steps, stepsPerSecond) {
		from := time.Duration(len(f.Seconds)) * time.Second
		_, instances := instancesIn(o.Instances, scenario.Window{From: from, To: from + time.Second})
		counts := sum(second)
		f.Seconds = append(f.Seconds, Second{Offered: counts.Offered(), Good: counts[Good], Instances: instances})
	}
	return f
}

// fellShort reports whether a step was under 99% good.
func fellShort(step Counts) bool { return 100*step[Good] < 99*step.Offered() }

// recovered finds the end of the last step that fell short.
func recovered(steps []Counts) float64 {
	for i, step := range slices.Backward(steps) {
		if fellShort(step) {
			return float64(i+1) / float64(stepsPerSecond)
		}
	}
	return 0
}

// capacity finds the first of ten steps in a row that are each 99% good. A step
// with no buyer passes, since thin traffic has many, but ten such show nothing.
func capacity(steps []Counts) *float64 {
	const inARow = 10
	run := 0
	for i, step := range steps {
		if fellShort(step) {
			run = 0
		} else if run++; run >= inARow && sum(steps[i+1-inARow : i+1])[Good] > 0 {
			seconds := float64(i+1-inARow) / float64(stepsPerSecond)
			return &seconds
		}
	}
	return nil
}

// instancesIn returns the instance-seconds and the most instances in a window.
func instancesIn(samples []InstanceSample, w scenario.Window) (seconds float64, peak int) {
	for i, sample := range samples {
		if sample.At >= w.To {
			break
		}
		from, to := max(sample.At, w.From), w.To
		if i+1 < len(samples) {
			to = min(to, samples[i+1].At)
		}
		if from < to {
			seconds += float64(sample.Count) * (to - from).Seconds()
			peak = max(peak, sample.Count)
		}
	}
	return seconds, peak
}

// maxPoints is about as many steps as a chart can show.
const maxPoints = 600

func buildTimeline(tally *FunctionTally, slice, end time.Duration, samples []InstanceSample) Timeline {
	stepsPerPoint := (len(tally.Steps) + maxPoints - 1) / maxPoints
	width := Step * time.Duration(stepsPerPoint)
	line := Timeline{StepS: width.Seconds(), LatencyStepS: slice.Seconds()}
	for steps := range slices.Chunk(tally.Steps, stepsPerPoint) {
		from := time.Duration(len(line.Offered)) * width
		w := scenario.Window{From: from, To: min(from+width, end)}
		counts, seconds := sum(steps), (w.To - w.From).Seconds()
		_, instances := instancesIn(samples, w)
		line.Offered = append(line.Offered, math.Round(float64(counts.Offered())/seconds))
		line.Good = append(line.Good, math.Round(float64(counts[Good])/seconds))
		line.Instances = append(line.Instances, float64(instances))
	}
	for _, h := range tally.LatencyOverTime {
		line.P50MS = append(line.P50MS, millis(h.Quantile(0.5)))
		line.P99MS = append(line.P99MS, millis(h.Quantile(0.99)))
	}
	return line
}

// Seconds rounds down to a tenth of a millisecond, for files that people read.
func Seconds(d time.Duration) float64 { return float64(d.Microseconds()/100) / 1e4 }

func millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
