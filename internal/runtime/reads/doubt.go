package reads

import (
	"context"
	"maps"
	"slices"

	"github.com/forktree/forktree/internal/manifest"
)

// An answer that the node cannot read may be new data or an error, whatever its size. But a server that does not
// become ready without its hosts checks their answers itself. A start with those withheld shows which kind it is.

// Doubts lists the hosts whose answers the node cannot read, and that did not give what they gave the revision's start.
// It leaves out those that the server is known to need.
func (r *Record) Doubts(revision manifest.Function) []string {
	r.Seal()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.hosts)), func(to string) bool {
		h, before := r.hosts[to], revision.Start.Reads[to]
		if !h.unread || before.Needed || before.Bytes == 0 && revision.Start.Reads != nil {
			return true
		}
		// Only clones' authors name the hosts that start-up needs. A replica's include brokers and collectors, whose chatter varies.
		grew := h.Bytes > before.Bytes && before.Bytes > errorBytes
		return h.Bytes == before.Bytes || !revision.Cloned() && (grew || alike(h.Bytes, before.Bytes) || alike(h.LongestBytes, before.LongestBytes))
	})
}

// alike reports whether two sizes are within a quarter of the larger.
func alike(a, b int64) bool { return 4*min(a, b) >= 3*max(a, b) }

// TryWithout runs a start during which every connection is refused, and ends it if the server becomes ready all the same.
// No host is spared, since a start that is made to fail may leave a lock or half of a change there.
// It reports whether the server stopped, or waited until ctx ended, for want of its hosts, and so settles the doubts.
func (r *Record) TryWithout(ctx context.Context, doubts []string, start func(context.Context) error) (needed bool) {
	starting, stop := context.WithCancel(ctx)
	defer stop()
	starting, trial := WithRecord(starting)
	trial.withheld, trial.over = true, stop
	err := start(starting)
	trial.mu.Lock()
	ready := trial.sealed
	trial.mu.Unlock()
	if trial.Seal(); err == nil || ready || len(trial.hosts) == 0 {
		return false
	}
	for _, to := range doubts {
		r.hosts[to].Needed = ctx.Err() == nil // one that waits may give up later, and carry on
	}
	return true
}

// Withheld reports whether the connection must be refused.
func (c *Conversation) Withheld() bool { return c != nil && c.record.withheld }
