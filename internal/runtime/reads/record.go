// Package reads records what a start gets from other hosts, and judges it against an earlier start. A program may carry on
// without its data, so that it became ready is no evidence that it may replace instances which have theirs.
package reads

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/forktree/forktree/internal/manifest"
)

// A record is kept in the catalog, and a wildcard allows any number of hosts.
const (
	mostHosts    = 64
	mostOddities = 16 // for each
	// otherHosts stands for all beyond mostHosts.
	otherHosts = "further hosts"
)

// A Record follows one start. It is safe for concurrent use, and a nil one notes nothing.
type Record struct {
	withheld bool   // see TryWithout
	over     func() // if not nil, it is called once the start is over
	sample   atomic.Uint32
	failures atomic.Int64
	aside    atomic.Bool // see Aside

	mu     sync.Mutex // guards the rest
	hosts  map[string]*host
	open   map[*Conversation]struct{}
	sealed bool
}

type host struct {
	manifest.HostReads
	outage     string // the first, if any
	lastOutage string // of its latest call, if that was one
	unread     bool   // the node cannot tell what some of its answers were
}

type recordKey struct{}

// WithRecord returns a context under which a runtime notes its start in the record.
func WithRecord(ctx context.Context) (context.Context, *Record) {
	r := &Record{}
	r.Begin()
	return context.WithValue(ctx, recordKey{}, r), r
}

// From returns the context's record, or nil.
func From(ctx context.Context) *Record {
	r, _ := ctx.Value(recordKey{}).(*Record)
	return r
}

// Begin forgets any earlier try at the start.
func (r *Record) Begin() {
	if r == nil {
		return
	}
	r.seal()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hosts, r.open, r.sealed = map[string]*host{}, map[*Conversation]struct{}{}, false
}

// Aside does work that only a deploy's start does. The bytes that it reads are not added up, or every later start would seem to have read less.
func (r *Record) Aside(work func()) {
	if r != nil {
		r.aside.Store(true)
		defer r.aside.Store(false)
	}
	work()
}

// Seal says that the start is over. A call that is still open has had no answer, and later ones do not count.
func (r *Record) Seal() {
	if r == nil {
		return
	}
	if r.seal(); r.over != nil {
		r.over()
	}
}

// seal returns the conversations that were still open.
func (r *Record) seal() []*Conversation {
	r.mu.Lock()
	open := slices.Collect(maps.Keys(r.open))
	r.open = nil
	r.mu.Unlock()
	for _, c := range open {
		c.End()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sealed = true
	return open
}

// Note records how a call to a host or database has ended.
func (r *Record) Note(to string, outcome Outcome) {
	r.edit(to, func(h *host) {
		if outcome.Failed() {
			r.failures.Add(1)
		}
		if h.lastOutage = ""; outcome.outage {
			h.lastOutage = outcome.fault
		}
		switch {
		case !outcome.Failed():
			h.Answered = true
		case !outcome.outage:
			h.Oddities = withOddity(h.Oddities, outcome.fault)
		case h.outage == "":
			h.outage = outcome.fault
		}
	})
}

// Failures counts the calls that have failed so far.
func (r *Record) Failures() int64 { return r.failures.Load() }

func withOddity(oddities []string, oddity string) []string {
	if len(oddities) >= mostOddities || slices.Contains(oddities, oddity) {
		return oddities
	}
	return append(oddities, oddity)
}

func (r *Record) edit(to string, change func(*host)) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sealed {
		return
	}
	if r.hosts[to] == nil && len(r.hosts) >= mostHosts {
		to = otherHosts
	}
	if r.hosts[to] == nil {
		r.hosts[to] = &host{}
	}
	change(r.hosts[to])
}
