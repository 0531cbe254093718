package sim

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Most of the work of simulating a large fleet is the planning that its nodes really do. So their turns wait for the next
// multiple of batchEvery, and then decide side by side. Meanwhile each node changes only itself, and puts off whatever
// else it would change. That is done afterwards, node by node, so the outcome does not depend on the threads.
const (
	// batchEvery delays a turn by half as long on average, which is small beside the planning period.
	batchEvery = 2 * time.Millisecond
	// largeFleet is the nodes, times the functions, from which batches are large enough to pay.
	largeFleet = 4096
)

// batching is a world's part in that.
type batching struct {
	batchEvery time.Duration // 0 if turns are not batched
	batch      []*node
	deciding   bool
}

// batchMember is a node's.
type batchMember struct {
	inBatch bool
	landing []*stream
	putOff  []func()
}

func (o Options) large() bool {
	return len(o.Scenario.Fleet.Nodes())*len(o.Scenario.Functions) >= largeFleet
}

func batchingFor(o Options) batching {
	if o.Costs.SharedCores || !o.large() {
		return batching{}
	}
	return batching{batchEvery: batchEvery}
}

// outside makes a change to anything but the node itself.
func (n *node) outside(change func()) {
	if n.deciding {
		n.putOff = append(n.putOff, change)
	} else {
		change()
	}
}

// schedule and every are the clock's, and safe while the node decides.
func (n *node) schedule(at time.Duration, owner *node, t task) {
	if n.deciding {
		n.outside(func() { n.clock.schedule(at, owner, t) })
	} else {
		n.clock.schedule(at, owner, t) // with no closure, since every request comes here
	}
}

func (n *node) every(period time.Duration, owner *node, f func() bool) {
	n.outside(func() { n.clock.every(period, owner, f) })
}

func (n *node) joinBatch() {
	if n.inBatch {
		return
	}
	if len(n.batch) == 0 {
		n.world.after(n.batchEvery-n.now%n.batchEvery, n.runBatch)
	}
	n.inBatch, n.batch = true, append(n.batch, n)
}

func (w *world) runBatch() {
	var running []*node
	for _, n := range w.batch {
		n.inBatch = false
		if n.dead || n.paused {
			n.after(0, n.turn)
		} else if n.agent.Planner() == n.name || n.agent.Leads() {
			running = slices.Insert(running, 0, n) // the longest turns start first
		} else {
			running = append(running, n)
		}
	}
	w.batch = nil
	w.together(running, (*node).decide)
	for _, n := range running {
		n.endTurn()
	}
}

// landTogether has each node take in what its streams have brought.
func (w *world) landTogether() {
	var nodes []*node
	for _, s := range w.flows {
		if !s.canLand() {
			continue
		}
		n := s.image.node
		if len(n.landing) == 0 {
			nodes = append(nodes, n)
		}
		n.landing = append(n.landing, s)
	}
	w.together(nodes, func(n *node) {
		for _, s := range n.landing {
			s.land()
		}
		n.landing = n.landing[:0]
	})
}

// together has nodes decide side by side, and then makes the changes that they have put off.
func (w *world) together(nodes []*node, decide func(*node)) {
	const mostThreads = 8 // one planner's turn is as long as an eighth of a batch
	var threads sync.WaitGroup
	var taken atomic.Int64
	work := func() {
		for i := int(taken.Add(1)); i <= len(nodes); i = int(taken.Add(1)) {
			decide(nodes[i-1])
		}
	}
	w.deciding = true
	for range min(len(nodes), runtime.GOMAXPROCS(0), mostThreads) - 1 {
		threads.Go(work)
	}
	work()
	threads.Wait()
	w.deciding = false
	for _, n := range nodes {
		for _, change := range n.putOff {
			change()
		}
		n.putOff = nil
	}
}
