package load

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
)

const (
	// An avoided node gets a health check every probeEvery. When many are avoided, they take turns, probeGap apart.
	probeEvery, probeGap = 20 * time.Millisecond, 5 * time.Millisecond
	// probePatience bounds a health check, and the opening of a connection.
	probePatience = 2 * time.Second
	// backlog is how long a node can sit on its peak load before a request
	// has to wait for a new connection.
	backlog = 250 * time.Millisecond
)

// A health is how willingly a node is used, best first.
type health int

const (
	healthy  health = iota
	silent          // used only when the whole fleet is avoided
	refusing        // never used
)

// A node is one gateway, as a load balancer sees it.
type node struct {
	name, host string
	site       int
	addr       netip.AddrPort
	health     health
	lastError  error // why it is refusing

	// These are set by the goroutine that asks for its weight.
	shed     atomic.Int32 // how far the weight that is heeded is below the full one
	willShed atomic.Bool  // the last that it told is below

	owed       int           // connections that are opening or await a response
	quietSince time.Duration // when it last sent anything, or began to owe
	probes     int           // health checks under way, and connections opened for one
	nextProbe  time.Duration

	want, open, opening int      // connections
	idle                []*conn  // the last used on top, since it is the warmest
	queue               []*buyer // unsent, waiting for a connection; bounded by the job's patience
}

// A ring hands out a group of nodes in turn.
type ring struct {
	nodes []*node
	next  int
}

// pick returns the next node of the given health, or nil.
func (r *ring) pick(h health) *node {
	for range r.nodes {
		n := r.nodes[r.next]
		if r.next = (r.next + 1) % len(r.nodes); n.health == h {
			return n
		}
	}
	return nil
}

// layOut resolves the job's gateways and sizes their pools of connections.
func (g *generator) layOut() error {
	s := g.job.Scenario
	g.sites = make([]ring, len(s.Fleet.Sites))
	known := map[string]bool{}
	for _, member := range s.Fleet.Nodes() {
		known[member.Name] = true
		n := &node{name: member.Name, site: member.SiteIndex, health: refusing, lastError: errors.New("the job names no gateway for it")}
		g.nodes = append(g.nodes, n)
		gateway, ok := g.job.Gateways[n.name]
		if !ok {
			continue
		}
		if err := n.resolve(gateway); err != nil {
			return fmt.Errorf("gateway of %s: %w", n.name, err)
		}
		n.health, n.lastError = healthy, nil
		if n.name == g.job.Home {
			g.home = n
		}
		g.fleet.nodes = append(g.fleet.nodes, n)
		g.sites[member.SiteIndex].nodes = append(g.sites[member.SiteIndex].nodes, n)
	}
	for name := range g.job.Gateways {
		if !known[name] {
			return fmt.Errorf("the job has a gateway for %q, but the scenario's nodes are s0-n0 to %s", name, g.nodes[len(g.nodes)-1].name)
		}
	}
	for _, site := range g.sites {
		if slices.Contains(site.nodes, g.home) {
			g.relief = chooseRelief(site.nodes, g.home)
		}
	}
	g.chooseRefuge()
	g.sizePools()
	return nil
}

// refugeNodes is how many nodes take one node's buyers when its site is lost. Spread over hundreds, nearly every request
// would need a new connection; see journal/decisions/leaving-a-site.md.
const refugeNodes = 32

// chooseRefuge gives neighbouring homes neighbouring stretches of the other sites' nodes, so that together they cover those evenly.
func (g *generator) chooseRefuge() {
	var others []*node
	for _, site := range g.sites {
		if !slices.Contains(site.nodes, g.home) {
			others = append(others, site.nodes...)
		}
	}
	if g.home == nil || len(others) <= refugeNodes {
		return
	}
	first := slices.Index(g.nodes, g.home) * refugeNodes
	for i := range refugeNodes {
		g.refuge.nodes = append(g.refuge.nodes, others[(first+i)%len(others)])
	}
}

func (n *node) resolve(gateway string) error {
	u, err := url.Parse(gateway)
	if err != nil || u.Scheme != "http" || u.Port() == "" {
		return fmt.Errorf("%q must have the form http://host:port", gateway)
	}
	addr, err := net.ResolveTCPAddr("tcp", u.Host)
	if err != nil {
		return err
	}
	n.host, n.addr = u.Host, netip.AddrPortFrom(addr.AddrPort().Addr().Unmap(), uint16(addr.Port))
	return nil
}

