package gateway

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// latencyBuckets double from a millisecond; the last has no bound.
const latencyBuckets = 16

// latencies time the requests that were admitted.
type latencies struct {
	buckets [latencyBuckets]atomic.Uint64
	late    atomic.Uint64
}

func (l *latencies) record(took, deadline time.Duration, answered bool) {
	l.buckets[min(bits.Len64(uint64(took/time.Millisecond)), latencyBuckets-1)].Add(1)
	if answered && took > deadline {
		l.late.Add(1)
	}
}

// Latencies describe the requests that Counters.RequestTime sums.
type Latencies struct {
	Count  uint64
	Within map[time.Duration]uint64 // how many took less than each bound
	Late   uint64                   // were answered, but after their deadline
}

// Latencies returns the function's latencies since the node started.
func (f *Function) Latencies() Latencies { return f.latencies.read() }

func (l *latencies) read() Latencies {
	all := Latencies{Within: map[time.Duration]uint64{}, Late: l.late.Load()}
	for i := range latencyBuckets {
		all.Count += l.buckets[i].Load()
		if i < latencyBuckets-1 {
			all.Within[time.Millisecond<<i] = all.Count
		}
	}
	return all
}
