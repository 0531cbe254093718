package wasm

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/memfile"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

var (
	errEnding  = fmt.Errorf("%w: it is ending", runtime.ErrNotStarted)
	errStalled = fmt.Errorf("%w: it stalled with the requests before", runtime.ErrNotStarted)
)

// A line holds an instance's open requests: one in each lane, and a few that follow, for the first lanes to become free.
type line struct {
	mu        sync.Mutex
	claims    *wire.Claims
	places    []*request // pool.MostFollowers more than there are lanes
	open      int
	followers []*request    // in the order in which they were sent
	joined    uint64        // requests so far, which numbers their tickets
	overdue   int           // open requests for which nobody waits
	refusal   error         // why no more may join
	hurried   chan struct{} // closed when requests are no longer waited for
	hurry     func()        // closes it
	drained   chan struct{} // closed once there is a refusal, and nobody waits for a request
}

// A request's fields are under the line's lock until done is closed.
type request struct {
	ticket   wire.Ticket
	began    time.Time // when it got its lane
	alone    bool      // no other was open as it joined
	followed bool      // all lanes were taken then
	overdue  bool
	calls    *calls.Request // may be nil

	parts    chan []byte   // see stream
	head     []byte        // the first of them; it is the waiting caller's alone
	unwanted chan struct{} // closed once it is overdue; nil until the first part

	done     chan struct{}
	response []byte // the caller's buffer, to which the answer is appended
	err      error
}

// openClaims returns their file, for the worker. That cannot shrink it, which would crash the node.
func (l *line) openClaims() (*os.File, error) {
	file, err := memfile.New("forktree-claims", int64(wire.ClaimsBytes))
	if err != nil {
		return nil, err
	}
	if _, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW); err == nil {
		l.claims, err = wire.MapClaims(int(file.Fd()))
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	l.drained, l.hurried = make(chan struct{}), make(chan struct{})
	l.hurry = sync.OnceFunc(func() { close(l.hurried) })
	return file, nil
}

func (l *line) lanes() int { return len(l.places) - pool.MostFollowers }

func (l *line) hasFreeLane() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.open < l.lanes()
}

// join offers a request, which must then be sent before any that joins later.
func (l *line) join(dst []byte, caller *calls.Request) (*request, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	place := slices.Index(l.places, nil)
	switch {
	case l.refusal != nil:
		return nil, l.refusal
	case place < 0:
		return nil, runtime.ErrOccupied
	}
	l.joined++
	r := &request{ticket: wire.NewTicket(l.joined, place), began: time.Now(), alone: l.open == 0, done: make(chan struct{}), response: dst}
	r.calls, r.parts = caller, make(chan []byte)
	if l.open >= l.lanes() {
		l.followers, r.followed = append(l.followers, r), true
	} else {
		r.calls.Begin()
	}
	l.places[place] = r
	l.open++
	l.claims.Offer(r.ticket)
	return r, nil
}

// find needs the lock. It returns nil unless the request is open.
func (l *line) find(ticket wire.Ticket) *request {
	if place := ticket.Place(); place < len(l.places) && l.places[place] != nil && l.places[place].ticket == ticket {
		return l.places[place]
	}
	return nil
}

// makeOverdue needs the lock.
func (l *line) makeOverdue(r *request) {
	r.overdue, r.response = true, nil
	if r.unwanted != nil {
		close(r.unwanted)
	}
	l.overdue++
	l.noteIfDrained()
}

// answer ends a request with its response.
func (l *line) answer(ticket wire.Ticket, response []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.find(ticket)
	if r == nil {
		return errors.New("it answered a request that it did not have")
	}
	if !r.overdue {
		r.response = append(r.response, response...)
	}
	l.end(r, nil)
	return nil
}

// review is for a request whose time may be up. It ends one that has not started, or makes one overdue that has.
// Otherwise it says when to ask again.
func (l *line) review(r *request, patience, timeout time.Duration) (again time.Duration, overdue bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch waited, follows := time.Since(r.began), slices.Contains(l.followers, r); {
	case l.places[r.ticket.Place()] != r:
	case follows && waited < patience:
		return min(patience-waited, timeout), false
	case follows:
		// A worker takes it only after answering another, so if it is too late to leave, its lane is about to come.
		if l.claims.Take(r.ticket) {
			l.end(r, runtime.ErrOccupied)
		}
	case waited < timeout:
		return timeout - waited, false
	case !r.alone && l.claims.Take(r.ticket):
		l.end(r, errStalled)
	default:
		l.makeOverdue(r)
		return 0, true
	}
	return timeout, false
}

// refuse lets no more requests start. Those that have lanes go on.
func (l *line) refuse() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.refusal != nil {
		return
	}
	for _, r := range slices.Backward(l.followers) { // ending one moves only those behind it
		if l.claims.Take(r.ticket) {
			l.end(r, errEnding)
		}
	}
	l.refusal = errEnding
	l.noteIfDrained()
}

// close fails all open requests, for a worker from which nothing more will be heard.
func (l *line) close(cause error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range l.places {
		switch {
		case r == nil:
		case l.claims.Take(r.ticket):
			l.end(r, &death{runtime.ErrNotStarted, cause})
		default:
			l.end(r, &death{runtime.ErrCrashed, cause})
		}
	}
	if l.refusal == nil {
		close(l.drained)
	}
	l.refusal = &death{runtime.ErrNotStarted, cause}
	l.claims.Unmap()
}

// end needs the lock.
func (l *line) end(r *request, err error) {
	if at := slices.Index(l.followers, r); at >= 0 {
		l.followers = slices.Delete(l.followers, at, at+1)
	} else if len(l.followers) > 0 {
		next := l.followers[0]
		l.followers = slices.Delete(l.followers, 0, 1)
		next.began = time.Now()
		next.calls.Begin()
	}
	r.calls.End()
	l.places[r.ticket.Place()], r.err = nil, err
	l.open--
	if r.overdue {
		l.overdue--
	} else {
		l.noteIfDrained()
	}
	close(r.done)
}

// noteIfDrained needs the lock. It is for when a refusal has come, or a request is no longer waited for.
func (l *line) noteIfDrained() {
	if l.refusal != nil && l.open == l.overdue {
		close(l.drained)
	}
}
