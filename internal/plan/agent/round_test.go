package agent

import (
	"fmt"
	"math/rand/v2"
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
	now    time.Duration
	nodes  []*busyNode
	byName map[string]*busyNode
	mail   []busyLetter
	random *rand.Rand
	named  bool // the nodes are of different versions, so that nothing is packed
}

type busyLetter struct {
	from, to string
	payload  []byte
}

type busyNode struct {
	*Agent
	codec      *plan.Codec
	locals     []plan.Local
	index      map[string]int // in locals
	rate       float64        // requests a second, for each function
	observedAt time.Duration
	peers      map[string]bool // in its route tables
	cost       roundCost
}

type roundCost struct {
	sent, received int // bytes
	codec, agent   time.Duration
}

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
	var deployed []*plan.Function
	index := map[string]int{}
	for i := range functions {
		fn := &plan.Function{Name: fmt.Sprint("checkout-", i), Snapshot: fmt.Sprintf("%064x", i), Publishers: names[:1], ImageBytes: 600 << 20, WireBytes: 500 << 20}
		fn.Quota, fn.Minted, fn.Idle = busyRights*len(names), busyRights*len(names), time.Minute
		deployed, index[fn.Name] = append(deployed, fn), i
	}
	fleet := plan.NewFleet(siteOf)
	for i, name := range names {
		n := &busyNode{
			Agent: New(name, fleet, plan.Default{}, rand.New(rand.NewPCG(1, uint64(i)))), codec: plan.NewCodec(0),
			index: index, rate: 300 + 600*w.random.Float64(), peers: map[string]bool{},
		}
		n.SetFunctions(deployed)
		for _, fn := range deployed {
			n.locals = append(n.locals, plan.Local{
				Function: fn.Name, Snapshot: fn.Snapshot, Copy: plan.Whole, Serving: true, StartTime: 5 * time.Millisecond,
				Ready: 1, Rights: busyRights,
			})
		}
		w.nodes, w.byName[name] = append(w.nodes, n), n
	}
	return w
}

func (w *busyFleet) observe(n *busyNode) plan.Observation {
	noisy := func(mean float64) float64 { return mean * (0.9 + 0.2*w.random.Float64()) }
	room, live := 2*busyRights*len(n.locals), 0
	for i := range n.locals {
		l := &n.locals[i]
		l.Entered += uint64(noisy(n.rate*(w.now-n.observedAt).Seconds()) + w.random.Float64())
		l.Live, l.Limit, l.Capacity, live = l.Ready, l.Rights, l.Rights, live+l.Ready
		l.Service, l.Free = time.Duration(noisy(3e6)), w.random.IntN(l.Ready+1)
		l.Open, l.Usage = float64(l.Ready-l.Free), pool.Usage{Cores: noisy(0.1)}
	}
	n.observedAt = w.now
	return plan.Observation{Functions: n.locals, Heat: &heat.Report{
		Room: room, FreeRoom: room - live, Slots: 16, FreeSlots: 16, Cores: 32, IdleCPU: noisy(0.6), FreeMemory: int64(noisy(16 << 30)),
	}}
}

func (w *busyFleet) run(t testing.TB, duration time.Duration) {
	for end := w.now + duration; w.now < end; w.now += time.Millisecond {
		mail := w.mail
		w.mail = nil
		for _, letter := range mail {
			n, began := w.byName[letter.to], time.Now()
			message, answer, err := n.codec.Decode(letter.from, letter.payload)
			if message == nil {
				t.Fatalf("nothing was lost, but a message was answered with %x, %v", answer, err)
			}
			decoded := time.Now()
			n.Receive(w.now, letter.from, message)
			n.cost.received, n.cost.codec, n.cost.agent = n.cost.received+len(letter.payload), n.cost.codec+decoded.Sub(began), n.cost.agent+time.Since(decoded)
		}
		for _, n := range w.nodes {
			w.turn(n)
		}
	}
}

func (w *busyFleet) turn(n *busyNode) {
	if w.now >= n.Due() {
		began := time.Now()
		n.Tick(w.now, func() plan.Observation { return w.observe(n) })
		n.cost.agent += time.Since(began)
	}
	actions := n.Take()
	for _, envelope := range actions.Send {
		encode, began := n.codec.Encode, time.Now()
		if w.named {
			encode = func(_ string, m *plan.Message) []byte { return plan.Encode(m) }
		}
		payload := encode(envelope.To, envelope.Message)
		n.cost.sent, n.cost.codec = n.cost.sent+len(payload), n.cost.codec+time.Since(began)
		w.mail = append(w.mail, busyLetter{n.self, envelope.To, payload})
	}
	for _, order := range actions.Orders {
		l := &n.locals[n.index[order.Function]]
		l.Ready = min(order.Instances, l.Rights)
		for to, count := range order.Give {
			count = min(count, l.Rights-l.Ready)
			l.Rights -= count
			w.byName[to].locals[n.index[order.Function]].Rights += count
		}
		for _, peer := range order.Routes.Peers {
			n.peers[peer.Node] = true
		}
	}
}

// settle runs until the forecasts have caught up with the load, and then begins to count.
func (w *busyFleet) settle(t testing.TB) {
	w.run(t, 1500*time.Millisecond)
	for _, n := range w.nodes {
		n.cost = roundCost{}
	}
}

// BenchmarkRound gives what one period costs a site's planner, or the lead, without the network's share.
// With "named" all messages go as they do between nodes of different versions.
func BenchmarkRound(b *testing.B) {
	for _, size := range []struct{ sites, nodes int }{{1, 20}, {1, 136}, {1, 400}, {40, 20}, {200, 20}} {
		for _, functions := range []int{1, 16} {
			for _, form := range []string{"named", "packed"} {
				b.Run(fmt.Sprintf("sites=%d/nodes=%d/functions=%d/%s", size.sites, size.nodes, functions, form), func(b *testing.B) {
					w := newBusyFleet(size.sites, size.nodes, functions)
					w.named = form == "named"
					w.settle(b)
					n, period := w.nodes[0], tuning.SitePeriod
					if size.sites > 1 {
						n, period = w.byName[n.Lead()], tuning.FleetPeriod
					}
					for b.Loop() {
						w.run(b, period)
					}
					rounds := float64(b.N)
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(float64(n.cost.sent)/rounds, "B-sent")
					b.ReportMetric(float64(n.cost.received)/rounds, "B-received")
					b.ReportMetric(n.cost.codec.Seconds()*1e3/rounds, "ms-codec")
					b.ReportMetric(n.cost.agent.Seconds()*1e3/rounds, "ms-agent")
					b.ReportMetric(100*(n.cost.codec+n.cost.agent).Seconds()/period.Seconds()/rounds, "%core")
				})
			}
		}
	}
}
