package agent

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// A mall is three sites of three toy nodes, with many functions. Every second one has a minimum of one. Each
// has its image and its rights on two nodes of different sites, and never on a site's first node, which plans it.
type mall struct {
	now       time.Duration
	fleet     *plan.Fleet
	functions []*plan.Function
	index     map[string]int
	nodes     map[string]*mallNode
	mail      []toyLetter
	random    *rand.Rand
	loss      float64
	encodes   bool            // messages, which takes most of a test's time
	rates     map[int]float64 // requests a second at each node, by function
	started   map[int]bool
	slowStart bool // so that only ready instances are capacity
	work      mallWork
}

type mallWork struct{ bytes, predictions, resends int }

type mallNode struct {
	*Agent
	born    time.Duration
	dead    bool
	taken   int // room that something else has
	locals  []plan.Local
	entered []float64
	orders  []plan.Order
	seenAt  time.Duration
	touched map[int]bool
}

// countingPolicy counts predictions, of which a planner makes several for each function that it visits.
type countingPolicy struct {
	plan.Default
	count *int
}

func (p countingPolicy) Predict(c heat.Candidate, job heat.Job) heat.Prediction {
	*p.count++
	return p.Default.Predict(c, job)
}

const mallStep, mallRoom = 5 * time.Millisecond, 200

func newMall(functions int) *mall {
	w := &mall{nodes: map[string]*mallNode{}, index: map[string]int{}, rates: map[int]float64{}, random: rand.New(rand.NewPCG(1, 2))}
	siteOf := map[string]string{}
	for _, name := range []string{"a0", "a1", "a2", "b0", "b1", "b2", "c0", "c1", "c2"} {
		siteOf[name], w.nodes[name] = name[:1], &mallNode{touched: map[int]bool{}}
	}
	w.fleet, w.started = plan.NewFleet(siteOf), map[int]bool{}
	for i := range functions {
		holders := []string{fmt.Sprintf("%c%d", 'a'+i%3, 1+i/6%2), fmt.Sprintf("%c%d", 'a'+(i+1)%3, 1+i/12%2)}
		fn := &plan.Function{
			Name: fmt.Sprintf("f%03d", i), Snapshot: "v1", Publishers: holders, ImageBytes: 1 << 20, WireBytes: 1 << 20,
			Quota: 8, Minted: 8, Min: i % 2, Idle: time.Second,
		}
		w.functions, w.index[fn.Name] = append(w.functions, fn), i
		for name, n := range w.nodes {
			local := plan.Local{Function: fn.Name, Snapshot: fn.Snapshot}
			if slices.Contains(holders, name) {
				local.Copy, local.Rights = plan.Whole, 4
			}
			n.locals = append(n.locals, local)
		}
	}
	for _, name := range w.fleet.Relays() {
		w.restart(name)
	}
	w.run(20 * time.Second)
	return w
}

// restart gives a node a new agent and a new clock, and ends its instances.
func (w *mall) restart(name string) {
	n := w.nodes[name]
	n.Agent = New(name, w.fleet, countingPolicy{count: &w.work.predictions}, rand.New(rand.NewPCG(w.random.Uint64(), 1)))
	n.SetFunctions(w.functions)
	n.born, n.dead, n.seenAt = w.now, false, -time.Hour
	n.orders, n.entered = make([]plan.Order, len(n.locals)), make([]float64, len(n.locals))
	for i := range n.locals {
		n.locals[i].Ready = 0
	}
}

// run returns the work that was done meanwhile.
func (w *mall) run(duration time.Duration) mallWork {
	w.work = mallWork{}
	for end := w.now + duration; w.now < end; w.now += mallStep {
		mail := w.mail
		w.mail = nil
		for _, letter := range mail {
			switch to := w.nodes[letter.To]; {
			case to.dead || w.random.Float64() < w.loss:
			case w.random.Float64() < 8*w.loss: // it is overtaken
				w.mail = append(w.mail, letter)
			default:
				to.Receive(w.now-to.born, letter.from, letter.Message)
			}
		}
		for _, name := range w.fleet.Relays() {
			if n := w.nodes[name]; !n.dead {
				w.step(n, w.now-n.born)
			}
		}
	}
	return w.work
}

func (w *mall) step(n *mallNode, now time.Duration) {
	for i, rate := range w.rates {
		if n.entered[i] == 0 {
			n.entered[i] = 1
			n.Wake(now)
		}
		n.entered[i] += rate * mallStep.Seconds()
		n.touched[i] = true
	}
	if now >= n.Due() {
		n.Tick(now, func() plan.Observation { return w.observe(n, now) })
	}
	actions := n.Take()
	for _, envelope := range actions.Send {
		if w.encodes {
			payload := plan.Encode(envelope.Message)
			envelope.Message, _ = plan.Decode(payload)
			w.work.bytes += len(payload)
		}
		w.work.resends += btoi(envelope.Message.Resend != nil)
		w.mail = append(w.mail, toyLetter{n.self, envelope})
	}
	for _, order := range actions.Orders {
		w.obey(n, now, order)
	}
}

