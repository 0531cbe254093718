package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// The simulator sees everything, so it checks each promise at the moment when it
// could break, where package check has to infer from samples.

// maxViolations are described in a report; all are counted.
const maxViolations = 20

func (w *world) broke(count *int, format string, args ...any) {
	if *count++; len(w.seen.Violations) < maxViolations {
		w.seen.Violations = append(w.seen.Violations, fmt.Sprintf("at %.3f s: ", (w.now-w.zero).Seconds())+fmt.Sprintf(format, args...))
	}
}

func (n *node) broke(count *int, format string, args ...any) {
	n.outside(func() { n.world.broke(count, format, args...) })
}

func (d *deployment) countProcess(change int) {
	d.outside(func() {
		f := d.fn
		f.countInstances(d.now-d.zero, change)
		if change > 0 && f.live > f.Quota {
			d.broke(&d.seen.Promises.Quota, "%s has %d instances, and a quota of %d", f.Name, f.live, f.Quota)
		}
	})
}

func (f *function) countInstances(at time.Duration, change int) {
	f.live += change
	if at <= 0 { // of set-up only the outcome counts
		at, f.census = 0, f.census[:0]
	}
	f.census = append(f.census, report.InstanceSample{At: at, Count: f.live})
}

// auditRights checks that a transaction has neither made nor lost any.
func (w *world) auditRights(f *function) {
	total := 0
	for _, parcels := range f.parcels {
		for _, p := range parcels {
			total += p.Count
		}
	}
	if total != f.Quota {
		w.broke(&w.seen.Promises.Quota, "the ledger holds %d rights of %s, whose quota is %d", total, f.Name, f.Quota)
	}
}

// countLinks counts the lazy links at both ends of a new one, from the
// connections and not from the nodes' own books.
func (w *world) countLinks(ends ...*node) {
	for _, n := range ends {
		streams := slices.Clone(n.served)
		for _, img := range n.images {
			streams = append(streams, img.streams...)
		}
		links := len(slices.DeleteFunc(streams, func(s *stream) bool { return s.role != source.Lazy || !s.sending }))
		if w.seen.Network.PeakLinks = max(w.seen.Network.PeakLinks, links); links > w.Scenario.Fleet.LinkSlots {
			w.broke(&w.seen.Promises.LinkSlots, "%s has %d lazy links", n.name, links)
		}
	}
}

// An automatic is a scale-out that a planner began and nobody has ended.
type automatic struct {
	id      string
	node    *node
	began   time.Duration
	excused bool // its planner was killed or frozen, and nobody waits for the result
}

func (n *node) followScaleOut(e event.Event) {
	totals := &n.seen.AutomaticScaleOuts
	if e.Kind == event.ScaleOutBegan {
		n.automatics = append(n.automatics, &automatic{id: e.ScaleOut, node: n, began: n.now})
		totals.Count++
		return
	}
	at := slices.IndexFunc(n.automatics, func(a *automatic) bool { return a.id == e.ScaleOut })
	if at < 0 {
		return // a second planner has ended it too
	}
	a := n.automatics[at]
	n.automatics = slices.Delete(n.automatics, at, at+1)
	totals.LongestS = max(totals.LongestS, report.Seconds(n.now-a.began))
	if e.Kind == event.ScaleOutReady {
		n.judgeReady(n.functions[n.Scenario.FunctionIndex(e.Function)], a.began, e.Ready)
	} else if totals.Failed++; e.Reason == "" {
		n.broke(&n.seen.Promises.ScaleOutEnds, "scale-out %s failed without a reason", a.id)
	}
}

func (n *node) excuseScaleOuts() {
	for _, a := range n.automatics {
		a.excused = a.excused || a.node == n
	}
}

func (w *world) judgeOpenScaleOuts() {
	w.automatics = slices.DeleteFunc(w.automatics, func(a *automatic) bool {
		if w.now <= a.began+check.ScaleOutLimit {
			return false
		}
		if w.seen.AutomaticScaleOuts.Failed++; !a.excused {
			w.broke(&w.seen.Promises.ScaleOutEnds, "%s's automatic scale-out %s has had no result for %v", a.node.name, a.id, check.ScaleOutLimit)
		}
		return true
	})
}

// judgeReady checks that a result names no more instances than there have been
// since a little before its scale-out began, which is how old reports may be.
func (w *world) judgeReady(f *function, began time.Duration, ready int) {
	const reportAge = time.Second
	seen := f.live
	for i := len(f.census) - 1; i > 0 && seen < ready && f.census[i].At >= began-w.zero-reportAge; i-- {
		seen += max(0, f.census[i-1].Count-f.census[i].Count)
	}
	if seen < ready && w.now > w.zero+reportAge {
		w.broke(&w.seen.Promises.ScaleOutEnds, "a scale-out of %s was called ready with %d instances, but there were %d", f.Name, ready, seen)
	}
}

// judgeEnd scores the buyers who are still waiting. Only a frozen node may keep one.
func (w *world) judgeEnd() {
	for n := range w.nodes {
		if n.paused {
			n.countStranded(false)
		}
		for _, b := range n.clients {
			w.unscored--
			w.tally.Add(b.Function, b.Site, b.Due, 0, report.Unanswered)
			if !n.paused {
				w.broke(&w.seen.Promises.OneResponse, "%s has not answered a request that was due at %v", n.name, b.Due)
			}
		}
	}
	if w.unscored != 0 {
		w.broke(&w.seen.Promises.OneResponse, "there were %d more buyers than outcomes", w.unscored)
	}
	for _, a := range w.automatics {
		if a.excused {
			w.seen.AutomaticScaleOuts.Failed++
		}
	}
}
