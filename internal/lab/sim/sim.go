// Package sim plays a scenario on a simulated fleet, with no clock but its own, so that a seed always gives the same report.
//
// The product's own code makes the decisions of planners, nodes, pools and routers: see package plan and those below it.
// What carries them out (processes, the mesh, the depot and the catalog) is modelled here, each in a file that names the
// package it mirrors. Requests are simulated one by one, and images as fluid streams that share links and cores.
// Costs holds all that is assumed of speed.
package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/agent"
	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/quota"
)

// Options describe one run.
type Options struct {
	Scenario *scenario.Scenario
	Policy   policy.Policy
	Standby  policy.Standby
	Costs    Costs
	// Decider is the program from policy.BuildDecider, if the policy needs it.
	Decider string
	// Trace, if set, gets a CSV table of each site in each 100 ms, and Events a
	// line of JSON for each event. They are written even if set-up fails.
	Trace, Events io.Writer
}

// A world is everything in one run.
type world struct {
	Options
	clock

	sideBySide bool          // see parallel.go
	apart      bool          // the sites are running now
	quickSetUp bool          // see copiesQuickly
	zero       time.Duration // the scenario's second 0; far ahead during set-up

	fleet      *plan.Fleet
	sites      []*site
	machines   []*machine
	named      map[string]*machine
	cores      []*processor
	functions  []*function
	snapshots  []*snapshot
	snapshotOf map[string]*snapshot // by id
	ledger     ledger
	deciders   []*policy.Decider

	partitions   []*partition
	watchingMesh bool
	flows        []*stream
	flowing      bool
	copiedAt     time.Duration // when an image last came quickly
	claims       []*claim
	spareBuyers  spares[buyer]

	tally      *report.Tally
	seen       report.Observations
	events     []loggedEvent
	minimums   map[string]int // by function; only tests set any
	roots      [][]bool       // by function and machine: it held a whole image at zero
	hotspots   hotspots
	automatics []*automatic
	unscored   int // buyers
	unfinished int // events

	overhear     func(from *node, sent agent.Envelope) // if set, sees every planning message
	overhearRead func(*plan.Message)                   // likewise, as its receiver has decoded it
	steer        func(*scenario.Arrival)               // if set, may change where a buyer enters
	clientOf     func(scenario.Arrival) fair.Client    // if set, tells buyers apart; those of a bench run have one address
	overseeEnd   func(*buyer, result)                  // if set, sees every buyer as it is scored
	startHangs   func(*deployment) bool                // if set, says which starts never end
	askHost      func(*lane) time.Duration             // if set, is how long a request waits for a host that all instances share
	overseeFence func(victim *machine)                 // if set, sees every fencing command start

	releasesAtOnce bool // as when the nodes that copy do not answer the publisher
}

// Run plays the scenario. An error means that there is no report; the report's
// Err says whether the run was sound.
func Run(ctx context.Context, o Options) (*report.Report, error) {
	if o.Scenario.HasPurchases() || slices.ContainsFunc(o.Scenario.Functions, func(f scenario.Function) bool { return f.WaitingRoom }) {
		return nil, errors.New("the simulator has neither purchases nor a waiting room; run this scenario with bench")
	}
	w := newWorld(o)
	err := w.play(ctx)
	for _, decider := range w.deciders {
		err = errors.Join(err, decider.Close())
	}
	if o.Trace != nil {
		err = errors.Join(err, w.writeTrace(o.Trace))
	}
	if o.Events != nil {
		w.zero = min(w.zero, w.now)
		err = errors.Join(err, w.writeEvents(o.Events))
	}
	if err != nil {
		return nil, err
	}
	return w.report(), nil
}

func newWorld(o Options) *world {
	return &world{
		Options: o, zero: forGood, tally: report.NewTally(o.Scenario),
		quickSetUp: o.large(), sideBySide: o.large() && !o.Costs.SharedCores,
		named: map[string]*machine{}, snapshotOf: map[string]*snapshot{}, hotspots: hotspots{machines: map[*machine]bool{}},
	}
}

// nodes yields the processes that exist, paused ones too.
func (w *world) nodes(yield func(*node) bool) {
	for _, m := range w.machines {
		if m.node != nil && !yield(m.node) {
			return
		}
	}
}

