package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// functionTimeout is the example's: an instance that holds a request for longer is killed.
const functionTimeout = 10 * time.Second

// An instance holds a right and room from its fork until its process is gone.
type instance struct {
	pool         *deployment
	id, mode     string
	snapshot     *snapshot
	image        *image
	started      time.Duration
	wholeAtBirth bool

	ready, killed bool
	held          bool // ready, but waiting for the rest of its revision
	retiredFor    string
	withdrawn     string // why it is to be retired as soon as it has started
	frozen        bool
	overdue       bool // its next step came while it was frozen
	runs          int
	samples       int // run on a whole image

	// The run in progress. Its job is nil if it is the sample.
	job          *visit
	began        time.Duration
	beganWhole   bool
	hot, lookups int           // chunks still to touch
	touching     *spot         // the one that it is waiting for
	faultEnds    time.Duration // when the lazy link will have brought that, if it has been asked
	finishing    bool
}

func (d *deployment) fork() {
	d.forks++
	in := &instance{
		pool: d, id: fmt.Sprint(d.name, "-", d.forks), mode: d.source.mode,
		snapshot: d.source.snapshot, image: d.image(d.source.snapshot), started: d.now,
	}
	if in.mode == "" || d.source.whole && d.forkedFor == in.snapshot {
		in.mode = "local"
	}
	d.freeRoom--
	if d.starting++; d.ready+d.starting == 1 {
		d.firstAt = d.now
	}
	d.instances = append(d.instances, in)
	d.admitInstance(d.fn)
	d.logAbout(in.snapshot, event.Event{Kind: event.InstanceStarted, Instance: in.id, Mode: in.mode})
	if in.image == nil {
		in.die("the image is gone", instanceFailed)
		return
	}
	in.image.pins++
	in.wholeAtBirth = in.image.whole
	d.after(d.cloneTime(), func() {
		if !in.killed {
			in.hot = d.Costs.HotChunks
			in.begin(nil)
		}
	})
}

// cloneTime takes the next blank process, and starts another.
func (d *deployment) cloneTime() time.Duration {
	if d.Policy.Cold && d.now >= d.zero {
		return d.fn.ColdStart
	}
	d.spawnedAt = max(d.spawnedAt, d.now) + d.Costs.Spawn + d.compute(d.machine, d.Costs.ForkCPU, forkWakes)
	d.blankAt = append(d.blankAt, d.spawnedAt)
	wait := max(0, d.blankAt[0]-d.now)
	d.blankAt = d.blankAt[1:]
	return wait + d.Costs.Fork + d.compute(d.machine, 0, forkWakes)
}

// begin starts a request, or with nil the sample.
func (in *instance) begin(v *visit) {
	d := in.pool
	in.job, in.began, in.beganWhole, in.lookups = v, d.now, in.image.whole, d.fn.Lookups
	if v != nil {
		if v.buyer.runs++; v.buyer.runs > 1 {
			d.broke(&d.seen.Promises.OneResponse, "%s ran a request that had been run before", in.id)
		}
		if d.Scenario.Score.Contains(d.now - d.zero) {
			d.fn.executions++
		}
	}
	in.run()
}

// run takes the present run one step further: a page fault, its work, or its end.
func (in *instance) run() {
	d := in.pool
	if in.killed {
		return
	}
	if in.frozen {
		in.stall()
		return
	}
	if in.finishing {
		in.finish()
		return
	}
	if in.job != nil && d.now >= in.began+functionTimeout { // its pages do not come
		in.die("it timed out", timedOut)
		return
	}
	took := in.nextFault()
	if took == 0 {
		in.finishing = true
		in.runs++
		mapping := time.Duration(float64(d.Costs.FirstRunCPU) / math.Sqrt(float64(in.runs)))
		took = d.serviceTime() + d.hardware.slowed(d.Costs.HandOver+mapping) + d.compute(d.machine, d.Costs.InstanceCPU+mapping, instanceWakes)
	}
	d.schedule(d.now+took, d.node, in)
}

// nextFault touches chunks until one is missing, and returns the wait for it.
func (in *instance) nextFault() time.Duration {
	img := in.image
	for !img.whole && in.hot+in.lookups > 0 {
		if in.touching == nil {
			in.touching = img.drawSpot(in.hot)
		}
		now := in.pool.now
		if in.faultEnds == 0 {
			wait, resolved := img.fault(*in.touching)
			if !resolved {
				return flowStep
			}
			in.faultEnds = now + wait
		}
		if now < in.faultEnds && !img.has(in.touching.run) { // a bulk stream may be first
			return min(in.faultEnds-now, 4*flowStep)
		}
		if in.touching, in.faultEnds = nil, 0; in.hot > 0 {
			in.hot--
		} else {
			in.lookups--
		}
	}
	return 0
}

