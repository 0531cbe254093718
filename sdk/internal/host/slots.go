package host

import "slices"

// slots shares the calls that may be open among their destinations. Each takes a
// slot only while it has fewer than are free, so one that has stalled holds half
// at most, the next half of the rest, and so on.
type slots struct {
	free  int
	lanes []*lane // those with a call that is open or waiting
}

type lane struct {
	to      string
	open    int
	waiting []chan struct{} // oldest first
}

// take returns nil if the caller has a slot. Otherwise it has one once the channel
// is closed, and must call leave if it will not wait.
func (s *slots) take(to string) (l *lane, turn chan struct{}) {
	if at := slices.IndexFunc(s.lanes, func(l *lane) bool { return l.to == to }); at >= 0 {
		l = s.lanes[at]
	} else {
		l = &lane{to: to}
		s.lanes = append(s.lanes, l)
	}
	if len(l.waiting) == 0 && s.admit(l) {
		return l, nil
	}
	turn = make(chan struct{})
	l.waiting = append(l.waiting, turn)
	return l, turn
}

func (s *slots) waiting() (calls int) {
	for _, l := range s.lanes {
		calls += len(l.waiting)
	}
	return calls
}

func (s *slots) admit(l *lane) bool {
	if l.open >= s.free {
		return false
	}
	l.open++
	s.free--
	return true
}

// leave gives up a turn, or the slot if the turn has come.
func (s *slots) leave(l *lane, turn chan struct{}) {
	if at := slices.Index(l.waiting, turn); at >= 0 {
		l.waiting = slices.Delete(l.waiting, at, at+1)
		s.serve()
	} else {
		s.release(l)
	}
}

func (s *slots) release(l *lane) {
	l.open--
	s.free++
	s.serve()
}

func (s *slots) serve() {
	s.lanes = slices.DeleteFunc(s.lanes, func(l *lane) bool {
		for len(l.waiting) > 0 && s.admit(l) {
			close(l.waiting[0])
			l.waiting = l.waiting[1:]
		}
		return l.open == 0 && len(l.waiting) == 0
	})
}
