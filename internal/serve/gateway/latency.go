package gateway

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// latencyBuckets double from a millisecond; the last has no bound.
const latencyBuckets = 16

type histogram [latencyBuckets]atomic.Uint64

func (h *histogram) record(took time.Duration) {
	h[min(bits.Len64(uint64(took/time.Millisecond)), latencyBuckets-1)].Add(1)
}

// A Histogram counts times.
type Histogram struct {
	Count  uint64
	Within map[time.Duration]uint64 // how many took less than each bound
}

// readAll adds histograms up.
func readAll(parts ...*histogram) Histogram {
	all := Histogram{Within: map[time.Duration]uint64{}}
	for i := range latencyBuckets {
		for _, h := range parts {
			all.Count += h[i].Load()
		}
		if i < latencyBuckets-1 {
			all.Within[time.Millisecond<<i] = all.Count
		}
	}
	return all
}

type durations struct {
	sum atomic.Int64
	histogram
}

func (d *durations) record(took time.Duration) {
	d.sum.Add(int64(took))
	d.histogram.record(took)
}

// Durations are a Histogram, and the sum of its times.
type Durations struct {
	Histogram
	Sum time.Duration
}

func (d *durations) read() Durations {
	return Durations{readAll(&d.histogram), time.Duration(d.sum.Load())}
}

// latencies time the requests that were admitted.
type latencies struct {
	answered, others histogram
	late             atomic.Uint64
}

func (l *latencies) record(took, deadline time.Duration, answered bool) {
	if !answered {
		l.others.record(took)
	} else if l.answered.record(took); took > deadline {
		l.late.Add(1)
	}
}

// Latencies describe the requests that Counters.RequestTime sums.
type Latencies struct {
	Histogram
	Answered Histogram // of those, the ones that a function answered
	Late     uint64    // were answered, but after their deadline
}

// Latencies returns the function's latencies since the node started.
func (f *Function) Latencies() Latencies { return f.latencies.read() }

func (l *latencies) read() Latencies {
	return Latencies{readAll(&l.answered, &l.others), readAll(&l.answered), l.late.Load()}
}
