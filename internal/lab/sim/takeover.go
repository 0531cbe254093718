package sim

import (
	"errors"
	"slices"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/source"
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

func (d *deployment) endOverdue() {
	for _, s := range d.takeover.Step(d.age(), d.serves(), func(s *snapshot) bool { return s == d.newest }) {
		d.withdraw(s, "its revision was replaced too long ago")
	}
}

func (d *deployment) withdraw(s *snapshot, why string) {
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
	err := d.fetch(d.newest, feed)
	if !errors.Is(err, errNoMemory) {
		return err
	}
	var others []*snapshot
	var held float64
	for _, img := range d.images {
		if img.snapshot.fn == d.fn && !img.idle() {
			others, held = append(others, img.snapshot), held+img.snapshot.memoryBytes+float64(img.pins)*d.Costs.PrivateMB*1e6
		}
	}
	free, idle := d.memory()
	end, wait := d.takeover.MakeWay(d.age(), int64(d.newest.memoryBytes-free-idle), int64(held))
	for _, s := range d.serves() {
		if end && slices.Contains(others, s) {
			d.withdraw(s, "the node has no memory for its image beside the main revision's")
		}
	}
	if wait {
		return nil
	}
	return err
}
