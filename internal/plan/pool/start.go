package pool

import "time"

const (
	// SlowStart is the start time beyond which room for an instance is no
	// longer as good as an instance.
	SlowStart = 100 * time.Millisecond
	// KeptStarts is for how many of its own start times an instance outlives the reason for it.
	KeptStarts = 4
)

// ExpectStarts replaces what has been measured, when instances begin to start in another way. 0 is unknown.
func (s *Sizer) ExpectStarts(took time.Duration) { s.start = took }

// UsualStart is the recent time of the starts that have ended, or 0 if that is not known.
func (s *Sizer) UsualStart() time.Duration { return s.start }

// StartTime is the recent time from deciding on a local start to its being ready.
// One that is still under way counts as soon as it has taken longer.
func (s *Sizer) StartTime() time.Duration { return max(s.start, s.waited) }

func (s *Sizer) timeStarting(now time.Duration, state State) {
	awaiting := state.Starting > 0 && s.Stall == 0
	if !awaiting || !s.awaiting {
		s.awaitedSince = now
	}
	s.awaiting, s.waited = awaiting, now-s.awaitedSince
}

// NextReady is how soon one more instance could be ready. A start that is overdue is expected to be as late again.
func (s *Sizer) NextReady(state State) time.Duration {
	if state.Starting == 0 || s.start < SlowStart {
		return s.StartTime()
	}
	return (s.start - state.StartingFor).Abs()
}

// Doubt is how much longer than its Wait a request may well wait here. A slow start is often late, and so are its first answers.
func (s *Sizer) Doubt(state State) time.Duration {
	unwarmed := s.StartTime() > newFor && s.isNew() && state.lanes() > 1
	if s.StartTime() >= SlowStart && state.Ready == 0 || unwarmed {
		return s.StartTime()
	}
	return 0
}

// patience is the longest that a request waits in a queue.
func (s *Sizer) patience() time.Duration { return s.Deadline * 7 / 8 }

// startsLate says that an instance which is started for a request would not be ready in time for it.
func (s *Sizer) startsLate() bool { return s.StartTime() >= max(SlowStart, s.patience()) }

// Reach is the instances that the node has, or can have in time for a request that comes now.
func (s *Sizer) Reach(state State) int {
	if s.Automatic && !s.lastResort(state) && !s.startsLate() {
		return max(state.Ready, s.useful(state))
	}
	return s.Capacity(state)
}

// Shareable is the lanes that clients' shares are reckoned from, given the instances that the whole site
// could start. While those can be ready in time, none of this node's lanes need be kept from anybody.
func (s *Sizer) Shareable(state State, startable int) int {
	instances := s.Reach(state)
	if instances > 0 && !s.startsLate() {
		instances = max(instances, state.Ready+startable)
	}
	if state.Window > 0 { // which may be wider than the instances are
		return min(state.Window, instances*state.lanes())
	}
	return instances * state.lanes()
}

// Grows reports whether the node can start a lane in time for each queued request, and for one more.
func (s *Sizer) Grows(state State) bool {
	return state.Queued < (s.Reach(state)-state.Ready)*state.lanes()
}

// A lingering count rises at once, and falls only once it has not been asked for in a while.
type lingering struct {
	count int
	until time.Duration
}

func (l *lingering) update(now time.Duration, count int, lasts time.Duration) int {
	if count >= l.count || now >= l.until {
		l.count, l.until = count, now+lasts
	}
	return l.count
}
