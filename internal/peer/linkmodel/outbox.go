package linkmodel

import (
	"math"
	"net"
	"time"
)

const (
	never = moment(math.MaxInt64)

	// A Write blocks once this much waits to be sent: sendBufferTime at the
	// path's rate, and no less than minSendBuffer.
	sendBufferTime = 2 * time.Millisecond
	minSendBuffer  = 256 << 10

	// receiveBuffer is how much may be on the wire beyond what the path itself
	// holds, when the peer is slow to read.
	receiveBuffer = 4 << 20

	// hostDelay is about what the real path adds to a delivery, in waking the
	// pump, crossing loopback and waking the reader. Bytes leave that much early.
	hostDelay = 60 * time.Microsecond

	// Bulk data that arrives within batchTime is written to the socket together,
	// as a network card's interrupt moderation would hand it over.
	batchTime = 250 * time.Microsecond
	bulkBytes = 4 << 10

	// busyLateness is how late a flow may deliver while it has more to send. Its
	// last bytes are on time.
	busyLateness = time.Millisecond

	// maxWrite keeps one write from delaying the pump's other duties for long.
	maxWrite = 1 << 20
)

// outbox holds a connection's bytes from Write until they arrive. The front of
// data is on the wire, divided into segments; the rest is still unsent.
type outbox struct {
	data        buffer
	segments    fifo[segment]
	onWire      int64 // bytes
	unsentSince moment
	flow        flow
	bulk        bool // the last write was large
	inCrowd     bool

	timer   timer
	alarm   moment // what timer is set to; 0 if nothing
	pumping bool   // the pump is awake and will set the timer itself

	// Only the pump touches these; they are here to be reused.
	parts, unwritten net.Buffers

	held     bool   // a partition stopped the flow
	resumeAt moment // nothing arrives earlier: what was held has to be sent again
	closedAt moment

	broken      error  // the peer has gone
	brokenKnown moment // when its reset gets here
}

type segment struct {
	bytes   int64
	arrives moment
	partial bool // more of a large write follows it
}

func (o *outbox) unsent() int64 { return int64(o.data.size) - o.onWire }

func (o *outbox) sendBuffer() int64 {
	return max(minSendBuffer, bytesIn(sendBufferTime, o.flow.path.nanosPerByte()))
}

func (o *outbox) wireFull() bool {
	p := &o.flow.path
	return o.onWire >= receiveBuffer && o.onWire >= receiveBuffer+bytesIn(p.latency, p.nanosPerByte())
}

// accept takes as much of p as the send buffer has room for. c.mu is held.
func (c *conn) accept(p []byte, given block) int {
	o, at := &c.out, now()
	c.transmit(at)
	n := int(min(int64(len(p)), max(0, o.sendBuffer()-o.unsent())))
	if o.unsent() == 0 {
		o.unsentSince = at
	}
	if o.bulk = len(p) >= lumpBytes/2 || o.bulk && o.unsent() > 0; n > 0 && given.bytes != nil {
		n = len(p)
		o.data.adopt(given)
	} else {
		o.data.append(p[:n])
	}
	c.transmit(at)
	c.schedule(at)
	return n
}

// transmit puts on the wire whatever the flow has allowed by now. Bytes are
// charged from when they could have gone, as a kernel would have sent them,
// so a process that wakes late costs the link nothing. c.mu is held.
func (c *conn) transmit(now moment) {
	o := &c.out
	if c.model.cut(c.self, c.peer) {
		o.held = o.held || o.data.size > 0 || c.closed
		return
	}
	if o.held {
		o.held, o.resumeAt = false, now+o.flow.path.latency
		o.flow.restart(now)
	}
	for o.broken == nil && o.unsent() > 0 && o.flow.next <= now {
		if o.wireFull() {
			o.unsentSince = now
			return
		}
		sent, arrives := o.flow.send(max(o.flow.next, o.unsentSince), o.unsent())
		o.segments.push(segment{sent, arrives, o.bulk && sent < o.unsent()})
		o.onWire += sent
	}
}

// due is when to hand something that arrives at the given moment to the socket.
func (o *outbox) due(arrives moment) moment { return max(arrives, o.resumeAt) - hostDelay }

