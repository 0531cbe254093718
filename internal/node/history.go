package node

import (
	"context"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/serve/gateway"
	"github.com/forktree/forktree/internal/telemetry/history"
)

// recordHistory reads the gateway's counters as each period ends by the agreed time, so that all nodes' steps line up.
func (n *node) recordHistory(ctx context.Context, log *history.Log) {
	untilNext := func() time.Duration {
		now := n.clock.Now()
		return now.Truncate(history.Period).Add(history.Period).Sub(now)
	}
	periodOver := time.NewTimer(untilNext())
	defer periodOver.Stop()
	for view := n.catalog.View(); ; {
		select {
		case <-ctx.Done():
			return
		case <-view.Stale():
			before := view
			view = n.catalog.View()
			n.forgetNamesakes(log, before, view)
		case <-periodOver.C:
			now := n.clock.Now().Round(history.Period) // the agreed time may have been set back a little meanwhile
			for _, f := range *n.loop.functions.Load() {
				if counters := f.front.Counters(); counters.Entered > 0 {
					log.Record(now, f.name, historyCounts(counters, f.front.Latencies()))
				}
			}
			log.Expire(now)
			periodOver.Reset(untilNext())
		}
	}
}

// forgetNamesakes keeps a deleted function's past from a later one of its name, with which it shares the gateway's counters.
func (n *node) forgetNamesakes(log *history.Log, before, view *catalog.View) {
	for _, f := range *n.loop.functions.Load() {
		old, was := before.Functions[f.name]
		current, is := view.Functions[f.name]
		if was == is && old.Deletions == current.Deletions {
			continue
		}
		if was {
			log.NoteDeleted(f.name, time.Now())
		}
		if current.Deletions > 0 { // not at the deletion, since requests end after it
			log.Forget(f.name, historyCounts(f.front.Counters(), f.front.Latencies()))
		}
	}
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
