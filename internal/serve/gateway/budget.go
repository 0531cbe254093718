package gateway

import (
	"cmp"
	"math"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// DefaultMemory is a budget's size in bytes. With its garbage, a node may grow by two or three times this.
	DefaultMemory = 96 << 20

	// What the parts that cannot be measured are charged, in bytes: an idle
	// goroutine and its socket, TLS's state and buffers, and a busy goroutine's stack.
	connectionBytes, tlsBytes, requestBytes = 8 << 10, 32 << 10, 8 << 10

	// A request that holds up to smallRequest bytes may overdraw the budget by a
	// quarter, so that uploads cannot keep buyers out.
	smallRequest = 64 << 10

	// honestWaste is what a buyer on a slow link may come to, in byte-seconds: an
	// ordinary request that is half a second late. In a fast flood the attackers are
	// younger than that, so it is better to accept more slowly than to shed below it.
	honestWaste = 32 << 10 * 0.5

	// shedPause follows a search that found too few stalled clients.
	shedPause = stallTime / 4
)

// A Budget bounds what a node holds for its clients: descriptors, and memory for
// connections, headers, bodies and answers. When either runs out, stalled clients
// are shed. If that is not enough, new requests are refused. Both come first to a hog.
type Budget struct {
	base           int64
	maxConnections int64
	limit, held    atomic.Int64 // bytes
	allowance      atomic.Int64 // bytes for connections, beside the limit
	ofConnections  atomic.Int64 // of held, what connections are charged for themselves
	ofNewcomers    atomic.Int64 // of that, at the last search
	connections    atomic.Int64 // those that were shed no longer count
	garbage        atomic.Int64 // bytes discarded, and not yet collected
	answers        atomic.Int64 // of held, the bytes of large answers
	collecting     sync.Mutex

	born         time.Time
	shares       [shares]share
	heavy        atomic.Int64 // shares of over heavyBytes
	lastCaller   atomic.Pointer[share]
	companyUntil atomic.Int64 // since born

	mu          sync.Mutex // taken before any account's
	accounts    map[*account]struct{}
	shedAt      time.Time // no search before this
	readersAt   time.Time // nor one for stalled readers before this
	abandonedAt time.Time // nor one for abandoned connections
}

// newBudget returns a budget of that many bytes, and of three quarters of the
// descriptors that the process may have. Instances and peers need the rest.
func newBudget(bytes int64) *Budget {
	files := unix.Rlimit{Cur: math.MaxInt32}
	unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // fails only for a bad argument
	b := &Budget{base: bytes, born: time.Now(), maxConnections: int64(files.Cur / 4 * 3), accounts: map[*account]struct{}{}}
	b.limit.Store(bytes)
	return b
}

// allowBodies adds room for a few bodies of that size, so that whatever a manifest
// allows can be served. The largest size counts. Only one goroutine may call it.
func (b *Budget) allowBodies(size int64) { b.limit.Store(max(b.limit.Load(), b.base+4*size)) }

// add records bytes as held, or with a negative number as freed.
func (b *Budget) add(bytes int64) {
	if b.held.Add(bytes); bytes > 0 {
		b.shedIfOver()
	}
}

func (b *Budget) shedIfOver() {
	if b.used() > b.limit.Load() {
		b.shed(b.maxConnections)
	}
}

// admits reports whether a request may go on that has added this many bytes.
// A large one may not outrun the collector either.
func (b *Budget) admits(bytes int64) bool {
	limit := b.limit.Load()
	if bytes <= smallRequest {
		if b.used() > limit+limit/4 {
			b.shed(b.maxConnections) // or it would be refused for what a search that is under way is about to free
		}
		return b.used() <= limit+limit/4
	}
	return b.used() <= limit && (b.garbage.Load() <= limit/2 || !b.tight())
}

// admitsConnection reports whether there is room for one more, after shedding if need be.
// Newcomers are not shed, so they must leave the overdraft to requests.
func (b *Budget) admitsConnection() bool {
	full := func() bool {
		limit := b.limit.Load()
		return b.connections.Load() >= b.maxConnections || b.used() > limit && min(b.ofNewcomers.Load(), b.beyondAllowance()) > limit/8
	}
	if full() {
		b.shed(b.maxConnections - 1)
	}
	return !full()
}

func (b *Budget) nearlyFull() bool { return b.used() > b.limit.Load()/8*7 }

// strained reports whether shedding is behind, and half of the overdraft is gone.
func (b *Budget) strained() bool { return b.used() > b.limit.Load()/8*9 }

// staysStrained is strained, after shedding if need be.
func (b *Budget) staysStrained() bool {
	if b.strained() {
		b.shed(b.maxConnections)
	}
	return b.strained()
}

// desperate reports whether three quarters of the overdraft are gone, so that small requests will soon be refused.
func (b *Budget) desperate() bool { return b.used() > b.limit.Load()/16*19 }

// freeDescriptors is for when the process has run out before the budget has.
func (b *Budget) freeDescriptors() { b.shed(b.connections.Load() - 1) }

