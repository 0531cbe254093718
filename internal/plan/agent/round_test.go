package agent

import (
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// A busyFleet is real agents and codecs during a sale, on nodes that do at once what they are told. All functions are
// busy on all nodes, and all that a node measures is noisy, so every figure that can change in a round does.
type busyFleet struct {
	now       time.Duration
	fleet     *plan.Fleet
	functions []*plan.Function
	nodes     []*busyNode
	byName    map[string]*busyNode
	random    *rand.Rand
	named     bool // the nodes are of different versions, so that nothing is packed
}

type busyNode struct {
	*Agent
	codec      *plan.Codec
	locals     []plan.Local
	rate       float64 // requests a second, for each function
	observedAt time.Duration
	peers      map[string]bool // that its route tables have named
	inbox      []busyLetter    // for its next turn
	turns      []busyTurn      // all that it has taken, unless nil
	cost       roundCost
}

type busyLetter struct {
	node    string // the other one
	payload []byte
}

// A busyTurn is all that a node has learnt in one millisecond.
type busyTurn struct {
	now     time.Duration
	letters []busyLetter
	seen    plan.Observation
}

type roundCost struct {
	sent, received int // bytes
	messages       int // both ways
	decisions      int
	codec, agent   time.Duration
}

// settleTime lets the forecasts catch up with the load.
const settleTime = 1500 * time.Millisecond

const busyRights = 4 // of each function on each node

func newBusyFleet(sites, nodesEach, functions int) *busyFleet {
	w := &busyFleet{byName: map[string]*busyNode{}, random: rand.New(rand.NewPCG(1, 2))}
	var names []string
	siteOf := map[string]string{}
	for i := range sites * nodesEach {
		site := fmt.Sprintf("region-%03d", i/nodesEach)
		names = append(names, fmt.Sprintf("%s-%03d", site, i%nodesEach))
		siteOf[names[i]] = site
	}
	for i := range functions {
		fn := &plan.Function{Name: fmt.Sprint("checkout-", i), Snapshot: fmt.Sprintf("%064x", i), Publishers: names[:1], ImageBytes: 600 << 20, WireBytes: 500 << 20}
		fn.Quota, fn.Minted, fn.Idle = busyRights*len(names), busyRights*len(names), time.Minute
		w.functions = append(w.functions, fn)
	}
	w.fleet = plan.NewFleet(siteOf)
	for i, name := range names {
		n := w.newNode(name)
		n.rate = 300 + 600*w.random.Float64()
		if i/nodesEach%5 == 4 {
			n.rate *= 3 // its site spills
		}
		for _, fn := range w.functions {
			n.locals = append(n.locals, plan.Local{
				Function: fn.Name, Snapshot: fn.Snapshot, Copy: plan.Whole, Serving: true, StartTime: 5 * time.Millisecond,
				Ready: 1, Rights: busyRights,
			})
		}
		w.nodes, w.byName[name] = append(w.nodes, n), n
	}
	return w
}

func (w *busyFleet) newNode(name string) *busyNode {
	random := rand.New(rand.NewPCG(1, uint64(crc32.ChecksumIEEE([]byte(name)))))
	n := &busyNode{Agent: New(name, w.fleet, plan.Default{}, random), codec: plan.NewCodec(0), peers: map[string]bool{}}
	n.SetFunctions(w.functions)
	n.Wake(0) // as its first request would
	return n
}

func (w *busyFleet) observe(n *busyNode) plan.Observation {
	noisy := func(mean float64) float64 { return mean * (0.9 + 0.2*w.random.Float64()) }
	room, live := 2*busyRights*len(n.locals), 0
	for i := range n.locals {
		l := &n.locals[i]
		l.Entered += uint64(noisy(n.rate*(w.now-n.observedAt).Seconds()) + w.random.Float64())
		l.Live, l.Limit, l.Capacity, live = l.Ready, l.Rights, l.Rights, live+l.Ready
		l.Service, l.Free = time.Duration(noisy(3e6)), w.random.IntN(l.Ready+1)
		l.Open, l.Usage = float64(l.Ready-l.Free), pool.Usage{Cores: noisy(0.1), Busy: noisy(float64(l.Ready) / 2)}
	}
	n.observedAt = w.now
	return plan.Observation{Functions: slices.Clone(n.locals), Heat: &heat.Report{
		Room: room, FreeRoom: room - live, Slots: 16, FreeSlots: 16, Cores: 32, IdleCPU: noisy(0.6), FreeMemory: int64(noisy(16 << 30)),
	}}
}

func (w *busyFleet) run(t testing.TB, duration time.Duration) {
	turns := make([]busyTurn, len(w.nodes))
	for end := w.now + duration; w.now < end; w.now += time.Millisecond {
		for i, n := range w.nodes {
			turns[i], n.inbox = busyTurn{now: w.now, letters: n.inbox}, nil
		}
		for i, n := range w.nodes {
			turn := &turns[i]
			sent, orders := n.take(t, turn, w.named, func() plan.Observation {
				turn.seen = w.observe(n)
				return turn.seen
			})
			if n.turns != nil {
				n.turns = append(n.turns, *turn)
			}
			for _, letter := range sent {
				to := w.byName[letter.node]
				to.inbox = append(to.inbox, busyLetter{n.self, letter.payload})
			}
			for _, order := range orders {
				w.obey(n, order)
			}
		}
	}
}

func (w *busyFleet) obey(n *busyNode, order plan.Order) {
	at := slices.IndexFunc(w.functions, func(fn *plan.Function) bool { return fn.Name == order.Function })
	l := &n.locals[at]
	l.Ready = min(order.Instances, l.Rights)
	for _, to := range slices.Sorted(maps.Keys(order.Give)) {
		count := min(order.Give[to], l.Rights-l.Ready)
		l.Rights -= count
		w.byName[to].locals[at].Rights += count
	}
	for _, peer := range order.Routes.Peers {
		n.peers[peer.Node] = true
	}
}

// take is a turn of the node's loop. Its cost counts from settleTime on.
func (n *busyNode) take(t testing.TB, turn *busyTurn, named bool, observe func() plan.Observation) (sent []busyLetter, _ []plan.Order) {
	if turn.now == settleTime {
		n.cost = roundCost{}
	}
	if len(turn.letters) == 0 && turn.now < n.Due() {
		return nil, nil
	}
	last := time.Now()
	charge := func(to *time.Duration) {
		now := time.Now()
		*to, last = *to+now.Sub(last), now
	}
	for _, letter := range turn.letters {
		message, answer, err := n.codec.Decode(letter.node, letter.payload)
		if message == nil {
			t.Fatalf("nothing was lost, but a message was answered with %x, %v", answer, err)
		}
		n.cost.received += len(letter.payload)
		charge(&n.cost.codec)
		n.Receive(turn.now, letter.node, message)
		charge(&n.cost.agent)
	}
	if turn.now >= n.Due() {
		n.Tick(turn.now, observe)
	}
	actions := n.Take()
	charge(&n.cost.agent)
	encode := n.codec.Encode
	if named {
		encode = func(_ string, m *plan.Message) []byte { return plan.Encode(m) }
	}
	for _, envelope := range actions.Send {
		payload := encode(envelope.To, envelope.Message)
		sent, n.cost.sent = append(sent, busyLetter{envelope.To, payload}), n.cost.sent+len(payload)
	}
	charge(&n.cost.codec)
	n.cost.messages, n.cost.decisions = n.cost.messages+len(turn.letters)+len(sent), n.cost.decisions+actions.Decisions
	return sent, actions.Orders
}

// busiest is a site's planner, or the lead of several.
func (w *busyFleet) busiest() (_ *busyNode, period time.Duration) {
	if len(w.fleet.Sites()) > 1 {
		return w.byName[w.fleet.Leads()[0]], tuning.FleetPeriod
	}
	return w.nodes[0], tuning.SitePeriod
}

// The bounds are on the bytes for each node or site, so they hold a round to growing linearly.
func TestARoundsBytesAreBounded(t *testing.T) {
	for _, c := range []struct{ sites, nodes, functions, sent, received int }{
		{1, 20, 1, 200, 140}, {1, 136, 1, 200, 140}, {1, 300, 1, 200, 140}, {1, 40, 8, 1500, 700}, {40, 3, 1, 200, 200}, {20, 3, 8, 1500, 1200},
	} {
		w := newBusyFleet(c.sites, c.nodes, c.functions)
		n, period := w.busiest()
		const rounds = 10
		w.run(t, settleTime+rounds*period)
		others := c.nodes
		if c.sites > 1 {
			others = c.sites
		}
		sent, received := n.cost.sent/rounds/others, n.cost.received/rounds/others
		if sent == 0 || sent > c.sent || received > c.received {
			t.Errorf("%+v: a round sent each %d bytes, and got %d", c, sent, received)
		}
		for _, member := range w.nodes {
			if got := len(member.peers); got > 2*tuning.PeersOffered || got < min(c.nodes, tuning.PeersOffered) {
				t.Errorf("%+v: %s was offered %d peers", c, member.self, got)
			}
		}
	}
}

// In a ramp every node keeps changing. The bounds are on counts, which tuning's costs turn into a share of a core.
func TestPlanningKeepsToAShareOfACoreWhileEveryNodeChanges(t *testing.T) {
	for _, c := range []struct {
		sites, nodes, functions int
		share                   float64
	}{{1, 20, 8, 0.2}, {1, 136, 1, 0.2}, {1, 136, 6, 0.35}, {200, 1, 4, 0.5}} {
		w := newBusyFleet(c.sites, c.nodes, c.functions)
		n, _ := w.busiest()
		w.run(t, settleTime)
		const changeEvery, changes = 300 * time.Millisecond, 2
		for range changes {
			for _, member := range w.nodes {
				member.Stir(w.now)
			}
			w.run(t, changeEvery)
		}
		each := tuning.MessageCost + time.Duration(c.functions)*tuning.EntryCost
		cost := time.Duration(n.cost.messages)*each + time.Duration(n.cost.decisions)*tuning.DecisionCost
		if share := float64(cost) / float64(changes*changeEvery); share > c.share || n.cost.decisions == 0 {
			t.Errorf("%+v: %d messages and %d decisions take %.2f of a core", c, n.cost.messages, n.cost.decisions, share)
		}
	}
}

// The bounds are on the allocations for each function of each node or site, with the codec's.
func TestARoundsAllocationsAreBounded(t *testing.T) {
	for _, c := range []struct {
		sites, nodes, functions int
		most                    float64
	}{{1, 20, 8, 15}, {1, 136, 1, 20}, {40, 1, 8, 20}} {
		w := newBusyFleet(c.sites, c.nodes, c.functions)
		n, _ := w.busiest()
		name, turns, decisions := n.self, w.record(t, n, settleTime), 0
		allocations := testing.AllocsPerRun(1, func() { decisions = w.replay(t, name, turns).decisions })
		if each := allocations / float64(decisions); each > c.most {
			t.Errorf("%+v: each decision took %.1f allocations", c, each)
		}
	}
}

// record plays the fleet from its start, and returns one node's turns.
func (w *busyFleet) record(t testing.TB, n *busyNode, duration time.Duration) []busyTurn {
	n.turns = []busyTurn{}
	w.run(t, duration)
	return n.turns
}

// replay has a new node of that name take the same turns.
func (w *busyFleet) replay(t testing.TB, name string, turns []busyTurn) roundCost {
	n := w.newNode(name)
	for i := range turns {
		n.take(t, &turns[i], w.named, func() plan.Observation { return turns[i].seen })
	}
	return n.cost
}

// BenchmarkRound gives what one period costs a site's planner, or the lead, without the network's share. It plays the whole
// fleet once, and then times that node's turns alone. With "named" all messages go as between nodes of different versions.
func BenchmarkRound(b *testing.B) {
	for _, size := range []struct{ sites, nodes int }{{1, 20}, {1, 136}, {1, 400}, {40, 20}, {200, 20}} {
		for _, functions := range []int{1, 16} {
			for _, form := range []string{"named", "packed"} {
				b.Run(fmt.Sprintf("sites=%d/nodes=%d/functions=%d/%s", size.sites, size.nodes, functions, form), func(b *testing.B) {
					w := newBusyFleet(size.sites, size.nodes, functions)
					w.named = form == "named"
					benchmarkRound(b, w)
				})
			}
		}
	}
}

func benchmarkRound(b *testing.B, w *busyFleet) {
	const measured = time.Second
	n, period := w.busiest()
	name, turns := n.self, w.record(b, n, settleTime+measured)
	w.nodes, w.byName = nil, nil
	runtime.GC()
	var codec, agent time.Duration
	for b.Loop() {
		n.cost = w.replay(b, name, turns)
		codec, agent = codec+n.cost.codec, agent+n.cost.agent
	}
	rounds := float64(measured / period)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(n.cost.sent)/rounds, "B-sent")
	b.ReportMetric(float64(n.cost.received)/rounds, "B-received")
	b.ReportMetric(codec.Seconds()*1e3/rounds/float64(b.N), "ms-codec")
	b.ReportMetric(agent.Seconds()*1e3/rounds/float64(b.N), "ms-agent")
	b.ReportMetric(float64(n.cost.messages)/measured.Seconds(), "messages/s")
	b.ReportMetric(float64(n.cost.decisions)/measured.Seconds(), "decisions/s")
	b.ReportMetric(100*(codec+agent).Seconds()/measured.Seconds()/float64(b.N), "%core")
}