// observe looks at an idle function once a second, or when something has touched it.
func (w *mall) observe(n *mallNode, now time.Duration) plan.Observation {
	all, free := now >= n.seenAt+time.Second, mallRoom-n.taken
	if all {
		n.seenAt = now
	}
	for _, fn := range n.Awake(now) {
		n.touched[w.index[fn.Name]] = true
	}
	for i := range n.locals {
		free -= n.locals[i].Ready
	}
	seen := plan.Observation{Heat: &heat.Report{Room: mallRoom, FreeRoom: free, Slots: 16, FreeSlots: 16, IdleCPU: 1, FreeMemory: 4 << 30}}
	for i := range n.locals {
		if l := &n.locals[i]; all || n.touched[i] {
			l.Entered, l.Serving, l.Live, l.Limit = uint64(n.entered[i]), l.Copy == plan.Whole, l.Ready, l.Rights
			l.Capacity, l.Ceiling = l.Limit*btoi(l.Serving), new(l.Live+free)
			if w.slowStart {
				l.Capacity, l.StartTime = l.Ready, 300*time.Millisecond
			}
			seen.Functions = append(seen.Functions, *l)
		}
	}
	clear(n.touched)
	return seen
}

func (w *mall) obey(n *mallNode, now time.Duration, order plan.Order) {
	i := w.index[order.Function]
	l := &n.locals[i]
	n.orders[i], n.touched[i] = order, true
	if order.Fetch != nil {
		l.Copy = plan.Whole
	}
	ready := min(max(order.Instances, min(l.Ready, n.Keep(now, l.Function))), l.Rights*btoi(l.Copy == plan.Whole))
	if ready != l.Ready {
		n.Stir(now)
	}
	w.started[i] = w.started[i] || ready > l.Ready
	l.Ready = ready
	for _, to := range slices.Sorted(maps.Keys(order.Give)) {
		count := min(order.Give[to], l.Rights-l.Ready)
		l.Rights -= count
		w.nodes[to].locals[i].Rights += count
		w.nodes[to].touched[i] = true
	}
}

func (w *mall) total(function int, count func(plan.Local) int) (total int) {
	for _, n := range w.nodes {
		total += count(n.locals[function]) * btoi(!n.dead)
	}
	return total
}

func (w *mall) ready(function int) int {
	return w.total(function, func(l plan.Local) int { return l.Ready })
}

// checkAtRest allows for a right that is just on the move.
func (w *mall) checkAtRest(t *testing.T) {
	t.Helper()
	for end := w.now + 3*time.Second; w.unrest() != nil; w.run(100 * time.Millisecond) {
		if w.now > end {
			t.Fatal(w.unrest())
		}
	}
}

// unrest compares every function's instances with its minimum, and every node's last order with the truth.
func (w *mall) unrest() error {
	for i, fn := range w.functions {
		ready, held := w.ready(i), w.total(i, func(l plan.Local) int { return l.Rights })
		if ready != fn.Min {
			return fmt.Errorf("%s has %d instances, and a minimum of %d", fn.Name, ready, fn.Min)
		}
		serves := func(node string) bool { return !w.nodes[node].dead && w.nodes[node].locals[i].Capacity > 0 }
		for name, n := range w.nodes {
			o := n.orders[i]
			if n.dead {
				continue
			}
			if o.Routes == nil || o.Outlook.FleetReady != ready || o.Outlook.FleetHeld != held || o.Outlook.Unservable {
				return fmt.Errorf("%s has %d instances and %d rights, and %s was told %+v", fn.Name, ready, held, name, o)
			}
			targets := routeTargets(o.Routes)
			if len(targets) == 0 || slices.ContainsFunc(targets, func(node string) bool { return !serves(node) }) {
				return fmt.Errorf("%s sends requests for %s to %v", name, fn.Name, targets)
			}
		}
	}
	return nil
}

func routeTargets(table *route.Table) (nodes []string) {
	for _, peer := range table.Peers {
		nodes = append(nodes, peer.Node)
	}
	for _, site := range table.Sites {
		nodes = append(nodes, site.Nodes...)
	}
	return nodes
}

func TestIdleFunctionsAddABoundedAmountOfWork(t *testing.T) {
	t.Parallel()
	work := func(functions int, drift bool) (sum mallWork) {
		w := newMall(functions)
		w.rates[0] = 20
		w.run(20 * time.Second)
		w.encodes = true
		for turn := range 20 {
			for _, n := range w.nodes {
				n.taken = turn % 7 * btoi(drift)
			}
			done := w.run(250 * time.Millisecond)
			sum.bytes, sum.predictions, sum.resends = sum.bytes+done.bytes, sum.predictions+done.predictions, sum.resends+done.resends
		}
		return sum
	}
	alone, many, drifting := work(1, false), work(400, false), work(400, true)
	t.Logf("alone %+v, beside idle functions %+v, and while room comes and goes %+v", alone, many, drifting)
	if many.bytes > alone.bytes*3/2 || drifting.bytes > 3*alone.bytes || many.resends+drifting.resends > 0 {
		t.Error("the idle functions were sent too often")
	}
	if max(many.predictions, drifting.predictions) > 8*alone.predictions {
		t.Error("the idle functions were planned too often")
	}
}