// serviceTime is constant, or log-normal with the given mean and 99th percentile.
func (d *deployment) serviceTime() time.Duration {
	if d.fn.ServiceP99 <= d.fn.Service {
		return d.fn.Service
	}
	const z99 = 2.3263
	sigma := z99 - math.Sqrt(max(0, z99*z99-2*math.Log(float64(d.fn.ServiceP99)/float64(d.fn.Service))))
	return time.Duration(float64(d.fn.Service) * math.Exp(sigma*d.random.NormFloat64()-sigma*sigma/2))
}

func (in *instance) finish() {
	d, v := in.pool, in.job
	took := d.now - in.began
	in.finishing, in.job = false, nil
	if in.image.lost {
		d.broke(&d.seen.Promises.OneSnapshot, "%s answered from an image that was lost", in.id)
	}
	if v != nil {
		d.sizer.Served(took, in.beganWhole)
		if in.image.whole && in.image.feeding > 0 {
			in.image.learn()
		}
		d.release(in)
		v.end(answered)
		return
	}
	if in.beganWhole {
		in.samples++
	}
	switch {
	case took <= d.Scenario.Deadline:
		in.admit(took)
	case in.samples == sampleTries || d.now > in.started+startLimit:
		in.die("the sample request takes longer than the deadline", instanceFailed)
	default:
		in.begin(nil)
	}
}

func (in *instance) admit(sample time.Duration) {
	d := in.pool
	if d.source.stall >= pool.Never && !in.image.whole && d.now < in.started+startLimit { // it was started ahead
		d.after(flowStep, func() {
			if !in.killed {
				in.admit(sample)
			}
		})
		return
	}
	took := d.now - in.started
	d.logAbout(in.snapshot, event.Event{Kind: event.InstanceReady, Instance: in.id, Mode: in.mode, Took: took})
	in.ready = true
	d.starting, d.ready, d.backoff, d.forkedFor = d.starting-1, d.ready+1, 0, in.snapshot
	if d.ready == 1 {
		d.firstAt = d.now
	}
	d.sizer.Started(took, sample, in.wholeAtBirth)
	if in.withdrawn != "" {
		in.retire(in.withdrawn)
	} else if in.held = d.mustWait(in); in.held {
		d.releasing = true
		d.reconcile()
	} else {
		d.release(in)
	}
	d.stir()
}

// stall holds a frozen instance's run until it thaws or times out.
func (in *instance) stall() {
	d, began := in.pool, in.began
	in.overdue = true
	d.after(began+functionTimeout-d.now, func() {
		if in.overdue && in.began == began {
			in.die("it timed out", timedOut)
		}
	})
}

func (in *instance) thaw() {
	if in.frozen = false; in.overdue {
		in.overdue = false
		in.pool.after(0, in.run)
	}
}

// retire takes a ready instance out of service. A busy one is killed when its request ends.
func (in *instance) retire(why string) {
	d := in.pool
	if in.retiredFor != "" {
		return
	}
	in.retiredFor = why
	d.ready--
	d.idle = slices.DeleteFunc(d.idle, func(other *instance) bool { return other == in })
	if in.job == nil {
		in.kill()
	}
}

// die ends the process whatever it is doing, and its request with the given result.
func (in *instance) die(why string, r result) {
	if in.killed {
		return
	}
	if in.ready {
		in.retire(why)
	} else {
		in.retiredFor = why
	}
	in.kill()
	if v := in.job; v != nil {
		in.pool.after(0, func() { v.end(r) })
	}
}

func (in *instance) kill() {
	d := in.pool
	if in.killed {
		return
	}
	in.killed = true
	d.after(d.Costs.Exit, func() {
		if !in.ready {
			d.starting--
			d.fail(in.retiredFor)
		}
		if img := in.image; img != nil {
			img.pins--
			img.lastUse = d.now
		}
		d.instances = slices.DeleteFunc(d.instances, func(other *instance) bool { return other == in })
		d.freeRoom++
		d.fn.countInstances(d.now-d.zero, -1)
		d.logAbout(in.snapshot, event.Event{Kind: event.InstanceGone, Instance: in.id, Reason: in.retiredFor})
		d.reconcile()
		d.stir()
	})
}
