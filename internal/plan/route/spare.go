package route

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
)

// Replies carry the quotes and open the windows, and slow requests bring none for a long
// time. The free lanes in the planner's table then stand in for them.

// HasSpare reports whether another node has a free lane, or can have
// more instances. A client's request is then not refused before its time is up.
func (r *Router) HasSpare() bool {
	return r.table.NextInstance > 0 || r.Free() > 0 || r.SpareBeyond()
}

// SpareBeyond reports whether another site has room for this one's slow requests.
func (r *Router) SpareBeyond() bool {
	return r.table.SlowRequests && slices.ContainsFunc(r.table.Sites, func(s Site) bool { return s.Unused > 0 })
}

// NextInstance is Table.NextInstance.
func (r *Router) NextInstance() time.Duration { return r.table.NextInstance }

// Serves reports whether the table names another node that can serve.
func (r *Router) Serves() bool {
	return len(r.table.Sites) > 0 || len(r.table.Peers) > 1 || len(r.table.Peers) == 1 && r.table.Peers[0].Node != r.self
}

// Free is the free lanes of the other nodes that answer, in this site and beyond.
func (r *Router) Free() int { return r.freeInSite() + r.freeBeyond() }

func (r *Router) freeBeyond() (free int) {
	for _, s := range r.table.Sites {
		if r.table.SlowRequests && s.Free > 0 && r.firstUsable(s, r.rank*entrances) != "" {
			free += s.Free
		}
	}
	return free
}

func (r *Router) freeInSite() (free int) {
	for _, p := range r.table.Peers {
		if p.Free > 0 && p.Node != r.self && r.usable(p.Node) {
			free += p.Free
		}
	}
	return free
}

// hearOfFreeLanes takes the table's word on the nodes that have owed a reply for longer than the table is old.
func (r *Router) hearOfFreeLanes(now time.Duration) {
	hear := func(node string, free int, roundTrip time.Duration) {
		for _, rank := range r.ranks {
			q := r.quotes[queue{node, rank}]
			if q != nil && len(q.due) > 0 && now > max(q.at, q.owedSince)+pool.SlowRequest+2*roundTrip {
				earned := max(q.window.earned, len(q.due)+min(free, len(q.due)))
				*q = quote{at: now, due: q.due, window: window{earned: earned}, link: q.link}
			}
		}
	}
	for _, p := range r.table.Peers {
		if p.Free > 0 {
			hear(p.Node, p.Free, 0)
		}
	}
	for _, s := range r.table.Sites {
		for i := 0; i < len(s.Nodes) && s.Free > 0; i++ {
			hear(s.Nodes[i], s.Free, s.RoundTrip)
		}
	}
}
