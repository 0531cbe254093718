package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/instances"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// functionTimeout is the example's: an instance that holds a request for longer is killed.
const functionTimeout = 10 * time.Second

// An instance holds a right and room from its fork until its process is gone.
type instance struct {
	instances.Instance
	pool         *deployment
	id, mode     string
	snapshot     *snapshot
	image        *image
	started      time.Duration
	saved        time.Duration // of its start, by having been a spare
	wholeAtBirth bool

	killed  bool
	failure string // why it died before it was ready
	frozen  bool
	runs    int
	samples int // run on a whole image
	hot     int // chunks that its first run has yet to touch

	failsUntil time.Duration // see scenario.FailInstances

	lanes []*lane // those that have been needed so far
}

// A lane runs one of an instance's requests at a time.
type lane struct {
	*instance
	inUse      bool
	overdue    bool   // its next step came while the instance was frozen
	job        *visit // nil for the sample
	began      time.Duration
	beganWhole bool
	lookups    int           // chunks still to touch
	touching   *spot         // the one that it is waiting for
	faultEnds  time.Duration // when the lazy link will have brought that, if it has been asked
	finishing  bool
	calls      int // made so far, to other functions
	outcome    result
}

func (d *deployment) fork(source *instances.Source) {
	d.forks++
	s := d.snapshotOf[source.Snapshot]
	in := &instance{pool: d, id: fmt.Sprint(d.name, "-", d.forks), snapshot: s, image: d.image(s), started: d.now}
	in.mode = source.Handle.(string)
	if in.mode == "" || d.core.ForksLocally(source) {
		in.mode = event.ModeLocal
	}
	in.Instance = instances.Instance{
		Process: in, Snapshot: s.id, PrivateBytes: int64(d.fn.costs.PrivateMB * 1e6),
		Lanes: source.Lanes, Concurrency: float64(source.Lanes), // lanes do not slow each other here
	}
	d.core.Add(&in.Instance)
	d.instances = append(d.instances, in)
	restoring, saved := d.wakeSpare(in.image)
	d.countProcess(1)
	d.logAbout(in.snapshot, event.Event{Kind: event.InstanceStarted, Instance: in.id, Mode: in.mode})
	if in.image == nil {
		in.die("the image is gone", instanceFailed)
		return
	}
	in.image.pins, in.image.awaitedUntil = in.image.pins+1, 0
	in.wholeAtBirth, in.saved = in.image.whole, saved
	if d.startHangs != nil && d.startHangs(d) {
		return
	}
	sample := func() {
		if !in.killed {
			in.hot = d.fn.costs.HotChunks
			in.begin(nil)
		}
	}
	var wake time.Duration
	if restoring != nil {
		wake = d.fn.costs.Wake + d.compute(d.machine, 0, forkWakes)
	} else {
		restoring = d.beginRestore(0)
	}
	d.afterRestore(restoring, func() { d.after(wake, sample) })
}

func (in *instance) takeLane() *lane {
	at := slices.IndexFunc(in.lanes, func(l *lane) bool { return !l.inUse })
	if at < 0 {
		at, in.lanes = len(in.lanes), append(in.lanes, &lane{instance: in})
	}
	in.lanes[at].inUse = true
	return in.lanes[at]
}

// begin starts a request, or with nil the sample.
func (in *instance) begin(v *visit) {
	d, l := in.pool, in.takeLane()
	l.job, l.began, l.beganWhole, l.lookups = v, d.now, l.image.whole, d.fn.Lookups
	if v != nil {
		v.buyer.version = l.snapshot.version
		v.buyer.runs++
		if v.buyer.runs > 1 && !d.fn.idempotent {
			d.broke(&d.seen.Promises.OneResponse, "%s ran a request that had been run before", l.id)
		}
		if d.Scenario.Score.Contains(d.now - d.zero) {
			d.fn.step(d.site).executions++
		}
	}
	l.run()
}

// run takes the present run one step further: a page fault, its work, or its end.
func (l *lane) run() {
	d := l.pool
	if l.killed {
		return
	}
	if l.frozen {
		l.stall()
		return
	}
	if l.finishing {
		if !l.callNext() {
			l.finish()
		}
		return
	}
	if l.job != nil && d.now >= l.began+functionTimeout { // its pages do not come
		l.die("it timed out", timedOut)
		return
	}
	if d.apart && l.image.faultsLeaveSite() {
		d.outside(l.run)
		return
	}
	took := l.nextFault()
	if took == 0 {
		l.finishing = true
		l.runs++
		mapping := time.Duration(float64(d.fn.costs.FirstRunCPU) / math.Sqrt(float64(l.runs)))
		work := d.fn.costs.InstanceCPU + mapping + d.fn.Compute
		took = l.serviceTime() + d.hardware.slowed(d.fn.costs.HandOver+mapping)
		took += d.compute(d.machine, work, instanceWakes)
		if l.job != nil {
			d.computed += d.hardware.slowed(work)
		}
	}
	d.inSite(d.now+took, l)
}

// nextFault touches chunks until one is missing, and returns the wait for it.
func (l *lane) nextFault() time.Duration {
	img := l.image
	for !img.whole && l.hot+l.lookups > 0 {
		if l.touching == nil {
			l.touching = img.drawSpot(l.hot)
		}
		now := l.pool.now
		if l.faultEnds == 0 {
			wait, resolved := img.fault(*l.touching)
			if !resolved {
				return flowStep
			}
			l.faultEnds = now + wait
		}
		if now < l.faultEnds && !img.has(l.touching.run) { // a bulk stream may be first
			return min(l.faultEnds-now, 4*flowStep)
		}
		if l.touching, l.faultEnds = nil, 0; l.hot > 0 {
			l.hot--
		} else {
			l.lookups--
		}
	}
	return 0
}

