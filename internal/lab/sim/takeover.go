package sim

import (
	"errors"
	"slices"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/takeover"
)

// This file mirrors node's takeover.go and dispatch's withdraw.go.

func (d *deployment) serves() (snapshots []*snapshot) {
	if d.source.snapshot != nil {
		snapshots = append(snapshots, d.source.snapshot)
	}
	for _, in := range d.instances {
		if in.retiredFor == "" && in.withdrawn == "" && !slices.Contains(snapshots, in.snapshot) {
			snapshots = append(snapshots, in.snapshot)
		}
	}
	return snapshots
}

// followRelease takes in the function's record, before the node turns to its snapshot.
func (d *deployment) followRelease() {
	if d.redirections != d.fn.redirections {
		d.redirections = d.fn.redirections
		interim, ok := d.takeover.Interim()
		if d.takeover.Redirected(); ok && !d.runs(interim) {
			d.withdraw(interim, "its revision was withdrawn")
		}
	} else if d.newest != d.fn.published {
		d.takeover.Replaced(d.age())
		if d.copy == plan.Whole {
			d.takeover.StandIn(d.newest)
		}
	}
}

func (d *deployment) heldBack() bool { return takeover.HeldBack(d.now-d.changedAt, d.ready) }

func (n *node) hasWhole(s *snapshot) bool {
	img := n.image(s)
	return img != nil && img.whole
}

// predecessor returns the replaced snapshot whose image the node keeps until it has the newest, or nil.
func (d *deployment) predecessor() *snapshot {
	for _, s := range slices.Backward(d.retired) {
		if d.hasWhole(s) && !d.hasWhole(d.newest) && d.now <= d.changedAt+takeover.Limit {
			return s
		}
	}
	return nil
}

// orInterim returns what the pool is to fork from, given what the node has of the newest snapshot.
func (d *deployment) orInterim(from forkSource) forkSource {
	d.takeover.Follow(d.age(), d.newest, func(s *snapshot) takeover.Image {
		img := d.image(s)
		if img == nil {
			return takeover.Image{Local: d.stores(s)}
		}
		return takeover.Image{Local: true, Whole: img.whole, Arriving: img.steering != nil && !img.standby, Arrived: 1 - img.missing()}
	})
	if s, ok := d.takeover.Interim(); ok {
		return forkSource{snapshot: s, whole: true, mode: d.image(s).forkMode()}
	}
	return from
}

func (d *deployment) describeInHand(local *plan.Local) {
	if s, ok := d.takeover.InHand(); ok {
		local.Snapshot, local.Copy = s.id, plan.Arriving
	}
}

func (d *deployment) endOverdue() {
	for _, s := range d.takeover.Step(d.age(), d.serves(), func(s *snapshot) bool { return s == d.newest }) {
		d.withdraw(s, "its revision was replaced too long ago")
	}
}

func (d *deployment) withdraw(s *snapshot, why string) {
	d.takeover.Stop(s)
	if d.source.snapshot == s {
		d.source = forkSource{}
	}
	for _, in := range d.instances {
		if in.snapshot == s && in.ready {
			in.retire(why)
		} else if in.snapshot == s {
			in.withdrawn = why
		}
	}
	if d.reconcile(); d.state().Parked() {
		d.recheck()
	}
	d.wake()
}

func (d *deployment) loadSuccessor() {
	if d.copy != plan.Stored || d.image(d.newest) != nil && !d.filling() {
		return
	}
	if slices.ContainsFunc(d.serves(), func(s *snapshot) bool { return s != d.newest }) && d.reload.Due(d.age()) {
		_ = d.fetchMain(source.Feed{})
	}
}

func (d *deployment) fetchMain(feed source.Feed) error {
	if _, busy := d.takeover.InHand(); busy {
		return nil
	}
	err := d.fetch(d.newest, feed)
	if !errors.Is(err, errNoMemory) {
		return err
	}
	held := map[*snapshot]int64{}
	for _, img := range d.images {
		if img.snapshot.fn == d.fn && !img.idle() {
			held[img.snapshot] = int64(img.snapshot.memoryBytes + float64(img.pins)*d.fn.costs.PrivateMB*1e6)
		}
	}
	free, idle := d.memory()
	end, wait := d.takeover.MakeWay(d.age(), int64(d.newest.memoryBytes-free-idle), held)
	for _, s := range d.serves() {
		if end && held[s] > 0 {
			d.withdraw(s, "the node has no memory for its image beside the main revision's")
		}
	}
	if wait {
		return nil
	}
	return err
}
