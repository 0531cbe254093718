package node

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/plan/weight"
	"github.com/forktree/forktree/internal/sys/cores"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A weighing is what the loop shares with weigh.
type weighing struct {
	wanted  chan struct{} // wakes it
	usual   atomic.Int64  // see weight.Usual
	reading atomic.Pointer[weight.Reading]
}

// weigh keeps the node's weight. That takes a wake every few milliseconds, so it rests while the weight is full and no requests come.
func (l *loop) weigh() {
	for {
		select {
		case <-l.weighing.wanted:
		case <-l.catalog.Done():
			return
		}
		var scale weight.Scale
		for reading := (weight.Reading{}); (reading.Shed > 0 || l.hasRequests()) && !poll.Closed(l.catalog.Done()); {
			span, heldUp := cores.HeldUp(weight.Window)
			reading = scale.Observe(span, heldUp, int(l.weighing.usual.Load()))
			l.weighing.reading.Store(new(reading))
			l.gateway.SetWeight(reading.Weight())
		}
		l.weighing.reading.Store(&weight.Reading{})
	}
}

// syncWeighing follows each observation.
func (l *loop) syncWeighing() {
	l.weighing.usual.Store(int64(l.agent.UsualHeldUp()))
	if l.hasRequests() {
		poll.Nudge(l.weighing.wanted)
	}
}

func (l *loop) hasRequests() bool {
	return slices.ContainsFunc(*l.visited.Load(), func(f *function) bool { return f.front.Requested() })
}

// acceptPause follows a failure to accept, such as for want of descriptors.
const acceptPause = 50 * time.Millisecond

// tellWeight answers HAProxy's agent checks until the listener is closed. The line always fits in a new socket, so no client can hold it up.
func (n *node) tellWeight(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(acceptPause)
			continue
		}
		fmt.Fprintf(conn, "%d%%\n", n.gateway.Weight())
		conn.Close()
	}
}
