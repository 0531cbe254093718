package route

import (
	"math/rand/v2"
	"time"
)

// A Table is a planner's advice on where a node's overflow should go. It is
// shared between nodes and never changed.
type Table struct {
	Peers []Peer
	Sites []Site
	// Export is the share of the overflow that the site cannot take itself.
	Export float64
	// Planned says that the lead has found room for it, and so weighted Sites.
	Planned bool
	// Expecting says that more capacity is about to appear.
	Expecting bool
	// NextInstance is how soon the site can have one more, or 0 if it cannot. It is
	// given only where starts or requests are slow.
	NextInstance time.Duration `cbor:",omitempty"`
	// SlowRequests says that replies are too rare to route by, so that free lanes count.
	SlowRequests bool `cbor:",omitempty"`
	// Startable is how many more instances its nodes, and those of Sites, have rights and room for, or keep idle
	// through a lull. It is given with SlowRequests.
	Startable int `cbor:",omitempty"`
	// Senders is how many nodes may turn to the same node of another site at once.
	Senders int `cbor:",omitempty"`
	// Further are the other sites that serve. Only a node that is Lost is sent them.
	Further []Site `cbor:",omitempty"`
}

// A Peer is a node of the same site that can serve.
type Peer struct {
	Node   string
	Weight float64
	Free   int `cbor:",omitempty"` // lanes, when it last reported; given only while requests are slow
}

// Standby is the weight of a site that is listed only in case it is needed.
const Standby = 1e-3

// A Site is another site that can serve.
type Site struct {
	Nodes     []string
	Weight    float64
	RoundTrip time.Duration
	Free      int `cbor:",omitempty"` // lanes, when it last reported
	Unused    int `cbor:",omitempty"` // instances that it has or could start, beyond those that its requests hold
}

// entrances is how many of another site's nodes each node sends to. It bounds
// connections; the other site evens the load out among its own nodes.
const entrances = 2

// While none of a site's nodes answers, other nodes' entrances are dialled in turn, each for detourPause.
const detourPause = 500 * time.Millisecond

// SetTable replaces the table, and calls connect for each node that the router
// would like to use.
func (r *Router) SetTable(now time.Duration, t *Table, connect func(node string)) {
	t = r.widen(now, t, connect)
	r.table = t
	r.hearOfFreeLanes(now)
	for _, p := range t.Peers {
		if p.Node != r.self {
			connect(p.Node)
		}
	}
	if r.shutOut && now >= r.detourAt {
		r.detour, r.detourAt = r.detour+1, now+detourPause
	} else if !r.shutOut {
		r.detour, r.detourAt = 0, now+2*detourPause
	}
	r.shutOut = false
	for _, s := range t.Sites {
		if s.dial(r.rank, connect); len(s.Nodes) > entrances && r.firstUsable(s, r.rank*entrances) == "" {
			if r.shutOut = true; r.detour > 0 {
				s.dial(r.rank+r.detour, connect)
			}
		}
	}
}

// dial connects to the entrances of the node with the given rank.
func (s Site) dial(rank int, connect func(node string)) {
	for i := range min(entrances, len(s.Nodes)) {
		connect(s.Nodes[(rank*entrances+i)%len(s.Nodes)])
	}
}

// firstUsable returns the first of a site's nodes that answers, going round from start, or "".
func (r *Router) firstUsable(s Site, start int) string {
	for i := range s.Nodes {
		if node := s.Nodes[(start+i)%len(s.Nodes)]; r.usable(node) {
			return node
		}
	}
	return ""
}

func byPlan(p Peer) float64      { return p.Weight }
func byFreeLanes(p Peer) float64 { return float64(p.Free) }

func (r *Router) drawPeer(weight func(Peer) float64) Choice {
	peers := r.table.Peers
	first := draw(r.random, peers, func(p Peer) float64 {
		if p.Node == r.self {
			return 0
		}
		return weight(p)
	})
	for i := range peers {
		if node := peers[(first+i)%len(peers)].Node; node != r.self && r.usable(node) {
			return Choice{Verdict: Forward, Node: node}
		}
	}
	return Choice{}
}

func byWeight(s Site) float64    { return s.Weight }
func bySiteLanes(s Site) float64 { return float64(s.Free) }
func evenly(Site) float64        { return 1 }

func (r *Router) drawSite(weight func(Site) float64) Choice {
	sites := r.table.Sites
	first := draw(r.random, sites, weight)
	for i := range sites {
		site := sites[(first+i)%len(sites)]
		// Looking past its own entrances finds the ones it used before the list grew.
		if node := r.firstUsable(site, r.rank*entrances+r.random.IntN(entrances)); node != "" {
			return Choice{Verdict: Forward, Node: node, Remote: true, RoundTrip: site.RoundTrip}
		}
	}
	return Choice{}
}

// draw picks an index in proportion to weight.
func draw[T any](random *rand.Rand, items []T, weight func(T) float64) int {
	total := 0.0
	for _, item := range items {
		total += weight(item)
	}
	left := random.Float64() * total
	for i, item := range items {
		if left -= weight(item); left < 0 {
			return i
		}
	}
	return 0
}
