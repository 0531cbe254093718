package sim

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// These, and the behaviour in this file, mirror package link.
const (
	maxStreams   = 256
	orderGrace   = 500 * time.Millisecond
	childTimeout = 2 * time.Second
)

// A stream is one connection of a fetch, in any role, or a load from disk.
type stream struct {
	image         *image // the child's
	id            source.ConnID
	role          source.Role
	peer, planned bool
	from          *machine // nil for the disk

	// The child's end.
	accepted, closed bool

	// The parent's end. parent is set from the hello until the session ends.
	parent     *node
	stock      *image // nil for a stored copy
	sending    bool
	hasTurn    bool // at a parent that feeds one child at a time
	childQuiet time.Duration

	claim
	window   window
	asks     []ask   // on their way to the parent, or waiting there
	begun    float64 // bytes of the first of them that have been sent
	told     told
	inFlight []landing
}

// download has a source.Machine steer the image's fetch.
func (img *image) download(feed source.Feed) {
	n := img.node
	img.feed, img.received = feed, map[*machine]float64{}
	s := img.snapshot
	img.steering = source.New(source.Config{
		Self: n.name, Feed: feed, Chunks: s.runs, ChunkBytes: int(s.memoryBytes) / s.runs, Run: 1, First: s.codeRuns,
		Patient: n.Policy.Doubling, Holders: func() []string { return n.possibleHolders(s) },
	}, n.now)
	img.steering.Prefer(source.NewSet(s.runs).CatchUp(img.believe().workingSet))
	img.act()
	n.every(source.TickEvery, n, func() bool {
		if img.steering != nil {
			img.tick()
		}
		return img.steering != nil
	})
}

func (img *image) follow(feed source.Feed) {
	img.feed = img.feed.Updated(feed)
	img.steering.Follow(img.node.now, feed)
	img.act()
}

// possibleHolders lists this site's nodes, then those with a stored copy, then the rest.
func (n *node) possibleHolders(s *snapshot) []string {
	var near, publishers, far []string
	for i := 1; i < len(n.machines); i++ {
		switch m := n.machines[(n.index+i)%len(n.machines)]; {
		case m.site == n.site:
			near = append(near, m.name)
		case slices.Contains(s.storedOn, m.name):
			publishers = append(publishers, m.name)
		default:
			far = append(far, m.name)
		}
	}
	return slices.Concat(near, publishers, far)
}

func (img *image) tick() {
	now := img.node.now
	for _, s := range img.streams {
		if s.flowing() {
			img.steering.Heard(now, s.id)
		}
	}
	if !img.hasCode() {
		img.timeCode()
	}
	img.steering.Tick(now)
	img.act()
}

// act carries out the machine's actions.
func (img *image) act() {
	n := img.node
	kinds := map[source.Kind]event.Kind{source.Orphaned: event.Orphaned, source.Rescued: event.Rescued, source.Refused: event.Refused}
	for img.steering != nil {
		actions := img.steering.Actions()
		if len(actions) == 0 {
			return
		}
		for _, a := range actions {
			switch {
			case img.steering == nil:
			case a.Kind == source.Open:
				img.open(a)
			case a.Kind == source.Close:
				if s := img.stream(a.Conn); s != nil {
					s.hangUp()
				}
			case a.Kind == source.Ask:
				if s := img.stream(a.Conn); s != nil {
					s.asks = append(s.asks, ask{a.Chunk, n.now + n.roundTrip(s.from)/2})
				}
			case a.Kind == source.Lost:
				img.discard()
				n.logAbout(img.snapshot, event.Event{Kind: event.ImageLost, Reason: "no reachable node has the missing chunks"})
			case a.Kind != source.Done:
				mode := (&image{lazy: a.Role == source.Lazy}).mode()
				n.logAbout(img.snapshot, event.Event{Kind: kinds[a.Kind], Parent: a.Node, Mode: mode, Reason: string(a.Cause), Took: a.Took})
			}
		}
	}
}

func (img *image) stream(id source.ConnID) *stream {
	if at := slices.IndexFunc(img.streams, func(s *stream) bool { return s.id == id }); at >= 0 {
		return img.streams[at]
	}
	return nil
}

func (img *image) stopFetching() {
	for img.steering = nil; len(img.streams) > 0; {
		img.streams[0].hangUp()
	}
}

