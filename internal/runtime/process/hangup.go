package process

import (
	"sync"
	"time"

	"github.com/forktree/forktree/internal/manifest"
)

// spareOneIn is the part of its lanes that an instance may lose to requests whose end it will never hear of.
const spareOneIn = 4

// hangUps decides which of its clients' hang-ups a server is told of.
//
// Many servers answer all the same, which shows that the work is over. Others, such as Node.js,
// close the connection while the handler goes on, so the lane must stay taken until the timeout.
// Once a server has done that, it is told only while it has such lanes to spare. The other
// requests run as if their clients waited.
type hangUps struct {
	spare int
	grace time.Duration   // how long a lane that cannot be spared stays taken
	gone  <-chan struct{} // the server has ended

	mu    sync.Mutex
	drops bool // it has closed a connection on being told
	told  int  // requests that it has been told of, and that still have their lanes
}

func newHangUps(fn manifest.Function, gone <-chan struct{}) *hangUps {
	return &hangUps{spare: fn.Lanes() / spareOneIn, grace: fn.Deadline, gone: gone}
}

// tell reports whether the server may be told. If so, end must follow.
func (h *hangUps) tell() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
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
	if dropped {
		wait := time.Until(timeout)
		if h.drops = true; h.told > h.spare { // it was told before its ways were known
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
