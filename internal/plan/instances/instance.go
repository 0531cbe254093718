package instances

import (
	"cmp"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/telemetry/event"
)

const (
	// StartLimit ends a fork that hangs, within a scale-out's 30 s.
	StartLimit = 25 * time.Second
	// SampleTries is how often a clone with its whole image may miss the deadline,
	// and how often any clone may answer 5xx.
	SampleTries = 5
	// After a fork fails, the next waits, longer each time.
	MinBackoff, MaxBackoff = 50 * time.Millisecond, 5 * time.Second
	// quickStop outlasts the end of an instance that has no work to finish.
	quickStop = 500 * time.Millisecond
)

// Why an instance is retired.
const nodeStops, superseded = "the node is stopping", "another revision took its traffic"

// CanaryYielded is why a small canary is retired on a node that has a queue and cannot grow.
const CanaryYielded = "the node is full, and the main revision has a queue"

// An Instance holds a right and room from before its process exists until after that is gone.
type Instance struct {
	Process      Process
	Name         string // as in route.Bond
	Snapshot     string
	Lanes        int     // requests that it can have at once
	Concurrency  float64 // how many of those it really works on at once
	Streams      pool.Streams
	StreamGrace  time.Duration
	PrivateBytes int64 // the most memory that it may gather beside the image

	// The pool sets the rest.
	Ready       bool   // it is in service
	Busy        int    // the requests that it has, and one more if that is lined up
	Retired     string // why; it takes no further request
	Cause       Cause  // of that
	Withdrawn   string // why it is to be retired as soon as it has started
	held        bool   // ready, but waiting for the rest of its revision
	provisional bool   // see Judge
	outdated    string // why it is to be replaced, although its snapshot is current
	retiredAt   time.Duration
	turnAt      time.Duration // of its latest request; see Turn
	workers     Workers
	claims      []Request // direct requests that wait for a lane
	start
	health
	buyers
}

// A Process is the host's side of an Instance.
type Process interface {
	HasWholeImage() bool
	// TakesNext reports whether it can be given its next request while its lanes are busy.
	TakesNext() bool
	// Abandon cuts its start short, if that can be done. It may be called more than once.
	Abandon()
	// Retiring says that the instance has been taken out of service.
	Retiring()
	// StopIfDone stops the process of an instance that is retired and has nothing left to do.
	StopIfDone()
	// GivesStreamsTime reports whether it is retired and its streams are within their grace, which CutStreamsShort ends.
	GivesStreamsTime() bool
	CutStreamsShort()
}

// Occupied reports whether the instance has a request or a stream.
func (in *Instance) Occupied() bool { return in.Busy+in.Streams.Open() > 0 }

func bySoonestEnd(a, b *Instance) int {
	return cmp.Or(a.Streams.Open()-b.Streams.Open(), a.Busy-b.Busy)
}

// ForksLocally reports whether the source's image has had an instance here, so that it did not come for the next.
func (p *Pool) ForksLocally(source *Source) bool {
	return source.Whole && (p.forkedFor == source.Snapshot || p.Runs(source.Snapshot))
}

// Add takes an instance that has begun to start.
func (p *Pool) Add(in *Instance) {
	in.startedAt, in.trial = p.host.Now(), p.overdue > 0 && !p.isCanary(in)
	p.all, p.lastFork = append(p.all, in), in.startedAt
	p.starting++
	if p.ready+p.starting == 1 {
		p.firstAt = in.startedAt
	}
}

// Admit puts an instance in service. Its start took so long, or would have with no spare, and its sample that long.
func (p *Pool) Admit(in *Instance, start, sample time.Duration, wholeAtBirth bool) {
	in.Ready = true
	p.endStart(in)
	p.ready++
	if p.ready == 1 {
		p.firstAt = p.host.Now()
	}
	if in.trial {
		p.abandonOvertaken()
	}
	p.failure, p.backoff, p.givenUp = "", 0, 0
	p.Sizer.Started(start, sample, wholeAtBirth)
	if !p.isCanary(in) {
		p.forkedFor = in.Snapshot
	}
	switch {
	case p.stopping:
		p.Retire(in, Dismissed, nodeStops)
	case in.Withdrawn != "":
		p.Retire(in, Dismissed, in.Withdrawn)
	case p.mustWait(in):
		in.held = true
		p.Reconcile()
	default:
		p.Offer(in)
	}
}

// Retire takes a ready instance out of service. A busy one is stopped when its requests end.
func (p *Pool) Retire(in *Instance, cause Cause, why string) {
	if in.Retired != "" {
		return
	}
	p.noteWorkers(in, WorkerFree)
	in.Retired, in.Cause, in.Ready, in.retiredAt = why, cause, false, p.host.Now()
	p.ready--
	p.idle = slices.DeleteFunc(p.idle, func(other *Instance) bool { return other == in })
	in.refuseClaims()
	p.releaseBonds(in)
	in.Process.Retiring()
	in.Process.StopIfDone()
}