func TestIdleFunctionWakesAsSoonAsALoneOne(t *testing.T) {
	t.Parallel()
	for name, wake := range map[string]func(w *mall){
		"traffic": func(w *mall) { w.rates[0] = 300 },
		"hold": func(w *mall) {
			w.nodes["c1"].Hold(w.now, plan.Hold{Function: "f000", Order: 1, Instances: 4, Remaining: 3 * time.Second})
		},
	} {
		var took []time.Duration
		for _, functions := range []int{1, 200} {
			w := newMall(functions)
			began := w.now
			for wake(w); w.nodes["c1"].orders[0].Outlook.FleetReady < 4 && w.now < began+time.Minute; {
				w.run(mallStep)
			}
			took = append(took, w.now-began)
			clear(w.rates)
			w.run(12 * time.Second)
			w.checkAtRest(t)
			for name, n := range w.nodes {
				if functions > 1 && len(n.Awake(w.now)) > 0 {
					t.Errorf("%s keeps %d functions awake", name, len(n.Awake(w.now)))
				}
			}
		}
		if took[1] > took[0]+tuning.FleetPeriod {
			t.Errorf("%s brought instances after %v alone, and after %v among idle functions", name, took[0], took[1])
		}
	}
}

func TestNewPlannersMoveNoIdleInstance(t *testing.T) {
	t.Parallel()
	w := newMall(200)
	w.checkAtRest(t)
	var unharmed []int
	for i := range w.functions {
		if w.nodes["b0"].locals[i].Ready+w.nodes["c0"].locals[i].Ready == 0 {
			unharmed = append(unharmed, i)
		}
	}
	clear(w.started)
	w.nodes["b0"].dead = true
	w.run(4 * time.Second)
	w.checkAtRest(t)
	w.restart("b0")
	w.run(4 * time.Second)
	w.restart("c0") // before anybody has missed it
	w.run(4 * time.Second)
	w.checkAtRest(t)
	for _, i := range unharmed {
		if w.started[i] {
			t.Errorf("%s lost no instance, and yet one was started", w.functions[i].Name)
		}
	}
}

func TestIdleFunctionsOutliveTheirNodesAndTheLead(t *testing.T) {
	t.Parallel()
	w := newMall(200)
	for _, victim := range []string{"b1", w.fleet.Leads()[0]} {
		w.nodes[victim].dead = true
		w.run(5 * time.Second)
		w.checkAtRest(t)
		w.restart(victim)
		w.run(5 * time.Second)
		w.checkAtRest(t)
		w.restart(victim)
		w.run(5 * time.Second)
		w.checkAtRest(t)
	}
}

func TestChangesToIdleFunctionsOutliveLostAndLateMessages(t *testing.T) {
	t.Parallel()
	w := newMall(120)
	w.loss, w.encodes = 0.1, true
	resends := 0
	for range 40 {
		i := w.random.IntN(len(w.functions))
		changed := *w.functions[i]
		changed.Min = 2 - changed.Min
		w.functions = slices.Replace(slices.Clone(w.functions), i, i+1, &changed)
		for _, n := range w.nodes {
			n.SetFunctions(w.functions)
		}
		resends += w.run(100 * time.Millisecond).resends
	}
	w.loss = 0
	w.run(8 * time.Second)
	w.checkAtRest(t)
	if resends == 0 {
		t.Error("no table was asked for again")
	}
}

func TestLoneRequestInASiteWithoutTheImageSoonStartsAnInstanceWhereItIs(t *testing.T) {
	w := newMall(1)
	w.slowStart = true
	for name, n := range w.nodes { // site c has the most room
		n.taken = btoi(name[0] != 'c')
	}
	w.functions[0].Quota, w.functions[0].Minted = 10, 10
	asked := w.nodes["c1"]
	asked.locals[0].Rights += 2
	w.run(5 * time.Second)

	asked.entered[0], asked.touched[0] = 1, true
	asked.Wake(w.now - asked.born)
	w.run(tuning.RightsPatience / 2)
	if ready := w.ready(0); ready != 1 {
		t.Errorf("%d instances have started, want 1", ready)
	}
	if copies := w.total(0, func(l plan.Local) int { return btoi(l.Copy == plan.Whole) }); copies != 2 {
		t.Errorf("%d nodes have the image, want only the 2 that had it", copies)
	}
}
