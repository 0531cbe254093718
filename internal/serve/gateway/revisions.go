package gateway

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/manifest"
)

var hiddenPath = &problem{"not_found", http.StatusNotFound, false, "This path is not served to clients."}

// A Revision is one that a function's answers may come from.
type Revision struct {
	Number   int64
	Snapshot string
	InUse    bool   // it is the main one, or the other side of a split
	Percent  int    // of the traffic
	Metrics  string // as in its manifest
}

// revisions is replaced whole, and never changed.
type revisions struct {
	all    []revision
	hidden []string // canonical paths
	split  bool     // two with different snapshots have a share
}

type revision struct {
	Revision
	former string // its snapshot before the last renewal, whose clones may still answer
	counts *revisionCounts
}

type revisionCounts struct {
	byClass   [5]atomic.Uint64
	time      atomic.Int64
	latencies latencies
}

// SetRevisions drops the counts of any other. outgoingMetrics are the paths of revisions that are out of use, but may still
// answer. Only the goroutine that calls Add may call it.
func (f *Function) SetRevisions(listed []Revision, outgoingMetrics ...string) {
	old, next := f.revisions.Load().all, &revisions{}
	for _, l := range listed {
		r := revision{Revision: l, former: l.Snapshot, counts: &revisionCounts{}}
		if at := slices.IndexFunc(old, func(o revision) bool { return o.Number == l.Number }); at >= 0 {
			r.former, r.counts = old[at].former, old[at].counts
			if old[at].Snapshot != l.Snapshot {
				r.former = old[at].Snapshot
			}
		}
		next.split = next.split || l.Percent > 0 && slices.ContainsFunc(next.all, func(o revision) bool { return o.Percent > 0 && o.Snapshot != l.Snapshot })
		next.all = append(next.all, r)
		if l.InUse && l.Metrics != "" {
			next.hidden = append(next.hidden, manifest.CanonicalPath(l.Metrics))
		}
	}
	for _, path := range outgoingMetrics {
		next.hidden = append(next.hidden, manifest.CanonicalPath(path))
	}
	slices.Sort(next.hidden)
	next.hidden = slices.Compact(next.hidden)
	f.revisions.Store(next)
}

// hides reports whether a URI is at or under a path of the function's own metrics.
func (f *Function) hides(uri string) bool {
	hidden := f.revisions.Load().hidden
	if len(hidden) == 0 {
		return false
	}
	path := manifest.CanonicalPath(uri)
	return slices.ContainsFunc(hidden, func(h string) bool {
		return (len(path) == len(h) || len(path) > len(h) && path[len(h)] == '/') && strings.EqualFold(path[:len(h)], h)
	})
}

// countsOf returns nil for a snapshot that this node has not heard of.
func (f *Function) countsOf(snapshot string) *revisionCounts {
	all := f.revisions.Load().all
	for i := range all {
		if all[i].Snapshot == snapshot || all[i].former == snapshot {
			return all[i].counts
		}
	}
	return nil
}

func (c *revisionCounts) countStatus(status int) {
	if c != nil {
		c.byClass[min(max(status/100, 1), len(c.byClass))-1].Add(1)
	}
}

func (c *revisionCounts) countTime(took, deadline time.Duration, answered bool) {
	if c != nil {
		c.time.Add(int64(took))
		c.latencies.record(took, deadline, answered)
	}
}

func (f *Function) countAnswer(snapshot string, status int) {
	f.answered.Add(1)
	f.countsOf(snapshot).countStatus(status)
}

// RevisionCounters count the requests that entered here, and that an instance of one revision answered or failed.
type RevisionCounters struct {
	Number      int64
	ByClass     [5]uint64 // of the status that the client got, from 1xx to 5xx
	RequestTime time.Duration
	Latencies
}

// RevisionCounters leaves out the revisions that are not in use, and have had no request here.
func (f *Function) RevisionCounters() (all []RevisionCounters) {
	for _, r := range f.revisions.Load().all {
		c := RevisionCounters{Number: r.Number, RequestTime: time.Duration(r.counts.time.Load()), Latencies: r.counts.latencies.read()}
		for class := range c.ByClass {
			c.ByClass[class] = r.counts.byClass[class].Load()
		}
		if r.InUse || c.Count > 0 {
			all = append(all, c)
		}
	}
	return all
}
