package process

import (
	"errors"
	"io"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/forktree/forktree/internal/runtime/process/h2c"
)

const (
	// idleLimit is far below any server's own, so that none closes a connection just as it is used.
	// A lane that rests for longer spends under 1% of its time on connecting.
	idleLimit = 100 * time.Millisecond
	// ageLimit lets a server's workers share the connections out anew.
	ageLimit = time.Second
	// Once a server has spoilt a kept connection, none is kept for a while. That time doubles whenever it does so again.
	firstSuspension, longestSuspension = 250 * time.Millisecond, time.Minute
	// spareConns are kept to an h2c server beyond one for each lane, since a gRPC call may leave its lane before it ends.
	spareConns = 8
)

// A reusable connection can tell what its other end has done meanwhile. See jail.Conn.
type reusable interface {
	connection
	Quiet() bool
	Refused(written int) bool
	Watch()
	LeftUnread(written int, at, deadline time.Time) bool
	Acknowledge()
}

// neverRead takes the error that came in place of an answer, and reports whether the server is known to have read none of the request.
func neverRead(conn reusable, err error, written int, at, deadline time.Time) bool {
	ended := errors.Is(err, io.ErrUnexpectedEOF)
	if written == 0 || ended && conn.Refused(written) {
		return true
	}
	return (ended || errors.Is(err, syscall.ECONNRESET)) && conn.LeftUnread(written, at, deadline)
}

type keptConn struct {
	reusable
	opened, used time.Time
}

func (k keptConn) expired(now time.Time) bool {
	return now.Sub(k.used) > idleLimit || now.Sub(k.opened) > ageLimit
}

// keepAlive holds the idle connections to one server. It never has more than there have been requests at once.
type keepAlive struct {
	now func() time.Time
	h2c h2c.Pool // in place of the rest, if the server speaks HTTP/2

	mu         sync.Mutex // guards the rest
	idle       []keptConn // the last used is last
	sweeping   bool
	echoed     bool // the server has returned an id, here or at its deploy
	ended      bool
	resumes    time.Time
	suspension time.Duration
}

// take returns a connection on which nothing has happened since its last answer, if there is one.
func (k *keepAlive) take() (keptConn, bool) {
	for {
		conn, found := k.pop()
		if !found {
			return keptConn{}, false
		}
		if !conn.expired(k.now()) {
			if conn.Quiet() {
				return conn, true
			}
			k.suspend()
		}
		conn.Close()
	}
}

func (k *keepAlive) pop() (conn keptConn, found bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	last := len(k.idle) - 1
	if last < 0 {
		return conn, false
	}
	conn, k.idle = k.idle[last], k.idle[:last]
	return conn, true
}

// put keeps a connection, or closes it.
func (k *keepAlive) put(conn reusable, opened time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.echoed = true
	now := k.now()
	if k.ended || now.Before(k.resumes) {
		conn.Close()
		return
	}
	conn.Watch()
	k.idle = append(k.idle, keptConn{conn, opened, now})
	if !k.sweeping {
		k.sweeping = true
		time.AfterFunc(idleLimit, k.sweep)
	}
}

func (k *keepAlive) sweep() {
	k.mu.Lock()
	defer k.mu.Unlock()
	now := k.now()
	k.closeIf(func(conn keptConn) bool { return conn.expired(now) })
	k.sweeping = len(k.idle) > 0
	if k.sweeping {
		time.AfterFunc(idleLimit, k.sweep)
	}
}

func (k *keepAlive) closeIf(unwanted func(keptConn) bool) {
	k.idle = slices.DeleteFunc(k.idle, func(conn keptConn) bool {
		if !unwanted(conn) {
			return false
		}
		conn.Close()
		return true
	})
}

func anyConn(keptConn) bool { return true }

// suspend is for a server that has closed a kept connection unannounced, or written to it unasked.
func (k *keepAlive) suspend() {
	k.mu.Lock()
	defer k.mu.Unlock()
	now := k.now()
	if now.Before(k.resumes) {
		return
	}
	if now.Sub(k.resumes) > longestSuspension {
		k.suspension = 0
	}
	k.suspension = min(max(2*k.suspension, firstSuspension), longestSuspension)
	k.resumes = now.Add(k.suspension)
	k.closeIf(anyConn)
}

// end is retire, and returns once no connection is left.
func (k *keepAlive) end() {
	k.h2c.Close()
	k.retire()
}

// retire gives every later request a connection of its own.
func (k *keepAlive) retire() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.ended = true
	k.h2c.Retire()
	k.closeIf(anyConn)
}

// h2cPool returns one that keeps nothing if k is nil.
func (k *keepAlive) h2cPool() *h2c.Pool {
	if k == nil {
		return new(h2c.Pool)
	}
	return &k.h2c
}

// closeIdle makes the next request open a connection.
func (k *keepAlive) closeIdle() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.closeIf(anyConn)
}

func (k *keepAlive) serverEchoes() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.echoed
}
