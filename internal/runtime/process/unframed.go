package process

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/jail"
)

var errWorkerKilled = fmt.Errorf("%w: it has no length, and one of the server's workers died meanwhile", runtime.ErrBadResponse)

// A workerWatch is for answers that only their connection's end ends. The death of one
// of several workers ends one in just the same way, and another worker then answers the probe.
type workerWatch struct {
	jail.Workers
	begun, needed atomic.Bool // a server that frames its answers is looked at only once
	deferred      atomic.Bool // see listeners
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
	killed  int  // of those that hold the port, before the request
	several bool // processes may accept it
	conn    *jail.Conn
	known   bool         // otherwise it may be any of them
	worker  *jail.Worker // that accepted the request; nil if it is the only process, whose death the probe shows
	heir    *jail.Worker // that had the connection at the answer's head; it may be nil
}

func (in *instance) newAnswerer() *answerer {
	a, w := &answerer{in: in}, &in.workers
	if w.needed.Load() || !w.begun.Swap(true) {
		a.killed = w.Killed()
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
}

// began follows the head of an answer that goes on. The server may have forked for it.
func (a *answerer) began() {
	a.in.workers.needed.Store(true)
	if a.conn != nil && len(a.in.cell.PIDs()) > 1 {
		p, _ := a.in.cell.Holder(*a.conn, a.in.fn.Port) // after an error there is none
		a.heir = a.in.workers.Follow(p.PID)
		a.known = a.known || a.heir != nil
	}
}

// judge follows the end of an answer that has no length. A worker may exit well after its last
// answer, and one that was forked for the request with any status.
func (a *answerer) judge() error {
	w := &a.in.workers
	w.needed.Store(true)
	if anyKilled := w.Killed() > a.killed; anyKilled && !a.known || a.worker.Status() != 0 || a.heir.Status().Signaled() {
		return errWorkerKilled
	}
	return nil
}
