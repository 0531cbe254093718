package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/agent"
	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/workset"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// These, and the behaviour in this file, mirror package node.
const (
	ordersPatience = 2 * time.Second // before a new node opens its gateway anyway
)

const never = time.Duration(math.MaxInt64)

// A node is one life of the process on a machine.
type node struct {
	*world
	*machine
	life   int // counts from 1 on each machine
	born   time.Duration
	random *rand.Rand

	registeredAs int64 // the machine's incarnation
	unconfirmed  bool  // it has caught up from other nodes, and has not registered
	phase        phase

	dead, paused bool
	pausedAt     time.Duration
	postponed    []task // what came due while it was paused

	agent            *agent.Agent
	timerAt          time.Duration
	woken, stirred   bool
	deployments      []*deployment // in the scenario's order
	watches          []*watch
	knownRequests    int // of the ledger's
	catalogRevision  int64
	syncing          bool
	room             allot.Room
	spares           int
	blanks           map[bool]*blanks // by whether they are for servers
	cpuAt            time.Duration
	cpuUsed, idleCPU float64

	open    bool // to clients
	clients buyerSet
	peers   map[string]*peer
	conns   []*conn

	images    []*image
	caching   *image  // on its way into the disk cache
	diskRate  float64 // 0 until it has loaded a cached copy
	served    []*stream
	slotsUsed int
}

// start gives the machine a node that has caught up: with the ledger, or if it
// is unconfirmed, with other nodes.
func (w *world) start(m *machine, unconfirmed bool) *node {
	m.lives++
	n := &node{
		world: w, machine: m, life: m.lives, born: w.now, random: w.Scenario.Rand(fmt.Sprint("node ", m.name, m.lives)),
		timerAt: never, room: allot.Room{Free: w.Scenario.Fleet.InstancesPerNode}, blanks: map[bool]*blanks{},
		peers: map[string]*peer{}, idleCPU: 1, cpuAt: w.now, cpuUsed: m.cores.used(w.now),
	}
	if m.node, n.unconfirmed = n, unconfirmed; unconfirmed {
		n.fromLedger(func() { n.register(); n.notify() })
	} else {
		n.register()
	}
	n.watchForDeadNodes()
	n.agent = agent.New(m.name, w.fleet, w.Policy.Plan, n.random)
	for _, f := range w.functions {
		n.deployments = append(n.deployments, &deployment{
			node: n, fn: f, lastRequest: -time.Hour, sweepAt: never,
			sizer:  pool.Sizer{Automatic: w.Policy.Plan.Automatic(), CostlyForks: f.costs.Servers, Deadline: w.Scenario.Deadline},
			router: route.New(m.name, w.fleet.Rank(m.name), n.random, n.usable),
		})
	}
	n.syncCatalog()
	n.after(ordersPatience, func() { n.open = n.phase < closing })
	// Nodes do not start in step.
	n.after(time.Duration(n.random.Int64N(int64(25*time.Millisecond))), n.turn)
	return n
}

// age is the time on the node's own clock.
func (n *node) age() time.Duration { return n.now - n.born }

func (n *node) after(d time.Duration, f func()) { n.schedule(n.now+d, n, taskFunc(f)) }

// wake asks for a report at once, and stir for one soon.
func (n *node) wake() {
	if !n.woken {
		n.woken = true
		n.after(0, func() {
			n.woken = false
			n.syncImages()
			n.agent.Wake(n.age())
			n.turn()
		})
	}
}

func (n *node) stir() {
	if !n.stirred {
		n.stirred = true
		n.after(0, func() {
			n.stirred = false
			n.agent.Stir(n.age())
			n.turn()
		})
	}
}

func (n *node) receive(from string, m *plan.Message) {
	n.agent.Receive(n.age(), from, m)
	n.turn()
}

// run is the node's timer.
func (n *node) run() {
	if n.now >= n.timerAt {
		n.timerAt = never
		n.turn()
	}
}

// turn is the end of each pass through the node's loop.
func (n *node) turn() {
	if n.age() >= n.agent.Due() {
		n.agent.Tick(n.age(), n.observe)
	}
	actions := n.agent.Take()
	for _, envelope := range actions.Send {
		if n.overhear != nil {
			n.overhear(n, envelope)
		}
		n.sendNote(envelope.To, envelope.Message)
	}
	for _, order := range actions.Orders {
		n.deployments[n.Scenario.FunctionIndex(order.Function)].obey(order)
	}
	for _, e := range actions.Events {
		n.log(e)
	}
	if len(actions.TestSpeed) > 0 {
		n.testSpeed(actions.TestSpeed)
	}
	n.checkWatches()
	if due := n.born + n.agent.Due(); due < n.timerAt {
		n.timerAt = due
		n.schedule(due, n, n)
	}
}

