package linkmodel

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// Bulk flows that crowd a link take turns of a few packets. A wake-up and a write for each would cost
// many times what the bytes do. So one timer takes the turns of all such flows in the process, and their
// bytes go to the socket in lumps. A reader can do nothing with less than a record anyway.
const (
	lumpBytes    = 64 << 10
	lumpLateness = 8 * time.Millisecond // the longest that bytes wait for the rest of their lump
	crowdTick    = batchTime
)

type member struct {
	*conn
	next moment // of its next turn, or earlier
}

// crowd holds the connections whose turns the shared timer takes.
var crowd struct {
	mu      sync.Mutex
	conns   []member
	running bool
}

// crowded says that the flow has bulk to send in short turns, and that nothing else holds it back.
func (o *outbox) crowded() bool {
	return o.bulk && o.unsent() > 0 && o.flow.turnLeft < lumpBytes && o.flow.roundSent < o.flow.window &&
		!o.held && o.broken == nil && !o.wireFull()
}

// joinCrowd reports whether the shared timer will take the connection's turns. c.mu is held.
func (c *conn) joinCrowd() bool {
	if o := &c.out; !o.crowded() || o.inCrowd {
		return o.crowded()
	}
	crowd.mu.Lock()
	defer crowd.mu.Unlock()
	if !crowd.running {
		t, err := newTimer()
		if err != nil {
			return false
		}
		crowd.running = true
		go takeTurns(t)
	}
	crowd.conns, c.out.inCrowd = append(crowd.conns, member{c, c.out.flow.next}), true
	return true
}

// takeTurns ends once the crowd has gone.
func takeTurns(t timer) {
	defer t.file.Close()
	var conns []member
	t.run(func() (done bool) {
		crowd.mu.Lock()
		conns, crowd.conns = append(conns, crowd.conns...), nil
		crowd.mu.Unlock()
		// Turns are taken one by one and in their order, or the first flow would fill the link alone.
		for at := now(); len(conns) > 0; {
			first := slices.MinFunc(conns, func(a, b member) int { return cmp.Compare(a.next, b.next) })
			if first.next > at {
				break
			}
			i := slices.Index(conns, first)
			if conns[i].next = first.takeTurn(at); conns[i].next == never {
				conns = slices.Delete(conns, i, i+1)
			}
		}
		crowd.mu.Lock()
		defer crowd.mu.Unlock()
		if crowd.running = len(conns)+len(crowd.conns) > 0; crowd.running {
			t.set((now() + crowdTick).Truncate(crowdTick))
		}
		return !crowd.running
	})
}

// takeTurn returns when the next is, or never if the connection leaves the crowd.
func (c *conn) takeTurn(at moment) (next moment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	o := &c.out
	c.transmit(min(at, o.flow.next))
	c.wakeWriters()
	c.schedule(at)
	if o.inCrowd = o.crowded(); !o.inCrowd {
		return never
	}
	return o.flow.next
}

// lumpArrives is when the first lump on the wire is whole, or has waited long enough.
func (o *outbox) lumpArrives() moment {
	latest, bytes := o.segments.at(0).arrives+lumpLateness, int64(0)
	for i := range o.segments.len() {
		s := o.segments.at(i)
		if bytes += s.bytes; bytes >= lumpBytes || !s.partial || s.arrives > latest {
			return min(s.arrives, latest)
		}
	}
	return latest
}
