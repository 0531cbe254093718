package gateway

import (
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/sys/rawio"
)

const (
	// A client is stalled if the node is blocked on its socket, and it has not
	// moved progressBytes for stallTime.
	stallTime, progressBytes = 20 * time.Millisecond, 16 << 10
	// A large body or answer is never stalled while it moves at steadyRate, in bytes a second. What
	// it moves faster counts for later, up to its credit. A reader is seen to move only a whole piece at a time.
	steadyRate                   = 8 << 10
	sendingCredit, readingCredit = 2 * time.Second, rawio.SmallBytes / steadyRate * time.Second
	// slowestUpload is the pace, in bytes a second, at which a request's body may take any time.
	slowestUpload = 1 << 10
	// longestTurn bounds how long an answer in HTTP/2 waits behind others, since it may be its own reader that has stopped.
	longestTurn = 10 * time.Minute
	// lastWordTime is all that is left to a client that was shed, to be told so.
	lastWordTime = 100 * time.Millisecond
)

// An account is a client's socket, and its part of the budget. To shed the client
// is to make the socket's deadline pass, so deadlines are set through awaitClient.
type account struct {
	stream
	budget  *Budget
	fixed   int64                  // bytes, for the connection itself
	spared  int64                  // bytes that fixed may grow by at any time
	sockets int64                  // 1, or 0 for one of the requests on a connection in HTTP/2
	ready   func(event int16) bool // whether the socket can be read or written now

	hadOwnAnswer bool // only the connection's goroutine uses it
	hurried      bool // a read times out rather than wait; only the goroutine that reads uses it

	mu           sync.Mutex
	held         int64
	ofConnection int64         // of held, what an allowance may cover
	owner        *share        // nil if it counts for no client
	credit       time.Duration // 0 unless a large body or answer is on its way
	blocked      int16         // POLLIN during a read, and POLLOUT during a write
	deadline     time.Time
	paused       *time.Timer // nil unless the client is being held back
	uses         int         // how often it has been used, while it is idle; otherwise 0
	since        time.Time   // when the client last made progress, or with credit when it will have fallen behind
	moved        int         // bytes since then
	shed         bool        // the budget counts neither its bytes nor its descriptor
	closed       bool
	lent         bool  // its bytes count in the room for streams
	beforeLent   int64 // held
	owesNothing  bool  // it is never stalled
	inBody       bool  // what the client sends earns it time
	between      bool  // the deadline is for a request to begin
}

// readiness returns an account's ready for a real socket.
func readiness(socket rawio.Socket) func(event int16) bool {
	return func(event int16) (ready bool) {
		if raw, err := socket.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) {
				n, err := 0, error(unix.EINTR)
				for err == unix.EINTR {
					n, err = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: event}}, 0)
				}
				ready = n != 0
			})
		}
		return ready
	}
}

func (a *account) Await() error {
	a.begin(unix.POLLIN)
	err := a.stream.Await()
	if err != nil && (a.wasShed() && a.ready(unix.POLLIN) || a.extendIfSeenLate(err)) { // a request has crossed with the decision
		err = nil
	}
	a.end(unix.POLLIN, 0, err)
	return err
}

func (a *account) Read(p []byte) (int, error) {
	a.begin(unix.POLLIN)
	n, err := a.read(p)
	if err != nil && a.extendIfSeenLate(err) {
		n, err = a.stream.Read(p)
	}
	a.end(unix.POLLIN, n, err)
	return n, err
}

func (a *account) read(p []byte) (n int, err error) {
	if !a.hurried {
		return a.stream.Read(p)
	}
	if s, can := a.stream.(interface{ ReadNow([]byte) (int, error) }); can {
		n, err = s.ReadNow(p)
	}
	if n == 0 && err == nil {
		err = os.ErrDeadlineExceeded // after which TLS can go on
	}
	return n, err
}

