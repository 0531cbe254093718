package wasm

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// A line orders an instance's requests: one has the turn, and one more may
// follow it. The follower is put in the mailbox once the worker is sure to get the
// other first. Answers then come in the order in which the turn is passed on.
type line struct {
	mailbox mailbox

	mu     sync.Mutex
	taken  bool      // some request has the turn
	sent   bool      // and the worker has that request, or will get it before any other
	next   *follower // nil if nobody waits
	joined uint64    // followers so far, which numbers their tickets
	latest *follower // whatever is in the mailbox is this one's

	// reaching means that the worker may have seen a request that was then taken
	// back, and so may yet read the mailbox before it looks at the socket again.
	reaching bool
}

type follower struct {
	request []byte
	ticket  wire.Ticket
	called  chan struct{} // closed when it has the turn
	offered bool          // it went into the mailbox, and was not taken back
}

// join returns neither if the line is full.
func (l *line) join(request []byte) (f *follower, first bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case !l.taken:
		l.taken = true
		return nil, true
	case l.next != nil:
		return nil, false
	}
	l.next = &follower{request: request, called: make(chan struct{})}
	l.joined++
	binary.LittleEndian.PutUint64(l.next.ticket[:], l.joined)
	l.offerLocked()
	return l.next, false
}

// noteSent is for the request that has the turn. A worker that is reaching would
// run a follower first, so it gets none until it has answered this request.
func (l *line) noteSent() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sent, l.reaching = !l.reaching, false
	l.offerLocked()
}

func (l *line) offerLocked() {
	if f := l.next; f != nil && l.sent && !f.offered && l.mailbox.put(f.ticket, f.request) {
		f.offered, l.latest = true, f
	}
}

// await reports false if the follower has left the line without having started.
// A worker takes it only after sending the answer before, so if it is too late
// to leave, the turn is about to come.
func (l *line) await(f *follower, patience time.Duration) bool {
	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case <-f.called:
		return true
	case <-timer.C:
	}
	l.mu.Lock()
	left := l.next == f && l.withdrawLocked(f)
	if left {
		l.next = nil
	}
	l.mu.Unlock()
	if !left {
		<-f.called
	}
	return !left
}

// withdraw reports whether it is now certain that the worker does not have f.
func (l *line) withdraw(f *follower) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.withdrawLocked(f)
}

func (l *line) withdrawLocked(f *follower) bool {
	if f.offered && l.latest == f && l.mailbox.takeBack() {
		f.offered, l.reaching = false, true
	}
	return !f.offered
}

// halt empties the mailbox of a worker that is dead, or is about to end. It
// reports false if the worker may have taken a request from there.
func (l *line) halt() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sent = false
	return l.next == nil || l.withdrawLocked(l.next)
}

// callNext gives the turn to the follower, if there is one.
func (l *line) callNext() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	f := l.next
	l.next, l.taken, l.sent = nil, f != nil, f != nil && f.offered
	if f != nil {
		close(f.called)
	}
	return f != nil
}
