package pgpool

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/abi/sqltext"
	"github.com/forktree/forktree/internal/manifest"
)

var errNoLoan = errors.New("the session has ended; its transaction was idle for longer than timeout and grace together, " +
	"or its Tx, Rows or Conn was open at the snapshot")

// A Client is the use of the pools by one instance. Its errors are
// fit for the guest, since they hold nothing of a database's address.
type Client struct {
	pools  *Pools
	fn     *manifest.Function
	tenant tenant
	ctx    context.Context // ends at Close
	cancel context.CancelFunc

	unserved atomic.Int32 // calls that wait for a connection, or gave up before their turn

	// looking keeps Held and the step GiveBack apart, since each would fail the other's look at a session. It comes before mu.
	looking sync.RWMutex

	mu    sync.Mutex
	loans map[uint32]*loan
	// leftLocks holds the database of each loan that a warm-up gave back with an advisory lock.
	leftLocks map[uint32]string
}

// Client returns a client that holds nothing yet. Clients share sessions only if
// they have the same release, and neither is a warm-up.
func (p *Pools) Client(fn *manifest.Function, release string, warmup bool) *Client {
	c := &Client{pools: p, fn: fn, tenant: tenantOf(fn, release), loans: map[uint32]*loan{}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	if warmup {
		c.tenant.warmup, c.leftLocks = c, map[uint32]string{}
	}
	return c
}

// LackedConnection reports whether a call is waiting for a connection, or has waited in vain.
func (c *Client) LackedConnection() bool { return c.unserved.Load() > 0 }

// Close ends the open calls and takes back every session, without waiting for
// the database.
func (c *Client) Close() {
	c.mu.Lock()
	c.cancel()
	for number := range c.loans {
		c.endLocked(number)
	}
	c.mu.Unlock()
	if c.tenant.warmup == nil {
		return
	}
	for _, database := range c.fn.Databases {
		if pool, err := c.pools.pool(c.fn, database); err == nil {
			pool.evict(c.tenant)
		}
	}
}

// Do makes one abi.SessionCall. It is safe for concurrent use.
func (c *Client) Do(ctx context.Context, payload []byte) ([]byte, error) {
	call, err := abi.ParseSessionCall(payload)
	switch {
	case err != nil:
		return nil, err
	case call.Steps == abi.Greet:
		return c.greet(ctx, call.Database)
	case call.Steps == abi.GiveBack:
		c.looking.RLock()
		defer c.looking.RUnlock()
		defer c.End(call.Loan)
		return c.noteLeftLock(call.Loan), nil
	case call.Steps&abi.Borrow != 0:
		if err := c.open(ctx, call); err != nil {
			return nil, err
		}
	}
	l := c.enter(call.Loan)
	if l == nil {
		return nil, errNoLoan
	}
	defer l.calls.Done()
	defer context.AfterFunc(ctx, func() { c.End(call.Loan) })()
	if c.tenant.warmup != nil && bytes.Contains(bytes.ToLower(call.Data), []byte("advisory_lock")) {
		l.mayLock.Store(true)
	}
	answer, err := l.do(ctx, call)
	if err != nil {
		c.End(call.Loan)
	} else if call.Steps&abi.Receive != 0 && l.endsIfIdle() {
		l.abandoned.Reset(c.tenant.idleLimit)
	}
	return answer, err
}

func (c *Client) greet(ctx context.Context, database string) ([]byte, error) {
	pool, err := c.pools.pool(c.fn, database)
	if err != nil {
		return nil, err
	}
	if pool.lastGreeting() == nil {
		s, err := c.borrow(ctx, pool, claim{})
		if err != nil {
			return nil, err
		}
		pool.giveBack(s)
	}
	return pool.lastGreeting(), nil
}

func (c *Client) borrow(ctx context.Context, pool *pool, wish claim) (*slot, error) {
	// Half of a request's time is kept back, so that the guest can still say what went wrong.
	limit := c.fn.Timeout / 2
	if c.tenant.warmup != nil {
		limit = max(limit, c.fn.WarmupTimeout/2)
	}
	wish.tenant, wish.borrower.client = c.tenant, c
	return pool.borrow(ctx, wish, limit)
}

// open begins the call's loan.
func (c *Client) open(ctx context.Context, call abi.SessionCall) error {
	pool, err := c.pools.pool(c.fn, call.Database)
	if err != nil {
		return err
	}
	span := lifespan{time.Duration(call.LifetimeMillis) * time.Millisecond, time.Duration(call.IdleMillis) * time.Millisecond}
	first := firstCommand(call.Data)
	wish := claim{borrower: borrower{number: call.Borrower.Request()}, transaction: first == sqltext.Begin, lifespan: span}
	wish.goroutine, wish.turn, wish.keeps = call.Borrower.Goroutine(), call.Borrower.Turn(), call.Borrower.Keeps() && first != sqltext.Listen
	s, err := c.borrow(ctx, pool, wish)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil || c.loans[call.Loan] != nil {
		pool.giveBack(s)
		return errNoLoan
	}
	abandoned := time.AfterFunc(math.MaxInt64, func() { c.End(call.Loan) })
	c.loans[call.Loan] = &loan{pool: pool, slot: s, conn: s.session.Conn(), abandoned: abandoned, escort: newEscort(s.session)}
	return nil
}

// Held names something that an open loan holds, and that the guest may rely on without
// another word to the database. It is empty if there is none. The guest must be stopped.
func (c *Client) Held() (what, database string) {
	c.looking.Lock()
	defer c.looking.Unlock()
	c.mu.Lock()
	numbers, locked := slices.Sorted(maps.Keys(c.loans)), slices.Sorted(maps.Values(c.leftLocks))
	c.mu.Unlock()
	if len(locked) > 0 {
		return advisoryLock + " that it never released", locked[0]
	}
	for _, number := range numbers {
		if l := c.enter(number); l != nil {
			what = l.held()
			if l.calls.Done(); what != "" {
				return what, l.pool.database
			}
		}
	}
	return "", ""
}

// noteLeftLock looks at a warm-up's session before it is cleaned. A normal server's
// pool would keep the session, and with it a lock that the program may rely on, until it closes
// that connection. So the answer asks the guest to give the loan back again when it does.
func (c *Client) noteLeftLock(number uint32) (answer []byte) {
	if c.tenant.warmup == nil {
		return nil
	}
	l, left := c.enter(number), false
	if l != nil {
		defer l.calls.Done()
		left = l.mayLock.Load() && l.held() == advisoryLock
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if delete(c.leftLocks, number); !left {
		return nil
	}
	c.leftLocks[number] = l.pool.database
	return []byte{1}
}

// enter counts a call among the loan's. It returns nil if there is no such loan.
func (c *Client) enter(number uint32) *loan {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.loans[number]
	if l != nil {
		l.calls.Add(1)
		l.abandoned.Stop()
	}
	return l
}

// End is the step abi.GiveBack, with no answer. It does not wait.
func (c *Client) End(number uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endLocked(number)
}

func (c *Client) endLocked(number uint32) {
	if l := c.loans[number]; l != nil {
		delete(c.loans, number)
		l.end()
	}
}
