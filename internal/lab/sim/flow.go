package sim

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/peer/transport"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/plan/source"
)

// flowStep is the resolution of bulk transfers.
const flowStep = 2 * time.Millisecond

// maxStepBytes is more than any stream can send in a step.
const maxStepBytes = 16 << 20

// An ask is for one run of chunks, and reaches the parent at some time.
type ask struct {
	run int
	at  time.Duration
}

// A landing is a run of chunks or a parent's news, and when it will have arrived.
type landing struct {
	at  time.Duration
	run int // -1 for news
	source.Offer
	workingSet []source.Word
	outside    float64 // see belief; 0 if it has not changed
}

// told is what a parent has told a child.
type told struct {
	has, claimed, workingSet source.Set
	version                  int // of the parent's image then
	at                       time.Duration
	outside                  float64
}

// load fills the image from the node's own stored copy.
func (img *image) load() {
	s := &stream{image: img, role: source.Bulk, sending: true, accepted: true}
	for run := range img.snapshot.runs {
		s.asks = append(s.asks, ask{run: run})
	}
	img.streams = append(img.streams, s)
	img.node.outside(func() { img.node.beginFlow(s) })
}

// beginFlow adds a stream to those that share the links and the cores.
func (w *world) beginFlow(s *stream) {
	child, snap, costs := s.image.node, s.image.snapshot, &w.Costs
	intake := costs.intake(snap.imageSize) / snap.wireBytes / child.hardware.Speed
	s.uses = []use{{&child.machine.cores.resource, intake}, {&s.image.threads, intake}}
	if s.image.purpose == rules.Standby {
		s.uses = append(s.uses, use{&s.image.pace, 1})
	}
	if m := s.cacheRead(); m != nil {
		s.uses = append(s.uses, use{&m.disk, 1})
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
		s.report()
		if !w.sideBySide {
			s.land()
		}
	}
	if w.sideBySide {
		w.landInEachSite()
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

// demand is the bytes that the stream would send in this step on empty links.
func (s *stream) demand() float64 {
	n := s.image.node
	if s.role != source.Bulk || !s.sending || s.closed || n.paused {
		return 0
	}
	// Those that the parent has go first.
	count := 0
	for i, a := range s.asks {
		if a.at > n.now || float64(count)*s.image.snapshot.runBytes() > maxStepBytes {
			break
		}
		if s.stock.has(a.run) {
			copy(s.asks[count+1:], s.asks[count:i])
			s.asks[count] = a
			count++
		} else if s.stock.steering != nil {
			s.stock.steering.Awaited(a.run)
		}
	}
	ready := float64(count)*s.image.snapshot.runBytes() - s.begun
	if s.from == nil {
		return ready
	}
	if ready <= 0 || !s.flowing() || !n.passes(n.machine, s.from) {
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

// arrival is when what is sent in this step reaches the child.
func (s *stream) arrival() time.Duration {
	n := s.image.node
	if s.from == nil {
		return n.now
	}
	return n.now + n.roundTrip(s.from)/2 - flowStep/2
}

func (s *stream) send() {
	n, size := s.image.node, s.image.snapshot.runBytes()
	// The last byte makes up for rounding.
	for s.begun += s.granted; len(s.asks) > 0 && s.begun > size-1; s.asks = s.asks[1:] {
		s.begun = max(0, s.begun-size)
		s.inFlight = append(s.inFlight, landing{at: s.arrival(), run: s.asks[0].run})
	}
	if s.from != nil {
		s.window.spend(n.now, s.granted)
		n.countTransfer(s.from, n.machine, s.image.snapshot, s.granted)
		s.image.received[s.from] += s.granted
	}
}

// report sends the parent's news, with a run if one is going out, and otherwise as often as it may.
func (s *stream) report() {
	n := s.image.node
	if s.role != source.Bulk || s.from == nil || !s.sending || s.closed || s.granted == 0 && n.now < s.told.at+source.OfferEvery {
		return
	}
	if s.told.at = n.now; !s.flowing() || n.Policy.Doubling && !s.takeTurn() {
		return
	}
	if news := s.news(); len(news.Has)+len(news.Claimed)+len(news.workingSet) > 0 || news.outside > 0 {
		s.inFlight = append(s.inFlight, news)
	}
}

func (s *stream) news() landing {
	t, stock, runs := &s.told, s.stock, s.image.snapshot.runs
	news := landing{at: s.arrival(), run: -1}
	if t.has == nil {
		t.has, t.claimed, t.workingSet, t.version = source.NewSet(runs), source.NewSet(runs), source.NewSet(runs), -1
		if stock == nil || stock.whole {
			news.Has = t.has.CatchUp(source.FullSet(runs))
		}
	}
	if stock == nil {
		return news
	}
	if t.version != stock.version {
		b := stock.believe()
		if b.outside != t.outside {
			news.outside, t.outside = b.outside, b.outside
		}
		news.Has, news.workingSet = append(news.Has, t.has.CatchUp(stock.have)...), t.workingSet.CatchUp(b.workingSet)
		t.version = stock.version
	}
	if s.peer && stock.steering != nil {
		news.Claimed = t.claimed.CatchUp(stock.steering.Claims())
	}
	return news
}

func (s *stream) canLand() bool {
	return len(s.inFlight) > 0 && s.inFlight[0].at <= s.image.node.now && s.accepted && !s.closed && !s.image.node.paused
}

func (s *stream) land() {
	img, n := s.image, s.image.node
	for s.canLand() {
		l := s.inFlight[0]
		s.inFlight = s.inFlight[1:]
		if l.run < 0 {
			img.hear(l, !s.peer)
			img.steering.Offered(n.now, s.id, l.Offer)
		} else if img.add(l.run); img.steering != nil {
			img.steering.Received(n.now, s.id, l.run, int(img.snapshot.runBytes()))
		}
		img.act()
		img.progressed()
	}
}
