// Package takeover decides how long a node goes on with a revision that has lost its
// traffic, and what the node does meanwhile to get the right one.
package takeover

import (
	"maps"
	"slices"
	"time"
)

const (
	// Limit is the longest that a node serves a revision which it knows to be withdrawn, if clones succeed it.
	Limit = 40 * time.Second
	// holdBackFor is enough for a slowed copy of 600 MB where there are cores to spare.
	holdBackFor = 3 * time.Second
	// coresToSpare leave requests enough beside a copy at full speed.
	coresToSpare = 2
	// hurryAfter is how long the successor's image may wait its turn. It leaves the rest of Limit for the copy.
	hurryAfter = 20 * time.Second
	// retryEvery is the gap between two attempts to load a stored copy.
	retryEvery = time.Second
	// freeingTakes is how long the memory of ended instances may still count as taken.
	freeingTakes = 2 * time.Second
)

// A Tracker follows one function on one node. ID names a revision, or none if it is zero. Times
// are on any one clock that starts at 0 or later. The zero value is ready for use.
type Tracker[ID comparable] struct {
	// StartTime is what the successor's instances take to start, if they are replicas.
	StartTime time.Duration

	withdrawnAt  map[ID]time.Duration
	freeingUntil time.Duration

	replacedAt time.Duration
	newest     transfer[ID] // of the main revision
	inHand     transfer[ID]
	interim    ID
	calm       bool          // the interim revision was whole here before it was replaced, so the node is not behind
	wasted     time.Duration // on copies that were overtaken
	cramped    bool          // the node lacks the memory to serve one image while it copies the next
}

// Limit is the package's, and time for replicas to start on a busy node.
func (t *Tracker[ID]) Limit() time.Duration { return Limit + 2*t.StartTime }

// Step compares the revisions that the node serves with those that have a share of the
// traffic. It returns the ones that must stop now.
func (t *Tracker[ID]) Step(now time.Duration, served []ID, hasShare func(ID) bool) (overdue []ID) {
	for _, id := range t.MayStart() {
		if !slices.Contains(served, id) {
			served = append(slices.Clip(served), id)
		}
	}
	maps.DeleteFunc(t.withdrawnAt, func(id ID, _ time.Duration) bool { return hasShare(id) || !slices.Contains(served, id) })
	for _, id := range served {
		since, known := t.withdrawnAt[id]
		switch {
		case hasShare(id):
		case !known:
			t.noteWithdrawn(now, id)
		case now >= since+t.Limit():
			overdue = append(overdue, id)
		}
	}
	return overdue
}

func (t *Tracker[ID]) noteWithdrawn(now time.Duration, id ID) {
	if t.withdrawnAt == nil {
		t.withdrawnAt = map[ID]time.Duration{}
	}
	t.withdrawnAt[id] = now
}

// HeldBack reports whether the successor's image is filled slowly, for the sake of a node's ready instances. That ends soon:
// on busy cores such a copy takes many times as long, and buyers get the old data meanwhile.
// idleCores are the node's share of those that its machine has.
func HeldBack(sinceRelease time.Duration, ready int, idleCores float64) bool {
	return ready > 1 && idleCores < coresToSpare && sinceRelease < holdBackFor
}

// Urgent reports whether the successor's image can wait no longer.
func (t *Tracker[ID]) Urgent(now time.Duration) bool {
	for _, since := range t.withdrawnAt {
		if now >= since+hurryAfter {
			return true
		}
	}
	_, interim := t.Interim()
	_, inHand := t.InHand()
	return inHand || interim && !t.calm
}

// MakeWay is for an image that lacks shortBy bytes of memory, while the function's other
// revisions hold some. They end if that is enough; otherwise they may as well serve on.
// The image is worth asking for again soon while wait is true.
func (t *Tracker[ID]) MakeWay(now time.Duration, shortBy int64, held map[ID]int64) (end, wait bool) {
	var othersHold int64
	for _, bytes := range held {
		othersHold += bytes
	}
	if interim, ok := t.Interim(); ok && othersHold-held[interim] >= shortBy {
		return false, true // the interim revision is about to free the older ones' memory
	}
	if end = othersHold > 0 && othersHold >= shortBy; end {
		t.freeingUntil, t.cramped = now+freeingTakes, true
	}
	return end, now < t.freeingUntil
}

// A Retry spaces out the attempts to load a stored copy. The zero value is due.
type Retry struct{ next time.Duration }

// Due reports whether to try now, and takes it that the caller does.
func (r *Retry) Due(now time.Duration) bool {
	if now < r.next {
		return false
	}
	r.next = now + retryEvery
	return true
}