// endDue is when the peer should see the connection end, once data is empty.
func (o *outbox) endDue() moment { return o.due(o.closedAt + o.flow.path.latency) }

// nextStep is when the pump next has something to do. c.mu is held.
func (c *conn) nextStep(now moment) moment {
	o := &c.out
	switch {
	case o.broken != nil && c.closed:
		return now
	case o.broken != nil:
		return never
	case o.held:
		return now + healPoll
	case c.closed && o.data.size == 0:
		return o.endDue()
	}
	next := never
	if o.segments.len() > 0 {
		first := o.segments.at(0)
		last := first
		for i := 1; i < o.segments.len() && first.bytes >= bulkBytes; i++ {
			if o.segments.at(i).arrives > first.arrives+batchTime {
				break
			}
			last = o.segments.at(i)
		}
		next = o.due(max(last.arrives, o.lumpArrives()))
	}
	// Waking is the model's main cost. A flow with more to send wakes once a
	// turn, for both jobs, and on a grid, so that flows wake together.
	switch {
	case o.unsent() == 0 || o.wireFull() || c.joinCrowd():
		return next
	case o.flow.roundSent == o.flow.window: // in slow start, where a late wake-up would slow the ramp
		return min(next, o.flow.next)
	case o.flow.next-busyLateness < next:
		return (o.flow.next + batchTime).Truncate(batchTime)
	}
	return next
}

// schedule makes sure that the pump wakes for its next step. c.mu is held.
func (c *conn) schedule(now moment) {
	o := &c.out
	if o.pumping {
		return
	}
	if next := c.nextStep(now); next != never && (o.alarm == 0 || next < o.alarm) {
		o.alarm = next
		o.timer.set(next)
	}
}

// pump writes bytes to the socket as they arrive, and closes it after the last.
func (c *conn) pump() {
	c.out.timer.run(c.step)
	c.closedAt(c.LocalAddr(), c.RemoteAddr()).Store(int64(now()))
	c.socket.Close()
	c.out.timer.file.Close()
}

// step does all that is due and sets the timer for what comes next.
func (c *conn) step() (finished bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	o := &c.out
	o.pumping, o.alarm = true, 0
	for at := now(); ; {
		c.transmit(at)
		c.wakeWriters()
		if c.finished(at) {
			return true // pumping stays set, so the timer is never set again
		}
		if n := o.takeArrived(at); n > 0 {
			c.deliver(n)
		}
		if at = now(); c.nextStep(at) > at {
			o.pumping = false
			c.schedule(at)
			return false
		}
	}
}

func (c *conn) wakeWriters() {
	if c.changed != nil && c.out.unsent() <= c.out.sendBuffer()/2 {
		c.wake()
	}
}

// deliver writes the first n bytes of the outbox to the socket. It releases
// c.mu meanwhile, because a peer that does not read blocks it.
func (c *conn) deliver(n int) {
	o := &c.out
	o.parts = o.data.peek(o.parts[:0], n)
	o.unwritten = o.parts
	c.mu.Unlock()
	var err error
	if len(o.parts) == 1 {
		_, err = c.socket.Write(o.parts[0]) // cheaper for a small message
	} else {
		_, err = o.unwritten.WriteTo(c.socket.Socket)
	}
	c.mu.Lock()
	o.data.discard(n)
	o.onWire -= int64(n)
	if err != nil {
		o.broken, o.brokenKnown = err, now()+o.flow.path.latency
		o.data.discard(o.data.size)
		o.segments, o.onWire = fifo[segment]{}, 0
		c.wake()
	}
}

// takeArrived removes the segments that are due and returns their size.
func (o *outbox) takeArrived(now moment) (n int) {
	for !o.held && n < maxWrite && o.segments.len() > 0 && o.due(o.segments.at(0).arrives) <= now {
		n += int(o.segments.pop().bytes)
	}
	return n
}

// finished reports whether the socket can be closed. c.mu is held.
func (c *conn) finished(now moment) bool {
	o := &c.out
	if !c.closed {
		return false
	}
	delivered := !o.held && o.data.size == 0 && now >= o.endDue()
	return delivered || o.broken != nil || o.held && now > o.closedAt+linger
}
