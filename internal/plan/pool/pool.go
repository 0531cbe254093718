// Package pool decides, request by request, how many instances of a function
// one node should run and how long a request would wait for one.
package pool

import (
	"cmp"
	"math"
	"time"
)

const (
	// tolerance is the queueing at which a node forks without being told to. It
	// is about what a local fork takes.
	tolerance = 12 * time.Millisecond
	// linger is how long an instance outlives the reason for it.
	linger = 200 * time.Millisecond
	// queueLingers is added to that if the reason was the node's own queue, which tends to come back.
	queueLingers = 800 * time.Millisecond
	// firstGuess stands in for the service time until a request has been timed.
	firstGuess = 5 * time.Millisecond
)

// Never is the wait on a node that has no instance and cannot start one.
const Never = time.Hour

// State is a function's situation on one node.
type State struct {
	Ready, Idle, Starting int
	Queued                int
	// Lanes is how many requests an instance takes at once; 0 means 1.
	Lanes int
	// Window is the most requests that may run at once; 0 is as many as there are lanes. Nothing is Idle while so many do.
	Window int
	// Overdue is the requests that have run for longer than Sizer.OverdueAfter, and Longest is the age
	// of the oldest. They matter only while nothing is Idle.
	Overdue int
	Longest time.Duration
	// Recent is the requests that have had a lane for less than the deadline, and Unanswered is the age of the oldest of all.
	Recent     int
	Unanswered time.Duration
	// StartingFor is the age of the oldest instance that is starting.
	StartingFor time.Duration
	// Long is the instances that long requests hold or wait for. The queue moves without them.
	Long int
	// Oldest is how long the first in the queue has waited. It starts again when a
	// first instance is forked, and when that is ready: the time that requests were
	// parked before says nothing of how fast they will now be served.
	Oldest time.Duration
	// Limit is the most instances that rights and room allow; 0 without an image.
	Limit int
	// Allowed is the same, image or not.
	Allowed int
	// Crowded says that one more stream would take a lane of any Idle instance, for want of places beside those.
	Crowded bool
	// Starved says that an instance gets no requests for want of a connection, as a further one would.
	Starved bool
	// Mixed says that the instances are of several revisions. It matters only with a Keep.
	Mixed bool
}

func (s State) lanes() int { return max(s.Lanes, 1) }

// stuck is the instances that the queue moves without.
func (s State) stuck() int { return max(s.Long, s.Overdue/s.lanes()) }

// firstForkPatience is how long requests count on a node's first instance. A node
// that has never forked cannot know that it will be slow.
const firstForkPatience = 3 * tolerance

// Parked reports whether the queue has no instance to count on, so that its
// requests are better off on any other node that can take them.
func (s State) Parked() bool {
	return s.Queued > 0 && s.Ready == 0 && (s.Starting == 0 || s.Oldest > firstForkPatience)
}

// A Sizer is told the planner's target and the timings, and answers the rest.
type Sizer struct {
	Target    int
	Keep      int  // ready instances that a held total needs, though they are beyond Target
	Automatic bool // forks for its own queue, beyond Target
	// CostlyForks says that a start keeps a core busy for as long as it takes, as a server's restore or a replica's does.
	CostlyForks bool
	Deadline    time.Duration // the function's
	Allowance   Allowance
	// Stall is how long a request is expected to wait for pages: 0 on a whole image,
	// and Never while clones may be started but would not answer in time.
	Stall time.Duration

	service  time.Duration // of requests on a whole image
	pace     time.Duration // the same, of the last few
	sample   time.Duration // what the newest instance's sample request took
	start    time.Duration
	duration time.Duration // see Ran
	served   int
	shift    shift
	work     work

	// While instances are starting: since when none has become ready, and how long ago that was.
	awaiting             bool
	awaitedSince, waited time.Duration

	lingering lingering
	queues    lingering // what the node's own queue has asked for
	wanted    int       // by the last Want
}

// Served records how long a request held its instance.
func (s *Sizer) Served(took time.Duration, wholeImage bool) {
	if !wholeImage {
		if s.Stall <= s.Pace() { // what the forecast misses then shows in the pace
			s.pace = s.Pace() + (min(took, 4*s.Pace())-s.Pace())/16
		}
		return
	}
	// One stall of the machine says little about the next request. So a first that is
	// far slower than the sample is believed only once the second bears it out.
	if s.served == 0 {
		s.pace = min(took, 4*cmp.Or(s.sample, took))
	} else {
		if s.served == 1 {
			s.pace = max(s.pace, min(took, s.service))
		}
		s.pace += (min(took, 4*s.pace) - s.pace) / 16
	}
	s.average(took)
}

// ServedLong is Served for a request that was counted in State.Long, and so leaves the pace alone.
func (s *Sizer) ServedLong(took time.Duration) { s.average(took) }

func (s *Sizer) average(took time.Duration) {
	s.shift.add(took)
	s.served = min(s.served+1, 256)
	if s.served > 1 {
		took = min(took, 8*s.service)
	}
	s.service += (took - s.service) / time.Duration(s.served)
}

// Started records how long an instance took to become ready, and its sample
// request to run. A clone that waited for pages says nothing of the next fork.
func (s *Sizer) Started(took, sample time.Duration, wholeImage bool) {
	s.awaiting, s.waited, s.sample = false, 0, sample
	if wholeImage {
		s.start += (took - s.start) / 2
	}
}

// Service is the mean time that a request holds an instance; 0 if unknown.
func (s *Sizer) Service() time.Duration {
	if s.served < 8 && s.service < 10*firstGuess {
		return 0 // a new clone's first requests are slow
	}
	return s.service
}

