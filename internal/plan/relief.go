package plan

import "time"

// reliefSettles outlasts the gap between a successor's image, or its right, and the report of its start.
const reliefSettles = 500 * time.Millisecond

// A Relief decides when a draining node may end its instances of one function. Its zero value is ready to use.
type Relief struct {
	watching   bool
	startingAt time.Duration // when an instance was last on its way
}

// Check takes the instances that the node has ready, and its latest outlook. The node is relieved once others
// run what the function needs, or once none is starting, as when the quota has no room for a successor.
func (r *Relief) Check(now time.Duration, ready int, o Outlook) (relieved bool) {
	if o.Starting+o.Overdue > 0 || !r.watching {
		r.watching, r.startingAt = true, now
	}
	return ready == 0 || o.Relieving() >= max(1, o.FleetWanted) || now >= r.startingAt+reliefSettles
}

// retriesWithin outlasts the pause between a start that has failed and the next.
const retriesWithin = 10 * time.Second

// A Succession follows the starts on other nodes during a drain. Its zero value is ready to use.
type Succession struct{ failingUntil time.Duration }

// Follow takes each outlook. That reports a failure only briefly, and the next try may take long to fail, so it counts while tries go on.
func (s *Succession) Follow(now time.Duration, o Outlook) {
	if o.Refusal != "" || o.Overdue > 0 || o.Starting > 0 && now < s.failingUntil {
		s.failingUntil = now + retriesWithin
	}
}

// Fails reports whether a draining node's ready instances are needed, and others have the rights but fail to replace them.
// A start is tried only if an instance is needed, though it be only for the function's idle time.
func (s *Succession) Fails(now time.Duration, ready int, o Outlook) bool {
	s.Follow(now, o)
	return ready > 0 && o.Relieving() < min(max(1, o.FleetWanted), o.FleetHeld-ready) && now < s.failingUntil
}

// Relieving is the instances that can take over from a draining node's. A canary cannot do so alone, or it would get every request.
func (o Outlook) Relieving() int {
	if o.Canaries == o.Lasting {
		return 0
	}
	return o.Lasting
}
