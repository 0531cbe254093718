package instances

import (
	"cmp"
	"time"
)

// Requests that reach a server together each open a connection, and its pool keeps them all. So the first instances of a surge
// would take every permit of connection_limits. Requests that are spaced evenly share a few connections, at the same rate.
// journal/decisions/spaced-requests.md has the evidence.

// leastSpacing is about what a timer can keep.
const leastSpacing = time.Millisecond

// Turn returns how long a request that has just been given a lane waits before the instance sees it. That is less than a quarter of the deadline.
func (p *Pool) Turn(in *Instance) time.Duration {
	spacing := p.spacing(in)
	if spacing < leastSpacing {
		return 0
	}
	now := p.host.Now()
	in.turnAt = min(max(now, in.turnAt+spacing), now+time.Duration(in.Busy-1)*spacing)
	return in.turnAt - now
}

// spacing is 0 until the fleet's lanes could take half of the permits. It is less than a full instance has between
// its answers, so it costs none of them.
func (p *Pool) spacing(in *Instance) time.Duration {
	if p.source == nil || p.source.Permits == 0 || in.Lanes == 1 {
		return 0
	}
	if instances := max(p.Fleet.Running()+p.Fleet.Starting, len(p.all)); 2*instances*in.Lanes <= p.source.Permits {
		return 0
	}
	longest := p.source.Deadline / 4
	return min(cmp.Or(p.lastTook*3/4, longest), longest) / time.Duration(in.Lanes)
}
