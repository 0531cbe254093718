package node

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/agent"
	"github.com/forktree/forktree/internal/plan/heat"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/plan/weight"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/sys/cores"
	"github.com/forktree/forktree/internal/sys/poll"
)

// inboxSize holds several rounds of messages from a few hundred sites. Beyond
// it messages are dropped, which planning is built to survive.
const inboxSize = 1024

// ordersPatience is the longest that a starting node waits for a planner.
const ordersPatience = 2 * time.Second

// A loop owns the node's rules and its agent. Other goroutines reach it only through the
// channels and atomics at the top.
type loop struct {
	*node
	inbox     chan letter
	calls     chan func()
	urgent    chan struct{}
	notable   chan struct{}
	ordered   chan struct{} // closed once a planner has said where requests go
	functions atomic.Pointer[[]*function]
	visited   atomic.Pointer[[]*function] // at the last observation
	running   atomic.Pointer[[]*function] // those, and all others that have instances
	unmet     sync.Map                    // each deployed function's plan.Unmet, by name
	roles     atomic.Pointer[roles]
	cuts      atomic.Pointer[cuts]
	observed  chan struct{} // wakes measureCores
	idleCores atomic.Pointer[float64]
	lastHeat  atomic.Pointer[heat.Report]
	weighing  weighing

	changedFunctions news[string]
	changedSnapshots news[snapshot.ID]

	born        time.Time
	rules       *rules.Node
	agent       *agent.Agent
	codec       *plan.Codec
	fleet       *plan.Fleet
	members     []catalog.Member // that fleet was made from
	shared      *dispatch.Node
	machine     *cores.Machine
	neighbours  int
	markOrdered func()
	scaleOuts   *scaleOuts
	holdStamp   uint64               // of the holds that were last published
	known       map[string]*function // deleted ones too
	unservable  map[*function]bool
	// Of the catalog, as it was last taken in.
	epoch   string
	secrets map[string]catalog.Secret
}

type letter struct {
	from    string
	payload []byte
}

type roles struct {
	planner, lead string
	leads         bool
}

// cuts are the nodes and sites that this node cannot reach directly.
type cuts struct{ nodes, sites []string }

func newLoop(n *node) *loop {
	l := &loop{
		node: n, inbox: make(chan letter, inboxSize), calls: make(chan func()), born: time.Now(),
		urgent: make(chan struct{}, 1), notable: make(chan struct{}, 1), ordered: make(chan struct{}),
	}
	l.machine, l.observed = cores.ThisMachine(), make(chan struct{}, 1)
	l.idleCores.Store(new(l.machine.Count()))
	l.weighing.wanted = make(chan struct{}, 1)
	l.weighing.reading.Store(&weight.Reading{})
	l.known, l.unservable = map[string]*function{}, map[*function]bool{}
	l.markOrdered = sync.OnceFunc(func() { close(l.ordered) })
	l.functions.Store(&[]*function{})
	l.visited.Store(&[]*function{})
	l.running.Store(&[]*function{})
	l.roles.Store(&roles{})
	l.cuts.Store(&cuts{})
	return l
}

func (l *loop) now() time.Duration { return time.Since(l.born) }

// deliver takes a note from the mesh. It is decoded on the loop, since buyers' replies wait behind this call.
func (l *loop) deliver(from string, payload []byte) {
	select {
	case l.inbox <- letter{from, bytes.Clone(payload)}:
	default:
	}
}

func (l *loop) read(letter letter) {
	message, answer, err := l.codec.Decode(letter.from, letter.payload)
	switch {
	case err != nil:
		l.Log.Warn("dropped a planning message", "from", letter.from, "err", err)
	case answer != nil:
		l.send(letter.from, answer)
	case message != nil:
		l.agent.Receive(l.now(), letter.from, message)
	}
}

func (l *loop) send(to string, payload []byte) {
	l.controlMessages.Add(1)
	l.controlBytes.Add(uint64(len(payload)))
	l.mesh.Send(to, payload)
}

// do runs f on the loop, and waits for it.
func (l *loop) do(f func()) {
	done := make(chan struct{})
	select {
	case l.calls <- func() { f(); close(done) }:
		<-done
	case <-l.catalog.Done():
	}
}

