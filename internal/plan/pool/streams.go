package pool

import "time"

// A stream is an exchange that stays open for as long as its client or its function likes. Its time is no service time.
// It keeps its lane unless its instance is known to serve beside it. journal/decisions/streams-and-lanes.md has the reasons.

const (
	// StreamAfter is how long after its head a body must go on to be a stream, unless the head itself says so.
	StreamAfter = SlowRequest
	// threadedStreams may be beside the lanes of an instance that seems to need a thread for each.
	threadedStreams = 256
	// threadMargin allows for streams that the instance is done with, and whose end has yet to be read.
	threadMargin = 8
	// lastingStream tells a stream that may well go on for all of its grace from a download.
	lastingStream = 2 * time.Second
)

// Streams counts one instance's streams, and decides how many of them hold lanes. With the zero value, all do.
type Streams struct {
	open, beside int
	places       int  // beside the lanes
	sure         bool // that the instance serves with all of those taken

	probing  bool
	lasted   int  // streams that have been open since the probe began
	threads  int  // at the last probe
	unprobed bool // one has opened since then

	// At least so many have been open since markedAt, and since the mark before it.
	sinceMark, sinceEarlierMark int
	markedAt                    time.Duration
}

// StatedStreams is for an instance that is known to have so many places beside its lanes.
func StatedStreams(places int) Streams { return Streams{places: places, sure: true} }

// ProbedStreams is for one that may have up to so many, and must show it.
func ProbedStreams(places int) Streams { return Streams{places: places} }

// Open is how many streams there are.
func (s *Streams) Open() int { return s.open }

// Lasting reports whether one is sure to have been open for seconds. It learns that by being asked again and again.
func (s *Streams) Lasting(now time.Duration) bool {
	if now >= s.markedAt+lastingStream {
		s.sinceEarlierMark, s.sinceMark, s.markedAt = s.sinceMark, s.open, now
	}
	return s.sinceEarlierMark > 0
}

// Held is how many of them hold lanes.
func (s *Streams) Held() int { return s.open - s.beside }

// OccupyWorkers reports whether a stream may keep a worker of the instance from other requests.
func (s *Streams) OccupyWorkers() bool { return !s.sure || s.places == 0 }

// Fill is the share of the places beside the lanes that is taken.
func (s *Streams) Fill() float64 { return float64(s.beside) / float64(max(s.usable(), 1)) }

// Full reports whether there are places beside the lanes, and all are taken.
func (s *Streams) Full() bool { return s.beside > 0 && s.beside >= s.usable() }

func (s *Streams) usable() int {
	if s.sure {
		return s.places
	}
	return min(s.places, threadedStreams)
}

// Opened says that a request with a lane has become a stream.
func (s *Streams) Opened() {
	s.open++
	s.unprobed = true
	s.settle()
}

// Closed ends a stream. What a probe has shown may have been owed to this one's end, and so must be shown anew.
func (s *Streams) Closed() {
	s.open, s.lasted, s.beside = s.open-1, s.lasted-1, max(s.beside-1, 0)
	s.sinceMark, s.sinceEarlierMark = s.sinceMark-1, s.sinceEarlierMark-1
	s.settle()
}

func (s *Streams) settle() {
	if s.sure {
		s.beside = min(s.open, s.places)
	}
}

// BeginProbe reports whether the instance should now be asked if it is ready. If so, EndProbe must follow.
func (s *Streams) BeginProbe(lanes int) bool {
	if s.sure || s.probing || s.places == 0 || !s.lacksLane(lanes) && !s.unprobed {
		return false
	}
	s.probing, s.lasted, s.unprobed = true, s.open, false
	return true
}

// MayHaveAllWorkers reports whether requests should wait for the probe that has begun.
func (s *Streams) MayHaveAllWorkers() bool { return s.open >= s.threads }

// BlockedAfter is how long an instance may answer neither a probe nor a request before
// its streams are taken to have all of its workers.
func (s *Sizer) BlockedAfter() time.Duration { return max(SlowRequest, 2*s.Duration()) }

func (s *Streams) lacksLane(lanes int) bool { return s.Held() >= lanes && s.beside < s.usable() }

// EndProbe takes whether the instance has answered, and how many threads it has that a stream could occupy. An answer shows
// one free worker, which is worth one lane. With more streams than threads, it shows that streams need no worker.
func (s *Streams) EndProbe(lanes, threads int, answered bool) {
	s.probing, s.threads = false, threads
	switch {
	case !answered:
	case threads == 0 || s.lasted >= threads+threadMargin:
		s.sure = true
		s.settle()
	case s.lasted == s.open && s.lacksLane(lanes):
		s.beside++
	}
}

// ClaimedByStreams is the instances that the streams beside the lanes need, given the sum of each instance's Fill.
// Busy streams need cores before they run out of places, so the processor time that requests do not explain counts too.
func (s *Sizer) ClaimedByStreams(state State, fill float64) float64 {
	if fill == 0 {
		return 0
	}
	return max(fill, min(s.work.usage.Cores, float64(state.Ready))-s.work.usage.Busy)
}

// waitForPlace is enough to send a request to a node that has places, and too little to have it refused.
// Nothing shows beforehand that it will be a stream, and the lanes that streams take are lost to requests.
func (s *Sizer) waitForPlace(state State) time.Duration {
	if !state.Crowded {
		return 0
	}
	return min(2*SlowRequest, s.Deadline/5)
}

// YieldsLane reports whether a client whose streams hold so many lanes must give one up to another, whose streams hold
// own. Unlike a long request a stream need never end, so refusing its client's next would not be enough.
func (s *Sizer) YieldsLane(state State, startable, held, own int) bool {
	noOtherWay := state.Idle == 0 && state.Starting == 0 && startable == 0 && !s.Grows(state)
	return noOtherWay && 2*held > state.Ready*state.lanes() && held > own+1
}

// CutsStreamsShort reports whether a retired instance that waits for its streams must go at
// once, since the node lacks an instance and has no other place for it. live counts all that hold a right.
func CutsStreamsShort(state State, live, want int) bool {
	return state.Ready+state.Starting < want && live >= state.Limit
}
