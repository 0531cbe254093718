package sim

import (
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/agent"
)

// A loop is the one thread on which a node plans. A turn takes processor time for each message that it reads or
// writes. The messages that it writes leave when it ends, and those that come meanwhile wait for the next.
type loop struct {
	codec            *plan.Codec
	inbox            []letter
	outbox           []letter      // of this turn
	work             time.Duration // likewise
	woken, stirred   bool
	changedFunctions []*function
	changedSnapshots []*snapshot

	timerAt, busyUntil time.Duration
}

// inboxSize is package node's.
const inboxSize = 1024

type letter struct {
	node    string // the other one
	payload []byte
}

// wake asks for a report at once.
func (n *node) wake() {
	n.woken = true
	n.turnBy(n.now)
}

func (n *node) copiesChanged(s *snapshot) {
	n.changedSnapshots = append(n.changedSnapshots, s)
	n.wake()
}

// changed asks for a report on the function soon.
func (d *deployment) changed() {
	d.changedFunctions, d.stirred = append(d.changedFunctions, d.fn), true
	d.turnBy(d.now)
}

func (n *node) receive(from string, payload []byte) {
	if len(n.inbox) < inboxSize {
		n.inbox = append(n.inbox, letter{from, payload})
	}
	n.turn()
}

func (n *node) turnBy(at time.Duration) {
	if at = max(at, n.busyUntil); at < n.timerAt {
		n.timerAt = at
		n.inSite(at, n)
	}
}

// run is the node's timer.
func (n *node) run() {
	if n.now >= n.timerAt {
		n.timerAt = never
		n.turn()
	}
}

// turn makes a pass through the loop as soon as that is free.
func (n *node) turn() {
	if n.now < n.busyUntil {
		n.turnBy(n.busyUntil)
	} else {
		n.endTurn(n.decide())
	}
}

// decide is the part of a turn that runs the product's code.
func (n *node) decide() agent.Actions {
	now := n.age()
	for _, l := range n.inbox {
		n.read(now, l)
	}
	clear(n.inbox)
	n.inbox = n.inbox[:0]
	n.takeNews()
	if n.woken {
		n.woken = false
		n.rules.Sync(now)
		n.agent.Wake(now)
	}
	if n.stirred {
		n.stirred = false
		n.agent.Stir(now)
	}
	n.rules.Tick(now)
	actions := n.agent.Take()
	if n.rules.Obey(now, actions.Orders) {
		n.open = !n.closing
	}
	return actions
}

func (n *node) read(now time.Duration, l letter) {
	message, answer, err := n.codec.Decode(l.node, l.payload)
	n.work += n.Costs.noteCPU(message)
	switch {
	case err != nil:
		panic(err) // the simulated network spoils nothing
	case answer != nil:
		n.outbox = append(n.outbox, letter{l.node, answer})
	case message != nil:
		if n.overhearRead != nil {
			n.outside(func() { n.overhearRead(message) })
		}
		n.agent.Receive(now, l.node, message)
	}
}

func (n *node) takeNews() {
	for _, f := range n.changedFunctions {
		n.rules.Touch(f.Name)
	}
	for _, s := range n.changedSnapshots {
		n.rules.TouchSnapshot(s.id)
	}
	n.changedFunctions, n.changedSnapshots = n.changedFunctions[:0], n.changedSnapshots[:0]
}

func (n *node) endTurn(actions agent.Actions) {
	for _, envelope := range actions.Send {
		n.outbox = append(n.outbox, letter{envelope.To, n.codec.Encode(envelope.To, envelope.Message)})
		n.work += n.Costs.noteCPU(envelope.Message)
	}
	n.chargeTurn(n.work + time.Duration(actions.Decisions)*n.Costs.DecisionCPU)
	if letters := n.outbox; len(letters) > 0 {
		n.inSite(n.busyUntil, taskFunc(func() { n.send(actions.Send, letters) }))
	}
	n.outbox, n.work = nil, 0
	for _, e := range actions.Events {
		n.log(e)
	}
	if len(actions.TestSpeed) > 0 {
		n.testSpeed(actions.TestSpeed)
	}
	n.checkWatches()
	n.turnBy(n.born + n.rules.Due())
}

// chargeTurn does not make the loop queue behind requests, since the kernel gives its thread a share of the cores.
// On a machine with less than one, the turn takes that much longer.
func (n *node) chargeTurn(work time.Duration) {
	if work == 0 {
		return
	}
	n.compute(n.machine, work, 0)
	cores := n.machine.cores
	n.busyUntil = n.now + time.Duration(float64(n.hardware.slowed(work))/min(1, cores.count)) + cores.wake
	if n.Scenario.Score.Contains(n.now - n.zero) {
		n.planningTime += n.hardware.slowed(work)
	}
}

func (n *node) send(envelopes []agent.Envelope, letters []letter) {
	for _, envelope := range envelopes {
		if n.overhear != nil {
			n.outside(func() { n.overhear(n, envelope) })
		}
	}
	for _, l := range letters {
		n.sendNote(l.node, l.payload)
	}
}

func (c *Costs) noteCPU(m *plan.Message) time.Duration {
	return c.NoteCPU + time.Duration(entries(m))*c.EntryCPU
}

// entries counts the functions that a message is about.
func entries(m *plan.Message) int {
	switch {
	case m == nil:
	case m.Report != nil:
		return len(m.Report.Functions)
	case m.Orders != nil:
		return len(m.Orders.Functions)
	case m.SiteReport != nil:
		return len(m.SiteReport.Functions)
	case m.Plan != nil:
		return len(m.Plan.Functions)
	case m.Relayed != nil:
		return entries(m.Relayed.Message)
	}
	return 0
}