// awaitOrders keeps a restarted node from taking requests before it knows where
// to send them. It does not wait long: some planner always answers, if only the
// node's own.
func (l *loop) awaitOrders(ctx context.Context) {
	if len(*l.functions.Load()) == 0 {
		return
	}
	select {
	case <-l.ordered:
	case <-time.After(ordersPatience):
	case <-ctx.Done():
	}
}

// start runs the loop until the catalog is closed, so that a node that is
// draining still has its instances and its routes.
func (l *loop) start(shared *dispatch.Node) {
	policy := cmp.Or[plan.Policy](l.Hooks.Policy, plan.Default{})
	shared.Automatic = policy.Automatic()
	l.shared, l.codec = shared, plan.NewCodec(rand.Uint32())
	l.syncMembers(l.catalog.View())
	l.agent = agent.New(l.Name, l.fleet, policy, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	l.agent.SetRooms(roomPort{l})
	l.rules = rules.New(rules.Config{
		Name: l.Name, Room: l.Room, StandbyLimit: l.StandbyLimit, ReserveOnly: l.ReserveOnly,
		Agent: l.agent, Machine: machinePort{l}, Depot: depotPort{l},
	})
	l.scaleOuts = &scaleOuts{catalog: l.catalog, agent: l.agent, log: l.Log, clock: &l.clock, now: l.now, function: l.function}
	l.syncCatalog()
	go l.run()
	go l.measureCores()
	go l.weigh()
	if l.MemoryLimit > 0 {
		go l.guardMemory()
	}
}

func (l *loop) run() {
	timer := time.NewTimer(0)
	for {
		select {
		case <-timer.C:
		case letter := <-l.inbox:
			l.read(letter)
		case <-l.urgent:
			l.takeNews()
			l.rules.Sync(l.now())
			l.agent.Wake(l.now())
		case <-l.notable:
			l.agent.Stir(l.now())
		case call := <-l.calls:
			call()
		case <-l.catalog.Changed():
			l.syncCatalog()
		case <-l.catalog.Done():
			for _, f := range *l.functions.Load() {
				f.pool.Close()
			}
			return
		}
		// Hear everyone out before judging who has been silent.
		for range len(l.inbox) {
			l.read(<-l.inbox)
		}
		l.takeNews()
		if visited, observed := l.rules.Tick(l.now()); observed {
			l.publish(visited)
			l.publishHolds()
		}
		l.act(l.agent.Take())
		if l.agent.HoldStamp() != l.holdStamp {
			l.publishHolds()
		}
		l.scaleOuts.check()
		timer.Reset(l.rules.Due() - l.now())
	}
}

// publish shows other goroutines what an observation has found.
func (l *loop) publish(observed []*rules.Function) {
	visited := make([]*function, 0, len(observed))
	for _, seen := range observed {
		f := l.known[seen.Name()]
		if !seen.Deployed() {
			l.clearDeleted(f)
			l.unmet.Delete(f.name)
			continue
		}
		f.knownCeiling.Store(seen.Ceiling())
		l.unmet.Store(f.name, seen.Unmet())
		f.published.Store(new(seen.Readiness()))
		l.syncCopySearch(f, f.front.Counters().Refused)
		visited = append(visited, f)
	}
	running := slices.Clone(visited)
	for _, f := range *l.running.Load() {
		if f.rules.Runs() && !slices.Contains(visited, f) {
			running = append(running, f)
		}
	}
	l.visited.Store(&visited)
	l.running.Store(&running)
	l.syncReach(visited)
	l.syncWeighing()
	poll.Nudge(l.observed)
}

func (l *loop) act(actions agent.Actions) {
	for _, envelope := range actions.Send {
		l.send(envelope.To, l.codec.Encode(envelope.To, envelope.Message))
	}
	if l.rules.Obey(l.now(), actions.Orders) {
		l.markOrdered()
	}
	if len(actions.TestSpeed) > 0 {
		go l.testSpeed(actions.TestSpeed)
	}
	for _, e := range actions.Events {
		e.Function = plan.FunctionOf(e.Function)
		l.events.Add(e)
	}
	if now := (roles{l.agent.Planner(), l.agent.Lead(), l.agent.Leads()}); now != *l.roles.Load() {
		l.roles.Store(&now)
		l.scaleOuts.sync(l.catalog.View())
		l.Log.Info("planning", "planner", now.planner, "lead", now.lead, "leads", now.leads)
	}
}