// shed drops idle and then stalled clients, if too many bytes or connections
// are held. It frees an eighth more than it must, since it looks at every client.
func (b *Budget) shed(maxConnections int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now, maxBytes := time.Now(), b.limit.Load()
	over := func() bool { return b.used() > maxBytes || b.connections.Load() > maxConnections }
	if !over() || now.Before(b.shedAt) {
		return
	}
	maxBytes, maxConnections = maxBytes-maxBytes/8, maxConnections-maxConnections/8

	idle, stalled, steadyBytes := b.suspects(now)
	before := b.held.Load()
	// A hog can keep each of its connections too busy to count as stalled for long.
	ofHog := func(s suspect) bool {
		if !over() || !s.ofHog() {
			return false
		}
		s.shedIfStalled(now)
		return true
	}
	idle, stalled = slices.DeleteFunc(idle, ofHog), slices.DeleteFunc(stalled, ofHog)
	stalled = slices.DeleteFunc(stalled, func(s suspect) bool { return s.newcomer })
	if steadyBytes > maxBytes/2 && !b.strained() && b.connections.Load() <= maxConnections {
		// Steady transfers may fill the budget. A late buyer is what the overdraft is for.
		stalled = slices.DeleteFunc(stalled, func(s suspect) bool { return s.bytes <= smallRequest+s.fixed })
	}
	// To close an idle connection loses a request only if one crosses with it. That is
	// not worth risking for a few, so together they may keep half of the budget.
	idleBytes := -b.allowed()
	for _, s := range idle {
		idleBytes += s.bytes
	}
	for ; over() && len(idle) > 0 && (idleBytes > maxBytes/2 || int64(len(idle)) > maxConnections/2); idle = idle[1:] {
		idle[0].shedIfStalled(now)
		idleBytes -= idle[0].bytes
	}
	for ; over() && len(stalled) > 0 && (stalled[0].waste > honestWaste || b.desperate()); stalled = stalled[1:] {
		stalled[0].shedIfStalled(now)
	}
	if over() {
		b.shedAt = time.Now().Add(shedPause)
	}
	b.discard(max(0, before-b.held.Load()))
}

// A suspect is an account that could be shed, as it was when the budget looked.
type suspect struct {
	*account
	bytes, fixed int64
	uses         int
	waste        float64
	newcomer     bool
}

// suspects returns the idle connections and the stalled requests, each in the order of shedding,
// and what the transfers hold that are not stalled.
// A connection that was used often is likely to be used again, so it goes late. mu is held.
func (b *Budget) suspects(now time.Time) (idle, stalled []suspect, steadyBytes int64) {
	var ofNewcomers int64
	for a := range b.accounts {
		a.mu.Lock()
		s := suspect{a, a.held, a.fixed, a.uses, a.waste(now), a.isNewcomer(now)}
		if s.newcomer {
			ofNewcomers += s.bytes
		}
		if s.waste > 0 && s.uses > 0 {
			idle = append(idle, s)
		} else if s.waste > 0 {
			stalled = append(stalled, s)
		} else if a.credit > 0 && !a.shed {
			steadyBytes += s.bytes
		}
		a.mu.Unlock()
	}
	b.ofNewcomers.Store(ofNewcomers)
	worstFirst := func(a, b suspect) int { return cmp.Or(cmp.Compare(a.uses, b.uses), cmp.Compare(b.waste, a.waste)) }
	slices.SortFunc(idle, worstFirst)
	slices.SortFunc(stalled, worstFirst)
	return idle, stalled, steadyBytes
}

// tight reports whether more than half of the budget is held.
func (b *Budget) tight() bool { return b.used() > b.limit.Load()/2 }

// discard says that memory which was held is now garbage. A tight budget has it
// collected early, since the collector would wait until the heap had doubled.
func (b *Budget) discard(bytes int64) {
	if b.tight() && b.garbage.Add(bytes) > b.base/4 && b.collecting.TryLock() {
		go func() {
			defer b.collecting.Unlock()
			for garbage := b.garbage.Load(); garbage > b.base/4; garbage = b.garbage.Add(-garbage) {
				debug.FreeOSMemory()
			}
		}()
	}
}

// open takes over a client's socket, for which it charges fixed bytes.
func (b *Budget) open(socket stream, ready func(event int16) bool, fixed int64) *account {
	return b.enter(&account{stream: socket, ready: ready, fixed: fixed, sockets: 1}, 0)
}

// enter charges an account for its request's bytes before it waits for the lock. Otherwise
// any number could wait there unseen, each admitted to a budget that still had room.
func (b *Budget) enter(a *account, bytes int64) *account {
	a.budget = b
	b.connections.Add(a.sockets)
	a.hold(bytes)
	b.mu.Lock()
	b.accounts[a] = struct{}{}
	b.mu.Unlock()
	return a
}

// close frees the account's bytes before it waits for the lock.
func (b *Budget) close(a *account) {
	a.mu.Lock()
	a.closed = true
	a.setShed(true)
	a.mu.Unlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.accounts, a)
}
