package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/agent"
	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/plan/instances"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/weight"
)

// ordersPatience is how long a new node waits before it opens its gateway anyway.
const ordersPatience = 2 * time.Second

const never = time.Duration(math.MaxInt64)

// A node is one life of the process on a machine.
type node struct {
	*world
	*machine
	loop
	*clock     // its site's
	life   int // counts from 1 on each machine
	born   time.Duration
	random *rand.Rand

	registeredAs int64 // the machine's incarnation
	unconfirmed  bool  // it has caught up from other nodes, and has not registered
	phase        rules.Phase
	closing      bool // to clients

	dead, paused bool
	pausedAt     time.Duration
	postponed    []task // what came due while it was paused

	rules            *rules.Node
	agent            *agent.Agent
	deployments      []*deployment // in the scenario's order
	watches          []*watch
	knownRequests    int // of the ledger's
	catalogRevision  int64
	syncing          bool
	room             allot.Room
	spares           int
	blanks           *blanks // nil at first
	cpuAt            time.Duration
	cpuUsed, idleCPU float64

	open    bool // to clients
	scale   weight.Scale
	naps    naps
	reading weight.Reading
	heeded  weight.Reading // by clients
	clients buyerSet
	peers   map[string]*peer
	conns   []*conn

	images      []*image
	preferences []rules.Preference
	caching     *image  // on its way into the disk cache
	diskRate    float64 // 0 until it has loaded a cached copy
	served      []*stream
	slotsUsed   int
}

// start gives the machine a node that has caught up: with the ledger, or if it
// is unconfirmed, with other nodes.
func (w *world) start(m *machine, unconfirmed bool) *node {
	m.lives++
	n := &node{
		world: w, machine: m, clock: m.site.clock, life: m.lives, born: w.now,
		random: w.Scenario.Rand(fmt.Sprint("node ", m.name, m.lives)),
		loop:   loop{timerAt: never, codec: plan.NewCodec(uint32(m.lives) << 24)}, room: allot.Room{Free: w.Scenario.Fleet.InstancesPerNode},
		peers: map[string]*peer{}, idleCPU: 1, cpuAt: w.now, cpuUsed: m.cores.used(w.now),
	}
	if m.node, n.unconfirmed = n, unconfirmed; unconfirmed {
		n.fromLedger(func() { n.register(); n.notify() })
	} else {
		n.register()
	}
	n.watchForDeadNodes()
	n.agent = agent.New(m.name, w.fleet, w.Policy.Plan, n.random)
	n.rules = rules.New(rules.Config{
		Name: m.name, Room: w.Scenario.Fleet.InstancesPerNode,
		StandbyLimit: int64(n.standbyLimit()), ReserveOnly: !w.fillsStandby(),
		Agent: n.agent, Machine: machinePort{n}, Depot: depotPort{n},
	})
	for _, f := range w.functions {
		d := &deployment{
			node: n, fn: f, lastRequest: -time.Hour, sweepAt: never,
			router: route.New(m.name, w.fleet.Rank(m.name), n.random, n.usable),
		}
		d.core = instances.New(poolHost{d}, w.Policy.Plan.Automatic(), w.Scenario.Deadline)
		d.rules = n.rules.Add(f.Name, poolPort{d})
		n.deployments = append(n.deployments, d)
	}
	n.syncCatalog()
	n.after(ordersPatience, func() { n.open = !n.closing })
	// Nodes do not start in step.
	n.after(time.Duration(n.random.Int64N(int64(25*time.Millisecond))), n.turn)
	return n
}

// age is the time on the node's own clock.
func (n *node) age() time.Duration { return n.now - n.born }

func (n *node) after(d time.Duration, f func()) { n.schedule(n.now+d, n, taskFunc(f)) }

// syncCatalog takes in what the ledger holds now.
func (n *node) syncCatalog() {
	for _, d := range n.deployments {
		d.syncRecord()
		before := d.core.Purse.Held()
		if !n.unconfirmed && !n.lacksLedger {
			d.core.Purse.Sync(d.fn.parcels[n.index])
		}
		if d.core.Purse.Held() != before {
			d.core.Reconcile()
			n.rules.Touch(d.fn.Name)
			n.agent.Stir(n.age())
		}
	}
	n.catalogRevision = n.ledger.revision
	n.agent.SetFleet(n.fleet)
	n.rules.Sync(n.age())
	for _, request := range n.ledger.requests[n.knownRequests:] {
		n.agent.Hold(n.age(), request.hold(n.now))
	}
	n.knownRequests = len(n.ledger.requests)
}

func (d *deployment) syncRecord() {
	f := d.fn
	if d.record == f.record && d.redirections == f.redirections {
		return
	}
	replaced := d.newest != f.published
	change := rules.Change{Revised: replaced, Replaced: replaced, Redirected: d.redirections != f.redirections}
	d.record, d.newest, d.redirections = f.record, f.published, f.redirections
	d.rules.Deploy(d.age(), *f.record, change)
}

// measureCores mirrors package node's.
func (n *node) measureCores() {
	cores, elapsed := n.machine.cores, n.now-n.cpuAt
	if elapsed < pool.MeasureEvery {
		return
	}
	used := cores.used(n.now)
	n.idleCPU = max(0, 1-(used-n.cpuUsed)/cores.count/elapsed.Seconds())
	n.cpuAt, n.cpuUsed = n.now, used
	n.weigh(elapsed)
	for _, d := range n.deployments {
		d.core.Computed(elapsed, d.computed)
		d.computed = 0
	}
}

// kill ends the node's process, and with it all that the node runs.
func (n *node) kill() {
	n.dead, n.machine.node, n.postponed = true, nil, nil
	n.excuseScaleOuts()
	n.countStranded(false)
	for _, b := range n.clients {
		n.attemptEnded(b, entryLost, n.now)
	}
	for _, d := range n.deployments {
		d.fn.countInstances(n.now-n.zero, -len(d.instances))
		d.dropSpare()
	}
	for len(n.conns) > 0 {
		n.conns[0].close()
	}
	for len(n.served) > 0 {
		n.served[0].end(source.Crashed)
	}
	for _, img := range n.images {
		img.stopFetching()
	}
}

func (n *node) pause() {
	n.paused, n.pausedAt = true, n.now
	n.excuseScaleOuts()
	n.watchMesh()
}

func (n *node) resume() {
	if n.paused && !n.dead {
		n.countStranded(true)
	}
	n.paused = false
	for _, t := range n.postponed {
		n.schedule(n.now, n, t)
	}
	n.postponed = nil
}
