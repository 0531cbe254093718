package source

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

const testChunkBytes = 64 << 10

// A node is a holder, or runs a machine of its own.
type node struct {
	name  string
	state string  // "up", "dead", "frozen", "empty" or "corrupt"
	rate  float64 // chunks a second that it sends, to all its children together
	rtt   time.Duration
	slots bool
	ramp  bool               // its connections begin in TCP's slow start
	pairs map[string]float64 // chunks a second to one child, where that is less

	have     Set
	machine  *Machine
	wires    map[ConnID]*wire // to its parents
	owed     float64
	verdict  Kind
	from     map[string]int // chunks received, by parent
	arrivals []int

	probes, mostProbes int // dials by the search, and the most at once
}

// A wire is a connection, as the child opened it.
type wire struct {
	Action
	child        *node
	opened, beat time.Duration
	accepted     bool
	has, claimed Set // told so far
	asked        Set
	asks         []letter // on their way up, or waiting at the parent
	down         []letter
	owed         float64
}

type letter struct {
	at    time.Duration
	chunk int // -1 for an offer
	offer Offer
}

// A world runs machines against each other and against holders, a millisecond at a time.
type world struct {
	now    time.Duration
	chunks int
	nodes  map[string]*node
	log    strings.Builder
}

func newWorld(chunks int) *world { return &world{chunks: chunks, nodes: map[string]*node{}} }

// node makes a healthy holder of a name that is new.
func (w *world) node(name string) *node {
	if w.nodes[name] == nil {
		w.nodes[name] = &node{name: name, state: "up", rate: 5000, slots: true, have: FullSet(w.chunks), pairs: map[string]float64{}}
	}
	return w.nodes[name]
}

func (w *world) start(config Config) {
	n := w.node(config.Self)
	config.Chunks, config.ChunkBytes, config.Run = w.chunks, testChunkBytes, 4
	n.have, n.wires, n.from, n.verdict, n.arrivals = NewSet(w.chunks), map[ConnID]*wire{}, map[string]int{}, "", nil
	n.machine = New(config, w.now)
	w.act(n)
}

