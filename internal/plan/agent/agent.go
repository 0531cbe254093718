// Package agent is one node's share of the planning, as a pure state machine. It picks
// who plans the site and who leads the fleet, carries their messages round cut links,
// and runs the planners whose turn it is. What to do is decided by packages member,
// site and fleet.
package agent

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/follow"
	"github.com/forktree/forktree/internal/plan/member"
	"github.com/forktree/forktree/internal/plan/room"
	"github.com/forktree/forktree/internal/plan/tuning"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// Actions are what an agent asks of its node.
type Actions struct {
	Send   []Envelope
	Orders []plan.Order // for this node; tell the agent with Refuse if a Fetch is turned down
	Events []event.Event
	// TestSpeed names the nodes to run a speed test with. Give the result to Agent.Tested.
	TestSpeed []string
	// Decisions counts those that the planner or the lead has made, one for each function of each node or site.
	Decisions int
}

// An Envelope is a message and its recipient.
type Envelope struct {
	To      string
	Message *plan.Message
}

// An Agent is one node's share of the planning. Give it the fleet and the
// functions, then call Tick whenever Due has come and Receive for each message,
// and after either carry out what Take returns. Times count from any fixed
// moment on a clock that never goes back.
type Agent struct {
	self      string
	site      string
	draining  bool
	policy    plan.Policy
	random    *rand.Rand
	fleet     *plan.Fleet
	functions []*plan.Function
	byName    map[string]*plan.Function
	holds     holds
	witness   witness
	lag       catalogLag
	late      lateness
	rooms     Rooms
	out       Actions

	member  reporter
	planner *planner // nil unless the node follows itself
	lead    *lead    // nil unless some planner reports here
}

// New returns the agent of the named node, which must be in the fleet.
func New(self string, fleet *plan.Fleet, policy plan.Policy, random *rand.Rand) *Agent {
	a := &Agent{self: self, policy: policy, random: random, holds: holds{byFunction: map[string]functionHolds{}}, witness: witness{}, rooms: noRooms{}}
	a.member = reporter{Agent: a, decisions: member.New(), driftAt: map[string]time.Duration{}}
	a.member.uplink = uplink{Follower: follow.New(tuning.SiteSlack), agent: a, role: plan.Planner}
	a.SetFleet(fleet)
	return a
}

// SetFleet replaces the membership. One that lacks this node is ignored.
func (a *Agent) SetFleet(fleet *plan.Fleet) {
	if !fleet.Has(a.self) {
		return
	}
	site := fleet.SiteOf(a.self)
	a.fleet, a.site = fleet, site
	a.member.uplink.setCandidates(fleet.Nodes(site), fleet.Nodes(site))
	a.countCrowd()
	if a.planner != nil {
		a.planner.uplink.setCandidates(fleet.Leads(), fleet.Relays())
	}
}

func (a *Agent) countCrowd() {
	a.member.uplink.SetCrowd(len(a.fleet.Nodes(a.site)), len(a.functions) == 0)
}

// SetFunctions replaces the deployed functions. Their order must be stable.
func (a *Agent) SetFunctions(functions []*plan.Function) {
	before := a.functions
	functions = plan.LendPriorities(functions)
	a.functions, a.byName = functions, make(map[string]*plan.Function, len(functions))
	for _, fn := range functions {
		a.byName[fn.Name] = fn
	}
	a.countCrowd()
	a.member.agenda.SetFunctions(functions)
	if a.planner != nil {
		a.planner.agenda.SetFunctions(functions)
	}
	if a.lead != nil {
		a.lead.agenda.SetFunctions(functions)
	}
	if slices.ContainsFunc(before, func(fn *plan.Function) bool { return !a.deployed(fn.Name) }) {
		a.dropDeleted()
	}
}

// dropDeleted withdraws the reports, summaries, orders and plans of functions that are gone.
func (a *Agent) dropDeleted() {
	a.member.reports.Retain(a.deployed)
	maps.DeleteFunc(a.member.driftAt, func(function string, _ time.Duration) bool { return !a.deployed(function) })
	if p := a.planner; p != nil {
		p.summaries.Retain(a.deployed)
		for _, n := range p.nodes {
			n.orders.Retain(a.deployed)
		}
	}
	if l := a.lead; l != nil {
		for _, p := range l.planners {
			p.plans.Retain(a.deployed)
		}
	}
}

// Forget drops what was planned for a deleted function, so that the next one of
// that name does not inherit its orders.
func (a *Agent) Forget(now time.Duration, function string) {
	a.member.decisions.Forget(function)
	if a.planner != nil {
		a.log(a.planner.decisions.Forget(now, function, "the function was deleted"))
	}
	if a.lead != nil {
		a.lead.decisions.Forget(function)
	}
}

func (a *Agent) view(now time.Duration) plan.View {
	return plan.View{Now: now, Self: a.self, Site: a.site, Fleet: a.fleet, Functions: a.functions, ByName: a.byName, Holds: &a.holds}
}

