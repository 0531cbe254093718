package sim

import (
	"time"

	"github.com/forktree/forktree/internal/plan/instances"
)

// This file takes a request through a pool, as a request's own goroutine does in package dispatch.

// A waiter is a visit's place in a queue.
type waiter struct {
	instances.Waiter
	visit   *visit
	granted *instances.Instance
}

// enqueue gives the request to the first instance that is free before its startBy, within its client's share.
func (d *deployment) enqueue(v *visit) {
	request, held := d.core.Join(v.buyer.client)
	v.request = request
	switch {
	case held:
		d.hold(v, d.now)
	case request == nil:
		v.failed(overShare)
	default:
		if in := d.core.TakeIdle(); in != nil {
			v.start(in.Process.(*instance))
		} else {
			d.await(v)
		}
	}
}

func (d *deployment) await(v *visit) {
	w := &waiter{visit: v}
	w.Request, w.Rank = w, v.attempts.Rank
	if d.core.Enqueue(&w.Waiter) {
		d.sweepBy(v.startBy)
	} else {
		v.giveUp()
	}
}

func (d *deployment) hold(v *visit, began time.Duration) {
	d.after(instances.HoldStep(d.now-began, v.startBy-d.now), func() {
		switch {
		case d.now > v.startBy:
			v.refuse(queuedOut)
		case d.core.Holds(v.buyer.client):
			d.hold(v, began)
		default:
			v.sentBack()
		}
	})
}

func (w *waiter) Grant(in *instances.Instance) {
	d := w.visit.here
	w.granted = in
	d.inSite(d.now, w)
}

// run follows Grant.
func (w *waiter) run() {
	v := w.visit
	if w.granted != nil {
		v.start(w.granted.Process.(*instance))
		return
	}
	v.here.core.Abandon(v.request, false)
	v.sentBack()
}

// start runs the request in a lane that it has been given.
func (v *visit) start(in *instance) {
	core := v.here.core
	if !in.killed && core.Start(v.request, &in.Instance) {
		in.begin(v)
		return
	}
	core.Release(&in.Instance)
	core.Abandon(v.request, false)
	if in.killed {
		v.sentBack()
	} else {
		v.failed(overShare)
	}
}

func (v *visit) sentBack() {
	v.attempts.SentBack(v.here.router.Free() > 0)
	v.tryAgain()
}

func (v *visit) giveUp() {
	v.here.core.Abandon(v.request, true)
	v.refuse(queuedOut)
}

func (d *deployment) sweepBy(at time.Duration) {
	if at < d.sweepAt {
		d.sweepAt = at
		d.inSite(at, d)
	}
}

// run refuses the queued requests whose time is up. One timer serves them all.
func (d *deployment) run() {
	if d.now < d.sweepAt {
		return
	}
	var expired []*waiter
	next := never
	for queued := range d.core.Waiters {
		if w := queued.Request.(*waiter); w.visit.startBy <= d.now {
			expired = append(expired, w)
		} else {
			next = min(next, w.visit.startBy)
		}
	}
	d.sweepAt = never
	d.sweepBy(next)
	for _, w := range expired {
		d.core.Dequeue(&w.Waiter)
		w.visit.giveUp()
	}
}
