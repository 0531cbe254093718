package sim

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/route"
)

// These, and the behaviour in this file, mirror package mesh.
const (
	minRedial, maxRedial = 50 * time.Millisecond, time.Second
	meshDialTimeout      = 2 * time.Second
	maxWaitingNotes      = 4
	watchTick            = 20 * time.Millisecond
	suspectAfter         = 60 * time.Millisecond
	deadAfter            = 2 * time.Second
	noticedLag           = 10 * time.Millisecond
	pingAfter            = time.Second
)

// A peer is what a node knows of another.
type peer struct {
	conn     *conn
	dialling bool
	waiting  [][]byte
	redial   time.Duration
	dialAt   time.Duration
}

// A conn is one end of a connection between two nodes.
type conn struct {
	node   *node
	other  *conn
	closed bool

	window   window
	arriveAt time.Duration // of the last thing sent, which nothing overtakes
	held     []task        // sent into a partition
	calls    visitSet      // waiting for a reply

	heardAt, silence time.Duration
	pinged, suspect  bool
}

func (n *node) peer(name string) *peer {
	p := n.peers[name]
	if p == nil {
		p = &peer{}
		n.peers[name] = p
	}
	return p
}

func (n *node) usable(name string) bool {
	p := n.peers[name]
	return p != nil && p.conn != nil && !p.conn.suspect
}

func (n *node) connect(name string) { n.sendNote(name, nil) }

// sendNote passes a message on, or drops it. With none, it only connects.
func (n *node) sendNote(name string, payload []byte) {
	p := n.peer(name)
	if p.conn != nil {
		if p.conn.keepInTouch(); payload != nil {
			p.conn.note(payload)
		}
		return
	}
	if !p.dialling && n.now < p.dialAt {
		return
	}
	if payload != nil {
		p.waiting = append(p.waiting[max(0, len(p.waiting)+1-maxWaitingNotes):], payload)
	}
	if !p.dialling {
		n.dialPeer(p, n.named[name])
	}
}

func (n *node) dialPeer(p *peer, to *machine) {
	p.dialling = true
	giveUpAt := n.now + meshDialTimeout
	end := func(other *node) {
		p.redial = min(maxRedial, max(minRedial, 2*p.redial))
		p.dialling, p.dialAt = false, n.now+p.redial
		if other == nil || other.dead {
			p.waiting = nil
			return
		}
		here, there := &conn{node: n}, &conn{node: other}
		here.other, there.other = there, here
		n.conns, other.conns = append(n.conns, here), append(other.conns, there)
		here.send(0, taskFunc(there.accept))
		here.accept()
	}
	n.dial(to, func() bool {
		if n.now >= giveUpAt {
			end(nil)
		}
		return n.now < giveUpAt
	}, end)
}

func (c *conn) accept() {
	if c.closed {
		return
	}
	n := c.node
	p := n.peer(c.other.node.name)
	waiting := p.waiting
	p.conn, p.waiting, p.redial, c.heardAt = c, nil, 0, n.now
	for _, payload := range waiting {
		c.note(payload)
	}
}

func (c *conn) note(payload []byte) {
	n, to := c.node, c.other.node
	c.send(n.Costs.NoteBytes+float64(len(payload)), taskFunc(func() {
		if c.other.hear() {
			to.receive(n.name, payload)
		}
	}))
}

// keepInTouch pings a peer that has been silent for long.
func (c *conn) keepInTouch() {
	switch now := c.node.now; {
	case now-c.heardAt <= pingAfter:
	case c.answersPings():
		c.heardAt = now
	default:
		c.pinged = true
	}
}

func (c *conn) answersPings() bool {
	return !c.other.node.paused && c.node.joined(c.node.machine, c.other.node.machine)
}

// hear notes that something has arrived, and reports whether it is read.
func (c *conn) hear() bool {
	c.heardAt, c.silence, c.suspect, c.pinged = c.node.now, 0, false, false
	return !c.closed
}

// send has the other end's node run arrival when the bytes have got there.
func (c *conn) send(bytes float64, arrival task) {
	n, to := c.node, c.other.node
	if len(c.held) > 0 || !n.passes(n.machine, to.machine) {
		c.held = append(c.held, arrival)
		return
	}
	if n.site == to.site {
		c.deliver(n.now, bytes, arrival)
		return
	}
	leaves := max(n.now, c.window.lastSent)
	for c.window.room(leaves, n.roundTrip(to.machine), &n.Costs) <= 0 {
		leaves = c.window.roundEnds
	}
	c.window.spend(leaves, bytes)
	n.outside(func() { c.deliver(leaves, bytes, arrival) })
}

func (c *conn) deliver(leaves time.Duration, bytes float64, arrival task) {
	n, to := c.node, c.other.node
	c.arriveAt = max(c.arriveAt, leaves+n.carry(n.machine, to.machine, bytes))
	to.inSite(c.arriveAt, arrival)
}

// close fails the calls in flight. The other end finds out if it can be reached.
func (c *conn) close() {
	if c.closed {
		return
	}
	n := c.node
	c.closed, c.held = true, nil
	n.conns = slices.DeleteFunc(n.conns, func(other *conn) bool { return other == c })
	if p := n.peer(c.other.node.name); p.conn == c {
		p.conn = nil
	}
	if to := c.other.node; !c.other.closed {
		n.whenPasses(n.machine, to.machine, func() {
			n.schedule(max(c.arriveAt, n.now+n.roundTrip(to.machine)/2), to, taskFunc(c.other.close))
		})
	}
	for len(c.calls) > 0 && !n.dead {
		c.calls[0].replied(nodeLost, neverFree)
	}
}

// whenPasses calls f as soon as one machine's packets reach the other.
func (w *world) whenPasses(from, to *machine, f func()) {
	if w.passes(from, to) {
		f()
		return
	}
	w.after(5*dialPoll, func() { w.whenPasses(from, to, f) })
}

// watchMesh is every node's watchdog. A peer that runs and can be reached
// answers pings, so it is needed only while some node is paused or cut off.
func (w *world) watchMesh() {
	if w.watchingMesh {
		return
	}
	w.watchingMesh = true
	w.every(watchTick, nil, func() bool {
		w.watchingMesh = len(w.partitions) > 0
		for _, m := range w.machines {
			if m.node != nil {
				w.watchingMesh = w.watchingMesh || m.node.paused
				for _, c := range slices.Clone(m.node.conns) {
					c.watch()
				}
			}
		}
		return w.watchingMesh
	})
}

func (c *conn) watch() {
	n, to := c.node, c.other.node
	if held := c.held; len(held) > 0 && n.passes(n.machine, to.machine) {
		c.held = nil
		for _, arrival := range held {
			c.send(n.Costs.RequestBytes, arrival)
		}
	}
	if n.paused {
		return
	}
	if c.answersPings() {
		c.silence, c.suspect, c.pinged = 0, false, false
		return
	}
	for _, v := range slices.Clone(c.calls) {
		if v.call == c && n.now > v.due+functionTimeout+route.ReplyMargin {
			v.replied(nodeLost, neverFree)
		}
	}
	if c.pinged = c.pinged || len(c.calls) > 0; c.pinged {
		c.silence += watchTick
	}
	roundTrip := n.roundTrip(to.machine)
	if c.suspect = c.silence > suspectAfter+roundTrip; c.silence > deadAfter+roundTrip {
		c.close()
	}
}
