package pool

import "time"

// The pace is learnt from requests that have ended, so it is blind to slow ones for as long as they
// take. The rules in this file go by the requests that are still open. journal/decisions/open-requests.md has the evidence.

const (
	// SlowRequest is the duration from which a request is counted while it is open, since a
	// rate that is measured over a few such durations says little about how many are.
	SlowRequest = 100 * time.Millisecond
	// lateGrowth is the most by which one queue multiplies the instances, if none will start in time for it.
	lateGrowth = 4
)

// Ran records a request's whole duration. Served gets only its share of an instance that has several at once.
func (s *Sizer) Ran(took time.Duration) {
	if s.duration == 0 {
		s.duration = s.Pace()
	}
	s.duration += (min(took, 4*s.duration) - s.duration) / 16
}

// Duration is how long the next request is expected to run.
func (s *Sizer) Duration() time.Duration { return max(s.duration, s.Pace()) }

// HeldAfter is the age at which an open request counts as holding its lane. It is as late as leaves
// time for a start, since most such requests end before a slow one would.
func (s *Sizer) HeldAfter() time.Duration {
	least := SlowRequest
	if !s.CostlyForks && s.Deadline > 0 {
		least = min(least, s.Deadline/8)
	}
	if s.startsLate() {
		return max(least, s.patience()/2)
	}
	slack := (s.patience() - s.start) / 4
	if s.start >= SlowStart { // or the wait for a sign of slowness would use up the time for the start
		least = min(least, max(slack, tolerance, 2*s.Duration()))
	}
	return max(least, min(s.start, slack))
}

// OverdueAfter is the age at which an open request shows that the pace is wrong.
func (s *Sizer) OverdueAfter() time.Duration { return max(s.HeldAfter(), 2*s.Duration()) }

// allOverdue says that no lane has a request that the pace foretold.
func (s *Sizer) allOverdue(state State) bool {
	return state.Ready > 0 && state.Idle == 0 && state.Overdue >= state.Ready*state.lanes()
}

// Standing reports whether a queue here may not move for a long while. Its requests should
// then be routed again whenever another node has a free lane.
func (s *Sizer) Standing(state State) bool {
	if state.Ready == 0 || s.allOverdue(state) {
		return true
	}
	return state.Idle == 0 && (s.Duration() > s.slowInLanes(state) || state.Overdue > 0 && state.Oldest > s.HeldAfter())
}

// slowInLanes is the duration from which an instance's lanes come free too seldom for a queue to move steadily.
// They may have been taken all at once, so no number of them makes up for requests that outlast the deadline.
func (s *Sizer) slowInLanes(state State) time.Duration {
	return max(SlowRequest, min(SlowRequest*time.Duration(state.lanes()), s.Deadline))
}

// Stranded reports whether one more request would wait behind slow ones, with no start that could be in time for it.
func (s *Sizer) Stranded(state State) bool {
	awaitsStart := state.Queued < state.Starting*state.lanes() && s.NextReady(state) < s.patience()
	return state.Ready > 0 && s.Standing(state) && !s.Grows(state) && !awaitsStart
}

// needsALaneEach says that the queued requests are taken to be as slow as those that they wait behind.
// One slow request among quick ones proves little, so a single further instance is tried while there is time.
func (s *Sizer) needsALaneEach(state State) bool {
	if s.allOverdue(state) && (state.Overdue > 1 || state.Longest >= s.patience()/2-s.start) {
		return true
	}
	return s.Duration() > max(SlowRequest, s.drainTime())
}

// Claimed is the instances that slow requests hold or wait for, whatever the node's limit.
func (s *Sizer) Claimed(state State, held int) float64 {
	claimed := float64(held) / float64(state.lanes())
	if state.Queued > 0 && s.needsALaneEach(state) {
		return max(claimed, float64(s.forQueue(state)))
	}
	return claimed
}
