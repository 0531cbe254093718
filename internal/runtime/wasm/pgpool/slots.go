package pgpool

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/manifest"
)

// disusedAfter is how long a session must have been idle to count as out of use.
// Another tenant may then take its slot, and it is checked before it is lent.
const disusedAfter = time.Second

// A tenant is whoever may use a session: all live instances of one release, or
// one instance that is warming up.
type tenant struct {
	release   string
	warmup    *Client
	bound     int           // its database_connections, which counts other tenants' too
	idleLimit time.Duration // of a transaction
}

func tenantOf(fn *manifest.Function, release string) tenant {
	return tenant{release: release, bound: fn.DatabaseConnections, idleLimit: fn.Timeout + fn.Grace}
}

// A slot is the right to one connection. It is idle, lent, or else the node is
// opening, cleaning or closing its session.
type slot struct {
	tenant    tenant
	idleSince time.Time // zero unless idle
	holder    borrower  // zero unless lent
	lasting   bool      // its holder may want a second session before it gives this one back
	goroutine uint32    // of its holder
	turn      uint32    // likewise; see abi.Borrower
	// keptUntil is zero unless it is lent to a transaction or a Conn. One that lasts beyond it, as a leader's does, is not waited for.
	keptUntil time.Time

	session *session // may be nil, or another tenant's, until it is made ready
	address string   // the secret's value when it was last granted
	former  bool     // the secret has changed, and it is never lent again
}

func (s *slot) idle() bool { return !s.idleSince.IsZero() }

// A borrower is an instance, or one of its requests if it takes several at once.
type borrower struct {
	client *Client
	number uint32
}

// A claim is a wish for a slot.
type claim struct {
	tenant      tenant
	borrower    borrower // zero if the slot is only to be opened
	transaction bool     // its first statement begins one
	goroutine   uint32
	turn        uint32
	keeps       bool          // it is for a transaction or a Conn
	keepsFor    time.Duration // see slot.keptUntil
	// impatient means that it has waited for about as long as connecting takes.
	// Until then a busy tenant keeps its idle sessions, or else two releases that
	// share the traffic would do little but replace each other's.
	impatient bool
	lifespan  lifespan
}

// A lifespan says when a session is no longer lent. A zero is no limit.
type lifespan struct{ age, idle time.Duration }

func (l lifespan) allows(age, idle time.Duration) bool {
	return (l.age <= 0 || age <= l.age) && (l.idle <= 0 || idle <= l.idle)
}

// slots decides who gets which connection to one database.
type slots struct {
	all []*slot
	// nests means that some borrower has wanted a session while it held another.
	nests bool
}

// take returns a slot for the claim, or nil if it must wait. wasIdle is how long
// the slot's session has been idle; inherited means that it is another tenant's.
func (ss *slots) take(c claim, now time.Time) (s *slot, wasIdle time.Duration, inherited bool) {
	holds := c.borrower.client != nil && slices.ContainsFunc(ss.all, func(s *slot) bool { return s.holder == c.borrower })
	ss.nests = ss.nests || holds
	lasting := c.borrower.client != nil && (c.transaction || ss.nests)
	// If every slot went to a borrower that then wanted a second, none could go
	// on. So the last is kept for those that hold one already.
	if lasting && !holds && ss.lastingHolders() >= max(c.tenant.bound-1, 1) {
		return nil, 0, false
	}
	if c.keeps && ss.othersKeepTheRest(c, now) {
		return nil, 0, false
	}
	if s = ss.choose(c, now); s == nil {
		return nil, 0, false
	}
	wasIdle, inherited = now.Sub(s.idleSince), s.tenant != c.tenant
	s.tenant, s.idleSince, s.holder, s.lasting = c.tenant, time.Time{}, c.borrower, lasting
	if s.goroutine, s.turn, s.keptUntil = c.goroutine, c.turn, (time.Time{}); c.keeps {
		s.keptUntil = now.Add(c.keepsFor)
	}
	return s, wasIdle, inherited
}

// othersKeepTheRest reports whether other goroutines keep all slots but the last, which any of them may yet need.
// A request's second claim may be that very need.
func (ss *slots) othersKeepTheRest(c claim, now time.Time) bool {
	kept, own := 0, 0
	for _, s := range ss.all {
		if s.holder == c.borrower && s.goroutine == c.goroutine {
			return false
		}
		if s.holder == c.borrower && s.turn == c.turn && c.turn != 0 {
			own++
		}
		if s.holder.client != nil && now.Before(s.keptUntil) {
			kept++
		}
	}
	return own != 1 && kept >= max(c.tenant.bound-1, 1)
}

func (ss *slots) lastingHolders() int {
	var holders []borrower
	for _, s := range ss.all {
		if s.holder.client != nil && s.lasting && !slices.Contains(holders, s.holder) {
			holders = append(holders, s.holder)
		}
	}
	return len(holders)
}

// choose prefers the tenant's own idle session, then a new slot, and then the
// slot of the session that another tenant has left idle longest.
func (ss *slots) choose(c claim, now time.Time) *slot {
	var other *slot
	for _, s := range ss.all {
		switch {
		case !s.idle():
		case s.tenant == c.tenant:
			return s
		case other == nil || s.idleSince.Before(other.idleSince):
			other = s
		}
	}
	if len(ss.all) < c.tenant.bound {
		ss.all = append(ss.all, &slot{})
		return ss.all[len(ss.all)-1]
	}
	if other != nil && (c.impatient || now.Sub(other.idleSince) >= disusedAfter || !ss.has(c.tenant)) {
		return other
	}
	return nil
}

func (ss *slots) has(t tenant) bool {
	return slices.ContainsFunc(ss.all, func(s *slot) bool { return s.tenant == t })
}

func (ss *slots) remove(s *slot) {
	ss.all = slices.DeleteFunc(ss.all, func(other *slot) bool { return other == s })
}