func (g *generator) sizePools() {
	s := g.job.Scenario
	need := make([]float64, len(g.sites))
	var total float64
	for function, f := range s.Functions {
		for site, share := range s.SiteShares(function) {
			conns := f.Traffic.PeakRate() * share * g.job.Share.Fraction(site) * backlog.Seconds()
			need[site] += conns
			total += conns
		}
	}
	// A quarter of the descriptors is left for wherever a fault moves the load.
	scale := min(1, 0.75*float64(g.job.MaxConnections)/max(total, 1))
	if g.home != nil {
		g.home.want = int(math.Ceil(total * scale))
		return
	}
	for site, r := range g.sites {
		for _, n := range r.nodes {
			n.want = int(math.Ceil(need[site] * scale / float64(len(r.nodes))))
		}
	}
}

// route sends an unsent request, or queues it for a connection. It goes to its own node if that is healthy
// and its weight allows, and leaves its site only if no node there is healthy.
func (g *generator) route(b *buyer) {
	n := cmp.Or(g.home, g.nodes[b.Node])
	if n.health != healthy {
		n = g.standIn(b.Site)
	}
	if n != nil && n.health == healthy {
		n = g.byWeight(n)
	}
	if n == nil {
		home := g.nodes[b.Node]
		g.fail(b, home, NoConnection, fmt.Sprintf("no node takes connections; %s: %v", home.name, home.lastError))
		return
	}
	if b.browser != nil {
		g.browse(b, n)
		return
	}
	if last := len(n.idle) - 1; last >= 0 {
		c := n.idle[last]
		n.idle = n.idle[:last]
		g.send(c, b)
		return
	}
	n.queue = append(n.queue, b)
	if g.needsConnection(n) && !g.dial(n, false) {
		b.starved = true
	}
}

func (g *generator) standIn(site int) *node {
	for _, h := range [...]health{healthy, silent} {
		for _, r := range [...]*ring{&g.sites[site], &g.refuge, &g.fleet} {
			if n := r.pick(h); n != nil {
				return n
			}
		}
	}
	return nil
}

// avoid marks a node down and finds others for the requests queued at it. Silence moves a request only once, since each
// move may open a connection. Where the generator's own link is what is slow, those would make more nodes seem silent.
func (g *generator) avoid(n *node, h health) {
	if n.health >= h {
		return
	}
	n.health = h
	queue := n.queue
	n.queue = nil
	for _, b := range queue {
		if h == silent && b.moved {
			n.queue = append(n.queue, b)
			continue
		}
		b.moved = b.moved || h == silent
		g.route(b)
	}
}

func (g *generator) noticeSilence(n *node, now time.Duration) {
	if n.owed > 0 && now-n.quietSince >= scenario.MaxSilence {
		g.avoid(n, silent)
	}
}

// maxOpening bounds the connections being opened to one node, well within a
// listener's backlog: a dropped SYN costs a second.
const maxOpening = 128

// All other sites together may have a quarter of the home's pool opening, or leastAbroad. The rest of the buyers wait their turn, so a link
// that is slow gets fewer handshakes and not more. Open connections are not bounded, since a slow node could then slow its load.
// See journal/decisions/leaving-a-site.md.
const leastAbroad = 64

func (g *generator) isAbroad(n *node) bool { return g.home != nil && n.site != g.home.site }

func (g *generator) needsConnection(n *node) bool {
	return n.opening < min(len(n.queue), maxOpening) && (!g.isAbroad(n) || g.openingAbroad < max(leastAbroad, g.home.want/4))
}

func (g *generator) avoided() (count int) {
	for _, n := range g.fleet.nodes {
		if n.health != healthy {
			count++
		}
	}
	return count
}

// tend probes a node if it is avoided, and otherwise tops up its pool by at
// most refill connections.
func (g *generator) tend(n *node, now time.Duration, refill, avoided int) {
	g.noticeSilence(n, now)
	for g.needsConnection(n) && g.dial(n, false) {
	}
	switch {
	case n.health == healthy && g.browsers != nil:
		if n.probes == 0 && n.open < n.want {
			g.greet(n)
		}
	case n.health == healthy:
		for n.probes < refill && n.open < n.want && n.health == healthy && g.open < g.job.MaxConnections && g.dial(n, true) {
		}
	case n.probes == 0 && now >= n.nextProbe:
		n.nextProbe = now + max(probeEvery, time.Duration(avoided)*probeGap)
		if g.browsers != nil {
			g.greet(n)
		} else {
			g.check(n)
		}
	}
}