// syncCatalog takes in what the ledger holds now.
func (n *node) syncCatalog() {
	planned := make([]*plan.Function, len(n.deployments))
	for i, d := range n.deployments {
		d.followRelease()
		if newest := d.fn.published; newest != d.newest {
			if d.newest != nil {
				d.retired = append(d.retired, d.newest)
				n.agent.Wake(n.age())
			}
			d.newest, d.preloaded, d.changedAt = newest, false, n.now
		}
		planned[i] = d.fn.record
		before := d.purse.Held()
		if !n.unconfirmed && !n.lacksLedger {
			d.purse.Sync(d.fn.parcels[n.index])
		}
		if d.reconcile(); d.purse.Held() != before {
			n.agent.Stir(n.age())
		}
	}
	n.catalogRevision = n.ledger.revision
	n.agent.SetFleet(n.fleet)
	n.agent.SetFunctions(planned)
	n.syncImages()
	for _, request := range n.ledger.requests[n.knownRequests:] {
		n.agent.Hold(n.age(), request.hold(n.now))
	}
	n.knownRequests = len(n.ledger.requests)
}

// syncImages tells each pool what it can fork from.
func (n *node) syncImages() {
	n.syncCache()
	for _, d := range n.deployments {
		var from forkSource
		d.copy = plan.None
		if n.stores(d.newest) {
			d.copy, from = plan.Stored, forkSource{snapshot: d.newest, onDisk: true, stall: workset.FromDisk}
		}
		img := n.image(d.newest)
		if img != nil && !img.whole && (d.predecessor() == nil || d.use.Recent(n.age())) {
			d.use.Arriving(n.age(), !img.standby)
		}
		if img != nil && !d.filling() {
			if d.copy = max(d.copy, plan.Arriving); img.whole {
				d.copy = plan.Whole
			}
			if img.whole {
				from = forkSource{snapshot: d.newest, whole: true, mode: img.forkMode()}
			} else if img.forecast.Start {
				from = forkSource{snapshot: d.newest, stall: img.forecast.Stall, mode: img.forkMode()}
			}
		}
		from = d.orInterim(from)
		d.syncKeep()
		if n.phase >= empty {
			from = forkSource{}
		}
		d.setSource(from)
		d.endOverdue()
		if d.copy == plan.Stored && !d.preloaded {
			d.preloaded = true
			_ = n.fetch(d.newest, source.Feed{}) // as on a real node, a first request would try again
		} else {
			d.loadSuccessor()
		}
		d.paceImage()
		d.dropRetired()
	}
}

func (d *deployment) syncKeep() {
	if d.sizer.Keep = d.agent.Keep(d.age(), d.fn.Name); d.phase >= replacing {
		d.sizer.Keep = 0
	}
}

// paceImage holds back an image that arrives beside one that serves. A real node
// fills it on half a core, and receiving it takes about as much again.
func (d *deployment) paceImage() {
	if s, ok := d.takeover.InHand(); ok {
		d.image(s).threads.perSecond = d.Costs.FetchThreads
	}
	if img := d.image(d.newest); img != nil {
		img.threads.perSecond = d.Costs.FetchThreads
		if d.heldBack() && d.source.snapshot != nil && d.source.whole && !d.takeover.Urgent(d.age()) {
			img.threads.perSecond = min(1, d.Costs.FetchThreads)
		}
	}
}

