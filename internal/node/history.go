package node

import (
	"context"
	"time"

	"github.com/forktree/forktree/internal/serve/gateway"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/telemetry/history"
)

// recordHistory reads the gateway's counters as each period ends by the agreed time, so that all nodes' steps line up.
func (n *node) recordHistory(ctx context.Context) {
	untilNext := func() time.Duration {
		now := n.clock.Now()
		return now.Truncate(history.Period).Add(history.Period).Sub(now)
	}
	for poll.Sleep(ctx, untilNext()) {
		now := n.clock.Now().Round(history.Period) // the agreed time may have been set back a little meanwhile
		for _, f := range *n.loop.functions.Load() {
			if counters := f.front.Counters(); counters.Entered > 0 {
				n.past.Record(now, f.name, historyCounts(counters, f.front.Latencies()))
			}
		}
		n.past.Expire(now)
	}
}

// forgetHistory keeps a deleted function's requests from a later one of its name, with which it shares the gateway's counters.
func (n *node) forgetHistory(f *function) {
	n.past.Forget(f.name, historyCounts(f.front.Counters(), f.front.Latencies()))
}

func historyCounts(counters gateway.Counters, latencies gateway.Latencies) history.Counts {
	counts := history.Counts{
		Answered: uint32(counters.Answered), Late: uint32(latencies.Late), Errors: uint32(counters.ServerErrors),
		Refused: uint32(counters.Refused), Failed: uint32(counters.Failed),
	}
	var below uint64
	for i := range counts.Latencies {
		within, bounded := latencies.Within[time.Millisecond<<i]
		if !bounded {
			within = latencies.Count
		}
		counts.Latencies[i], below = uint32(within-below), within
	}
	return counts
}
