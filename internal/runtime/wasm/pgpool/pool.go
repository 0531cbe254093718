package pgpool

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	patience = 10 * time.Millisecond // see claim.impatient
	maxIdle  = 10 * time.Minute
	maxAge   = time.Hour // so that connections follow a database that has moved
	// formerWait is how long a connection to a former address still counts. It may be to the same server, or to one that hangs.
	formerWait = 250 * time.Millisecond
)

// A pool has one function's connections to one database.
type pool struct {
	database    string
	application string // as the server lists the connections
	secret      func(name string) ([]byte, error)
	habits      habits

	mu       sync.Mutex
	slots    slots
	waiters  []*waiter // oldest first; one for each open call at most
	greeting []byte    // of the newest session
	reaper   *time.Timer
	closed   bool
}

type waiter struct {
	claim
	ready chan error // hears once that slot is ready, or why not
	slot  *slot      // nil while it is in the queue
}

func (w *waiter) outcome(err error) (*slot, error) {
	if err != nil {
		return nil, err
	}
	return w.slot, nil
}

// borrow returns a slot with a clean session. It waits for a limited time, which
// ends any deadlock that slots has not prevented.
func (p *pool) borrow(ctx context.Context, c claim, limit time.Duration) (*slot, error) {
	c.keepsFor = limit / 2
	w := &waiter{claim: c, ready: make(chan error, 1)}
	p.change(func() { p.waiters = append(p.waiters, w) })
	if len(w.ready) > 0 { // as is usual, and then no timer is needed
		return w.outcome(<-w.ready)
	}
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	defer context.AfterFunc(c.borrower.client.ctx, giveUp)()
	impatience := time.AfterFunc(patience, func() { p.change(func() { w.impatient = true }) })
	defer impatience.Stop()
	defer time.AfterFunc(c.keepsFor, func() { p.change(func() {}) }).Stop()
	wait, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	c.borrower.client.unserved.Add(1)
	select {
	case err := <-w.ready:
		c.borrower.client.unserved.Add(-1)
		return w.outcome(err)
	case <-wait.Done():
	}
	p.change(func() {
		p.waiters = slices.DeleteFunc(p.waiters, func(other *waiter) bool { return other == w })
		if w.slot != nil {
			c.borrower.client.unserved.Add(-1) // it has waited for the database, and not for its turn
			w.slot.holder = borrower{}
			go p.settle(w)
		}
	})
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("none of this node's %d connections to %s was to be had in %v; see to the database, "+
		"close every Rows, Tx and Conn, or raise database_connections in the manifest", c.tenant.bound, p.database, limit)
}

// prepare opens as many sessions as a tenant that has none can have at once.
func (p *pool) prepare(t tenant) (opened []<-chan struct{}) {
	p.change(func() {
		if p.closed || p.slots.has(t) {
			return
		}
		for {
			w, done := &waiter{claim: claim{tenant: t}, ready: make(chan error, 1)}, make(chan struct{})
			if !p.grant(w) {
				return
			}
			opened = append(opened, done)
			go func() {
				p.settle(w)
				close(done)
			}()
		}
	})
	return opened
}

// settle makes idle a slot that was granted, and that nobody is waiting for.
func (p *pool) settle(w *waiter) {
	if <-w.ready == nil {
		p.rest(w.slot)
	}
}

// change edits the pool, and then serves whichever waiters can be served.
func (p *pool) change(edit func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if edit(); len(p.waiters) > 0 {
		p.writeOffFormer()
	}
	p.waiters = slices.DeleteFunc(p.waiters, p.grant)
}

// writeOffFormer frees the slots that nobody holds, if they were for another address. It needs the lock.
func (p *pool) writeOffFormer() {
	address, err := p.secret(p.database)
	if err != nil {
		return
	}
	for _, s := range p.slots.all {
		if s.address != string(address) && s.holder.client == nil && !s.former {
			s.former = true
			time.AfterFunc(formerWait, func() { p.change(func() { p.slots.remove(s) }) })
		}
	}
	p.discardIdle(func(s *slot) bool { return s.former })
}

