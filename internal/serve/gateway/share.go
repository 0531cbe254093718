package gateway

import (
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/plan/fair"
)

const (
	// shares is how many tallies there are. Clients that fall on the same one count as one.
	shares = 8192
	// A client that holds more than one part in hogOneIn of the budget is a hog.
	hogOneIn = 8
	// companyTime is how long a node believes that it has more than one client.
	companyTime = 30 * time.Second
)

// A share is what one client holds of a budget. A trusted proxy has none: its
// connections count for a client while they carry that client's request.
type share struct{ held, connections atomic.Int64 }

func (s *share) add(bytes, connections int64) {
	if s != nil {
		s.held.Add(bytes)
		s.connections.Add(connections)
	}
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
func (b *Budget) isHog(s *share, beside int64) bool {
	return s != nil && (s.held.Load()-beside > b.limit.Load()/hogOneIn || s.connections.Load()-1 > b.maxConnections/hogOneIn) &&
		int64(time.Since(b.born)) < b.companyUntil.Load()
}

// assign makes the account count for a client, or with nil for none.
func (a *account) assign(s *share) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if s != a.owner && !a.shed {
		a.owner.add(-a.held, -a.sockets)
		s.add(a.held, a.sockets)
	}
	a.owner = s
}

func (a *account) ofHog() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.budget.isHog(a.owner, a.held)
}
