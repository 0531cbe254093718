package source

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// A peer is how another node behaves toward the one under test.
type peer struct {
	state string  // "up", "dead", "frozen", "empty", "corrupt" or "" (unknown, so dead)
	rate  float64 // chunks a second on each stream; 0 means it is waiting
	rtt   time.Duration
	offer Offer
	waits bool // whatever holds it back is further up
	slots bool
	ramp  bool // a stream's rate doubles with each round trip until it is reached
}

type wire struct {
	Action
	opened, lastBeat time.Duration
	accepted         bool
	owed             float64
}

// A world runs a machine against scripted peers, a millisecond at a time.
type world struct {
	machine *Machine
	now     time.Duration
	peers   map[string]*peer
	wires   map[ConnID]*wire
	missing []int
	behind  bool

	log              strings.Builder
	verdict          Kind
	probes, mostOpen int // probes made, and the most at once
}

func (w *world) start(config Config) {
	w.machine, w.wires = New(config, w.now), map[ConnID]*wire{}
	for i := range w.machine.Stripes() {
		w.missing = append(w.missing, w.machine.stripes[i].missing)
	}
	w.act()
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end && w.verdict == ""; {
		w.now += time.Millisecond
		for _, id := range slices.Sorted(maps.Keys(w.wires)) {
			if c := w.wires[id]; c != nil {
				w.carry(c)
				w.act()
			}
		}
		if w.now%TickEvery == 0 {
			for i, n := range w.missing {
				w.machine.Missing(w.now, i, n)
			}
			w.machine.Tick(w.now)
			w.act()
		}
	}
}

func (w *world) carry(c *wire) {
	p := w.peers[c.Node]
	if p == nil {
		p = &peer{state: "dead"}
	}
	fail := func(cause Cause) {
		delete(w.wires, c.Conn)
		w.machine.Failed(w.now, c.Conn, cause)
	}
	switch age := w.now - c.opened; {
	case p.state == "frozen":
	case p.state == "dead":
		fail(Crashed)
	case age < 3*p.rtt:
	case c.Role == Probe:
		delete(w.wires, c.Conn)
		w.machine.Offered(w.now, c.Conn, slices.Repeat([]Offer{p.offer}, len(w.missing)))
	case p.state == "empty":
		fail(NoSnapshot)
	case !c.accepted && c.Role == Lazy && !p.slots:
		fail(NoSlot)
	case !c.accepted:
		c.accepted, c.lastBeat = true, w.now
		w.machine.Accepted(w.now, c.Conn)
	case p.state == "corrupt":
		fail(BadChunk)
	default:
		w.deliver(c, p, age)
	}
}

func (w *world) deliver(c *wire, p *peer, age time.Duration) {
	news := News{CaughtUp: p.waits || p.rate == 0, Behind: w.behind}
	if c.Role == Bulk {
		rate := p.rate
		if p.ramp {
			rate = min(rate, float64(int(4)<<min(age/p.rtt-3, 30)))
		}
		c.owed += rate / 1000
	}
	// Like the real fetcher, it reports once a tick.
	if w.now%TickEvery == 0 && (c.owed >= 1 || w.now-c.lastBeat >= BeatEvery) {
		news.Chunks = min(int(c.owed), w.missing[c.Stripe])
		c.owed -= float64(int(c.owed))
		w.missing[c.Stripe] -= news.Chunks
		c.lastBeat = w.now
		w.machine.Heard(w.now, c.Conn, news)
	}
}

func (w *world) act() {
	for _, a := range w.machine.Actions() {
		if w.verdict != "" {
			panic(fmt.Sprintf("%+v after the verdict", a))
		}
		switch a.Kind {
		case Open:
			w.wires[a.Conn] = &wire{Action: a, opened: w.now}
		case Close:
			if w.wires[a.Conn] == nil {
				panic(fmt.Sprintf("%+v, which is not open", a))
			}
			delete(w.wires, a.Conn)
		case Done, Lost:
			w.verdict = a.Kind
		}
		if a.Role == Probe && a.Kind == Open {
			w.probes++
			w.mostOpen = max(w.mostOpen, w.count(Probe))
		} else if a.Kind != Close {
			fmt.Fprintf(&w.log, "%5dms %s\n", w.now.Milliseconds(), describe(a))
		}
	}
}

func (w *world) count(role Role) (n int) {
	for _, c := range w.wires {
		if c.Role == role {
			n++
		}
	}
	return n
}

func describe(a Action) string {
	s := string(a.Kind)
	if a.Role == Bulk {
		s = fmt.Sprintf("stripe %d: %s %s", a.Stripe, s, a.Node)
	} else if a.Role == Lazy {
		s = fmt.Sprintf("lazy: %s %s", s, a.Node)
	}
	if a.Cause != "" {
		s += fmt.Sprintf(" (%s)", a.Cause)
	}
	if a.Kind == Rescued {
		s += fmt.Sprintf(" after %v", a.Took)
	}
	return s
}
