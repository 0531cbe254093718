package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/plan"
)

// A link is the wire of a machine or of a site.
type link struct {
	in, out resource
	mbit    float64
	slowed  []float64 // Mbit/s, once for each fault, and once for a slow node
}

func (l *link) setRate() {
	mbit := l.mbit
	if len(l.slowed) > 0 {
		mbit = slices.Min(l.slowed)
	}
	l.in.perSecond, l.out.perSecond = mbit*1e6/8, mbit*1e6/8
}

type site struct {
	link
	siteThread
	name       string
	index      int
	machines   []*machine
	roundTrips []time.Duration // by site
	nextEntry  [2]int          // the load balancer's turn, in the site and in the fleet
	balancer   *rand.Rand
}

// A machine is what outlives a node's process: its wires, cores and disk, and
// the faults that are being done to it.
type machine struct {
	lacksLedger bool // though it reaches its peers

	link
	name     string
	index    int
	site     *site
	hardware Hardware
	cores    *processor
	ways     map[*machine]*resource // to each peer, if Hardware.PeerMbit bounds them
	stored   []*snapshot
	cached   []*snapshot
	disk     resource // for reading those
	node     *node    // nil while no process serves
	lives    int

	// What the ledger says of it.
	incarnation      int64
	fenced, draining bool

	starvedTo []float64  // cores, once for each fault in force
	ownCores  *processor // meanwhile

	staleHeat, slotsFilled int // faults in force
	forks                  int
	planningTime           time.Duration // of a core, in the scored window
	sentBytes              float64
}

// A partition separates some machines from the rest.
type partition struct {
	inside map[*machine]bool
	oneWay bool              // what the rest send still arrives
	spared map[*machine]bool // these still reach both sides
}

func (w *world) layOut() error {
	fleet, costs := w.Scenario.Fleet, &w.Costs
	roundTrips := w.Scenario.SiteRTTs()
	if costs.SiteRTTs != nil {
		if len(costs.SiteRTTs) != len(fleet.Sites) {
			return fmt.Errorf("the costs give round trips for %d sites, and the scenario has %d", len(costs.SiteRTTs), len(fleet.Sites))
		}
		roundTrips = costs.SiteRTTs
	}
	for i := range fleet.Sites {
		s := &site{name: scenario.SiteName(i), index: i, roundTrips: slices.Clone(roundTrips[i])}
		s.mbit, s.roundTrips[i] = cmp.Or(costs.SiteMbit, fleet.SiteLinkMbit), cmp.Or(costs.NodeRTT, fleet.NodeRTT)
		s.setRate()
		s.balancer = w.Scenario.Rand("balancer of " + s.name)
		s.clock = &w.clock
		if w.sideBySide {
			s.clock = new(clock)
		}
		w.sites = append(w.sites, s)
	}
	siteOf := map[string]string{}
	for i, n := range fleet.Nodes() {
		m := &machine{name: n.Name, index: i, site: w.sites[n.SiteIndex], hardware: costs.hardwareOf(n.Name), ways: map[*machine]*resource{}}
		m.disk.perSecond = fleet.DiskMBPerS * 1e6
		m.mbit = cmp.Or(m.hardware.NodeMbit, fleet.NodeLinkMbit)
		m.setRate()
		if h := &m.hardware; h.TunnelMB > 0 {
			// A tunnel's rate is what its threads can do, so messages use it up as they
			// do a busy core. They share one queue with streams, and cannot push those out.
			for _, r := range []*resource{&m.in, &m.out} {
				r.perMessage, r.flowsPart = h.TunnelMessage.Seconds()*(1-costs.WakeShare)/h.tunnelByte(), 0.5
			}
		}
		if i == 0 || !costs.SharedCores {
			w.cores = append(w.cores, newProcessor(m.hardware, costs))
			w.cores[len(w.cores)-1].luck = w.Scenario.Rand("hardware of " + m.name)
		}
		m.cores = w.cores[len(w.cores)-1]
		m.site.machines, w.machines = append(m.site.machines, m), append(w.machines, m)
		w.named[m.name], siteOf[m.name] = m, n.Site
	}
	for name := range costs.Machines {
		if w.named[name] == nil {
			return fmt.Errorf("the costs describe a node %s, which the scenario does not have", name)
		}
	}
	w.fleet = plan.NewFleet(siteOf)
	return nil
}

// running reports whether the machine's node would answer.
func (m *machine) running() bool { return m.node != nil && !m.node.paused }

func (m *machine) roundTrip(to *machine) time.Duration {
	if m == to {
		return 0
	}
	return m.site.roundTrips[to.site.index]
}

func (m *machine) wayTo(peer *machine) *resource {
	if m.ways[peer] == nil {
		m.ways[peer] = &resource{perSecond: m.hardware.PeerMbit * 1e6 / 8}
	}
	return m.ways[peer]
}

// passes reports whether what one machine sends reaches the other.
func (w *world) passes(from, to *machine) bool {
	for _, p := range w.partitions {
		if p.inside[from] != p.inside[to] && (p.inside[from] || !p.oneWay) && !p.spared[from] && !p.spared[to] {
			return false
		}
	}
	return true
}

func (w *world) joined(a, b *machine) bool { return w.passes(a, b) && w.passes(b, a) }

// path appends the links from one machine to another.
func path(links []*resource, from, to *machine) []*resource {
	if from.site != to.site {
		links = append(links, &from.site.out, &to.site.in)
	}
	return append(links, &from.out, &to.in)
}

// carry returns how long a small message takes from one machine to another.
func (n *node) carry(from, to *machine, bytes float64) time.Duration {
	var longest time.Duration
	for _, r := range path(make([]*resource, 0, 4), from, to) {
		longest = max(longest, r.queue(n.now, bytes+r.perMessage)+seconds(bytes/r.perSecond))
	}
	return longest + n.behindStreams(from, to) + n.tunnel(from, bytes) + n.tunnel(to, bytes) + from.roundTrip(to)/2
}

// behindStreams is the wait in the queue that streams keep at their narrowest
// place, if that is on the way. A tunnel that is short of CPU is such a place.
func (n *node) behindStreams(from, to *machine) (wait time.Duration) {
	for _, r := range path(make([]*resource, 0, 4), from, to) {
		if n.now < r.fullUntil {
			wait = to.hardware.StandingQueue
		}
	}
	if way := from.ways[to]; way != nil && n.now < way.fullUntil {
		wait = to.hardware.StandingQueue
	}
	for _, m := range [...]*machine{from, to} {
		if m.hardware.TunnelMB > 0 && n.now < m.cores.fullUntil {
			wait = max(wait, m.hardware.StandingQueue)
		}
	}
	return wait
}

// dialPoll is how often a dial that hangs looks again.
const dialPoll = 20 * time.Millisecond

// dial opens a connection: a round trip for TCP and one for TLS. While the other
// end is paused or cut off it hangs, for as long as it is wanted. done gets nil
// if nothing listens there.
func (n *node) dial(to *machine, wanted func() bool, done func(*node)) {
	roundTrip := n.roundTrip(to)
	var attempt func()
	attempt = func() {
		switch peer := to.node; {
		case !wanted():
		case !n.joined(n.machine, to) || peer != nil && peer.paused:
			n.after(dialPoll, attempt)
		case peer == nil:
			done(nil)
		default:
			work := n.Costs.HandshakeCPU
			n.after(roundTrip+2*work+n.compute(n.machine, work, messageWakes)+n.compute(to, work, messageWakes), func() {
				if wanted() {
					done(peer)
				}
			})
		}
	}
	n.after(roundTrip, attempt)
}
