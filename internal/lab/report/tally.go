package report

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/telemetry/purchase"
	"github.com/forktree/forktree/internal/telemetry/score"
)

// A report is made of package score's counts.
type (
	Outcome        = score.Outcome
	Counts         = score.Counts
	Histogram      = score.Histogram
	Timeline       = score.Timeline
	InstanceSample = score.InstanceSample
)

// These are package score's too.
const (
	Good, Late, Refused       = score.Good, score.Late, score.Refused
	Failed, Wrong, Unanswered = score.Failed, score.Wrong, score.Unanswered
	Step, MaxLag              = score.Step, score.MaxLag
)

// A Tally counts what became of buyers, by the time they were due. The tallies
// of several load generators merge into one. It is not safe for concurrent
// use, and it survives a round trip through JSON.
type Tally struct {
	Scenario  string          `json:"scenario"`
	Seed      uint64          `json:"seed"`
	Deadline  time.Duration   `json:"deadline_ns"`
	Score     scenario.Window `json:"score_ns"`
	Slice     time.Duration   `json:"slice_ns"` // the span of each of LatencyOverTime
	Functions []FunctionTally `json:"functions"`
	// Lag is how late the generators sent their requests, over the whole run.
	Lag Histogram `json:"lag"`
	// Losses are those of the scored window.
	Losses Losses `json:"losses,omitempty"`
}

// A FunctionTally is one function's part of a Tally. Latencies are those of
// correct answers, late ones included: a quick refusal must not flatter them.
type FunctionTally struct {
	Steps           []Counts    `json:"steps"`  // from the start of the run
	Scored          []Counts    `json:"scored"` // from the start of the scored window
	Sites           []Counts    `json:"sites"`  // scored, by entry site
	Latency         Histogram   `json:"latency"`
	LatencyOverTime []Histogram `json:"latency_over_time"`

	Versions *VersionTally `json:"versions,omitempty"` // nil if no event publishes the function, or one that it calls

	Purchases *purchase.Tally `json:"purchases,omitempty"` // nil if its buyers make none
}

// NewTally returns an empty tally for a run of s.
func NewTally(s *scenario.Scenario) *Tally {
	steps := score.Spans(s.Duration(), Step)
	t := &Tally{
		Scenario: s.Name, Seed: s.Seed, Deadline: s.Deadline, Score: s.Score,
		Slice: score.SliceOf(s.Duration()),
		Lag:   Histogram{Bits: score.FineBits}, Losses: Losses{},
	}
	for i, f := range s.Functions {
		t.Functions = append(t.Functions, FunctionTally{
			Steps:           make([]Counts, steps),
			Scored:          make([]Counts, score.Spans(s.Score.To-s.Score.From, Step)),
			Sites:           make([]Counts, len(s.Fleet.Sites)),
			Latency:         Histogram{Bits: score.FineBits},
			LatencyOverTime: slices.Repeat([]Histogram{{Bits: score.CoarseBits}}, score.Spans(s.Duration(), t.Slice)),
			Purchases:       newPurchases(f),
		})
		versions := &VersionTally{Answers: map[int]map[int]int64{}, Overdue: map[overdue]int64{}}
		for _, release := range s.Releases(f.Name) {
			versions.EventsAt = append(versions.EventsAt, release.At)
		}
		for _, e := range s.Events {
			if e.Do == scenario.Publish && s.Runs(i, s.FunctionIndex(e.Function)) > 0 {
				t.Functions[i].Versions = versions
			}
		}
	}
	return t
}

// Add counts one buyer, once. site is where the scenario had the buyer enter,
// and latency runs from due to the last answer. A correct answer may be passed
// as Good whenever it came: Add counts it as Late if it missed the deadline.
func (t *Tally) Add(function, site int, due, latency time.Duration, outcome Outcome) {
	if outcome == Good && latency > t.Deadline {
		outcome = Late
	}
	f := &t.Functions[function]
	step := f.stepOf(due)
	f.Steps[step][outcome]++
	if outcome <= Late {
		f.LatencyOverTime[uint32(step)/uint32(t.Slice/Step)].Add(latency)
	}
	if t.Score.Contains(due) {
		f.Scored[(due-t.Score.From)/Step][outcome]++
		f.Sites[site][outcome]++
		if outcome <= Late {
			f.Latency.Add(latency)
		}
	}
}

func (f *FunctionTally) stepOf(due time.Duration) int { return min(int(due/Step), len(f.Steps)-1) }

// Merge adds other's counts to t. It refuses, changing nothing, a tally from a
// different run or a damaged one.
func (t *Tally) Merge(other *Tally) error {
	if t.Scenario != other.Scenario || t.Seed != other.Seed {
		return fmt.Errorf("the tally is of %s with seed %d, not of %s with seed %d", other.Scenario, other.Seed, t.Scenario, t.Seed)
	}
	if t.Deadline != other.Deadline || t.Score != other.Score || t.Slice != other.Slice ||
		!other.Lag.Valid(score.FineBits) || !slices.EqualFunc(t.Functions, other.Functions, sameShape) {
		return errors.New("the tally is damaged, or comes from another version of the scenario")
	}
	t.Lag.Merge(other.Lag)
	for _, loss := range other.Losses {
		t.Losses.add(loss)
	}
	for i, from := range other.Functions {
		into := &t.Functions[i]
		addEach(into.Steps, from.Steps)
		addEach(into.Scored, from.Scored)
		addEach(into.Sites, from.Sites)
		into.Latency.Merge(from.Latency)
		into.Purchases.Merge(from.Purchases)
		if into.Versions != nil {
			into.Versions.merge(from.Versions)
		}
		for slice, h := range from.LatencyOverTime {
			into.LatencyOverTime[slice].Merge(h)
		}
	}
	return nil
}

func sameShape(a, b FunctionTally) bool {
	return len(a.Steps) == len(b.Steps) && len(a.Scored) == len(b.Scored) && len(a.Sites) == len(b.Sites) &&
		b.Latency.Valid(score.FineBits) && (b.Purchases == nil || b.Purchases.Waits.Valid(score.CoarseBits)) && versionsFit(a, b) &&
		slices.EqualFunc(a.LatencyOverTime, b.LatencyOverTime, func(_, h Histogram) bool { return h.Valid(score.CoarseBits) })
}

func addEach(into, from []Counts) {
	for i := range from {
		into[i].Add(from[i])
	}
}
