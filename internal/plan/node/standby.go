package node

import (
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/source"
)

// standbyBytes is what planners may fill with images.
func (n *Node) standbyBytes() int64 {
	if n.ReserveOnly {
		return 0
	}
	return n.StandbyLimit
}

// appendPreferences lists the function's images, the most wanted first.
func (f *Function) appendPreferences(ranked []Preference) []Preference {
	all, recent := f.node.ReserveOnly, f.use.Recent(f.node.now)
	ranked = append(ranked, Preference{f.main.Snapshot, f.keepsMain()})
	if f.split() {
		ranked = append(ranked, Preference{f.canary.Snapshot, all || recent})
	}
	for _, id := range f.retired { // they are dropped as soon as nothing needs them
		ranked = append(ranked, Preference{id, all || id == f.predecessor || recent && f.main.copy != plan.Whole})
	}
	return ranked
}

// keepsMain reports whether the main image stays whatever the standby limit.
func (f *Function) keepsMain() bool {
	// The depot applies the limit as an image becomes whole, before the node hears of that.
	return f.node.ReserveOnly || f.tooLarge() && f.main.copy != plan.Whole || f.use.Kept(f.node.now, f.reserved(), f.tooLarge())
}

func (f *Function) tooLarge() bool { return f.main.ImageBytes > f.node.StandbyLimit }

// reserved reports whether a schedule or every_site asks for the function's images.
func (f *Function) reserved() bool { return f.scheduled.Staged > 0 || f.record.EverySite }

// preload brings a stored copy into memory, so that a first request does not wait for
// the disk. It tries once, and only within the standby limit unless the image is kept.
func (f *Function) preload() {
	n := f.node
	f.main.preloaded = true
	if f.tooLarge() && !n.ReserveOnly && !f.reserved() && !f.use.Recent(n.now) {
		return
	}
	f.use.Preloading(n.now)
	n.syncPreferences()
	_ = n.Depot.Fetch(f.record.Main, Preload, source.Feed{}) // demand can still load it
}

// obeyStandby carries out the standby part of an order.
func (f *Function) obeyStandby(order *plan.Order) {
	n := f.node
	f.use.Worth = float64(order.Worth)
	if order.Instances > 0 {
		f.use.Demanded(n.now)
	}
	f.obeyCache(order.Cache)
	switch fetch := order.Standby; {
	case order.StopStandby:
		n.Depot.CancelStandby(f.main.Snapshot)
		n.Depot.StopCaching()
	case f.lacks(fetch) && !f.main.filling():
		n.syncPreferences()
		if err := n.Depot.Fetch(f.record.Main, Standby, fetch.Feed); err != nil {
			f.use.Decline(n.now)
		}
		n.sync()
	}
	if f.main.filling() {
		n.Depot.SetUnhurried(f.main.Snapshot, !order.Brisk)
	}
}

// stopStandby leaves the node's link and cores to a copy for demand. One of the same
// image starts again, since the planner's parents for it are better.
func (n *Node) stopStandby() {
	n.Depot.StopCaching()
	for _, f := range n.awake {
		if f.Deployed() && f.main.filling() {
			n.Depot.CancelStandby(f.main.Snapshot)
		}
	}
}
