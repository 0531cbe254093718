package gateway

import "time"

// A connection costs memory even when it has no request, and a sale has many more buyers than requests.
// So connections have an allowance beside the budget, which no request can take, and only what exceeds it counts.
// The reasons are in journal/decisions/crowds.md.

const (
	// MemoryPerAllowance is how many bytes of a machine's memory there are for each in the default allowance.
	MemoryPerAllowance = 16
	// newcomerTime is how long a new connection may take to shake hands and begin a request, before it counts as stalled.
	newcomerTime = 3 * time.Second
	// A connection that has been idle for abandonedAfter is unlikely to be used at the moment of its close.
	abandonedAfter, hogsAbandonedAfter = time.Minute, time.Second
)

// AllowConnections sets the allowance, in bytes.
func (b *Budget) AllowConnections(bytes int64) { b.allowance.Store(bytes) }

// allowed is the part of held that the allowance covers.
func (b *Budget) allowed() int64 { return min(b.ofConnections.Load(), b.allowance.Load()) }

// used is the part of held that counts against the limit.
func (b *Budget) used() int64 { return b.held.Load() - b.allowed() }

// beyondAllowance is what connections themselves take from the budget.
func (b *Budget) beyondAllowance() int64 { return max(0, b.ofConnections.Load()-b.allowance.Load()) }

// crowded reports whether idle connections will soon have to be closed. In HTTP/1 a request could cross
// with that, so it is better to keep no more, and to say so in an answer.
func (b *Budget) crowded() bool {
	return b.connections.Load() > b.maxConnections-b.maxConnections/16 || b.nearlyFull() && b.beyondAllowance() > b.limit.Load()/2
}

// keepsAnother reports whether a new connection in HTTP/1 may stay after its answer.
func (b *Budget) keepsAnother() bool {
	if b.crowded() {
		b.shedAbandoned()
	}
	return !b.crowded()
}

// shedAbandoned keeps buyers who have left, and hogs, from crowding out new ones. It looks once in a second.
func (b *Budget) shedAbandoned() {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if now.Before(b.abandonedAt) {
		return
	}
	b.abandonedAt = now.Add(time.Second)
	for a := range b.accounts {
		a.mu.Lock()
		idle := now.Sub(a.since)
		abandoned := a.uses > 0 && (idle > abandonedAfter || idle > hogsAbandonedAfter && b.isHog(a.owner, a.held))
		a.mu.Unlock()
		if abandoned {
			a.shedIfStalled(now)
		}
	}
}

// isNewcomer reports whether an ordinary client may still be on its way to its first request. mu is held.
func (a *account) isNewcomer(now time.Time) bool {
	return a.between && a.uses == 0 && !a.shed && a.held <= a.fixed && now.Sub(a.since) < newcomerTime
}
