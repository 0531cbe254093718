package pool

// Passing returns the state as it is for a request that goes ahead of so many in the queue.
func (s State) Passing(behind int) State {
	s.Queued -= behind
	if behind > 0 { // the oldest may be one of those
		s.Oldest = 0
	}
	return s
}
