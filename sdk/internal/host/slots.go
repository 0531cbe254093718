package host

import "slices"

// slots shares the calls that may be open among their destinations. Each takes a
// slot only while it has fewer than are free, so one that has stalled holds half
// at most, the next half of the rest, and so on.
type slots struct {
	free   int
	queues []*queue // those with a call that is open or waiting
}

type queue struct {
	to      string
	open    int
	waiting []chan struct{} // oldest first
}

// take returns nil if the caller has a slot. Otherwise it has one once the channel
// is closed, and must call leave if it will not wait.
func (s *slots) take(to string) (q *queue, turn chan struct{}) {
	if at := slices.IndexFunc(s.queues, func(q *queue) bool { return q.to == to }); at >= 0 {
		q = s.queues[at]
	} else {
		q = &queue{to: to}
		s.queues = append(s.queues, q)
	}
	if len(q.waiting) == 0 && s.admit(q) {
		return q, nil
	}
	turn = make(chan struct{})
	q.waiting = append(q.waiting, turn)
	return q, turn
}

func (s *slots) waiting() (calls int) {
	for _, q := range s.queues {
		calls += len(q.waiting)
	}
	return calls
}

func (s *slots) admit(q *queue) bool {
	if q.open >= s.free {
		return false
	}
	q.open++
	s.free--
	return true
}

// leave gives up a turn, or the slot if the turn has come.
func (s *slots) leave(q *queue, turn chan struct{}) {
	if at := slices.Index(q.waiting, turn); at >= 0 {
		q.waiting = slices.Delete(q.waiting, at, at+1)
		s.serve()
	} else {
		s.release(q)
	}
}

func (s *slots) release(q *queue) {
	q.open--
	s.free++
	s.serve()
}

func (s *slots) serve() {
	s.queues = slices.DeleteFunc(s.queues, func(q *queue) bool {
		for len(q.waiting) > 0 && s.admit(q) {
			close(q.waiting[0])
			q.waiting = q.waiting[1:]
		}
		return q.open == 0 && len(q.waiting) == 0
	})
}
