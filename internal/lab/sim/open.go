package sim

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/pool"
)

// This, and the behaviour in this file, mirror package dispatch's open.go.
const lookAgain = 10 * time.Millisecond

func (d *deployment) olderThan(age time.Duration) (count int, longest time.Duration) {
	for _, in := range d.instances {
		for _, l := range in.lanes {
			if l.job != nil && d.now-l.began >= age && in.inService() && in.image.whole {
				count, longest = count+1, max(longest, d.now-l.began)
			}
		}
	}
	return count, longest
}

func (d *deployment) startingFor() time.Duration {
	for i := 0; i < len(d.instances) && d.starting > 0; i++ {
		if in := d.instances[i]; !in.ready && in.retiredFor == "" {
			return d.now - in.started
		}
	}
	return 0
}

func (d *deployment) setAlarm() {
	if d.alarmed || len(d.queue) == 0 || d.ready == 0 {
		return
	}
	d.alarmed = true
	d.after(lookAgain, func() {
		d.alarmed = false
		d.reconcile()
		if len(d.queue) > 0 {
			d.changed()
		}
	})
}

func (d *deployment) describeOpen(local *plan.Local) {
	state := d.state()
	held, _ := d.olderThan(d.sizer.HeldAfter())
	running, _ := d.olderThan(0)
	local.Claimed, local.Open = d.sizer.Claimed(state, held), float64(running+len(d.queue))/float64(state.Lanes)
	if d.sizer.Wait(state) == 0 {
		for _, in := range d.idle {
			local.Free += state.Lanes - in.busy
		}
	}
	if state.StartingFor = d.startingFor(); d.starting > 0 && d.sizer.StartTime() >= pool.SlowStart {
		local.NextReady = max(d.sizer.NextReady(state), time.Millisecond)
	}
}

// reroute sends up to that many requests back to be routed again, if they wait behind slow ones.
func (d *deployment) reroute(most int) {
	if len(d.queue) == 0 || d.ready == 0 || !d.sizer.Standing(d.state()) {
		return
	}
	leaving := slices.Clone(d.queue[:min(most, len(d.queue))])
	d.queue = d.queue[len(leaving):]
	for _, v := range leaving {
		v.rerouted = true
		v.serve()
	}
}
