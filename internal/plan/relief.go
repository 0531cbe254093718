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

// SuccessorsFail reports whether a draining node's ready instances are needed, and others have the rights but fail to replace them.
// A start is tried only if an instance is needed, though it be only for the function's idle time.
func (o Outlook) SuccessorsFail(ready int) bool {
	return ready > 0 && o.Relieving() < min(max(1, o.FleetWanted), o.FleetHeld-ready) && (o.Refusal != "" || o.Overdue > 0)
}

// Relieving is the instances that can take over from a draining node's. A canary cannot do so alone, or it would get every request.
func (o Outlook) Relieving() int {
	if o.Canaries == o.Lasting {
		return 0
	}
	return o.Lasting
}