func (w *world) play(ctx context.Context) error {
	if err := w.setUp(ctx); err != nil {
		return err
	}
	w.zero = w.now
	w.beginObserving()
	for i, e := range w.Scenario.Events {
		w.after(e.At, func() { w.fire(i) })
	}
	for _, f := range w.functions {
		if err := w.handOver(f); err != nil {
			return err
		}
	}
	w.offerLoad(func() bool { return ctx.Err() != nil })
	w.await(ctx, scenario.Settle+report.Step, func() bool {
		return w.unscored == 0 && w.unfinished == 0 && !slices.ContainsFunc(w.automatics, func(a *automatic) bool { return !a.excused })
	})
	w.judgeEnd()
	return ctx.Err()
}

// await lets time pass until the condition holds, and reports whether it did.
func (w *world) await(ctx context.Context, patience time.Duration, condition func() bool) bool {
	for until := w.now + patience; w.now < until && ctx.Err() == nil; w.advance(w.now + report.Step) {
		if condition() {
			return true
		}
	}
	return false
}

// As in package bench, the fleet is at rest once no right has moved and no image
// has been on its way for rightsQuiet. A simulated one gets less time for that.
const rightsQuiet, rightsPatience = time.Second, 15 * time.Second

// setUp brings the fleet to the state in which the scenario begins.
func (w *world) setUp(ctx context.Context) error {
	if err := w.layOut(); err != nil {
		return err
	}
	w.openLedger()
	publishers := w.deployAll()
	w.seen.Network.SlowNodes = w.Scenario.DrawSlowNodes(publishers)
	for _, name := range w.seen.Network.SlowNodes {
		m := w.named[name]
		m.slowed = append(m.slowed, min(m.mbit, w.Scenario.Fleet.Slow.LinkMbit))
		m.setRate()
	}
	for _, m := range w.machines {
		w.start(m, false)
	}
	w.stageAll()
	w.advance(ordersPatience)

	if err := w.startInstances(ctx, publishers); err != nil {
		return err
	}

	changed, quiet, patience := w.now, rightsQuiet, rightsPatience
	if w.Standby == policy.StandbyOn {
		quiet, patience = policy.StandbyQuiet, policy.StandbyPatience
	}
	atRest := w.await(ctx, patience, func() bool {
		for _, f := range w.functions {
			changed = max(changed, f.movedAt, w.copiedAt)
		}
		if w.flowing {
			changed = w.now
		}
		return w.now >= changed+quiet
	})
	if w.quickSetUp {
		w.note("the fleet is large, so the standby copies of its set-up took %v each", quickCopy)
	}
	if !atRest {
		w.note("rights or images were still moving after %v with no load", patience)
	}
	return ctx.Err()
}

func (w *world) startInstances(ctx context.Context, publishers [][]string) (err error) {
	open := 0
	for i, nodes := range w.Policy.Start(w.Scenario, publishers) {
		if len(nodes) == 0 {
			continue
		}
		f := w.functions[i]
		open++
		w.scale(&scaleRequest{fn: f, instances: len(nodes), nodes: nodes, done: func(ready int, failure string) {
			open--
			if failure != "" {
				err = fmt.Errorf("only %d of the %d starting instances of %s became ready: %s", ready, len(nodes), f.Name, failure)
			}
		}}, forGood)
	}
	w.await(ctx, 2*scaleLimit, func() bool { return open == 0 })
	return err
}

// deployAll gives each function a different first publisher, which gets all its rights.
func (w *world) deployAll() (publishers [][]string) {
	for i, at := range w.Scenario.Fleet.SpreadNodes(len(w.Scenario.Functions)) {
		f := &function{Function: w.Scenario.Functions[i], world: w, index: i, parcels: make([][]quota.Parcel, len(w.machines))}
		f.costs = w.Costs.For(f.Runtime)
		for _, name := range f.Calls {
			f.callees = append(f.callees, w.Scenario.FunctionIndex(name))
		}
		for range (w.Scenario.Duration() + report.Step - 1) / report.Step {
			f.steps = append(f.steps, make([]siteStep, len(w.sites)))
		}
		w.functions = append(w.functions, f)
		s, homes := f.newSnapshot(), []*machine{w.machines[at]}
		if second := w.secondHome(s, homes[0]); second != nil {
			homes = append(homes, second)
		}
		for _, m := range homes {
			m.stored = append(m.stored, s)
		}
		f.setRecord(s, homes...)
		w.grant(f, homes[0], f.Quota)
		publishers = append(publishers, s.storedOn)
	}
	return publishers
}

// stageAll gives every node every image, under a policy that asks for it.
func (w *world) stageAll() {
	for n := range w.nodes {
		for _, f := range w.functions {
			if w.Policy.Staged {
				n.stage(f.published)
			}
		}
	}
}
