package node

import (
	"context"
	"time"

	"github.com/forktree/forktree/internal/serve/gateway"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/telemetry/history"
	"github.com/forktree/forktree/internal/telemetry/score"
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
			if f.front.Counters().Entered > 0 {
				n.past.Record(now, f.name, historyCounts(f.front))
			}
		}
		n.past.Expire(now)
	}
}

// forgetHistory keeps a deleted function's requests from a later one of its name, with which it shares the gateway's counters.
func (n *node) forgetHistory(f *function) {
	n.past.Forget(f.name, historyCounts(f.front))
}

func historyCounts(front *gateway.Function) history.Counts {
	endings, latencies := front.Endings(), front.Latencies().Answered
	all := score.Sum([]score.Counts{endings.Real, endings.Rehearsed})
	counts := history.Counts{
		Answered: uint32(all[score.Good] + all[score.Late] + all[score.Wrong]), Late: uint32(all[score.Late]), Errors: uint32(all[score.Wrong]),
		Refused: uint32(all[score.Refused]), Failed: uint32(all[score.Failed]),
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
