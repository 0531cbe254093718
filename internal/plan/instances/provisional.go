package instances

import (
	"cmp"
	"slices"
	"time"
)

// A replica that started while one of its hosts failed is provisional: it may lack data. Only a new start shows whether the
// host is back, so now and then one is replaced, as in a release. Once a start has had all its hosts, they all are.

const (
	// The pause between two tries is a quarter of the outage's length so far, within these bounds.
	shortestRetry, longestRetry = 2 * time.Second, 30 * time.Second
	// It is also the time of so many starts, or of many more if the replica has to end before its successor can begin.
	startsPerRetry, startsPerRetryInPlace = 2, 20

	startedInOutage = "it started while a host of its start-up failed"
)

// bySoundness puts provisional replicas last.
func bySoundness(a, b *Instance) int {
	switch {
	case a.provisional == b.provisional:
		return 0
	case a.provisional:
		return 1
	}
	return -1
}

// byLeastLoss is the order in which a scale-in takes instances.
func byLeastLoss(a, b *Instance) int { return cmp.Or(bySoundness(b, a), bySoonestEnd(a, b)) }

// Judge takes the verdict on a replica's start.
func (p *Pool) Judge(in *Instance, lacksHost bool) {
	if in.provisional = lacksHost; lacksHost {
		return
	}
	for _, other := range p.all {
		if other.provisional && other.startedAt <= in.startedAt {
			other.outdated = startedInOutage
		}
	}
	p.Reconcile()
}

// HasProvisional reports whether any instance is, and has not been retired.
func (p *Pool) HasProvisional() bool {
	return slices.ContainsFunc(p.all, func(in *Instance) bool { return in.provisional && in.Retired == "" })
}

// RetryPause is how long to wait before Retry, in an outage that has lasted so long.
func (p *Pool) RetryPause(lasted time.Duration) time.Duration {
	pause, start := min(max(lasted/4, shortestRetry), longestRetry), p.Sizer.StartTime()
	if len(p.all) >= p.Allowed() {
		return max(4*pause, startsPerRetryInPlace*start)
	}
	return max(pause, startsPerRetry*start)
}

// Retry has the newest provisional replica replaced, which has least in its memory, unless the last try or a release is under way.
func (p *Pool) Retry() {
	if slices.ContainsFunc(p.all, func(in *Instance) bool { return in.Retired == "" && p.isOutdated(in) }) {
		return
	}
	for _, in := range slices.Backward(p.all) {
		if in.provisional && in.Ready {
			in.outdated = startedInOutage
			p.Reconcile()
			return
		}
	}
}