// extendIfSeenLate gives a request its time if it has begun to arrive, though the wait for it has timed out.
// A node that is kept from its cores finds the deadline passed before it looks at the socket.
func (a *account) extendIfSeenLate(err error) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.between || a.shed || !errors.Is(err, os.ErrDeadlineExceeded) || !a.ready(unix.POLLIN) {
		return false
	}
	a.between, a.deadline = false, time.Now().Add(readTimeout)
	a.SetDeadline(a.deadline)
	return true
}

// Write goes in pieces, so that a client that reads a large answer is seen to.
func (a *account) Write(p []byte) (written int, err error) {
	for n := 0; written < len(p) && err == nil; written += n {
		a.begin(unix.POLLOUT)
		n, err = a.stream.Write(p[written:min(len(p), written+rawio.SmallBytes)])
		a.end(unix.POLLOUT, n, err)
	}
	return written, err
}

func (a *account) begin(event int16) {
	a.mu.Lock()
	a.blocked |= event
	a.mu.Unlock()
}

func (a *account) end(event int16, moved int, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.shed && !a.closed && a.blocked&event == 0 && err == nil { // shed during this call, which was in fact over
		a.setShed(false)
		a.SetDeadline(a.deadline)
	}
	a.blocked &^= event
	a.moved += moved
	wrote := event == unix.POLLOUT && err == nil && !a.shed
	if event == unix.POLLIN && a.inBody && err == nil && !a.shed {
		earned := time.Duration(moved) * time.Second / slowestUpload
		a.deadline = time.Now().Add(min(time.Until(a.deadline)+earned, readTimeout))
		a.SetDeadline(a.deadline)
	}
	if a.credit > 0 {
		now, earned := time.Now(), time.Duration(moved)*time.Second/steadyRate
		a.since = now.Add(min(a.since.Sub(now)+earned, a.credit))
		if wrote { // The function has run, so a steady reader gets its time, also for what its kernel takes in a lump.
			a.deadline = a.deadline.Add(earned)
			a.SetDeadline(a.deadline)
		}
	} else if a.moved >= progressBytes {
		a.since, a.moved = time.Now(), 0
	}
}

// beginTransfer says that the client's step is a large body or answer, and what credit it begins with.
func (a *account) beginTransfer(first, most time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.since, a.credit = time.Now().Add(first), most
}

// waitBehind keeps a write's deadline from passing while the client may be reading other answers, for as long as ahead says. It does so until stop.
func (a *account) waitBehind(ahead func() time.Duration) (stop func()) {
	var timer *time.Timer
	began, stopped := time.Now(), false
	a.mu.Lock()
	defer a.mu.Unlock()
	timer = time.AfterFunc(writeTimeout/2, func() {
		wait := ahead()
		a.mu.Lock()
		defer a.mu.Unlock()
		if stopped || a.shed || time.Since(began) > longestTurn {
			return
		}
		if turn := time.Now().Add(wait + writeTimeout/2); wait > time.Second && turn.After(a.deadline) {
			a.deadline = turn
			a.SetDeadline(turn)
		}
		timer.Reset(time.Second)
	})
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		stopped = true
		timer.Stop()
	}
}

// awaitClient gives the client that long for its next step, to send or to read.
func (a *account) awaitClient(patience time.Duration) { a.await(patience, 0) }

// await is awaitClient, between requests. A connection that has not been used yet
// was opened for a request, and so is not idle.
func (a *account) await(patience time.Duration, uses int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.shed {
		patience = lastWordTime
	}
	a.since, a.moved, a.uses, a.credit, a.inBody, a.owesNothing = time.Now(), 0, uses, 0, false, false
	a.deadline = a.since.Add(patience)
	a.SetDeadline(a.deadline)
}

// setBetween says whether a connection in HTTP/1 waits for a request to begin.
func (a *account) setBetween(between bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.between = between
}

// awaitNothing says that the client owes nothing, until the next await. The deadlines are then the caller's to set.
func (a *account) awaitNothing() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.uses, a.credit, a.inBody, a.owesNothing, a.deadline = 0, 0, false, true, time.Time{}
	if !a.shed {
		a.SetDeadline(a.deadline)
	}
}

// beginBody says that the client's step is a request's body.
func (a *account) beginBody() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.inBody = true
}

