package rehearsal

import (
	"errors"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/telemetry/purchase"
	"github.com/forktree/forktree/internal/telemetry/score"
)

// maxErrorKinds keeps a tally small whatever statuses a function answers with.
const maxErrorKinds = 40

// A Tally counts what became of requests, by the time they were due. Those of several generators merge into one.
type Tally struct {
	Steps           []score.Counts    `json:"steps"`
	Latency         score.Histogram   `json:"latency"` // of right answers, late ones included
	LatencyOverTime []score.Histogram `json:"latency_over_time"`
	Lag             score.Histogram   `json:"lag"`    // how late requests were sent
	Errors          map[string]int64  `json:"errors"` // why requests got no right answer
	Unsent          int64             `json:"unsent"` // for want of something in the generator itself
	Done            bool              `json:"done"`
	Lapsed          bool              `json:"lapsed"` // the generator stopped early, though nobody told it to

	// With Purchases, Steps and Errors count buyers, and the latencies are those of their slowest steps.
	Purchases *purchase.Tally `json:"purchases,omitempty"`
}

// NewTally returns an empty tally for a plan.
func NewTally(p Plan) *Tally {
	var purchases *purchase.Tally
	if p.Purchase.Steps > 0 {
		purchases = purchase.NewTally(p.buyers(), mostTurns)
	}
	return &Tally{
		Purchases:       purchases,
		Steps:           make([]score.Counts, score.Spans(p.For, score.Step)),
		Latency:         score.Histogram{Bits: score.FineBits},
		LatencyOverTime: slices.Repeat([]score.Histogram{{Bits: score.CoarseBits}}, score.Spans(p.For, score.SliceOf(p.For))),
		Lag:             score.Histogram{Bits: score.FineBits},
		Errors:          map[string]int64{},
	}
}

// A result is how one request ended.
type result struct {
	outcome score.Outcome // Good for any right answer, however late
	why     string
	unsent  bool
	reply   purchase.Reply // only for a buyer who queues
}

func (t *Tally) add(p Plan, due, lag, latency time.Duration, r result) {
	t.countSending(lag, r)
	t.countEnd(p, due, latency, r)
}

func (t *Tally) countSending(lag time.Duration, r result) {
	t.Lag.Add(lag)
	if r.unsent {
		t.Unsent++
	}
}

func (t *Tally) countEnd(p Plan, due, latency time.Duration, r result) {
	if r.outcome == score.Good {
		t.Latency.Add(latency)
		t.LatencyOverTime[due/score.SliceOf(p.For)].Add(latency)
		if latency > p.Deadline {
			r.outcome = score.Late
		}
	} else {
		t.countErrors(r.why, 1)
	}
	t.Steps[due/score.Step][r.outcome]++
}

func (t *Tally) countErrors(kind string, n int64) {
	if len(t.Errors) >= maxErrorKinds && t.Errors[kind] == 0 {
		kind = "other"
	}
	t.Errors[kind] += n
}

// Merge adds other's counts to t. It refuses the tally of another plan.
func (t *Tally) Merge(other *Tally) error {
	if len(t.Steps) != len(other.Steps) || len(t.LatencyOverTime) != len(other.LatencyOverTime) || (t.Purchases == nil) != (other.Purchases == nil) {
		return errors.New("the tally is of another rehearsal")
	}
	t.merge(other)
	return nil
}

func (t *Tally) merge(other *Tally) {
	for i, step := range other.Steps {
		t.Steps[i].Add(step)
	}
	for i, slice := range other.LatencyOverTime {
		t.LatencyOverTime[i].Merge(slice)
	}
	for kind, n := range other.Errors {
		t.countErrors(kind, n)
	}
	t.Latency.Merge(other.Latency)
	t.Lag.Merge(other.Lag)
	t.Unsent += other.Unsent
	t.Purchases.Merge(other.Purchases)
}
