package sim

import (
	"slices"

	"github.com/forktree/forktree/internal/plan/pool"
)

// This file mirrors how package dispatch moves a pool to a new snapshot. Splits
// of the traffic are left out, since no scenario can ask for one.

func (in *instance) inService() bool { return in.ready && in.retiredFor == "" }

func (d *deployment) mixed() bool {
	if !d.releasing {
		return false
	}
	mixed := slices.ContainsFunc(d.instances, func(in *instance) bool {
		return in.retiredFor == "" && (in.held || d.source.snapshot != nil && in.snapshot != d.source.snapshot)
	})
	d.releasing = mixed
	return mixed
}

func (d *deployment) runs(s *snapshot) bool {
	return slices.ContainsFunc(d.instances, func(in *instance) bool { return in.inService() && !in.held && in.snapshot == s })
}

// mustWait says that a new instance is among the first of its snapshot, and
// another snapshot can serve until they are all ready.
func (d *deployment) mustWait(in *instance) bool {
	others := false
	for _, other := range d.instances {
		if other != in && other.inService() && !other.held {
			if other.snapshot == in.snapshot {
				return false
			}
			others = true
		}
	}
	return others
}

func (d *deployment) reconcileMix(want int) {
	for _, in := range d.instances {
		starting := func(other *instance) bool { return other.snapshot == in.snapshot && !other.ready && !other.killed }
		if in.held && in.inService() && (!slices.ContainsFunc(d.instances, starting) || d.runs(in.snapshot)) {
			in.held, d.idle = false, append(d.idle, in)
		}
	}
	if d.source.snapshot != nil {
		d.changeMix(want)
	}
	for len(d.queue) > 0 && len(d.idle) > 0 && d.ready <= d.share.Limit(d.purse.Usable()) {
		d.enqueue(d.dequeue())
	}
}

func (d *deployment) changeMix(want int) {
	mix := pool.Mix{Live: len(d.instances), Limit: d.allowed(), Failing: d.now < d.forkAt || !d.source.whole}
	mix.Cold, mix.CostlyForks = d.cold, d.sizer.CostlyForks
	for _, in := range d.instances {
		switch current := in.snapshot == d.source.snapshot; {
		case in.retiredFor != "":
		case !current && in.ready:
			mix.Outdated++
		case !current:
		case !in.ready:
			mix.Main.Starting++
		case in.held:
			mix.Main.Held++
		default:
			mix.Main.Open++
		}
	}
	change := d.remixer.Next(d.age(), mix, d.state(), want)
	d.retireSome(-change.Outdated, false, "another revision took its traffic")
	d.retireSome(-change.Main, true, d.share.WhyEnd(d.ready))
	if change.Main > 0 && d.source.onDisk {
		if err := d.loadLazily(d.source.snapshot); err != nil {
			d.fail(err.Error())
		}
		return
	}
	for ; change.Main > 0 && d.room.For(d.share) > 0; change.Main-- {
		d.fork()
	}
}

// retireSome takes idle instances before busy ones.
func (d *deployment) retireSome(count int, current bool, why string) {
	for _, busy := range [...]bool{false, true} {
		for _, in := range d.instances {
			if count > 0 && in.inService() && (in.busy > 0) == busy && (in.snapshot == d.source.snapshot) == current {
				in.retire(why)
				count--
			}
		}
	}
}
