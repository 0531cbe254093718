package process

import (
	"sync"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/poll"
)

// spareOneIn is the part of its lanes that an instance may lose to requests whose end it will never hear of.
const spareOneIn = 4

// hangUps decides which of its clients' hang-ups a server is told of.
//
// Many servers answer all the same, which shows that the work is over. Others, such as Node.js,
// close the connection while the handler goes on, so the lane must stay taken until the timeout.
// Once a server has done that, it is told only while it has such lanes to spare. The other
// requests run as if their clients waited. Until its first has shown which kind it is, they wait to be told.
type hangUps struct {
	spare int
	grace time.Duration   // how long a lane that cannot be spared stays taken
	gone  <-chan struct{} // the server has ended

	known    chan struct{} // closed once it has acted on a hang-up
	nowKnown func()

	mu    sync.Mutex
	drops bool // it has closed a connection on being told
	told  int  // requests that it has been told of, and that still have their lanes
}

func newHangUps(fn manifest.Function, gone <-chan struct{}) *hangUps {
	known := make(chan struct{})
	return &hangUps{spare: fn.Lanes() / spareOneIn, grace: fn.Deadline, gone: gone, known: known, nowKnown: sync.OnceFunc(func() { close(known) })}
}

// tell reports whether the server may be told. If so, end must follow. over is closed once the request has ended.
func (h *hangUps) tell(over <-chan struct{}) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.told >= max(h.spare, 1) {
		h.mu.Unlock()
		select {
		case <-h.known:
		case <-over:
		}
		h.mu.Lock()
	}
	if poll.Closed(over) {
		return false
	}
	if h.drops && h.told >= h.spare {
		return false
	}
	h.told++
	return true
}

// end returns when the request's lane may be used again. dropped says that the server closed the connection with no answer.
func (h *hangUps) end(dropped bool, timeout time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.nowKnown(); dropped {
		wait := time.Until(timeout)
		if h.drops = true; h.told > h.spare { // it was told before it had dropped one
			wait = min(wait, h.grace)
		}
		h.mu.Unlock()
		select {
		case <-time.After(wait):
		case <-h.gone:
		}
		h.mu.Lock()
	}
	h.told--
}
