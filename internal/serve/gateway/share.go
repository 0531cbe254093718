package gateway

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/plan/fair"
)

const (
	// shares is how many tallies there are. Clients that fall on the same one count as one.
	shares = 8192
	// A client that holds more than one part in hogOneIn of the budget is a hog.
	hogOneIn = 8
	// A client is heavy if it holds more than a browser with six connections does. See shareOfLimit.
	heavyBytes = 512 << 10
	// companyTime is how long a node believes that it has more than one client.
	companyTime = 30 * time.Second
)

// A share is what one client holds of a budget. A trusted proxy has none: its
// connections count for a client while they carry that client's request.
type share struct{ held, connections atomic.Int64 }

func (b *Budget) addTo(s *share, bytes, connections int64) {
	if s == nil {
		return
	}
	s.connections.Add(connections)
	if held := s.held.Add(bytes); (held > heavyBytes) != (held-bytes > heavyBytes) {
		b.heavy.Add(int64(cmp.Compare(bytes, 0)))
	}
}

// shareOfLimit returns how much of a limit a client may hold before it is refused. With many heavy clients that is
// less, so that together they leave half to the others, however they divide a flood among their addresses.
func shareOfLimit(limit int64, isHeavy bool, heavyClients int64) int64 {
	if isHeavy {
		return limit / max(hogOneIn, 2*heavyClients)
	}
	return limit / hogOneIn
}

func (b *Budget) shareOf(client fair.Client) *share { return &b.shares[client%shares] }

// noteCaller is for a client that asks something of a function.
func (b *Budget) noteCaller(s *share) {
	if last := b.lastCaller.Swap(s); last != s && last != nil {
		b.companyUntil.Store(int64(time.Since(b.born) + companyTime))
	}
}

// isHog reports whether a client holds too much, beside that many bytes of the request
// in question. One that is alone may have it all, as it may be a balancer that nobody has named.
func (b *Budget) isHog(s *share, beside int64) bool { return b.exceeds(s, beside, 0) }

// isOverShare is isHog, but may also hold for every client of a crowd. So it is a reason to refuse more, and never to end what has begun.
func (b *Budget) isOverShare(s *share, beside int64) bool {
	return b.exceeds(s, beside, b.heavy.Load())
}

func (b *Budget) exceeds(s *share, beside, heavy int64) bool {
	if s == nil {
		return false
	}
	held := s.held.Load() - beside
	over := func(has, limit int64) bool { return has > shareOfLimit(limit, held > heavyBytes, heavy) }
	return (over(held, b.limit.Load()) || over(s.connections.Load()-1, b.maxConnections)) && int64(time.Since(b.born)) < b.companyUntil.Load()
}

// assign makes the account count for a client, or with nil for none.
func (a *account) assign(s *share) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if s != a.owner && !a.shed {
		a.budget.addTo(a.owner, -a.held, -a.sockets)
		a.budget.addTo(s, a.held, a.sockets)
	}
	a.owner = s
}

func (a *account) ofHog() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.budget.isHog(a.owner, a.held)
}

func (a *account) isOverShare() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.budget.isOverShare(a.owner, a.held)
}