// grant reports whether the waiter has been dealt with.
func (p *pool) grant(w *waiter) bool {
	if p.closed {
		w.ready <- errClosed
		return true
	}
	s, wasIdle, inherited := p.slots.take(w.claim, time.Now())
	if s == nil {
		return false
	}
	w.slot = s
	c := w.claim // which changes under the lock
	address, err := p.secret(p.database)
	if s.address = string(address); err == nil && wasIdle < disusedAfter && !inherited && s.session.suits(c, address, wasIdle) {
		w.ready <- nil
		return true
	}
	go func() { w.ready <- p.makeReady(s, c, wasIdle, inherited) }()
	return true
}

func (s *session) suits(c claim, address []byte, wasIdle time.Duration) bool {
	age := time.Since(s.opened)
	return s.lifespan.allows(age, wasIdle) && c.lifespan.allows(age, wasIdle) && s.address == string(address)
}

// makeReady gives the slot a session of its tenant, made from the address as it
// is now. If that fails, the slot is gone.
func (p *pool) makeReady(s *slot, c claim, wasIdle time.Duration, inherited bool) error {
	address, err := p.secret(p.database)
	if old := s.session; old != nil {
		if err == nil && !inherited && old.suits(c, address, wasIdle) && (wasIdle < disusedAfter || old.alive()) {
			return nil
		}
		old.close(false)
	}
	if err == nil {
		s.session, err = connect(p.database, string(address), p.application, c.tenant.idleLimit, pooler{habits: &p.habits})
	}
	p.change(func() {
		if err != nil {
			p.slots.remove(s)
		} else {
			p.greeting = s.session.greeting
		}
	})
	return err
}

// A condition is how a borrower has left a session.
type condition int

const (
	used condition = iota
	inTransaction
	inDoubt // it may be running a statement, or be broken
)

// disown notes that a slot's holder has finished with it.
func (p *pool) disown(s *slot) { p.change(func() { s.holder = borrower{} }) }

// giveBack is for a slot whose session was not used.
func (p *pool) giveBack(s *slot) {
	p.disown(s)
	p.rest(s)
}

// recycle cleans or closes a disowned slot's session, after which the slot can be lent again.
func (p *pool) recycle(s *slot, left condition, traces loanTraces) {
	if left == inDoubt || s.session.clean(left == inTransaction, traces) != nil {
		p.discard(s, true)
	} else {
		p.rest(s)
	}
}

// rest makes a slot idle, if its clean session is worth keeping.
func (p *pool) rest(s *slot) {
	p.change(func() {
		ended := s.tenant.warmup != nil && s.tenant.warmup.ctx.Err() != nil
		if p.closed || ended || s.former || len(p.slots.all) > s.tenant.bound || time.Since(s.session.opened) > maxAge {
			go p.discard(s, false)
			return
		}
		s.idleSince = time.Now()
		if p.reaper == nil {
			p.reaper = time.AfterFunc(maxIdle, p.reap)
		}
	})
}

func (p *pool) discard(s *slot, busy bool) {
	s.session.close(busy)
	p.change(func() { p.slots.remove(s) })
}

// discardIdle needs the lock.
func (p *pool) discardIdle(unwanted func(*slot) bool) {
	for _, s := range p.slots.all {
		if s.idle() && unwanted(s) {
			s.idleSince = time.Time{}
			go p.discard(s, false)
		}
	}
}

func (p *pool) reap() {
	p.change(func() {
		p.discardIdle(func(s *slot) bool { return time.Since(s.idleSince) >= maxIdle })
		if slices.ContainsFunc(p.slots.all, (*slot).idle) {
			p.reaper.Reset(maxIdle / 10)
		} else {
			p.reaper = nil
		}
	})
}

// evict closes a tenant's idle sessions.
func (p *pool) evict(t tenant) {
	p.change(func() { p.discardIdle(func(s *slot) bool { return s.tenant == t }) })
}

func (p *pool) close() {
	p.change(func() {
		p.closed = true
		p.discardIdle(func(*slot) bool { return true })
	})
}

// lastGreeting is nil until a session has been opened.
func (p *pool) lastGreeting() []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.greeting
}
