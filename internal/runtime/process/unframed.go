package process

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/jail"
)

// forkLimit is how long to wait for a server that may fork for each connection. After forkMisses in a row it is not of that kind.
const forkLimit, forkMisses = 250 * time.Millisecond, 2

var errWorkerKilled = fmt.Errorf("%w: it has no length, and one of the server's workers died meanwhile", runtime.ErrBadResponse)

// A workerWatch is for answers that only their connection's end ends. The death of one
// of several workers ends one in just the same way, and another worker then answers the probe.
type workerWatch struct {
	jail.Workers
	begun, needed atomic.Bool // a server that frames its answers is looked at only once
	deferred      atomic.Bool // see listeners
	forked        atomic.Bool // a process has been seen to begin during such an answer
	handsOver     atomic.Bool // awaitHeir has found one
	missedForks   atomic.Int64
	usualExit     atomic.Pointer[int] // see instance.usualExit
}

func (in *instance) listWorkers() []int {
	l := in.listeners()
	in.workers.deferred.Store(l.deferred)
	return slices.Collect(maps.Keys(l.onPort))
}

// An answerer is what is known of the process that answers one request. Any child
// of the server may have inherited the port, so it is the one that has the connection.
type answerer struct {
	in      *instance
	killed  int   // of those that hold the port, before the request
	before  []int // the cell's processes before the request; nil if it was not looked at
	several bool  // processes may accept it
	conn    *jail.Conn
	known   bool         // otherwise it may be any of them
	worker  *jail.Worker // that accepted the request; nil if it is the only process, whose death the probe shows
	heir    *jail.Worker // that had the connection at the answer's head; it may be nil
}

func (in *instance) newAnswerer() *answerer {
	a, w := &answerer{in: in}, &in.workers
	if w.needed.Load() || !w.begun.Swap(true) {
		a.killed, a.before = w.Killed(), in.cell.PIDs()
		all := w.Followed()
		if a.several = len(all) > 1; len(all) == 1 {
			a.worker = all[0]
		}
		a.known = !a.several
	}
	return a
}

// connected waits for a worker to accept. Once that has the request, it may be gone at any time.
func (a *answerer) connected(conn connection, deadline time.Time) {
	inCell, ok := conn.(jail.Conn)
	if !ok {
		return
	}
	if a.conn = &inCell; a.several && !a.in.workers.deferred.Load() {
		p, _ := a.in.awaitHolder(inCell, time.Now().Add(min(acceptLimit, time.Until(deadline)/2)))
		a.worker = a.in.workers.Follow(p.PID)
		a.known = a.worker != nil
	}
	if w := &a.in.workers; w.forked.Load() && w.missedForks.Load() < forkMisses && !w.deferred.Load() {
		limit := forkLimit
		if w.handsOver.Load() {
			limit = acceptLimit
		}
		a.awaitHeir(time.Now().Add(min(limit, time.Until(deadline)/4)))
	}
}

func (a *answerer) isNew(pid int) bool {
	return pid != 0 && a.before != nil && !slices.Contains(a.before, pid)
}

// awaitHeir finds a process that is forked for the connection while it cannot yet have ended.
func (a *answerer) awaitHeir(deadline time.Time) {
	w := &a.in.workers
	for wait := firstLook; time.Now().Before(deadline); wait = min(2*wait, lastLook) {
		if p, _ := a.in.cell.Holder(*a.conn, a.in.fn.Port); a.isNew(p.PID) { // after an error there is none
			a.heir = w.Follow(p.PID)
			w.missedForks.Store(0)
			w.handsOver.Store(true)
			return
		}
		time.Sleep(wait)
	}
	w.missedForks.Add(1)
}

// usualExit returns the status of a process that is forked for ready, if there is one.
// Some servers' children exit with an error after every answer.
func (in *instance) usualExit() (status int, known bool) {
	w := &in.workers
	if usual := w.usualExit.Load(); usual != nil {
		return *usual, true
	}
	c, by, deadline := in.client, in.newAnswerer(), time.Now().Add(probeLimit)
	c.connected = func(conn connection, _ time.Time) { by.connected(conn, deadline.Add(acceptLimit)) }
	if _, _, err := c.do(context.Background(), nil, in.fn.ReadyRequest(), deadline); err != nil || by.heir == nil {
		return 0, false
	}
	for wait := firstLook; time.Now().Before(deadline); wait = min(2*wait, lastLook) {
		if w.Killed(); !slices.Contains(w.Followed(), by.heir) {
			usual := by.heir.Status().ExitStatus()
			w.usualExit.Store(&usual)
			return usual, true
		}
		time.Sleep(wait)
	}
	return 0, false
}

// began follows the head of an answer that goes on. The server may have forked for it.
func (a *answerer) began() {
	a.in.workers.needed.Store(true)
	if a.conn != nil && a.heir == nil && len(a.in.cell.PIDs()) > 1 {
		p, _ := a.in.cell.Holder(*a.conn, a.in.fn.Port) // after an error there is none
		a.heir = a.in.workers.Follow(p.PID)
		a.known = a.known || a.heir != nil
		if a.isNew(p.PID) {
			a.in.workers.forked.Store(true)
		}
	}
}

// judge follows the end of an answer that has no length. A worker may exit well after its last
// answer, and one that was forked for the request with the status that all such do.
func (a *answerer) judge() error {
	w := &a.in.workers
	w.needed.Store(true)
	if !w.forked.Load() && slices.ContainsFunc(a.in.cell.PIDs(), a.isNew) {
		w.forked.Store(true)
	}
	if anyKilled := w.Killed() > a.killed; anyKilled && !a.known || a.worker != a.heir && a.worker.Status() != 0 || a.heir.Status().Signaled() {
		return errWorkerKilled
	}
	if status := a.heir.Status().ExitStatus(); status > 0 {
		if usual, known := a.in.usualExit(); known && status != usual || !known && a.heir == a.worker {
			return errWorkerKilled
		}
	}
	return nil
}
