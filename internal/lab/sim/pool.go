package sim

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/allot"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/route"
)

// These, and the behaviour in this file and instance.go, mirror package dispatch.
const (
	maxQueue               = 4096
	startLimit             = 25 * time.Second
	sampleTries            = 5
	minBackoff, maxBackoff = 50 * time.Millisecond, 5 * time.Second
)

// A deployment is one function on one node.
type deployment struct {
	*node
	fn *function

	newest *snapshot // that the node knows of
	rules  *rules.Function
	record *rules.Record // as the node last heard
	giving bool

	redirections int // the function's, as the node last heard

	router                  *route.Router
	entered, fromOtherSites uint64
	lastRequest             time.Duration

	sizer           pool.Sizer
	computed        time.Duration // by its instances, since the last measurement
	cold, alarmed   bool          // its instances start as replicas; see setAlarm
	purse           quota.Purse
	share           allot.Share
	ceiling         *int
	runsInFleet     bool
	source          forkSource
	forkedFor       *snapshot
	instances, idle []*instance
	ready, starting int
	remixer         pool.Remixer
	releasing       bool // its instances may be of more than one snapshot
	queue           []*visit
	firstAt         time.Duration // when a pool with no instance last began one, or had it ready
	sweepAt         time.Duration // no queued request's time is up before this
	spare           *spare
	lastFork        time.Duration
	failure         string
	backoff, forkAt time.Duration
}

// A forkSource is what a pool can fork from. The zero value is nothing.
type forkSource struct {
	snapshot      *snapshot
	whole, onDisk bool
	stall         time.Duration
	mode          string
}

func (d *deployment) setSource(from forkSource) {
	old := d.source
	if stillRuns := old.whole && old.snapshot != d.newest && d.ready > 0; !stillRuns || from.whole {
		d.source = from
	}
	d.releasing = d.releasing || d.source.snapshot != old.snapshot
	if d.source.snapshot == nil {
		d.forkedFor = nil
	}
	d.sizer.Stall = d.source.stall
	if d.Policy.Cold && d.now >= d.zero && !d.cold {
		d.cold, d.sizer.CostlyForks = true, true
		d.sizer.ExpectStarts(d.fn.ColdStart)
	}
	d.reconcile()
}

func (d *deployment) setShare(next allot.Share) { d.room, d.share = d.room.After(d.share, next), next }

func (d *deployment) allowed() int {
	if d.now < d.forkAt {
		return min(d.purse.Usable(), d.share.Limit(len(d.instances)))
	}
	room := d.room.Most(d.share)
	if d.ceiling != nil {
		room = min(room, *d.ceiling)
	}
	return min(d.purse.Usable(), room)
}

func (d *deployment) state() pool.State {
	s := pool.State{Ready: d.ready, Idle: len(d.idle), Starting: d.starting, Queued: len(d.queue), Allowed: d.allowed(), Mixed: d.releasing}
	s.Lanes = d.fn.Lanes()
	if d.source.snapshot != nil {
		s.Limit = s.Allowed
	}
	if len(d.queue) > 0 {
		s.Oldest = d.now - max(d.queue[0].queuedAt, d.firstAt)
	}
	if s.Idle == 0 {
		s.Overdue, s.Longest = d.olderThan(d.sizer.OverdueAfter())
		s.StartingFor = d.startingFor()
	}
	return s
}

func (d *deployment) wait() time.Duration { return d.sizer.Wait(d.state()) }

// reconcile forks or retires towards the wanted count.
func (d *deployment) reconcile() {
	defer d.tendSpare()
	want := d.sizer.Want(d.now, d.state())
	d.setAlarm()
	if d.mixed() {
		d.reconcileMix(want)
		return
	}
	d.remixer = pool.Remixer{}
	for d.ready > want && len(d.idle) > 0 {
		d.idle[0].retire(d.share.WhyEnd(d.ready))
	}
	if d.source.snapshot == nil {
		return
	}
	if want > d.ready+d.starting && d.source.onDisk {
		if err := d.loadLazily(d.source.snapshot); err != nil {
			d.fail(err.Error())
		}
		return
	}
	for d.ready+d.starting < want && len(d.instances) < d.allowed() && d.room.For(d.share) > 0 {
		d.fork()
	}
}

func (d *deployment) fail(why string) {
	if d.now > d.forkAt {
		d.backoff = min(maxBackoff, max(minBackoff, 2*d.backoff))
	}
	d.failure, d.forkAt = why, d.now+d.backoff
}

// enqueue gives the request to the first instance that is free before its startBy.
func (d *deployment) enqueue(v *visit) {
	if last := len(d.idle) - 1; last >= 0 {
		in := d.idle[last]
		if in.busy+1 == d.fn.Lanes() {
			d.idle = d.idle[:last]
		}
		in.begin(v)
		return
	}
	if len(d.queue) >= maxQueue {
		v.end(queuedOut)
		return
	}
	v.queuedAt, d.queue = d.now, append(d.queue, v)
	d.sweepBy(v.startBy)
	d.reconcile()
}

func (d *deployment) dequeue() *visit {
	v := d.queue[0]
	d.queue[0], d.queue = nil, d.queue[1:]
	return v
}

func (d *deployment) sweepBy(at time.Duration) {
	if at < d.sweepAt {
		d.sweepAt = at
		d.schedule(at, d.node, d)
	}
}

// run refuses the queued requests whose time is up. One timer serves them all.
func (d *deployment) run() {
	if d.now < d.sweepAt {
		return
	}
	var expired []*visit
	next := never
	d.queue = slices.DeleteFunc(d.queue, func(v *visit) bool {
		if v.startBy <= d.now {
			expired = append(expired, v)
			return true
		}
		next = min(next, v.startBy)
		return false
	})
	d.sweepAt = never
	d.sweepBy(next)
	for _, v := range expired {
		v.end(queuedOut)
	}
}

// recheck sends parked requests back to be routed again.
func (d *deployment) recheck() {
	parked := d.queue
	d.queue = nil
	for _, v := range parked {
		v.serve()
	}
}

// release finds work for an instance's free lanes.
func (d *deployment) release(in *instance) {
	for in.retiredFor == "" && in.busy < d.fn.Lanes() && len(d.queue) > 0 && d.ready <= d.share.Limit(d.purse.Usable()) {
		in.begin(d.dequeue())
	}
	switch {
	case in.busy == d.fn.Lanes():
		d.idle = slices.DeleteFunc(d.idle, func(other *instance) bool { return other == in })
		return
	case in.retiredFor != "" && in.busy == 0:
		in.kill()
	case in.retiredFor == "" && !slices.Contains(d.idle, in):
		d.idle = append(d.idle, in)
	}
	d.reconcile()
}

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
	d.changed()
}
