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

	"github.com/forktree/forktree/internal/plan/chain"
	"github.com/forktree/forktree/internal/plan/pool"
)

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
	StartBy   time.Duration // how long it may wait in this node's queue
}

// A Prospect is what a request would find in this node's own queue.
type Prospect struct {
	Wait, Service time.Duration
	Deadline      time.Duration // the function's
	// FullFor is how long every request has had to wait here. It is 0 while the node can add an instance, or has none.
	FullFor  time.Duration
	AtLimit  bool // it has all the instances that its rights and room allow, and is not just short of cores
	Admitted bool // it may join the queue
	// Overflowed says that a request has waited here in vain within FullFor.
	Overflowed bool
	Lacks      bool // its bond admits no instance here

	// See pool.Sizer.
	Standing, Stranded, Grows bool
	Doubt                     time.Duration
}

// Immediate says that the request can start here at once, so that no router need be asked.
func (p Prospect) Immediate() bool { return p.Admitted && p.Wait == 0 }

// A Question describes a request and this node's own queue.
type Question struct {
	Origin Origin
	Rank   chain.Rank
	Budget time.Duration // until the answer must leave this node
	Sooner time.Duration // as in chain.Terms
	Prospect
}

// A Router routes one function's requests on one node.
type Router struct {
	self   string
	rank   int // of this node in its site; spreads the site over others' entrances
	random *rand.Rand
	usable func(node string) bool
	table  *Table
	quotes map[queue]*quote
	ranks  []chain.Rank // that have quotes
	toll   toll
	door   door
	// refusedAt is when a request of each rank was last refused under lasting pressure. A lower rank's excess is not a higher one's.
	refusedAt map[chain.Rank]time.Duration
	// When the last request was chosen for, and when it should be answered.
	chosenAt, due time.Duration

	shutOut  bool          // some site of the table has no node that answers
	detour   int           // whose entrances are being dialled too, counted on from rank
	detourAt time.Duration // when to go on to the next
	search   search
}

// New returns a router with no table yet. usable says whether a node is
// connected and answering.
func New(self string, rank int, random *rand.Rand, usable func(node string) bool) *Router {
	return &Router{self: self, rank: rank, random: random, usable: usable,
		table: &Table{Expecting: true}, quotes: map[queue]*quote{}, refusedAt: map[chain.Rank]time.Duration{}}
}

// maxPatience caps how long a request waits here rather than look elsewhere.
// Short of that it waits as long as it will run: a hop costs both nodes CPU.
const maxPatience = 5 * time.Millisecond

// hopGain is how many times shorter a wait must be for a request to leave a node that has all the instances it can.
const hopGain = 3

func (q *Question) patience() time.Duration { return min(q.Service, maxPatience) }

// futileFor is how long hops have been unlikely to pay. Where no instance can be added, one from a queue to another brings no further
// answer, and its CPU costs some. That is not so for a call: its callers hold their lanes while it waits, and so a callee's queue
// here keeps requests from its idle instances elsewhere. journal/decisions/calls-between-queues.md has the evidence.
func (q *Question) futileFor() time.Duration {
	if q.Rank.OfCall() {
		return 0
	}
	return q.FullFor
}

// A ballot is one request's search for the cheapest place that it can afford.
type ballot struct {
	*Router
	Question
	now    time.Duration
	limits limits

	best    Choice
	cost    time.Duration // of best
	alone   bool          // no other node with an instance is answering
	untried bool          // some node may have room for more than it has yet been sent
}

// choose routes a request. After Forward, call sent and later replied.
func (r *Router) choose(now time.Duration, q Question) Choice {
	b := ballot{Router: r, Question: q, now: now, limits: q.limits(r.pressure(now, q.Rank, q.Prospect)), cost: 1 << 62, alone: true}
	if q.Wait <= q.patience() {
		return Choice{Verdict: Queue, StartBy: b.limits.startBy}
	}
	r.chosenAt = now
	if q.Stranded && q.Origin == SameSite && r.Free() > 0 {
		return Choice{Verdict: Refuse, StartBy: b.limits.startBy} // the sender can reach those lanes
	}
	b.considerHere()
	b.considerOthers()
	if b.best.Verdict == Refuse && q.Origin == Client && b.hopeful() {
		b.best.Verdict = Park
	}
	b.best.StartBy = b.limits.startBy
	return b.best
}

