package pool

import (
	"cmp"
	"math"
	"time"
)

// How long a request takes says little of what it costs, since it may be waiting for a host or for a core. The
// rules in this file go by the instances' processor time as well. journal/decisions/cores.md has the evidence.

const (
	// MeasureEvery is how often the processor time is read. The kernel gives idle time in steps of a tenth of that.
	MeasureEvery = 100 * time.Millisecond
	// usageSmoothing is the time constant of a Usage.
	usageSmoothing = 150 * time.Millisecond
	// costedRequests is the fewest requests over which their processor time is averaged.
	costedRequests = 16
	// newFor is how long a node's first instance takes to be measured.
	newFor = 4 * MeasureEvery
	// slowedByCompany is how many times longer than alone requests take when they first count as waiting for each other.
	slowedByCompany = 2
	// fullUse is the share of their cores from which instances are taken to have a queue inside them.
	fullUse = 0.8
	// calmUse is the share below which they are taken to have none.
	calmUse = 0.5
)

// A Usage is what a node's ready instances of one function have lately been doing.
type Usage struct {
	Cores float64 // that they used
	Busy  float64 // instances
}

// An Allowance is what the cores of a node leave to one function. Its zero value is no limit.
type Allowance struct {
	Cores     float64
	Instances int // further ones would add no answers
	// Outranks says that lower priorities use a core, which a start may take.
	Outranks bool `cbor:",omitempty"`
}

// StartsYield says that the site's instances have requests, and that a start would take its core from them.
func (a Allowance) StartsYield() bool { return a.Cores > 0 && !a.Outranks }

type work struct {
	threads float64 // the cores that each instance uses, and 1 at least
	usage   Usage
	// Since the node last had no instance.
	readyFor time.Duration
	answered int
	// Since the last measurement.
	held  time.Duration
	ended float64
	// Sums that decay together.
	computed, requests float64

	alone, aloneAt time.Duration // what requests take that find their instance empty, and when the last one ended
	workerPace     time.Duration // between the answers of an instance whose workers are all busy; 0 until that has shown
	calm           time.Duration // what requests took while there were cores to spare
	full           bool          // there are none now
}

// An Ended request is one that an instance has answered.
type Ended struct {
	Took   time.Duration
	Behind int // the other requests that the instance had when it began
	// Of the instance: its lanes, those in use, and how many it worked on at once with the deploy's sample.
	Lanes, Busy int
	Concurrency float64
}

// Share returns the time of a whole instance that a request has used, which is what planning counts in.
//
// The most cautious guess is that requests beyond the sample's concurrency only wait for each other. Those that
// compute little need only their lanes, unless company slows them: a server may have fewer workers than lanes.
func (s *Sizer) Share(now time.Duration, r Ended) time.Duration {
	w := &s.work
	if r.Behind == 0 {
		weight := min(max(1.0/16, (now-w.aloneAt).Seconds()), 1)
		w.alone = cmp.Or(w.alone, r.Took)
		w.alone, w.aloneAt = w.alone+time.Duration(weight*float64(r.Took-w.alone)), now
	}
	share := float64(r.Took) / max(r.Concurrency, float64(min(r.Busy, r.Lanes)), 1)
	if cost := w.cost(); cost > 0 && w.alone > 0 {
		w.learnWorkers(r, s.duration)
		share = min(share, max(cost/w.threads, float64(r.Took)/float64(max(r.Lanes, 1)), float64(w.workerPace)))
	}
	w.held, w.ended, w.answered = w.held+time.Duration(share), w.ended+1, w.answered+1
	return time.Duration(share)
}

// learnWorkers goes by the requests that should have found every worker busy. If they took no
// longer for that, the pace falls, and only fuller instances can tell more.
func (w *work) learnWorkers(r Ended, usual time.Duration) {
	open := time.Duration(r.Behind + 1)
	if open*w.workerPace > w.alone || r.Behind > 0 && usual > slowedByCompany*w.alone {
		w.workerPace += (r.Took/open - w.workerPace) / 16
	}
}

