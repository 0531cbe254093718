package instances

import (
	"cmp"
	"time"
)

// Requests that reach a server together each open a connection, and its pool keeps them all. So the first instances of a surge
// would take every permit of connection_limits. Requests that are spaced evenly share a few connections, at the same rate.
// journal/decisions/spaced-requests.md has the evidence.

const (
	// leastSpacing is about what a timer can keep.
	leastSpacing = time.Millisecond
	// longestSpread bounds the time over which one instance's lanes are filled, as does a quarter of the deadline.
	longestSpread = 250 * time.Millisecond
)

// Took takes the time that an instance had a request until its answer began, or it failed.
func (p *Pool) Took(took time.Duration) { p.lastTook = max(took, time.Microsecond) }

// Spaces reports whether the instance's requests must wait for their Turn.
func (p *Pool) Spaces(in *Instance) bool { return p.spacing(in) >= leastSpacing }

// Turn returns how much longer a request that has a lane waits before the instance sees it. Ask again after that, until it is 0.
// connecting is how long the instance has waited for its only connection: further requests would each open one of their own.
// The waits add up to less than half of the deadline.
func (p *Pool) Turn(in *Instance, waited, connecting time.Duration) time.Duration {
	if !p.Spaces(in) {
		return 0
	}
	now, spacing := p.host.Now(), p.spacing(in)
	earliest := now
	if connecting > 0 && max(connecting, waited) < p.spread() {
		earliest += spacing
	} else if waited > 0 {
		return 0
	}
	in.turnAt = min(max(earliest, in.turnAt+spacing), now+time.Duration(in.Busy-1)*spacing)
	return in.turnAt - now
}

func (p *Pool) spread() time.Duration { return min(p.source.Deadline/4, longestSpread) }

// spacing is 0 until the fleet's lanes could take over half of the permits. It is less than a full instance has between
// its answers, so it costs none of them.
func (p *Pool) spacing(in *Instance) time.Duration {
	if p.source == nil || p.source.Permits == 0 || in.Lanes <= 1 {
		return 0
	}
	if instances := max(p.Fleet.Running()+p.Fleet.Starting, len(p.all)); 2*instances*in.Lanes <= p.source.Permits {
		return 0
	}
	return min(cmp.Or(p.lastTook*3/4, p.spread()), p.spread()) / time.Duration(in.Lanes)
}