// lend takes the account's bytes out of the budget until reclaim, and returns them.
func (a *account) lend() (bytes int64) {
	a.awaitNothing()
	a.mu.Lock()
	a.lent, a.beforeLent = true, a.held
	bytes = a.held + a.spared
	a.mu.Unlock()
	a.hold(0)
	return bytes
}

// addFixed changes what the connection itself is charged, from the next hold or reclaim on.
func (a *account) addFixed(bytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.fixed += bytes
	a.beforeLent += bytes
}

// spare takes bytes off what the connection is charged, for as long as it has not needed them. With 0 it puts them back.
func (a *account) spare(bytes int64) {
	a.mu.Lock()
	more := a.spared - bytes
	a.spared = bytes
	a.mu.Unlock()
	a.addFixed(more)
}

func (a *account) reclaim() {
	a.mu.Lock()
	a.lent = false
	bytes := a.beforeLent - a.fixed
	a.mu.Unlock()
	a.hold(bytes)
}

// pause holds the client back. Meanwhile it counts as stalled, and to shed it ends the pause.
func (a *account) pause(wait time.Duration) {
	timer := time.NewTimer(wait)
	a.mu.Lock()
	if a.paused, a.since = timer, time.Now(); a.shed {
		timer.Reset(0)
	}
	a.mu.Unlock()
	<-timer.C
	a.mu.Lock()
	a.paused = nil
	a.mu.Unlock()
}

// waste is the bytes that a stalled client holds, times the seconds for which it has stalled. mu is held.
func (a *account) waste(now time.Time) float64 {
	waited := now.Sub(a.since)
	if a.shed || a.blocked == 0 && a.paused == nil || a.owesNothing || waited < stallTime {
		return 0
	}
	return float64(a.held) * waited.Seconds()
}

// shedIfStalled asks the kernel too, since on a busy node it may be the node that is late.
func (a *account) shedIfStalled(now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.waste(now) > 0 && (a.paused != nil || !a.ready(a.blocked)) {
		if a.setShed(true); a.paused != nil {
			a.paused.Reset(0)
		}
		a.blocked = 0
		a.SetDeadline(now)
	}
}

// setShed takes the account out of the budget or puts it back, with mu held.
func (a *account) setShed(shed bool) {
	if shed == a.shed {
		return
	}
	sign := int64(1)
	if a.shed = shed; shed {
		sign = -1
	}
	a.budget.held.Add(sign * a.held)
	a.budget.ofConnections.Add(sign * a.ofConnection)
	a.budget.connections.Add(sign * a.sockets)
	a.budget.addTo(a.owner, sign*a.held, sign*a.sockets)
}

func (a *account) wasShed() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.shed
}

// hold sets what the connection's request holds, and reports whether it may go on.
func (a *account) hold(bytes int64) bool {
	a.mu.Lock()
	if a.shed {
		a.mu.Unlock()
		return false
	}
	grew := a.setHeld(bytes)
	if a.credit > 0 { // it will not be shed, so it gets none of the overdraft
		bytes = max(bytes, smallRequest+1)
	}
	a.mu.Unlock()
	b := a.budget
	if grew {
		b.shedIfOver()
	}
	short := b.used() > b.limit.Load() || bytes > smallRequest && b.tight()
	return b.admits(bytes) && !(short && a.isOverShare())
}

// carry is hold, for bytes that are taken whatever the budget says. It leaves shedding to the next hold.
func (a *account) carry(bytes func() int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.shed {
		a.setHeld(bytes())
	}
}

// setHeld is called with mu held.
func (a *account) setHeld(bytes int64) (grew bool) {
	more := a.fixed + bytes - a.held
	if a.lent {
		more = -a.held
	}
	a.held += more
	a.budget.held.Add(more)
	a.budget.addTo(a.owner, more, 0)
	if own := a.sockets * min(a.held, a.fixed); own != a.ofConnection {
		a.budget.ofConnections.Add(own - a.ofConnection)
		a.ofConnection = own
	}
	return more > 0
}
