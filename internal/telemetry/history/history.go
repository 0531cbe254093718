// Package history keeps how each function's requests have ended in the last quarter
// of an hour, so that the dashboard can show what happened before it was opened.
package history

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// Period is the time that one Step covers.
	Period = 5 * time.Second
	// Length is how many periods are kept.
	Length = 180
	// Buckets is the size of a histogram of latencies. Bucket i ends at 2^i ms, and the last has no end.
	Buckets = 16
)

// Counts say how requests ended. Totals may wrap around, since only their differences are used.
type Counts struct {
	Answered  uint32          `json:"answered"`
	Late      uint32          `json:"late"`   // of Answered, after the deadline and not among Errors
	Errors    uint32          `json:"errors"` // of Answered, with a status of 5xx or 429
	Refused   uint32          `json:"refused"`
	Failed    uint32          `json:"failed"`
	Latencies [Buckets]uint32 `json:"latencies"` // of Answered
}

func (c Counts) combine(other Counts, op func(a, b uint32) uint32) Counts {
	c.Answered, c.Late, c.Errors = op(c.Answered, other.Answered), op(c.Late, other.Late), op(c.Errors, other.Errors)
	c.Refused, c.Failed = op(c.Refused, other.Refused), op(c.Failed, other.Failed)
	for i := range c.Latencies {
		c.Latencies[i] = op(c.Latencies[i], other.Latencies[i])
	}
	return c
}

// A Step counts the requests that ended in one period.
type Step struct {
	End int64 `json:"end"` // in Unix seconds; a multiple of Period
	Counts
}

// LastEnd returns the End of the last period that is over.
func LastEnd(now time.Time) int64 { return now.Truncate(Period).Unix() }

// outside returns a test for steps that are not of the last few periods.
func outside(periods int, now time.Time) func(Step) bool {
	after, last := LastEnd(now.Add(-time.Duration(periods)*Period)), LastEnd(now)
	return func(s Step) bool { return s.End <= after || s.End > last }
}

// A Log is one node's history. It has steps only for periods with requests, so it takes
// at most 18 KiB for a function, and nothing for one that has had none. The zero value is ready for use.
type Log struct {
	mu      sync.Mutex
	totals  map[string]Counts
	steps   map[string][]Step // oldest first
	deleted map[string]time.Time
}

// Record takes a function's totals since the node started. What is new counts towards the last period that is over.
func (l *Log) Record(now time.Time, function string, totals Counts) {
	l.mu.Lock()
	defer l.mu.Unlock()
	before := l.totals[function]
	if totals == before {
		return
	}
	l.prepare()
	steps := slices.DeleteFunc(l.steps[function], outside(Length, now))
	step := Step{LastEnd(now), totals.combine(before, func(a, b uint32) uint32 { return a - b })}
	if last := len(steps) - 1; last >= 0 && steps[last].End == step.End {
		step, steps = step.plus(steps[last]), steps[:last]
	}
	if len(steps) == cap(steps) { // append would pass the bound
		steps = append(make([]Step, 0, min(2*len(steps)+1, Length)), steps...)
	}
	l.totals[function], l.steps[function] = totals, append(steps, step)
}

func (l *Log) prepare() {
	if l.totals == nil {
		l.totals, l.steps, l.deleted = map[string]Counts{}, map[string][]Step{}, map[string]time.Time{}
	}
}

// Forget drops a function's steps. What its totals have so far goes into no later step.
func (l *Log) Forget(function string, totals Counts) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.prepare()
	l.totals[function] = totals
	delete(l.steps, function)
}

// NoteDeleted says when, by the node's own clock, it heard that a function was deleted.
func (l *Log) NoteDeleted(function string, at time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.prepare()
	l.deleted[function] = at
}

// Deleted returns the last such time, or the zero time. What began before it belongs to an earlier function of that name.
func (l *Log) Deleted(function string) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.deleted[function]
}

func (s Step) plus(other Step) Step {
	return Step{s.End, s.combine(other.Counts, func(a, b uint32) uint32 { return a + b })}
}

// Expire frees the steps of functions that have had no request for the whole Length.
func (l *Log) Expire(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := outside(Length, now)
	maps.DeleteFunc(l.steps, func(_ string, steps []Step) bool { return old(steps[len(steps)-1]) })
}

// Read returns a function's steps of the last few periods, oldest first.
func (l *Log) Read(now time.Time, function string, periods int) []Step {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(l.steps[function]), outside(periods, now))
}

// A Series is the sum of some nodes' steps.
type Series struct {
	Nodes int    `json:"nodes"`
	Steps []Step `json:"steps,omitempty"` // oldest first
	// Recent counts those of Nodes that have started within the time of the steps, and so may have lost some.
	Recent int `json:"recent,omitempty"`
}

// Sum adds series up, period by period.
func Sum(parts []Series) (sum Series) {
	byEnd := map[int64]Step{}
	for _, part := range parts {
		sum.Nodes += part.Nodes
		sum.Recent += part.Recent
		for _, step := range part.Steps {
			byEnd[step.End] = step.plus(byEnd[step.End])
		}
	}
	for _, end := range slices.Sorted(maps.Keys(byEnd)) {
		sum.Steps = append(sum.Steps, byEnd[end])
	}
	return sum
}