// Reinstate undoes Retire, for an instance whose process has not been stopped.
func (p *Pool) Reinstate(in *Instance) {
	in.Retired, in.Ready = "", true
	p.ready++
	p.Offer(in)
}

// Remove gives back the right and the room of an instance that has no process. failure is why it never became ready, if it did not.
func (p *Pool) Remove(in *Instance, failure string) {
	if in.isStarting() {
		p.endStart(in)
		in.Retired = cmp.Or(failure, "it failed to start")
		switch {
		case in.abandoned:
			if in.Retired = in.Withdrawn; in.Retired == hung {
				p.stall()
			}
		case p.isCanary(in):
			p.canaryAt = p.host.Now() + MaxBackoff
		default:
			p.Fail(in.Retired)
		}
	}
	p.Retire(in, Faulty, "its process died")
	p.all = slices.DeleteFunc(p.all, func(other *Instance) bool { return other == in })
	p.host.ChangeRoom(&p.room, p.room.Plus(-1))
}

// Fail holds further forks back for a while. Forks that fail together count once.
func (p *Pool) Fail(why string) {
	if !p.failing() {
		p.backoff = min(MaxBackoff, max(MinBackoff, 2*p.backoff))
	}
	p.failure, p.forkAt = event.Text(why), p.host.Now()+p.backoff
}

func (p *Pool) failing() bool { return p.forkAt > 0 && p.host.Now() < p.forkAt }

// Failure is why the last fork failed, until one succeeds, and whether forks are being held back for that.
func (p *Pool) Failure() (why string, holdsBack bool) { return p.failure, p.failing() }

// Serves returns the snapshots that may yet be given a request here: those that the pool
// forks from, and those of its instances, ready or starting.
func (p *Pool) Serves() (snapshots []string) {
	add := func(id string) {
		if !slices.Contains(snapshots, id) {
			snapshots = append(snapshots, id)
		}
	}
	for _, source := range []*Source{p.source, p.canary} {
		if source != nil {
			add(source.Snapshot)
		}
	}
	for _, in := range p.all {
		if in.Retired == "" && in.Withdrawn == "" {
			add(in.Snapshot)
		}
	}
	return snapshots
}

// A Use is what one snapshot is to a pool.
type Use struct {
	Source       bool // the pool forks from it, which may outlast its time as the newest
	Live, Ready  int  // instances
	PrivateBytes int64
}

// Uses says what a snapshot is to the pool.
func (p *Pool) Uses(snapshot string) Use {
	use := Use{Source: p.source != nil && p.source.Snapshot == snapshot}
	for _, in := range p.all {
		if in.Snapshot != snapshot {
			continue
		}
		use.Live++
		use.PrivateBytes += in.PrivateBytes
		if in.Ready {
			use.Ready++
		}
	}
	return use
}

// Withdraw ends a snapshot's instances as soon as they have answered the requests that
// they have, whether or not anything can take their place. No more are forked, unless
// the pool is given that source again.
func (p *Pool) Withdraw(snapshot, why string) {
	if p.source != nil && p.source.Snapshot == snapshot {
		p.source = nil
	}
	if p.canary != nil && p.canary.Snapshot == snapshot {
		p.canary = nil
	}
	for _, in := range p.all {
		if in.Snapshot == snapshot && in.Ready {
			p.Retire(in, Dismissed, why)
		} else if in.Snapshot == snapshot {
			in.Withdrawn = why
		}
	}
	p.Reconcile()
}

// Dismiss forgets every source, and ends each instance as soon as it has
// answered the requests that it has. The pool can be given a source again.
func (p *Pool) Dismiss(why string) {
	p.source, p.canary, p.Sizer.Target, p.Sizer.Keep = nil, nil, 0, 0
	p.retireAll(why)
}

// Stop ends each instance as Dismiss does, and starts none ever again.
func (p *Pool) Stop() {
	p.stopping = true
	p.retireAll(nodeStops)
}

// Stopping reports whether Stop has been called.
func (p *Pool) Stopping() bool { return p.stopping }

func (p *Pool) retireAll(why string) {
	p.SetAllotment(allot.Allotment{})
	for _, in := range p.all {
		if in.Ready {
			p.Retire(in, Dismissed, why)
		} else if in.isStarting() {
			in.Withdrawn = why
		}
	}
	p.superviseStarts()
	p.freeARight()
	p.host.TendSpare()
}
