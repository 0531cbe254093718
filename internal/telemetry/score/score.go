// Package score counts what became of an open-loop load, for the lab and for rehearsals.
package score

import (
	"fmt"
	"time"
)

// MaxLag is how far the load generator may fall behind, at the 99th
// percentile, before the run is invalid.
const MaxLag = 25 * time.Millisecond

// An Outcome is how a buyer's checkout ended, after any retries.
type Outcome uint8

const (
	Good       Outcome = iota // a correct answer within the deadline
	Late                      // a correct answer after it
	Refused                   // turned away as overload
	Failed                    // any other explicit error, a broken connection included
	Wrong                     // an answer that is not the one expected
	Unanswered                // nothing by the end of the run
	outcomes
)

func (o Outcome) String() string {
	if o >= outcomes {
		return fmt.Sprintf("outcome(%d)", uint8(o))
	}
	return [...]string{"good", "late", "refused", "failed", "wrong", "unanswered"}[o]
}

// Counts holds a number of buyers for each Outcome.
type Counts [outcomes]int64

// Offered is the number of buyers, whatever became of them.
func (c Counts) Offered() int64 {
	var sum int64
	for _, n := range c {
		sum += n
	}
	return sum
}

// LostPct is the percentage of buyers whose outcome was not Good.
func (c Counts) LostPct() float64 {
	return 100 * Ratio(float64(c.Offered()-c[Good]), float64(c.Offered()))
}

// Add adds other's counts.
func (c *Counts) Add(other Counts) {
	for o, n := range other {
		c[o] += n
	}
}

// Sum adds counts up.
func Sum(counts []Counts) Counts {
	var total Counts
	for _, c := range counts {
		total.Add(c)
	}
	return total
}

// Ratio is a/b, or 0 if b is.
func Ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}

const (
	// Step is the resolution of a tally in time.
	Step           = 100 * time.Millisecond
	StepsPerSecond = int(time.Second / Step)
	// maxSlices bounds the latency histograms kept over time, which would
	// otherwise be most of a tally's size.
	maxSlices = 64
)

// Spans is how many spans of a width it takes to cover a length.
func Spans(length, width time.Duration) int { return int((length + width - 1) / width) }

// SliceOf is the span of each latency histogram in a run of that length.
func SliceOf(length time.Duration) time.Duration {
	return Step * time.Duration((Spans(length, Step)+maxSlices-1)/maxSlices)
}

// Millis is a duration in milliseconds, to the microsecond.
func Millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