// Speed is what an instance here gets done, as a share of one that has all its pages.
func (s *Sizer) Speed() float64 { return float64(s.Pace()) / float64(s.Pace()+s.Stall) }

// Pace is the time that the next request is expected to take, page faults aside.
func (s *Sizer) Pace() time.Duration {
	if s.pace == 0 {
		return firstGuess
	}
	return s.pace
}

// Kept is the ready instances that must stay for a held total. A mix runs
// more than is wanted of it, and would grow without end if those counted too.
func (s *Sizer) Kept(state State) int {
	kept := min(s.Keep, state.Ready, state.Allowed)
	if state.Mixed {
		return min(kept, s.wanted)
	}
	return kept
}

// lastResort says that the node's clones are too slow, and are there only for a held
// total or for what is about to come. They get only requests that have nowhere else to go.
func (s *Sizer) lastResort(state State) bool {
	return s.Stall >= Never || state.Limit == 0 && s.Kept(state) > 0
}

// Capacity is the instances that the node has, or can have before anyone minds.
func (s *Sizer) Capacity(state State) int {
	if s.lastResort(state) {
		return 0
	}
	if s.Automatic && s.StartTime() < SlowStart {
		return max(state.Ready, s.useful(state))
	}
	return state.Ready
}

// Want is how many instances the node should have, starting ones included.
func (s *Sizer) Want(now time.Duration, state State) int {
	s.timeStarting(now, state)
	own := 0
	if s.Automatic {
		own = min(max(s.forQueue(state), s.besideLong(state)), s.useful(state))
	}
	own = s.queues.update(now, own, max(KeptStarts*s.start, queueLingers))
	want := s.lingering.update(now, min(max(s.Target, own), state.Limit), linger)
	s.wanted = max(min(want, state.Limit), s.Kept(state))
	return s.wanted
}

// forQueue is the instances that the queue calls for. A node that has none, and cannot
// have one in time, leaves it to the planner, or each node that a request enters would start its own.
func (s *Sizer) forQueue(state State) int {
	if state.Queued == 0 || state.Ready == 0 && s.startsLate() && s.CostlyForks {
		return 0
	}
	laneEach := state.Ready + (state.Queued+state.lanes()-1)/state.lanes()
	switch {
	case !s.needsALaneEach(state):
		drain := int(math.Ceil(float64(state.Queued) * float64(s.Pace()+min(s.Stall, tolerance)) / float64(s.drainTime())))
		return min(state.stuck()+drain, laneEach)
	case s.startsLate():
		return min(lateGrowth*max(state.Ready, 1), laneEach)
	}
	return laneEach
}

// besideLong leaves an instance for short requests. Where none can be started in time, further
// long ones are refused before they queue, so there must be instances ready for those too.
func (s *Sizer) besideLong(state State) int {
	switch {
	case state.Long == 0:
		return 0
	case s.startsLate():
		return 2 * (state.Long + 1)
	}
	return state.Long + 1
}

// drainTime is how soon a queue should be gone. A costly start is not made for one that
// will be gone before it ends, since it would slow the instances that are draining it.
func (s *Sizer) drainTime() time.Duration {
	if s.CostlyForks {
		return max(s.StartTime(), tolerance)
	}
	return tolerance
}

// LinePatience is how long a request waits at one busy instance before it is
// routed again.
const LinePatience = 40 * time.Millisecond

// MostFollowers bounds the requests that wait at one instance.
const MostFollowers = 8

// Followers is how many next requests each busy instance should be handed, so that it works on while the node
// waits for a core. That ties them to an instance that may turn out slow. So it is done only when there is one
// waiting for each, and only for as many as it will soon begin. Beyond the first, half of the queue is left for whichever
// instance is quickest. journal/decisions/several-followers.md has the evidence.
func (s *Sizer) Followers(ready, queued int) int {
	if s.Stall > s.Pace() {
		return 0
	}
	each := queued / max(ready, 1)
	return min((each+1)/2, int(LinePatience/2/s.Pace()), MostFollowers)
}

// Wait is how long a request that came now would wait, for an instance and then
// for its pages. A lazy clone thus gets only what would wait longer elsewhere.
func (s *Sizer) Wait(state State) time.Duration {
	if s.lastResort(state) {
		return Never
	}
	if state.Idle > 0 {
		return s.Stall + max(s.waitInside(state), s.waitForPlace(state))
	}
	if state.Window > 0 && state.Window <= state.Ready*state.lanes() {
		return max(time.Duration(state.Queued+1)*s.Duration()/time.Duration(state.Window), state.Oldest) + s.Stall
	}
	work := time.Duration(state.Queued+1) * (s.Pace() + s.Stall)
	wait := Never
	if stuck := state.stuck(); state.Ready > stuck {
		wait = work / time.Duration(state.Ready-stuck)
	} else if state.Ready > state.Long { // a request that is overdue is expected to take as long again
		wait = state.Longest + work/time.Duration(state.Ready-state.Long)
	}
	// However slow starts are, those that have begun will share the queue.
	capacity := s.Reach(state)
	if s.Stall == 0 {
		capacity = max(capacity, min(state.Ready+state.Starting, state.Limit))
	}
	if capacity > max(state.Ready, state.Long) {
		start := s.StartTime()
		if state.Queued < state.Starting*state.lanes() || capacity <= state.Ready+state.Starting {
			start = s.NextReady(state)
		}
		behind := max(0, work/time.Duration(capacity-min(state.stuck(), capacity-1))-s.Pace())
		if state.Queued < (capacity-state.Ready)*state.lanes() {
			behind = 0
		}
		wait = min(wait, tolerance+start+behind)
	}
	// Whatever the estimate misses shows in how long the queue has really stood.
	return max(wait, state.Oldest) + s.waitInside(state) + s.Stall
}