func (img *image) open(a source.Action) {
	n := img.node
	if a.Role == source.Lazy && !n.takeSlot() {
		img.steering.Failed(n.now, a.Conn, source.NoOwnSlot)
		return
	}
	s := &stream{image: img, id: a.Conn, role: a.Role, peer: a.Peer, planned: a.Planned, from: n.named[a.Node]}
	img.streams = append(img.streams, s)
	hello := func(parent *node) {
		if parent == nil {
			s.failed(source.Crashed)
			return
		}
		n.world.after(n.carry(n.machine, s.from, n.Costs.NoteBytes), func() {
			if parent.dead {
				s.tellChild(func() { s.failed(source.Crashed) })
			} else {
				parent.after(0, func() { parent.greet(s) })
			}
		})
	}
	n.dial(s.from, func() bool { return !s.closed }, hello)
}

// tellChild runs f on the child once word from the parent can have reached it.
func (s *stream) tellChild(f func()) {
	n := s.image.node
	n.whenPasses(s.from, n.machine, func() {
		n.after(n.carry(s.from, n.machine, refusalBytes), func() {
			if !s.closed {
				f()
			}
		})
	})
}

func (s *stream) failed(cause source.Cause) {
	s.hangUp()
	s.image.steering.Failed(s.image.node.now, s.id, cause)
	s.image.act()
}

// hangUp closes the child's end.
func (s *stream) hangUp() {
	img, n := s.image, s.image.node
	s.closed = true
	img.streams = slices.DeleteFunc(img.streams, func(other *stream) bool { return other == s })
	if s.role == source.Lazy {
		n.slotsUsed--
	}
	n.outside(func() {
		if s.parent != nil && n.passes(n.machine, s.from) {
			s.end(source.Crashed)
		}
	})
}

// flowing reports whether the child hears from the parent.
func (s *stream) flowing() bool {
	return s.parent != nil && !s.parent.paused && s.parent.passes(s.from, s.image.node.machine)
}

// greet takes a child's hello.
func (n *node) greet(s *stream) {
	switch {
	case s.closed:
	case s.role == source.Lazy && !n.takeSlot():
		s.tellChild(func() { s.failed(source.NoSlot) })
	case s.role == source.Bulk && n.bulkStreams() >= maxStreams:
		s.tellChild(func() { s.failed(source.Busy) })
	default:
		s.parent, n.served = n, append(n.served, s)
		n.awaitStock(s, n.now+orderGrace)
	}
}

// awaitStock allows for a child that got its order before the parent did.
func (n *node) awaitStock(s *stream, until time.Duration) {
	if s.parent == nil {
		return
	}
	stock, found := n.stock(s.image.snapshot)
	switch {
	case found:
		if s.stock, s.sending = stock, true; stock != nil {
			stock.feeding++
		}
		n.beginFlow(s)
		var first landing
		if s.role == source.Bulk && !n.Policy.Doubling {
			first = s.news()
		}
		s.tellChild(func() {
			img := s.image
			s.accepted, img.lazy = true, img.lazy || s.role == source.Lazy
			img.timeCode()
			img.hear(first, !s.peer)
			img.steering.Accepted(n.now, s.id, first.Offer)
			img.act()
			img.node.copiesChanged(img.snapshot)
		})
	case n.now > until || !s.planned:
		s.end(source.NoSnapshot)
	default:
		n.after(flowStep, func() { n.awaitStock(s, until) })
	}
}

// stock returns what the node would send a snapshot from; nil is its disk.
func (n *node) stock(s *snapshot) (img *image, found bool) {
	if img = n.image(s); img != nil && (img.whole || !n.stores(s)) {
		return img, true
	}
	return nil, n.stores(s) || n.caches(s)
}

// end closes the parent's end.
func (s *stream) end(cause source.Cause) {
	n := s.parent
	n.served = slices.DeleteFunc(n.served, func(other *stream) bool { return other == s })
	if s.role == source.Lazy {
		n.slotsUsed--
	}
	if s.stock != nil {
		s.stock.feeding--
		s.stock.lastUse = n.now
	}
	if s.parent, s.sending = nil, false; !s.closed {
		s.tellChild(func() { s.failed(cause) })
	}
}

func (n *node) freeSlots() int {
	if n.slotsFilled > 0 {
		return 0
	}
	return n.Scenario.Fleet.LinkSlots - n.slotsUsed
}

func (n *node) takeSlot() bool {
	if n.freeSlots() <= 0 {
		return false
	}
	n.slotsUsed++
	return true
}

func (n *node) bulkStreams() (count int) {
	for _, s := range n.served {
		if s.role == source.Bulk {
			count++
		}
	}
	return count
}