// Hold takes an explicit request, from a client or from the catalog.
func (a *Agent) Hold(now time.Duration, hold plan.Hold) { a.learn(now, []plan.Hold{hold}) }

// Renew keeps a hold from running out. Call it at every turn while its request is
// open, or the planners would give up instances that somebody is still waiting for.
func (a *Agent) Renew(now time.Duration, hold plan.Hold) {
	known := a.holds.byFunction[hold.Function].highest
	if known.Order == hold.Order && hold.Instances > 0 && known.until < now+tuning.Renewal/2 {
		hold.Remaining, hold.Renewals = tuning.Renewal, known.Renewals+1
		a.Hold(now, hold)
	}
}

// HoldOrder returns the Order of the newest hold known for the function.
func (a *Agent) HoldOrder(function string) int64 { return a.holds.byFunction[function].highest.Order }

// HoldStamp changes whenever a hold is learnt.
func (a *Agent) HoldStamp() uint64 { return a.holds.stamp }

// Holds returns the function's holds that still count: that one, and any that could not be ordered against it.
func (a *Agent) Holds(now time.Duration, function string) []plan.Hold {
	if f, ok := a.holds.byFunction[function]; ok {
		return f.all(now)
	}
	return nil
}

// Stands reports whether a hold is Unordered, and no request is known to have replaced it.
func (a *Agent) Stands(hold plan.Hold) bool {
	return hold.Unordered && !a.holds.byFunction[hold.Function].replaced.Has(hold)
}

// HoldsHeardBy returns what a request replaces that was given at that time or later.
func (a *Agent) HoldsHeardBy(then time.Duration, function string) plan.Earlier {
	return a.holds.heardBy(then, function)
}

// CurrentHold returns the one of Holds that asks for most, with no instances if all have ended.
func (a *Agent) CurrentHold(now time.Duration, function string) plan.Hold {
	return a.holds.Current(now, function)
}

// Keep is how many of the function's ready instances the node must not end,
// whatever its orders say. Ask with each order, and before each observation: a
// scale request ends on the instances that are reported after it was heard of.
func (a *Agent) Keep(now time.Duration, function string) int {
	return a.member.decisions.Keep(a.view(now), function)
}

// Wake says that something has changed that the planner should hear at once.
func (a *Agent) Wake(now time.Duration) { a.member.wake(now) }

// Stir says that something has changed that can wait for the next busy period.
func (a *Agent) Stir(now time.Duration) { a.member.stir(now) }

// Refuse says that the node turned down the function's Fetch, or cannot fork it.
func (a *Agent) Refuse(now time.Duration, function, reason string) {
	if a.member.decisions.Refuse(now, function, reason) {
		a.member.wake(now)
	}
}

// Tested takes the result of a speed test, in bytes a second.
func (a *Agent) Tested(now time.Duration, rate float64) {
	a.out.TestSpeed = a.member.decisions.Tested(a.view(now), rate)
}

// Planner is the node that this one reports to.
func (a *Agent) Planner() string { return a.member.uplink.Leader() }

// Lead is the node that this one reports to as a planner, or "" if it is none.
func (a *Agent) Lead() string {
	if a.planner == nil {
		return ""
	}
	return a.planner.uplink.Leader()
}

// Unreachable names the planners and the lead that this node reaches only through
// others and, if it is a planner, the sites that do not answer it.
func (a *Agent) Unreachable() (nodes, sites []string) {
	for _, u := range a.uplinks() {
		if len(u.via()) > 0 {
			nodes = append(nodes, u.Leader())
		}
	}
	if a.planner != nil {
		sites = a.planner.distances.unreachable
	}
	if a.lead != nil {
		for _, p := range a.lead.planners {
			if len(p.via) > 0 {
				nodes = append(nodes, p.node)
			}
		}
	}
	return nodes, sites
}

// Leads reports whether any planner reports to this node.
func (a *Agent) Leads() bool { return a.lead != nil }

// Due is when Tick should next be called.
func (a *Agent) Due() time.Duration {
	due := min(a.member.due, a.member.uplink.Due())
	if a.planner != nil {
		due = min(due, a.planner.due, a.planner.uplink.Due())
	}
	if a.lead != nil {
		due = min(due, a.lead.due)
	}
	return a.late.putOff(due)
}

// Tick runs the roles that are due. It calls observe only if it needs to.
func (a *Agent) Tick(now time.Duration, observe func() plan.Observation) {
	a.late.turn(now, a.Due())
	if a.member.uplink.advance(now) {
		a.member.greetPlanner(now)
	}
	if now >= a.member.due {
		seen := observe()
		a.draining = seen.Draining
		a.lag.observe(seen)
		a.member.report(now, seen)
		a.failOverdue(now)
	}
	if a.planner != nil && a.Planner() != a.self {
		a.planner.stepDown(now)
		a.planner = nil
	}
	if a.planner != nil && a.planner.uplink.advance(now) {
		a.planner.greetLead(now)
	}
	if a.planner != nil && now >= a.planner.due {
		a.planner.step(now)
	}
	if a.lead != nil && now >= a.lead.due && !a.lead.step(now) {
		a.lead = nil
	}
}

