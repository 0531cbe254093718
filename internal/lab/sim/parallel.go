package sim

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/plan/source"
)

// A large fleet's sites run side by side, each on a clock of its own, one window at a time. Nothing that a site sends
// reaches another within a window. Requests, instances and planning keep their exact times. Whatever else falls due, such as
// a fault, a transaction or a step of a handshake, waits for the window's end, as does each change that a site makes
// outside itself. Those are made site by site, so the outcome does not depend on the threads.
const (
	siteWindow = flowStep
	// largeFleet is the nodes, times the functions, from which that pays.
	largeFleet = 1600
	// mostThreads is about as many as the busiest site's share of the work leaves a use for.
	mostThreads = 8
)

// A siteThread is what a site needs in order to run by itself.
type siteThread struct {
	clock       *clock // the world's, unless sites run side by side
	putOff      []func()
	landing     []*stream
	spareCalls  spares[buyer]
	spareVisits spares[visit]
}

func (o Options) large() bool {
	return len(o.Scenario.Fleet.Nodes())*len(o.Scenario.Functions) >= largeFleet &&
		!slices.ContainsFunc(o.Scenario.Events, func(e scenario.Event) bool { return e.Do.IsTrouble() }) // all sites share the provider
}

// advance runs everything that is due up to the given time, or to the last window's end before it.
func (w *world) advance(to time.Duration) {
	if !w.sideBySide {
		w.clock.advance(to)
		return
	}
	for end := w.now + siteWindow; end <= to; end += siteWindow {
		w.inEachSite(func(s *site) { s.clock.advance(end) })
		w.now = end
		w.catchUp()
		w.clock.advance(end)
	}
}

func (w *world) inEachSite(run func(*site)) {
	var threads sync.WaitGroup
	var taken atomic.Int64
	work := func() {
		for i := int(taken.Add(1)); i <= len(w.sites); i = int(taken.Add(1)) {
			run(w.sites[i-1])
		}
	}
	w.apart = true
	for range min(len(w.sites), runtime.GOMAXPROCS(0), mostThreads) - 1 {
		threads.Go(work)
	}
	work()
	threads.Wait()
	w.apart = false
}

// catchUp makes the changes that the sites have put off.
func (w *world) catchUp() {
	for _, s := range w.sites {
		for _, change := range s.putOff {
			change()
		}
		clear(s.putOff)
		s.putOff = s.putOff[:0]
	}
}

// outside makes a change that may reach beyond the node's site.
func (n *node) outside(change func()) {
	if n.apart {
		n.site.putOff = append(n.site.putOff, change)
	} else {
		change()
	}
}

// inSite gives the node a task that keeps to its site, but for what it does outside. Only that site's thread may call it.
func (n *node) inSite(at time.Duration, t task) { n.clock.schedule(at, n, t) }

// after is for a pool's own steps, which all keep to the site.
func (d *deployment) after(wait time.Duration, f func()) { d.inSite(d.now+wait, taskFunc(f)) }

// schedule and every are the world's, for tasks that may touch anything.
func (n *node) schedule(at time.Duration, owner *node, t task) {
	n.outside(func() { n.world.schedule(at, owner, t) })
}

func (n *node) every(period time.Duration, owner *node, f func() bool) {
	n.outside(func() { n.world.every(period, owner, f) })
}

// landInEachSite has the nodes take in what their streams have brought.
func (w *world) landInEachSite() {
	for _, s := range w.flows {
		if to := s.image.node.site; s.canLand() {
			to.landing = append(to.landing, s)
		}
	}
	w.inEachSite(func(to *site) {
		for _, s := range to.landing {
			s.land()
		}
		to.landing = to.landing[:0]
	})
	w.catchUp()
}

// faultsLeaveSite reports whether the image's chain of lazy links does.
func (img *image) faultsLeaveSite() bool {
	for holder, hops := img, 0; holder != nil && !holder.whole && hops <= maxFaultHops; hops++ {
		link := holder.lazyLink()
		if link == nil || link.from.site != img.node.site {
			return link != nil
		}
		holder = link.stock
	}
	return false
}

func (img *image) lazyLink() *stream {
	if at := slices.IndexFunc(img.streams, func(s *stream) bool { return s.role == source.Lazy && s.accepted }); at >= 0 {
		return img.streams[at]
	}
	return nil
}
