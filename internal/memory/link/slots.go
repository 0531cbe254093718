package link

import "sync"

// Slots bounds a node's lazy links, as parent and as child together. Nothing
// ever waits for a slot: whoever finds none goes elsewhere or forks in full.
type Slots struct {
	limit int
	taken func() bool

	mu         sync.Mutex // guards the fields below
	used, peak int
}

// NewSlots returns limit free slots. While taken, which may be nil, reports
// true, the free ones count as in use.
func NewSlots(limit int, taken func() bool) *Slots {
	if taken == nil {
		taken = func() bool { return false }
	}
	return &Slots{limit: limit, taken: taken}
}

// take claims a slot. Close the link's connection before giving it back.
func (s *Slots) take() (giveBack func(), ok bool) {
	if s.taken() {
		return nil, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.used >= s.limit {
		return nil, false
	}
	s.used++
	s.peak = max(s.peak, s.used)
	return sync.OnceFunc(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.used--
	}), true
}

// Count returns the slots in use and free, and the most links there have been.
func (s *Slots) Count() (used, free, peak int) {
	taken := s.taken()
	s.mu.Lock()
	defer s.mu.Unlock()
	if taken {
		return s.limit, 0, s.peak
	}
	return s.used, s.limit - s.used, s.peak
}
