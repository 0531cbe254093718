package reads

import (
	"context"
	"maps"
	"slices"

	"github.com/forktree/forktree/internal/manifest"
)

// An answer that the node cannot read may be new data or an error, whatever its size. But a server that does not
// become ready without a host has checked that host's answers itself. A start with the host withheld shows which kind it is.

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
		return h.Bytes == before.Bytes || !revision.Cloned() && (alike(h.Bytes, before.Bytes) || alike(h.LongestBytes, before.LongestBytes))
	})
}

// alike reports whether two sizes are within a quarter of the larger.
func alike(a, b int64) bool { return 4*min(a, b) >= 3*max(a, b) }

// TryWithout runs a start during which the host refuses every connection, and ends it if the server becomes ready all the same.
// It reports whether that start stopped, or waited until ctx ended, for want of the host alone.
func (r *Record) TryWithout(ctx context.Context, to string, start func(context.Context) error) (needed bool) {
	starting, stop := context.WithCancel(ctx)
	defer stop()
	starting, trial := WithRecord(starting)
	trial.withheld, trial.over = to, stop
	err := start(starting)
	trial.mu.Lock()
	ready := trial.sealed
	trial.mu.Unlock()
	trial.Seal()
	if err == nil || ready || trial.hosts[to] == nil {
		return false
	}
	for other, h := range trial.hosts {
		if usual := r.hosts[other]; other != to && h.outage != "" && (usual == nil || usual.outage == "") {
			return false
		}
	}
	r.hosts[to].Needed = ctx.Err() == nil // one that waits may give up later, and carry on
	return true
}

// Withheld reports whether the connection must be refused.
func (c *Conversation) Withheld() bool { return c != nil && c.to == c.record.withheld }
