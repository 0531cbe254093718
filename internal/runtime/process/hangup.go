package process

import (
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/sys/poll"
)

// spareOneIn is the part of its lanes that an instance may lose to requests whose end it will never hear of.
const spareOneIn = 4

// hangUps decides which of its clients' hang-ups a server is told of.
//
// Many handlers answer all the same, which shows that the work is over. Others, as in Node.js, go on
// after the connection has closed, so the lane must stay taken until the timeout. Nothing shows which
// a handler will do, so only as many are told at once as the instance has lanes to spare. The others
// run as if their clients waited, until their turn. A server with none to spare is told of one at a
// time, until it has cost a lane. Until it has answered one, it is told only of requests that have run for
// long, as streams and long polls do. Otherwise a few buyers who leave would idle every instance.
type hangUps struct {
	told     chan struct{} // holds one for each request that it has been told of, and that still has its lane
	spares   bool
	gone     <-chan struct{} // the server has ended
	drops    atomic.Bool     // it has closed a connection on being told
	answers  atomic.Bool     // it has answered on being told
	patience time.Duration   // how long a request runs before an only lane is risked for it
}

func newHangUps(fn manifest.Function, gone <-chan struct{}) *hangUps {
	spare := fn.Lanes() / spareOneIn
	return &hangUps{told: make(chan struct{}, max(spare, 1)), spares: spare > 0, gone: gone, patience: fn.Timeout / spareOneIn}
}

// tell reports whether the server may be told. If so, end must follow. over is closed once the request has ended.
func (h *hangUps) tell(began time.Time, over <-chan struct{}) bool {
	if !h.spares && !h.answers.Load() {
		select {
		case <-time.After(time.Until(began.Add(h.patience))):
		case <-over:
		}
	}
	select {
	case h.told <- struct{}{}:
	case <-over:
		return false
	}
	if poll.Closed(over) || !h.spares && h.drops.Load() {
		<-h.told
		return false
	}
	return true
}

// end returns when the request's lane may be used again. dropped says that the server closed the connection with no answer.
func (h *hangUps) end(dropped bool, timeout time.Time) {
	if dropped {
		h.drops.Store(true)
		select {
		case <-time.After(time.Until(timeout)):
		case <-h.gone:
		}
	} else {
		h.answers.Store(true)
	}
	<-h.told
}
