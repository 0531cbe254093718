package node

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/agent"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/sys/cores"
	"github.com/forktree/forktree/internal/sys/poll"
)

// inboxSize holds several rounds of messages from a few hundred sites. Beyond
// it messages are dropped, which planning is built to survive.
const inboxSize = 1024

// ordersPatience is the longest that a starting node waits for a planner.
const ordersPatience = 2 * time.Second

// A loop owns the node's agent. Other goroutines reach it only through the
// channels and atomics at the top.
type loop struct {
	*node
	inbox     chan letter
	calls     chan func()
	urgent    chan struct{}
	notable   chan struct{}
	ordered   chan struct{} // closed once a planner has said where requests go
	functions atomic.Pointer[[]*function]
	roles     atomic.Pointer[roles]
	cuts      atomic.Pointer[cuts]
	observed  chan struct{} // wakes measureCores
	idleCores atomic.Pointer[float64]
	lastHeat  atomic.Pointer[heat.Report]

	born        time.Time
	agent       *agent.Agent
	fleet       *plan.Fleet
	members     []catalog.Member // that fleet was made from
	shared      *dispatch.Node
	machine     *cores.Machine
	neighbours  int
	markOrdered func()
	scaleOuts   *scaleOuts
	deleted     map[string]*function
}

type letter struct {
	from    string
	message *plan.Message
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
	l.deleted = map[string]*function{}
	l.markOrdered = sync.OnceFunc(func() { close(l.ordered) })
	l.functions.Store(&[]*function{})
	l.roles.Store(&roles{})
	l.cuts.Store(&cuts{})
	return l
}

func (l *loop) now() time.Duration { return time.Since(l.born) }

// wake asks for a report at once, and changed for one soon. Neither blocks.
func (l *loop) wake()    { poll.Nudge(l.urgent) }
func (l *loop) changed() { poll.Nudge(l.notable) }

// deliver takes a note from the mesh.
func (l *loop) deliver(from string, payload []byte) {
	message, err := plan.Decode(payload)
	if err != nil {
		l.Log.Warn("dropped a planning message", "from", from, "err", err)
		return
	}
	select {
	case l.inbox <- letter{from, message}:
	default:
	}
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
	l.shared = shared
	l.syncMembers(l.catalog.View())
	l.agent = agent.New(l.Name, l.fleet, policy, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	l.scaleOuts = &scaleOuts{catalog: l.catalog, agent: l.agent, log: l.Log, clock: &l.clock, now: l.now, function: l.function}
	l.syncCatalog()
	go l.run()
	go l.measureCores()
	if l.MemoryLimit > 0 {
		go l.guardMemory()
	}
}

func (l *loop) run() {
	timer, forecast, forecasts := time.NewTimer(0), time.NewTimer(0), true
	for {
		select {
		case <-timer.C:
		case <-forecast.C:
			forecasts = false
			l.syncImages()
		case letter := <-l.inbox:
			l.agent.Receive(l.now(), letter.from, letter.message)
		case <-l.urgent:
			l.syncImages()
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
			letter := <-l.inbox
			l.agent.Receive(l.now(), letter.from, letter.message)
		}
		if now := l.now(); now >= l.agent.Due() {
			l.syncCalendar()
			l.agent.Tick(now, l.observe)
			l.syncReach()
		}
		l.act(l.agent.Take())
		l.publishHolds()
		l.scaleOuts.check()
		timer.Reset(l.agent.Due() - l.now())
		if !forecasts && l.forecasting() {
			forecasts = true
			forecast.Reset(forecastEvery)
		}
	}
}

func (l *loop) act(actions agent.Actions) {
	for _, envelope := range actions.Send {
		payload := plan.Encode(envelope.Message)
		l.controlMessages.Add(1)
		l.controlBytes.Add(uint64(len(payload)))
		l.mesh.Send(envelope.To, payload)
	}
	for _, order := range actions.Orders {
		if f := l.function(order.Function); f != nil {
			l.obey(f, order)
		} else if order.Fetch != nil {
			l.fetchCanary(order)
		}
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