// serviceTime draws how long a request holds its lane. The sample waits for no payment.
func (l *lane) serviceTime() time.Duration {
	d, took := l.pool, l.pool.fn.Service
	if d.fn.ServiceP99 > took {
		took = d.fn.ServiceTime(d.random.NormFloat64())
	}
	took = max(took, d.hardware.slowed(d.fn.Compute))
	if d.fn.Payment > 0 && l.job != nil {
		if d.now >= l.failsUntil {
			delay, fails := d.fn.troubles.Charge(d.now)
			took += delay + d.fn.PaymentTime(d.random.NormFloat64()) + l.outboundTime()
			l.failsUntil = d.now + fails
		}
		if d.now < l.failsUntil { // the checkout then answers at once
			l.outcome = callFailed
			return 0
		}
	}
	if d.askHost != nil && l.job != nil {
		took += d.askHost(l)
	}
	return took
}

// outboundTime charges an HTTP call that the instance makes to its node's cores.
func (l *lane) outboundTime() time.Duration {
	d, work := l.pool, l.pool.fn.costs.CallCPU
	return d.hardware.slowed(work) + d.compute(d.machine, work, instanceWakes)
}

func (l *lane) finish() {
	d, v, outcome := l.pool, l.job, l.outcome
	took := d.now - l.began
	l.finishing, l.job, l.inUse, l.calls, l.outcome = false, nil, false, 0, answered
	if l.image.lost {
		d.broke(&d.seen.Promises.OneSnapshot, "%s answered from an image that was lost", l.id)
	}
	if v != nil {
		d.core.Answered(v.request, took, l.beganWhole)
		if outcome == answered {
			d.core.Succeeded(&l.Instance, took)
		}
		d.core.Finish(v.request, took)
		if l.image.whole && l.image.feeding > 0 {
			l.image.learn()
		}
		d.core.Release(&l.Instance)
		v.end(outcome)
		return
	}
	if l.beganWhole {
		l.samples++
	}
	switch {
	case took <= d.Scenario.Deadline:
		l.admit(took)
	case l.samples == instances.SampleTries || d.now > l.started+instances.StartLimit:
		l.die("the sample request takes longer than the deadline", instanceFailed)
	default:
		l.begin(nil)
	}
}

func (d *deployment) startsAhead() bool {
	return d.core.Source() != nil && d.core.Source().Stall >= pool.Never
}

func (in *instance) admit(sample time.Duration) {
	d := in.pool
	if d.startsAhead() && !in.image.whole && d.now < in.started+instances.StartLimit {
		d.after(flowStep, func() {
			if !in.killed {
				in.admit(sample)
			}
		})
		return
	}
	took := d.now - in.started
	d.logAbout(in.snapshot, event.Event{Kind: event.InstanceReady, Instance: in.id, Mode: in.mode, Took: took})
	d.core.Admit(&in.Instance, took+in.saved, sample, in.wholeAtBirth)
	d.changed()
}

// stall holds a frozen instance's run until it thaws or times out.
func (l *lane) stall() {
	d, began := l.pool, l.began
	l.overdue = true
	d.after(began+functionTimeout-d.now, func() {
		if l.overdue && l.began == began {
			l.die("it timed out", timedOut)
		}
	})
}

func (in *instance) thaw() {
	in.frozen = false
	for _, l := range in.lanes {
		if l.overdue {
			l.overdue = false
			in.pool.after(0, l.run)
		}
	}
}

// HasWholeImage and the next five implement instances.Process. Costs.HandOver stands for the lining up of requests.
func (in *instance) HasWholeImage() bool    { return in.image.whole }
func (in *instance) TakesNext() bool        { return false }
func (in *instance) CutStreamsShort()       { in.cutStreamsAfter(0) }
func (in *instance) GivesStreamsTime() bool { return in.Retired != "" && in.Streams.Open() > 0 }
func (in *instance) Retiring()              { in.cutStreamsAfter(in.StreamGrace) }

func (in *instance) cutStreamsAfter(grace time.Duration) {
	if in.Streams.Open() == 0 {
		return
	}
	in.pool.after(grace, func() {
		for in.Streams.Open() > 0 {
			in.Streams.Closed()
			in.StopIfDone()
		}
	})
}

func (in *instance) StopIfDone() {
	if in.Retired != "" && !in.Occupied() {
		in.kill()
	}
}

// die ends the process whatever it is doing, and its requests with the given result.
func (in *instance) die(why string, r result) {
	if in.killed {
		return
	}
	d := in.pool
	in.failure = why
	if in.Ready {
		d.core.Retire(&in.Instance, instances.Faulty, why)
	}
	in.kill()
	for _, l := range in.lanes {
		if v := l.job; v != nil {
			d.after(0, func() {
				d.core.Finish(v.request, d.now-l.began)
				d.core.Release(&in.Instance)
				v.failed(r)
			})
		}
	}
}

func (in *instance) Abandon() { in.kill() }

func (in *instance) kill() {
	d := in.pool
	if in.killed {
		return
	}
	in.killed = true
	d.after(d.fn.costs.Exit, func() {
		d.core.Remove(&in.Instance, in.failure)
		if img := in.image; img != nil {
			img.pins--
			img.lastUse = d.now
		}
		d.instances = slices.DeleteFunc(d.instances, func(other *instance) bool { return other == in })
		d.countProcess(-1)
		d.logAbout(in.snapshot, event.Event{Kind: event.InstanceGone, Instance: in.id, Reason: in.Retired})
		d.core.Reconcile()
		d.changed()
	})
}
