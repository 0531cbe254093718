package linkmodel

import "time"

const (
	packetBytes   = 1448
	initialWindow = 10 * packetBytes
	// minRTO is Linux's least retransmission timeout. A connection's window
	// halves for each timeout that it stays idle.
	minRTO = 200 * time.Millisecond

	// standingQueue is the backlog that busy flows keep at their bottleneck,
	// beside one turn each.
	standingQueue = 800 * time.Microsecond
	// soloTurn is the link time that a flow takes at once when it is alone.
	soloTurn = 400 * time.Microsecond
)

// flow decides when one direction of a connection may send. It stands in for
// TCP's congestion control, and reads no clock.
//
// Links serve first come, first served. A flow sends one turn's worth and then
// waits until that has come within standingQueue of the front, so busy flows
// take turns, and a light flow waits for nothing but the queue.
type flow struct {
	path path

	next     moment // nothing may be sent before
	lastSent moment

	turnLeft int64         // bytes
	wait     time.Duration // smoothed time between turns

	window    int64 // bytes for each round trip
	roundSent int64
	roundEnds moment
}

// send puts up to n bytes on the wire at a moment no earlier than f.next. It
// returns how many, at least one, and when the last of them arrives.
func (f *flow) send(at moment, n int64) (sent int64, arrives moment) {
	rtt := 2 * f.path.latency
	newRound := at >= f.roundEnds
	if newRound {
		idleTimeouts := (at - f.lastSent) / (minRTO + rtt)
		f.window = max(max(f.window, 2*f.roundSent)>>idleTimeouts, initialWindow)
		f.roundSent = 0
	}
	if f.turnLeft == 0 {
		f.turnLeft = f.turn(f.path.nanosPerByte())
	}
	sent = min(n, f.turnLeft, f.window-f.roundSent)
	leaves, nanosPerByte := f.path.enqueue(at, sent)
	f.lastSent, f.next = at, at

	if f.turnLeft -= sent; f.turnLeft == 0 {
		f.next = max(at, leaves-standingQueue)
		f.wait += (f.next - at - f.wait) / 4
		f.turnLeft = f.turn(nanosPerByte)
	}
	if newRound {
		// The first acknowledgement follows the round's first packet.
		f.roundEnds = leaves - time.Duration(float64(sent)*nanosPerByte) + rtt
	}
	if f.roundSent += sent; f.roundSent == f.window {
		f.next = max(f.next, f.roundEnds)
	}
	return sent, leaves + f.path.latency
}

// turn is the number of bytes to send before waiting again. It shrinks with the
// square of the wait, so the queue grows only with the cube root of the number
// of flows. Flows at one bottleneck see the same wait, and so share it equally
// without knowing of each other.
func (f *flow) turn(nanosPerByte float64) int64 {
	crowding := max(1, float64(f.wait)/float64(soloTurn))
	return max(packetBytes, bytesIn(time.Duration(float64(soloTurn)/(crowding*crowding)), nanosPerByte))
}

// restart is what a retransmission timeout does: slow start begins again.
func (f *flow) restart(at moment) {
	*f = flow{path: f.path, next: at}
}
