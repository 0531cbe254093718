// Package route decides where a request goes: to this node's queue, to another
// node of the site, to another site, or nowhere.
//
// A request takes milliseconds and plans take tens of them, so a plan only
// gives weights. The rest comes from the waits that peers quote with every
// reply.
package route

import (
	"math/rand/v2"
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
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
	// Startable is how many more instances its nodes, and those of Sites, have rights and room for. It is given with SlowRequests.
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

// An Origin says how a request came to this node, which limits where it may go.
type Origin uint8

const (
	Client    Origin = iota // anywhere
	OtherSite               // within this site
	SameSite                // nowhere further
)

// A Verdict is what to do with a request.
type Verdict uint8

const (
	Refuse  Verdict = iota
	Queue           // here
	Park            // here, in the hope of capacity; ask again when the table changes
	Forward         // to Choice.Node
)

// A Choice is a verdict, and for Forward its destination.
type Choice struct {
	Verdict   Verdict
	Node      string
	Remote    bool          // Node is in another site
	RoundTrip time.Duration // to Node
}

// A Question describes a request and this node's own queue.
type Question struct {
	Origin  Origin
	Budget  time.Duration // until the answer must leave this node
	Wait    time.Duration // in this node's queue
	Service time.Duration
	// Call says that another function waits for it. Round trips add up along a chain, so it leaves the site only to be served sooner.
	Call bool
	// See pool.Sizer.
	Standing, Stranded, Grows bool
	Doubt                     time.Duration
}

// A Router routes one function's requests on one node.
type Router struct {
	self   string
	rank   int // of this node in its site; spreads the site over others' entrances
	random *rand.Rand
	usable func(node string) bool
	table  *Table
	quotes map[string]*quote
	toll   toll
	// When the last request was chosen for, and when it should be answered.
	chosenAt, due time.Duration

	shutOut  bool          // some site of the table has no node that answers
	detour   int           // whose entrances are being dialled too, counted on from rank
	detourAt time.Duration // when to go on to the next
	search   search
}

// A quote is what is known of another node's queue.
type quote struct {
	wait      time.Duration
	at        time.Duration
	sentSince int
	owedSince time.Duration   // when due last ceased to be empty
	due       []time.Duration // of the outstanding requests, oldest first
	window    window
	// vacant says that the node had no instance to offer. It is listed by mistake,
	// as when it drains, and what it refuses says nothing of the load.
	vacant bool
	// unproven says that it has yet to answer after a long pause, so that its instance is probably new.
	unproven bool
}

// full reports whether the node should be offered no more for now.
func (q *quote) full(now time.Duration, senders int) bool {
	if len(q.due) == 0 && now > q.at+windowLasts {
		q.window = window{}
	}
	return q.window.full(now, len(q.due), senders)
}

// New returns a router with no table yet. usable says whether a node is
// connected and answering.
func New(self string, rank int, random *rand.Rand, usable func(node string) bool) *Router {
	return &Router{self: self, rank: rank, random: random, usable: usable,
		table: &Table{Expecting: true}, quotes: map[string]*quote{}}
}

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

// MaxForwards is how many nodes a request is offered to before it is refused.
// See Misrouted for the offers that do not count.
const MaxForwards = 3

// ReplyMargin is how long, beyond the function's own limits, a node waits for a
// peer that is alive. The promise allows a second, in which the error must leave too.
const ReplyMargin = 750 * time.Millisecond

// Misrouted reports whether a refusal that quoted this wait costs the request no
// try. A client's request can wait for a better table, and the windows keep it
// from going round meanwhile.
func Misrouted(origin Origin, wait time.Duration) bool { return origin == Client && wait >= pool.Never }

// OutOfTime reports whether a request was refused only because it had used up most of its
// deadline. A new one would have been taken, so the refusal must not narrow the window.
func OutOfTime(budget, deadline, wait time.Duration) bool {
	return budget < deadline/2 && wait > budget/4 && wait < deadline/4
}

// StartBy is how much of its budget a request may spend in a queue. The rest is
// for running it, and for the way back to the client.
// One that cannot end in time whenever it starts may as well wait.
func StartBy(budget, service time.Duration) time.Duration {
	if service >= budget && service > pool.SlowRequest {
		return budget * 7 / 8
	}
	return max(budget*7/8-2*service, budget/2)
}

// maxPatience caps how long a request waits here rather than look elsewhere.
// Short of that it waits as long as it will run: a hop costs both nodes CPU.
const maxPatience = 5 * time.Millisecond

// Choose routes a request. After Forward, call Sent and later Replied.
func (r *Router) Choose(now time.Duration, q Question) Choice {
	patience := min(q.Service, maxPatience)
	if q.Wait <= patience {
		return Choice{Verdict: Queue}
	}
	r.chosenAt = now
	// Estimates are rough, so only part of the budget is promised away.
	affordable := max(q.Budget*2/3-q.Service, q.Budget/4)
	best, bestCost := Choice{}, time.Duration(1<<62)
	if q.Stranded && q.Origin == SameSite && r.Free() > 0 {
		return best // the sender can reach those lanes
	}
	// A wait for a start is no rough estimate, and makes nobody else wait longer.
	if q.Wait <= affordable || q.Standing && q.Grows && q.Wait <= StartBy(q.Budget, q.Service) {
		best, bestCost = Choice{Verdict: Queue}, q.Wait-patience/2-r.toll.at(now)
		if q.Stranded {
			bestCost = q.Wait // slow requests raise the toll, though their hops cost no more than others
		}
		bestCost += q.Doubt
	}
	alone := true    // no other node with an instance is answering
	untried := false // some node may have room for more than it has yet been sent
	consider := func(c Choice, handicap time.Duration) {
		if c.Node == "" {
			return
		}
		known := r.quotes[c.Node]
		alone = alone && known != nil && known.vacant
		senders := 0
		if c.Remote {
			senders = r.table.Senders
		}
		if known != nil && known.full(now, senders) {
			return
		}
		if known != nil && known.window.starting(len(known.due), senders) {
			untried = true
			return
		}
		wait := r.estimate(now, c.Node, q.Service)
		if known != nil && known.unproven && !c.Remote {
			handicap += min(pool.FirstAnswersWait(len(known.due), now-known.owedSince), maxQuote)
		}
		if wait+c.RoundTrip <= affordable && wait+handicap < bestCost {
			best, bestCost, r.due = c, wait+handicap, now+wait+c.RoundTrip+q.Service
		}
	}
	// Load that the site cannot take has to travel anyway, and making it queue
	// here for a round trip first would slow every other request as well.
	export := q.Origin == Client && !q.Call && r.random.Float64() < r.table.Export
	if export {
		// Nor does it pay the toll, unless the lead has found no room for it.
		var waived time.Duration
		if r.table.Planned {
			waived = r.toll.at(now)
		}
		consider(r.drawSite(byWeight), -waived)
		consider(r.drawSite(byWeight), -waived)
	}
	var unfree time.Duration // the handicap of a peer that may have nothing but slow requests to wait behind
	if q.Origin != SameSite && r.freeInSite() > 0 {
		unfree = pool.SlowRequest
		consider(r.drawPeer(byFreeLanes), 0)
		consider(r.drawPeer(byFreeLanes), 0)
	}
	if q.Origin == Client && (q.Standing && !q.Grows || q.Wait >= pool.Never) && r.freeBeyond() > 0 {
		unfree = pool.SlowRequest
		c := r.drawSite(bySiteLanes)
		consider(c, c.RoundTrip)
	}
	if q.Origin != SameSite && (!export || bestCost > patience/2) {
		consider(r.drawPeer(byPlan), unfree)
		consider(r.drawPeer(byPlan), unfree)
	}
	for tries := 0; q.Origin == Client && tries < 3 && bestCost > maxPatience; tries++ {
		c := r.drawSite(evenly) // the weights may be those of a lead that has died
		consider(c, c.RoundTrip)
		consider(r.drawPeer(byPlan), unfree)
	}
	// A node with no instance is not overloaded, and its peers' silence may be a hiccup.
	vacant := alone && q.Wait >= pool.Never
	// Long requests may have spoken for all of this node's lanes before any of them is overdue.
	awaited := q.Wait >= pool.Never && r.table.SlowRequests && r.table.NextInstance > 0 && r.table.NextInstance < q.Budget/2
	hopeful := awaited || r.table.Expecting || r.connecting() || vacant || untried || q.Standing && r.HasSpare()
	if best.Verdict == Refuse && q.Origin == Client && hopeful {
		best.Verdict = Park
	}
	return best
}

// connecting reports whether the table names nodes but none can be used yet.
func (r *Router) connecting() bool {
	return len(r.table.Peers)+len(r.table.Sites) > 0 && len(r.quotes) == 0
}

// Sent records that a request was forwarded.
func (r *Router) Sent(node string) {
	q := r.quotes[node]
	if q == nil {
		q = &quote{}
		r.quotes[node] = q
	}
	if len(q.due) == 0 {
		q.owedSince, q.unproven = r.chosenAt, q.vacant || r.chosenAt > q.at+windowLasts
	}
	q.sentSince++
	q.due = append(q.due, r.due)
}

// maxQuote lets the quote of a node with no instance drain, so that it is tried again.
const maxQuote = 250 * time.Millisecond

// Replied records the end of a forwarded request, with the wait the node quoted.
func (r *Router) Replied(now time.Duration, node string, wait time.Duration) {
	q := r.quotes[node]
	r.toll.add(now, now-q.due[0]) // replies out of order leave the mean as it is
	vacant := wait >= pool.Never
	if q.vacant && !vacant {
		q.window = window{}
	}
	*q = quote{wait: min(wait, maxQuote), at: now, due: q.due[1:], window: q.window, vacant: vacant}
	q.window.replied(wait, len(q.due))
}

// Refused follows Replied if the node had no room for the request.
func (r *Router) Refused(now time.Duration, node string) {
	q := r.quotes[node]
	q.window.refused(now, len(q.due))
}

// estimate is the quoted wait, less what has drained since, plus what this node
// has sent since. A node that has gone silent thus gets dearer with each request.
// Slow requests add no more than others, as they may well have a lane each.
func (r *Router) estimate(now time.Duration, node string, service time.Duration) time.Duration {
	q := r.quotes[node]
	if q == nil {
		return 0
	}
	return max(0, q.wait-(now-q.at)) + time.Duration(min(q.sentSince, len(q.due)))*min(service/4, maxPatience)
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
