package score

import (
	"math/bits"
	"slices"
	"time"
)

// A Histogram counts durations in buckets whose width grows with their value.
// It stores only the span of buckets in use, which keeps it small in JSON.
type Histogram struct {
	Bits   int     `json:"bits"` // each doubling is cut into 2^Bits buckets
	First  int     `json:"first"`
	Counts []int64 `json:"counts"` // from bucket First on
}

// The resolutions of a Histogram.
const (
	FineBits   = 6 // quantiles within 1%
	CoarseBits = 2 // within 13%, enough for a chart
)

// Add counts one duration, to the microsecond.
func (h *Histogram) Add(d time.Duration) {
	micros := uint64(max(d, 0) / time.Microsecond)
	shift := max(bits.Len64(micros)-h.Bits-1, 0)
	h.count(shift<<h.Bits+int(micros>>shift), 1)
}

func (h *Histogram) count(bucket int, n int64) {
	switch {
	case len(h.Counts) == 0:
		h.First, h.Counts = bucket, []int64{0}
	case bucket < h.First:
		h.First, h.Counts = bucket, slices.Concat(make([]int64, h.First-bucket), h.Counts)
	case bucket >= h.First+len(h.Counts):
		h.Counts = append(h.Counts, make([]int64, bucket+1-h.First-len(h.Counts))...)
	}
	h.Counts[bucket-h.First] += n
}

// Merge adds the counts of a histogram of the same resolution.
func (h *Histogram) Merge(other Histogram) {
	for i, n := range other.Counts {
		h.count(other.First+i, n)
	}
}

// Valid reports whether a histogram that was read from a file has the given
// resolution and only buckets that a duration can fall in.
func (h *Histogram) Valid(resolution int) bool {
	return h.Bits == resolution && h.First >= 0 && h.First <= 54<<resolution-len(h.Counts) &&
		!slices.ContainsFunc(h.Counts, func(n int64) bool { return n < 0 })
}

// Quantile estimates the duration below which the part q of the counts lie.
// It is 0 for an empty histogram.
func (h *Histogram) Quantile(q float64) time.Duration {
	var total int64
	for _, n := range h.Counts {
		total += n
	}
	rank := q * float64(total)
	for i, n := range h.Counts {
		if n > 0 && rank <= float64(n) {
			bucket := h.First + i
			shift := max(bucket>>h.Bits-1, 0)
			start := float64(bucket - shift<<h.Bits)
			return time.Duration((start + rank/float64(n)) * float64(int64(1)<<shift) * float64(time.Microsecond))
		}
		rank -= float64(n)
	}
	return 0
}
