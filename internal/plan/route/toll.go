package route

import "time"

const (
	// A hop takes CPU from two nodes' other requests as well, so it is charged
	// more than the delay that it causes its own.
	tollFactor = 2
	// maxOverdue keeps one dead peer from stopping all forwarding.
	maxOverdue = 100 * time.Millisecond
	// tollHalfLife lets a node that has stopped forwarding try again.
	tollHalfLife = 250 * time.Millisecond
)

// A toll is how much later than quoted forwarded requests have been answered.
//
// When every node has a queue, the best of several stale quotes always looks
// shorter than the node's own. Without a toll all nodes then swap all their
// requests, and the CPU that this takes keeps the queues standing for good.
type toll struct {
	overdue time.Duration
	since   time.Duration
}

func (t *toll) add(now, overdue time.Duration) {
	mean := t.at(now) / tollFactor
	t.overdue, t.since = mean+(min(max(overdue, 0), maxOverdue)-mean)/16, now
}

func (t *toll) at(now time.Duration) time.Duration {
	return tollFactor * t.overdue >> min(max(now-t.since, 0)/tollHalfLife, 62)
}
