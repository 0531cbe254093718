package standby

import (
	"cmp"
	"math"
	"time"
)

const (
	// residentAfter is how long a function must have run without a break before the
	// standby memory that its image would need is given to another. A node with a
	// trickle of requests starts and ends an instance many times a second.
	residentAfter = 10 * time.Second
	// pressingFor is how long an image that demand asked for outranks all others.
	pressingFor = 5 * time.Second
	// declineFor is how long a node that could not take a copy is not asked again.
	declineFor = 10 * time.Second
	// peakHalfLife lets a weekly sale keep most of its weight.
	peakHalfLife = 14 * 24 * time.Hour
)

// A Use is one node's recent use of one function. Times are on any one clock that
// starts at 0 or later.
type Use struct {
	// Worth is the planner's latest word on this node's copy.
	Worth float64

	running      bool
	runningSince time.Duration
	ordered      bool // demand, and not standby, brought the image

	pressingUntil, preloadUntil, usedUntil, declinedUntil, cacheDeclinedUntil time.Duration
}

// Observe says whether the node has instances of the function. idle is how long the
// function expects to be kept without requests.
func (u *Use) Observe(now time.Duration, running bool, idle time.Duration) {
	if running && !u.running {
		u.runningSince = now
	}
	if u.running = running; running || now < u.pressingUntil {
		u.usedUntil = now + idle
	}
}

// Demanded records that the planner wants instances here.
func (u *Use) Demanded(now time.Duration) { u.pressingUntil = now + pressingFor }

// Arriving records that the image is on its way, for demand or else for standby.
func (u *Use) Arriving(now time.Duration, forDemand bool) {
	if u.ordered = forDemand; forDemand {
		u.Demanded(now)
	}
}

// Preloading records that the node is loading its stored copy unasked. The image then
// outranks those that demand has not asked for, but the function has not been used.
func (u *Use) Preloading(now time.Duration) { u.ordered, u.preloadUntil = true, now+pressingFor }

// Decline records that a standby copy did not fit after all.
func (u *Use) Decline(now time.Duration) { u.declinedUntil = now + declineFor }

// DeclineCache is Decline for a copy into the disk cache.
func (u *Use) DeclineCache(now time.Duration) { u.cacheDeclinedUntil = now + declineFor }

// Recent reports whether the function has run here within its idle time.
func (u *Use) Recent(now time.Duration) bool { return now < u.usedUntil }

// Kept reports whether the image stays whatever the limit. That is so if it came
// for a schedule or for every_site, which reserved says are in force. One that is
// too large for the limit is also kept for as long as it is being used now and then.
func (u *Use) Kept(now time.Duration, reserved, tooLarge bool) bool {
	return u.ordered && reserved || tooLarge && (u.Recent(now) || now < u.pressingUntil)
}

// Holding returns what the node tells its planner.
func (u *Use) Holding(now time.Duration, whole, filling, kept bool) Holding {
	switch {
	case filling:
		return Filling
	case whole && (kept || u.running && now >= u.runningSince+residentAfter):
		return Resident
	case whole && now < u.pressingUntil:
		return Pressing
	case whole:
		return Idle
	case now < u.declinedUntil:
		return Declines
	}
	return Lacks
}

// DiskHolding is Holding for the node's disk.
func (u *Use) DiskHolding(now time.Duration, stored, cached, writing bool) Holding {
	switch {
	case writing:
		return Filling
	case stored:
		return Resident
	case cached:
		return Idle
	case now < u.cacheDeclinedUntil:
		return Declines
	}
	return Lacks
}

// Compare orders a node's images, the most wanted first.
func Compare(now time.Duration, a, b *Use) int {
	return cmp.Or(
		cmp.Compare(max(b.pressingUntil, now), max(a.pressingUntil, now)),
		cmp.Compare(max(b.preloadUntil, now), max(a.preloadUntil, now)),
		cmp.Compare(b.Worth, a.Worth),
	)
}

// A Peak is the most instances that a site has wanted, fading with time.
type Peak struct {
	instances float64
	at        time.Duration
}

// Update takes the present want, and returns the peak.
func (p *Peak) Update(now time.Duration, want int) float64 {
	faded := p.instances * math.Exp2(-float64(now-p.at)/float64(peakHalfLife))
	p.instances, p.at = max(faded, float64(want)), now
	return p.instances
}