func (w *world) running() (nodes []*node) {
	for _, name := range slices.Sorted(maps.Keys(w.nodes)) {
		if n := w.nodes[name]; n.machine != nil && n.verdict == "" && n.state != "dead" {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end && len(w.running()) > 0; {
		w.now += time.Millisecond
		children := map[string][]*wire{}
		for _, n := range w.running() {
			// A node that wakes may well see its timer before its sockets.
			if w.now%TickEvery == 0 && n.state != "frozen" {
				n.machine.Tick(w.now)
				w.act(n)
			}
			for _, id := range slices.Sorted(maps.Keys(n.wires)) {
				if c := n.wires[id]; c != nil && n.state != "frozen" {
					children[c.Node] = append(children[c.Node], c)
					w.carry(c)
					w.act(n)
				}
			}
		}
		for name, wires := range children {
			if p := w.nodes[name]; p != nil && p.state == "up" {
				w.send(p, wires)
			}
		}
	}
}

func (w *world) roundTrip(c *wire) time.Duration {
	if p := w.nodes[c.Node]; p != nil {
		return max(c.child.rtt, p.rtt)
	}
	return 0
}

func (w *world) carry(c *wire) {
	n, p := c.child, w.nodes[c.Node]
	fail := func(cause Cause) {
		delete(n.wires, c.Conn)
		n.machine.Failed(w.now, c.Conn, cause)
	}
	switch {
	case p == nil || p.state == "dead":
		fail(Crashed)
	case p.state == "frozen" || w.now-c.opened < 3*w.roundTrip(c):
	case p.state == "empty" || p.verdict == Lost:
		fail(NoSnapshot)
	case !c.accepted && c.Role == Lazy && !p.slots:
		fail(NoSlot)
	case !c.accepted:
		c.accepted, c.beat = true, w.now
		n.machine.Accepted(w.now, c.Conn, c.news(p))
	case p.state == "corrupt" && len(c.asks) > 0:
		fail(BadChunk)
	default:
		if w.now%OfferEvery == 0 && c.Role == Bulk {
			if offer := c.news(p); len(offer.Has)+len(offer.Claimed) > 0 {
				c.down = append(c.down, letter{w.now + w.roundTrip(c)/2, -1, offer})
			}
		}
		if w.now-c.beat >= BeatEvery {
			c.beat = w.now
			n.machine.Heard(w.now, c.Conn)
		}
		for ; len(c.down) > 0 && c.down[0].at <= w.now; c.down = c.down[1:] {
			if l := c.down[0]; l.chunk < 0 {
				n.machine.Offered(w.now, c.Conn, l.offer)
			} else {
				n.have.Add(l.chunk)
				n.from[c.Node]++
				n.arrivals = append(n.arrivals, l.chunk)
				n.machine.Received(w.now, c.Conn, l.chunk, testChunkBytes)
			}
		}
	}
}

func (c *wire) news(p *node) Offer {
	offer := Offer{Has: c.has.CatchUp(p.have)}
	if c.Peer && p.machine != nil {
		offer.Claimed = c.claimed.CatchUp(p.machine.Claims())
	}
	return offer
}

// send shares a millisecond of a parent's rate among its children, in turn.
func (w *world) send(p *node, wires []*wire) {
	p.owed = min(p.owed, 1) + p.rate/1000
	for _, c := range wires {
		rate := cmp.Or(p.pairs[c.child.name], p.rate)
		if p.ramp { // ten packets in the first round trip after the handshake, and then twice as many in each
			trip := w.roundTrip(c).Seconds()
			rate = min(rate, 10*1460/trip/testChunkBytes*math.Exp2(math.Floor((w.now-c.opened).Seconds()/trip)-3))
		}
		c.owed = min(c.owed, 1) + rate/1000
	}
	for turn, idle := len(p.arrivals)+int(w.now/time.Millisecond)*7919%1009, 0; p.owed >= 1 && idle < len(wires); turn++ {
		c := wires[turn%len(wires)]
		next := slices.IndexFunc(c.asks, func(l letter) bool { return l.at <= w.now && p.have.Has(l.chunk) })
		for _, l := range c.asks {
			if l.at <= w.now && p.machine != nil && !p.have.Has(l.chunk) {
				p.machine.Awaited(l.chunk)
			}
		}
		if idle++; next >= 0 && c.accepted && c.owed >= 1 {
			c.down = append(c.down, letter{at: w.now + w.roundTrip(c)/2, chunk: c.asks[next].chunk})
			c.asks, c.owed, p.owed, idle = slices.Delete(c.asks, next, next+1), c.owed-1, p.owed-1, 0
		}
	}
}

// act carries out a machine's actions, and panics at any that breaks the protocol.
func (w *world) act(n *node) {
	for _, a := range n.machine.Actions() {
		c := n.wires[a.Conn]
		if n.verdict != "" || c == nil && (a.Kind == Close || a.Kind == Ask) {
			panic(fmt.Sprintf("%+v, after the verdict or on no connection", a))
		}
		switch a.Kind {
		case Open:
			n.wires[a.Conn] = &wire{Action: a, child: n, opened: w.now, has: NewSet(w.chunks), claimed: NewSet(w.chunks), asked: NewSet(w.chunks)}
			if !a.Planned {
				n.probes++
				n.mostProbes = max(n.mostProbes, n.count(func(c *wire) bool { return !c.Planned }))
			}
		case Close:
			delete(n.wires, a.Conn)
		case Ask:
			for i := a.Chunk; i < a.Chunk+a.Count; i++ {
				if !c.has.Has(i) && c.Peer || c.asked.Has(i) || n.have.Has(i) && !slices.Contains(n.arrivals[max(0, len(n.arrivals)-64):], i) {
					panic(fmt.Sprintf("%s asked %s for chunk %d, which it was not offered, has asked for or has", n.name, a.Node, i))
				}
				c.asked.Add(i)
				c.asks = append(c.asks, letter{at: w.now + w.roundTrip(c)/2, chunk: i})
			}
		case Done, Lost:
			if n.verdict = a.Kind; (a.Kind == Done) != (n.have.Count() == w.chunks) {
				panic(fmt.Sprintf("%s with %d chunks", a.Kind, n.have.Count()))
			}
		}
		if a.Kind != Close && a.Kind != Ask && (a.Kind != Open || a.Planned && !a.Peer && len(w.running()) == 1) {
			fmt.Fprintf(&w.log, "%5dms %s: %s\n", w.now.Milliseconds(), n.name, describe(a))
		}
	}
}

func (n *node) count(match func(*wire) bool) (count int) {
	for _, c := range n.wires {
		if match(c) {
			count++
		}
	}
	return count
}

func describe(a Action) string {
	s := strings.TrimSpace(string(a.Kind) + " " + a.Node)
	if a.Role == Lazy {
		s = "lazy link " + s
	}
	if a.Cause != "" {
		s += fmt.Sprintf(" (%s)", a.Cause)
	}
	if a.Kind == Rescued {
		s += fmt.Sprintf(" after %v", a.Took)
	}
	return s
}