// Receive takes a message.
func (a *Agent) Receive(now time.Duration, from string, m *plan.Message) {
	if m.Relayed != nil {
		a.relay(now, from, m.Relayed)
		return
	}
	a.receive(now, sender{node: from}, m)
}

func (a *Agent) receive(now time.Duration, from sender, m *plan.Message) {
	site := a.fleet.SiteOf(from.node)
	switch {
	case !a.fleet.Has(from.node):
	case m.Report != nil && !a.admits(now, from, m.Report.Catalog):
	case m.SiteReport != nil && !a.admits(now, from, m.SiteReport.Catalog):
	case m.Report != nil && site == a.site && a.Planner() == a.self:
		if a.planner == nil {
			a.planner = newPlanner(a, now)
		}
		a.learn(now, m.Report.Holds)
		a.rooms.Hear(from.node, room.NodeToPlanner, m.Report.Rooms)
		a.planner.hearReport(now, from, m.Report)
	case m.Orders != nil:
		a.learn(now, m.Orders.Holds)
		a.rooms.Hear(from.node, room.PlannerToNode, m.Orders.Rooms)
		a.member.hearOrders(now, from, m.Orders)
	case m.SiteReport != nil:
		if a.lead == nil {
			a.lead = newLead(a, now)
		}
		a.learn(now, m.SiteReport.Holds)
		a.rooms.Hear(from.node, room.PlannerToLead, m.SiteReport.Rooms)
		a.lead.hearReport(now, from, site, m.SiteReport)
	case m.Plan != nil && a.planner != nil:
		a.learn(now, m.Plan.Holds)
		a.rooms.Hear(from.node, room.LeadToPlanner, m.Plan.Rooms)
		a.planner.hearPlan(now, from, m.Plan)
	case m.Resend != nil:
		a.resend(now, from.node, m.Resend)
	case m.Openings != nil:
		a.hearOpenings(now, from.node, m.Openings)
	case m.Probe != nil:
		a.hearProbe(now, from, site, *m.Probe)
	}
}

func (a *Agent) admits(now time.Duration, from sender, theirs plan.CatalogVersion) bool {
	return from.node == a.self || a.lag.admit(now, theirs)
}

// Take returns the actions gathered since the last call.
func (a *Agent) Take() Actions {
	out := a.out
	a.out = Actions{}
	return out
}

func (a *Agent) hearProbe(now time.Duration, from sender, site string, probe plan.Probe) {
	switch {
	case !probe.Answer && (probe.For == plan.Planner || probe.For == plan.Lead) && !a.admits(now, from, probe.Catalog):
	case !probe.Answer:
		// A node that follows another planner would drop the asker's reports.
		if probe.For != plan.Planner || a.Planner() == a.self || a.member.uplink.Searching() {
			probe.Answer = true
			a.send(now, from.node, &plan.Message{Probe: &probe}, from.via...)
		}
	case probe.For == plan.Planner:
		a.member.hearPlanner(now, from, tuning.SiteSlack+a.late.grace())
	case a.planner == nil:
	case probe.For == plan.Lead:
		if _, anew := a.planner.uplink.hear(now, from, tuning.FleetSlack+a.late.grace()); anew {
			a.planner.greetLead(now)
		}
	default:
		a.planner.distances.hear(now, from.node, site, probe)
	}
}

// learn passes a new hold on without waiting for the next period.
func (a *Agent) learn(now time.Duration, offered []plan.Hold) {
	news := false
	for i, hold := range offered {
		if a.holds.learn(now, offered[i:i+1]) {
			a.wakeFunction(now, hold.Function)
			news = true
		}
	}
	if !news {
		return
	}
	a.member.wake(now)
	if a.planner != nil {
		a.planner.reportSoon(now)
	}
	if a.lead != nil {
		a.lead.hurry(now)
	}
}

func (a *Agent) beat(now, period time.Duration, theirStamp uint64, link room.Link) plan.Beat {
	beat := a.holds.beat(now, period, theirStamp)
	beat.Grace, beat.Rooms = a.late.grace(), a.rooms.Tell(link)
	return beat
}

// overdueAfter is when the message that follows a beat is late, but for the usual slack.
func (a *Agent) overdueAfter(beat plan.Beat) time.Duration {
	return beat.Next + beat.Grace + a.late.grace()
}

// send passes a message to a node, through the others if any are named.
func (a *Agent) send(now time.Duration, to string, m *plan.Message, via ...string) {
	switch {
	case to == a.self:
		a.Receive(now, a.self, m)
	case len(via) == 0:
		a.out.Send = append(a.out.Send, Envelope{to, m})
	default:
		ahead := append(slices.Clone(via[1:]), to)
		a.out.Send = append(a.out.Send, Envelope{via[0], &plan.Message{Relayed: &plan.Relayed{Ahead: ahead, Message: m}}})
	}
}

func (a *Agent) log(events []event.Event) { a.out.Events = append(a.out.Events, events...) }

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}
