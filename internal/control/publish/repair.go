package publish

import (
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// A duty is a revision's snapshot that this node helps to keep.
type duty struct {
	function string
	snapshot snapshot.ID
	maxAge   time.Duration
}

// graceAfterwards is how long the copy stays once nothing refers to it, for the sake of a backup that is under way.
// Renewals every few seconds would fill the disk in the usual time.
func (d duty) graceAfterwards(usual time.Duration) time.Duration {
	if d.maxAge == manifest.Never {
		return usual
	}
	return min(max(4*d.maxAge, usual/10), usual)
}

// A listing is a revision's snapshot, and the nodes that the catalog says store it.
type listing struct {
	duty
	stored  []string
	oneSite bool
	since   time.Time // when this node heard of that
}

// listings follows the catalog, and reads only the records that have changed.
type listings struct {
	view       *catalog.View
	written    map[string]int64
	byFunction map[string][]listing
}

func (l *listings) follow(view *catalog.View) {
	if view == l.view {
		return
	}
	if l.view == nil || !reflect.DeepEqual(view.Members, l.view.Members) || view.Revision < l.view.Revision {
		l.written, l.byFunction = map[string]int64{}, map[string][]listing{}
	}
	l.view = view
	for name := range l.written {
		if _, deployed := view.Functions[name]; !deployed {
			delete(l.written, name)
			delete(l.byFunction, name)
		}
	}
	for name, fn := range view.Functions {
		if l.written[name] == fn.Written {
			continue
		}
		l.written[name], l.byFunction[name] = fn.Written, nil
		for _, r := range fn.Revisions() {
			d := duty{name, r.Snapshot.ID(), r.Spec.Clone.MaxAge}
			l.byFunction[name] = append(l.byFunction[name], listing{d, r.Stored, InOneSite(view, r.Stored), time.Now()})
		}
	}
}

// repair looks over the node's duties at every tick, and runs the keeper of each that needs attention. Its duties are the
// snapshots that the catalog says it stores, and those that it could supply anyway. A node without any sends nothing.
func (p *Publisher) repair(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	var all listings
	keepers := map[duty]*keeper{}
	for tick := 1; ; tick++ {
		view := p.config.Catalog.View()
		all.follow(view)
		r := newRound(p, view)
		for _, revisions := range all.byFunction {
			for _, l := range revisions {
				if !r.isDuty(l) {
					continue
				}
				k := keepers[l.duty]
				if k == nil {
					k = newKeeper(p, l.duty)
					keepers[l.duty] = k
				}
				k.seenAt = tick
				r.watch(l)
				if !k.running.Load() && !r.settled(k, l) {
					k.start(ctx, &running)
				}
			}
		}
		for d, k := range keepers {
			if k.seenAt != tick {
				k.stop()
				p.shelf.age(d.snapshot, p.timing.grace-d.graceAfterwards(p.timing.grace))
				delete(keepers, d)
			}
		}
		r.askWatched()
		select {
		case <-time.After(p.timing.tick):
		case <-p.inventories.shrank:
		case <-ctx.Done():
			return
		}
	}
}

// A round is one look over the duties.
type round struct {
	*Publisher
	now         time.Time
	shedding    bool // this node is to keep no copy
	standbyGap  time.Duration
	serving     map[string]bool          // the members that are not fenced
	watchedEach map[string]time.Duration // how often each node is asked for its inventory
}

func newRound(p *Publisher, view *catalog.View) *round {
	r := &round{Publisher: p, now: time.Now(), standbyGap: p.standbyPeriod(view)}
	r.serving, r.watchedEach = map[string]bool{}, map[string]time.Duration{}
	for _, m := range view.Members {
		r.serving[m.Name] = !m.Fenced
		r.shedding = r.shedding || m.Name == p.config.Name && (m.Draining || m.Temporary)
	}
	return r
}

func (r *round) isDuty(l listing) bool {
	return slices.Contains(l.stored, r.config.Name) || r.config.Depot.Stores(l.snapshot) || r.config.Depot.HasWhole(l.snapshot)
}

func (r *round) watch(l listing) {
	r.watchedEach[r.config.Name] = r.timing.tick / 2
	listed := slices.Contains(l.stored, r.config.Name)
	for _, node := range l.stored {
		if listed {
			r.watchedEach[node] = r.timing.tick / 2
		} else if r.watchedEach[node] == 0 {
			r.watchedEach[node] = r.standbyGap
		}
	}
}

func (r *round) askWatched() {
	r.inventories.retain(r.watchedEach)
	for node, gap := range r.watchedEach {
		// The first question waits its turn too, since a whole fleet becomes holders within a second or two of a spike.
		if r.serving[node] && (!r.inventories.latest(node).askedAt.IsZero() || rand.N(gap) < r.timing.tick) {
			r.inventories.refresh(node, r.now.Add(-gap))
		}
	}
}

// settled reports whether a snapshot's copies are sound and where they should be, as far as the inventories tell.
func (r *round) settled(k *keeper, l listing) bool {
	self := r.config.Name
	if len(k.missing) > 0 || k.failing {
		return false
	}
	for _, node := range l.stored {
		has := r.inventories.latest(node)
		if !r.serving[node] || !has.copies[l.snapshot] && (node == self || has.askedAt.After(l.since)) {
			return false
		}
	}
	if !slices.Contains(l.stored, self) {
		return !r.config.Depot.Stores(l.snapshot) || r.inventories.latest(self).copies[l.snapshot]
	}
	return len(l.stored) >= 2 && r.now.Before(k.nextVerify) && !r.shedding && (!l.oneSite || l.stored[0] != self)
}