func (n *node) observe() plan.Observation {
	n.syncImages()
	n.measureCores()
	seen := plan.Observation{Functions: make([]plan.Local, len(n.deployments)), StandbyBytes: n.standbyBytes(), Draining: n.phase >= replacing}
	seen.CacheBytes = n.cacheLimit()
	seen.Catalog.Revision, seen.Reached, seen.Offline = n.catalogRevision, n.catalogRevision, !n.reachesLedger(n.machine)
	for i, d := range n.deployments {
		serving := d.source.snapshot != nil
		d.use.Observe(n.age(), len(d.instances) > 0, d.fn.record.Idle)
		seen.Functions[i] = plan.Local{
			Function: d.fn.Name, Snapshot: d.newest.id, Copy: d.copy,
			Standby: d.use.Holding(n.age(), d.copy == plan.Whole, d.filling(), d.keeps()), Disk: d.diskHolding(),
			Serving: serving, Slow: serving && !d.source.whole, Speed: d.sizer.Speed(), Ready: d.ready, Outgoing: d.remixer.Outgoing(), Live: len(d.instances),
			Rights: d.purse.Held(), Leaving: d.purse.Held() - d.purse.Usable(), Limit: d.allowed(), Capacity: d.sizer.Capacity(d.state()),
			Entered: d.entered, FromOtherSites: d.fromOtherSites, Urgent: d.takeover.Urgent(n.age()), Outdated: d.predecessor() != nil,
			Service: d.sizer.Service(), StartTime: d.sizer.StartTime(), Lost: d.router.Lost(d.now), Usage: d.sizer.Usage(),
		}
		d.describeOpen(&seen.Functions[i])
		d.describeInHand(&seen.Functions[i])
		if n.lacksLedger { // a gift would not reach it
			seen.Functions[i].Ceiling, seen.Functions[i].Checking = new(d.purse.Held()), true
		}
		if img := n.image(d.newest); img != nil {
			seen.Functions[i].Arrived = 1 - img.missing()
		}
		if img := n.image(d.newest); img != nil && img.steering != nil {
			seen.Functions[i].Parents = img.steering.Parents()
		}
		if n.now < d.forkAt {
			n.agent.Refuse(n.age(), d.fn.Name, d.failure)
		}
	}
	n.understate(seen.Functions)
	n.tidy()
	if n.staleHeat == 0 {
		free, idle := n.memory()
		seen.Heat = &heat.Report{
			Room: n.Scenario.Fleet.InstancesPerNode, FreeRoom: n.room.Free, FreeMemory: int64(free + idle),
			Slots: n.Scenario.Fleet.LinkSlots, FreeSlots: n.freeSlots(), Streams: n.bulkStreams(), Disk: n.diskRate,
			Cores: n.machine.cores.count, IdleCPU: n.idleCPU,
		}
		if n.Costs.SharedCores {
			seen.Heat.Neighbours = len(n.machines) - 1
		}
	}
	return seen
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
	for _, d := range n.deployments {
		held, _ := d.olderThan(d.sizer.HeldAfter())
		d.sizer.Computed(elapsed, d.computed, d.state(), held)
		d.computed = 0
	}
}

// obey carries out as much of an order as the node's own resources allow.
func (d *deployment) obey(order plan.Order) {
	d.outlook = order.Outlook
	d.syncKeep()
	if img := d.image(d.newest); order.Follow != nil && order.Follow.Snapshot == d.newest.id && img != nil && img.steering != nil {
		img.follow(order.Follow.Feed)
	}
	if fetch := order.Fetch; fetch != nil && fetch.Snapshot == d.newest.id && d.copy != plan.Arriving && d.copy != plan.Whole {
		d.stopStandby()
		refusal := errNoRoom
		if d.room.Free+len(d.instances) > 0 || order.Allotment.MayTake {
			refusal = d.fetchMain(fetch.Feed)
		}
		if refusal != nil {
			d.agent.Refuse(d.age(), d.fn.Name, refusal.Error())
			d.logAbout(d.newest, event.Event{Kind: event.Refused, Reason: refusal.Error()})
		}
		d.syncImages()
	}
	d.obeyStandby(order)
	d.sizer.Allowance = order.Allowance
	d.setShare(allot.Share{Allotment: order.Allotment, Instances: d.share.Instances})
	if d.phase == inService {
		d.sizer.Target = order.Instances
	}
	d.reconcile()
	d.setRoutes(order.Routes)
	d.open = d.open || d.phase < closing && len(order.Routes.Peers)+len(order.Routes.Sites) > 0
	if to := quota.RetainingGift(order.Give, d.purse.Held(), order.Retain); len(to) > 0 && !d.giving {
		d.give(to, order.Recall)
	}
}

// kill ends the node's process, and with it all that the node runs.
func (n *node) kill() {
	n.dead, n.machine.node, n.postponed = true, nil, nil
	n.excuseScaleOuts()
	for _, b := range n.clients {
		n.attemptEnded(b, entryLost)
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
	n.paused = false
	for _, t := range n.postponed {
		n.schedule(n.now, n, t)
	}
	n.postponed = nil
}
