package sim

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/transport"
)

// flowStep is the resolution of bulk transfers. A relay forwards in one step
// what it got in the step before, so this is also the delay of a hop.
const flowStep = 2 * time.Millisecond

// A landing says when a share of a stripe will have arrived.
type landing struct {
	at    time.Duration
	share float64
}

// load fills the image from the node's own stored copy.
func (img *image) load() {
	img.have = []float64{0}
	s := &stream{image: img, role: source.Bulk, sending: true}
	img.streams = append(img.streams, s)
	img.node.beginFlow(s)
}

// beginFlow adds a stream to those that share the links and the cores.
func (w *world) beginFlow(s *stream) {
	child, snap, costs := s.image.node, s.image.snapshot, &w.Costs
	intake := costs.intake(snap.imageSize) / snap.wireBytes / child.hardware.Speed
	s.uses = []use{{&child.machine.cores.resource, intake}, {&s.image.threads, intake}}
	if s.image.standby {
		s.uses = append(s.uses, use{&s.image.pace, 1})
	}
	if s.from != nil {
		sending := costs.sending(snap.imageSize) / snap.wireBytes / s.from.hardware.Speed
		s.uses[0].perByte += child.hardware.tunnelByte()
		s.uses = append(s.uses, use{&s.from.cores.resource, sending + s.from.hardware.tunnelByte()})
		for _, r := range path(nil, s.from, child.machine) {
			s.uses = append(s.uses, use{r, 1})
		}
		if s.from.hardware.PeerMbit > 0 {
			s.uses = append(s.uses, use{s.from.wayTo(child.machine), 1})
		}
	}
	s.uses = slices.DeleteFunc(s.uses, func(u use) bool { return u.perByte == 0 })
	if s.role == source.Lazy {
		w.countLinks(child, s.parent)
	}
	if w.flows = append(w.flows, s); !w.flowing {
		w.flowing = true
		w.every(flowStep, nil, w.stepFlows)
	}
}

// stepFlows moves every stream on by the step that has just ended. It reports
// whether any is left.
func (w *world) stepFlows() bool {
	w.flows = slices.DeleteFunc(w.flows, func(s *stream) bool { return s.closed && s.parent == nil })
	w.claims = w.claims[:0]
	for _, s := range w.flows {
		s.watchChild()
		if s.wanted, s.granted = s.demand(), 0; s.wanted > 0 {
			w.claims = append(w.claims, &s.claim)
		}
	}
	share(w.now, int(w.now/flowStep), w.claims)
	for _, s := range w.flows {
		if s.granted > 0 {
			s.send()
		}
		s.land()
	}
	w.flowing = len(w.flows) > 0
	return w.flowing
}

// watchChild ends the session of a child that is frozen or cut off.
func (s *stream) watchChild() {
	n := s.image.node
	if s.parent == nil || s.parent.paused {
		return
	}
	if !s.closed && !n.paused && n.passes(n.machine, s.from) {
		s.childQuiet = 0
	} else if s.childQuiet += flowStep; s.childQuiet > childTimeout {
		s.end(source.Crashed)
	}
}

func (s *stream) stripeBytes() float64 {
	return s.image.snapshot.wireBytes / float64(len(s.image.have))
}

// demand is the bytes that the stream would send in this step on empty links.
func (s *stream) demand() float64 {
	n := s.image.node
	if s.role != source.Bulk || !s.sending || s.closed || n.paused {
		return 0
	}
	ready := (s.stock.has(s.stripe, len(s.image.have)) - s.sent) * s.stripeBytes()
	if s.from == nil {
		return ready
	}
	if !s.flowing() {
		return 0
	}
	if ready <= 0 || n.Policy.Doubling && !s.takeTurn() {
		s.caughtUp = true
		return 0
	}
	roundTrip := n.roundTrip(s.from)
	if n.site == s.from.site && roundTrip > 0 {
		ready = min(ready, transport.ShortWindow*float64(flowStep)/float64(roundTrip))
	}
	if roundTrip > flowStep {
		return min(ready, s.window.room(n.now, roundTrip, &n.Costs))
	}
	return ready
}

// takeTurn reports whether a parent that sends only whole images, and to one
// child at a time, has come to this stream's child.
func (s *stream) takeTurn() bool {
	if s.hasTurn || s.stock != nil && !s.stock.whole {
		return s.hasTurn
	}
	child := func(s *stream) policy.Child {
		return policy.Child{Name: s.image.node.name, SameSite: s.image.node.site == s.from.site}
	}
	first := s
	for _, other := range s.parent.served {
		if other.hasTurn {
			first = other
			break
		}
		if other.role == source.Bulk && other.sending && (other.stock == nil || other.stock.whole) && policy.ServeFirst(child(other), child(first)) < 0 {
			first = other
		}
	}
	s.hasTurn = first.image.node == s.image.node
	return s.hasTurn
}

func (s *stream) send() {
	n := s.image.node
	// The last byte makes up for rounding, so that a stripe ends at exactly 1.
	available := s.stock.has(s.stripe, len(s.image.have))
	if s.sent += s.granted / s.stripeBytes(); (available-s.sent)*s.stripeBytes() < 1 {
		s.sent, s.caughtUp = available, true
	}
	at := n.now
	if s.from != nil {
		s.window.spend(n.now, s.granted)
		at += n.roundTrip(s.from)/2 - flowStep/2
		n.countTransfer(s.from, n.machine, s.image.snapshot, s.granted)
		s.image.received[s.from] += s.granted
	}
	s.inFlight = append(s.inFlight, landing{at, s.sent})
}

func (s *stream) land() {
	img, n := s.image, s.image.node
	for len(s.inFlight) > 0 && s.inFlight[0].at <= n.now && !s.closed && !n.paused {
		if gain := s.inFlight[0].share - img.have[s.stripe]; gain > 0 {
			s.chunks += gain * float64(img.snapshot.chunks) / float64(len(img.have))
			img.have[s.stripe] = s.inFlight[0].share
		}
		s.inFlight = slices.Delete(s.inFlight, 0, 1)
		img.progressed()
	}
}