// cost is a request's processor time in nanoseconds, or 0 if that is unknown.
func (w *work) cost() float64 {
	if w.requests == 0 {
		return 0
	}
	return w.computed / w.requests
}

// Computed takes the processor time that the ready instances have used over a span, and the requests that are older than HeldAfter.
func (s *Sizer) Computed(span, used time.Duration, state State, held int) {
	s.followShift()
	w := &s.work
	kept := math.Exp(-float64(span) / float64(usageSmoothing))
	busy := min(max(float64(w.held)/float64(span), float64(held)/float64(state.lanes())), float64(state.Ready))
	w.usage = Usage{kept*w.usage.Cores + (1-kept)*float64(used)/float64(span), kept*w.usage.Busy + (1-kept)*busy}
	w.threads = max(1, w.usage.Cores/float64(max(state.Ready, 1)))
	if w.ended > 0 {
		kept = max(kept, 1-w.ended/costedRequests)
		w.computed, w.requests = kept*w.computed+float64(used), kept*w.requests+w.ended
	}
	w.held, w.ended, w.readyFor = 0, 0, w.readyFor+span
	if state.Ready == 0 {
		w.readyFor, w.answered = 0, 0
	}
	if w.usage.Busy < 1e-3 {
		w.usage = Usage{}
	}

	inUse := max(w.usage.Cores, float64(used)/float64(span)) // a rise counts at once
	w.full = s.Allowance.Cores > 0 && inUse > fullUse*s.cores(state)
	if inUse < calmUse*s.cores(state) || s.duration < w.calm {
		w.calm = s.duration
	}
}

// Usage is zero while the instances have next to nothing to do.
func (s *Sizer) Usage() Usage { return s.work.usage }

// cores is what the ready instances can get. None is expected to use more than one until it has.
func (s *Sizer) cores(state State) float64 {
	return max(s.work.usage.Cores, min(s.Allowance.Cores, float64(state.Ready)))
}

// useful is the most instances that a queue can bring.
func (s *Sizer) useful(state State) int {
	if state.Window > 0 || state.Starved {
		return min(state.Limit, s.Target)
	}
	if s.Allowance.Cores == 0 {
		return state.Limit
	}
	return min(state.Limit, s.Allowance.Instances)
}

// FirstAnswersWait is the wait to expect at an instance that has so many requests, and has answered none for that long.
// A server's first requests may load and compile code for many times as long as later ones take.
func FirstAnswersWait(open int, silence time.Duration) time.Duration {
	return time.Duration(open) * silence
}

// QueuesInside reports whether a free lane may mean a wait. State.Recent and State.Unanswered matter only then.
func (s *Sizer) QueuesInside(state State) bool {
	return (s.work.full || s.work.workerPace > 0 || s.isNew()) && state.lanes() > 1
}

// isNew says that the instances' first requests have yet to be measured.
func (s *Sizer) isNew() bool {
	return s.Allowance.Cores > 0 && s.work.readyFor < newFor && s.work.answered < costedRequests
}

// waitInside is how long a request would wait for a core or a worker after it has got its lane.
func (s *Sizer) waitInside(state State) time.Duration {
	longestGuess := s.Deadline / 5 // enough to send a request elsewhere, and too little to have it refused
	switch w := &s.work; {
	case !s.QueuesInside(state):
		return 0
	case s.isNew():
		return min(FirstAnswersWait(state.Recent, state.Unanswered), longestGuess)
	case !w.full:
		return min(max(0, time.Duration(state.Recent)*w.workerPace/time.Duration(max(state.Ready, 1))-w.alone), longestGuess)
	case state.Recent > state.Ready:
		return max(0, time.Duration(float64(state.Recent)*w.cost()/s.cores(state))-min(w.calm, w.alone))
	}
	return 0
}