func (b *ballot) considerHere() {
	// A wait for a start is no rough estimate, and makes nobody else wait longer.
	awaitsStart := b.Standing && b.Grows && b.Wait <= b.limits.startBy
	if !awaitsStart && b.Wait > b.limits.here {
		return
	}
	b.best, b.cost = Choice{Verdict: Queue}, b.Wait+b.Doubt
	if b.futileFor() > 0 && !b.Standing {
		b.cost -= b.Wait - b.Wait/hopGain
	}
	if !b.Stranded { // slow requests raise the toll, though their hops cost no more than others
		b.cost -= b.patience()/2 + b.toll.at(b.now)
	}
}

func (b *ballot) considerOthers() {
	mayLeaveNode, mayLeaveSite := b.Origin != SameSite, b.Origin == Client
	// Load that the site cannot take has to travel anyway, and making it queue here for a round trip first would
	// slow every other request as well. But round trips add up along a chain, so a call leaves only to be served sooner.
	export := mayLeaveSite && !b.Rank.OfCall() && b.random.Float64() < b.table.Export
	if export {
		// Nor does it pay the toll, unless the lead has found no room for it.
		var waived time.Duration
		if b.table.Planned {
			waived = b.toll.at(b.now)
		}
		b.consider(b.drawSite(byWeight), -waived)
		b.consider(b.drawSite(byWeight), -waived)
	}
	var unfree time.Duration // the handicap of a peer that may have nothing but slow requests to wait behind
	if mayLeaveNode && b.freeInSite() > 0 {
		unfree = pool.SlowRequest
		b.consider(b.drawPeer(byFreeLanes), 0)
		b.consider(b.drawPeer(byFreeLanes), 0)
	}
	if mayLeaveSite && (b.Standing && !b.Grows || b.Wait >= pool.Never) && b.freeBeyond() > 0 {
		unfree = pool.SlowRequest
		c := b.drawSite(bySiteLanes)
		b.consider(c, c.RoundTrip)
	}
	if mayLeaveNode && (!export || b.cost > b.patience()/2) {
		b.consider(b.drawPeer(byPlan), unfree)
		b.consider(b.drawPeer(byPlan), unfree)
	}
	for tries := 0; mayLeaveSite && tries < 3 && b.cost > maxPatience; tries++ {
		c := b.drawSite(evenly) // the weights may be those of a lead that has died
		b.consider(c, c.RoundTrip)
		b.consider(b.drawPeer(byPlan), unfree)
	}
}

// consider makes another node the best choice if its wait and the handicap cost least.
func (b *ballot) consider(c Choice, handicap time.Duration) {
	if c.Node == "" {
		return
	}
	var wait, lag time.Duration
	known := b.quotes[queue{c.Node, b.Rank}]
	b.alone = b.alone && known != nil && known.vacant
	if known != nil {
		senders := 0
		if c.Remote {
			senders = b.table.Senders
		}
		if known.full(b.now, senders) {
			b.untried = b.untried || known.roomy && b.Wait >= pool.Never
			return
		}
		if known.window.starting(len(known.due), senders) {
			b.untried = true
			return
		}
		fullFor := b.futileFor()
		if b.Wait > b.limits.here { // a doubtful hop is better than a refusal
			fullFor = 0
		}
		wait, lag = known.estimate(b.now, b.Service, fullFor), known.lag
		if known.unproven && !c.Remote {
			handicap += min(pool.FirstAnswersWait(len(known.due), b.now-known.owedSince), maxQuote)
		}
	}
	if wait-lag <= b.limits.there && wait+c.RoundTrip <= b.limits.total && wait+handicap < b.cost {
		b.best, b.cost, b.due = c, wait+handicap, b.now+wait+c.RoundTrip+b.Service
	}
}

// hopeful reports whether a place may yet turn up for a request that has found none.
func (b *ballot) hopeful() bool {
	t, noneHere := b.table, b.Wait >= pool.Never
	// A node with no instance is not overloaded, and its peers' silence may be a hiccup.
	vacant := noneHere && b.alone
	// Long requests may have spoken for all of this node's lanes before any of them is overdue.
	awaited := noneHere && t.SlowRequests && t.NextInstance > 0 && t.NextInstance < b.Budget/2
	connecting := b.Serves() && len(b.quotes) == 0
	// An only holder's estimates are gloomy while other work takes its cores, and a refusal sends nobody to a better queue.
	untested := len(t.Peers) > 0 && len(b.quotes) == 0 && !b.Overflowed
	return vacant || awaited || connecting || untested || t.Expecting || b.untried || b.Standing && b.HasSpare()
}
