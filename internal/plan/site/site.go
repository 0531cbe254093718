// Package site plans one site: how many instances each function needs, which nodes
// get its image and from whom, where its quota rights lie, and where requests go.
// It has no I/O and no clock, and knows nothing of how messages travel.
package site

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/delta"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/standby"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// A Planner remembers a site's plans between steps. Tell it of each report with
// HearReport and of the lead's plans with HearPlan, and call Step at every period.
type Planner struct {
	policy     plan.Policy
	random     *rand.Rand
	states     map[string]*function
	weights    map[string]standby.Weight
	gatherings map[string]gathering // by the chain's first function
	weighAt    time.Duration
	calmAt     time.Duration // when standby copies may begin again
	standbyAt  time.Duration // when the next search for them is due
	surgedAt   time.Duration // when any function's demand last surged
	steppedAt  time.Duration
	stopping   bool // standby copies, at the last step
}

// New takes the last orders that this node had from an earlier planner. It carries
// on with those until it hears from the lead.
func New(policy plan.Policy, random *rand.Rand, inherited []plan.Order) *Planner {
	p := &Planner{policy: policy, random: random, states: map[string]*function{}, gatherings: map[string]gathering{}, surgedAt: math.MinInt64 / 2}
	for _, last := range inherited {
		p.state(last.Function).plan = plan.SitePlan{Outlook: last.Outlook, Spill: last.Routes.Sites, Further: last.Routes.Further}
	}
	return p
}

func (p *Planner) state(name string) *function {
	f := p.states[name]
	if f == nil {
		f = &function{ordered: map[string]*ordered{}, placed: map[string]placement{}, activeAt: math.MinInt64 / 2}
		p.states[name] = f
	}
	return f
}

// A Node is the latest that is known of one of the site's nodes.
type Node struct {
	Name    string
	Report  *plan.Report                     // with the step's functions
	Entries *delta.Receiver[plan.NodeReport] // of all functions; nil if Report has them all
	Heat    heat.Report                      // from the last report that had any
	HeatAt  time.Duration

	ringPlace uint32 // see place
}

// Input is all that a step goes by, beside what the planner remembers.
type Input struct {
	plan.View
	Nodes []*Node // those that are reporting
	// Deployed are all functions, with the idle ones that this step leaves out.
	Deployed []*plan.Function
	// Since is when the planner began to hear from them without a break.
	Since time.Duration
	// Doubtful says that it has been stalled, so that old reports may pass for new.
	Doubtful bool
	// Draining says that the planner's own node may be about to exit. Without the
	// catalog it keeps the role until then.
	Draining bool
	// Summarize asks for Output.Summaries.
	Summarize bool
}

// Output is a step's decisions.
type Output struct {
	Orders    [][]plan.Order     // for each of Input.Nodes
	Summaries []plan.SiteSummary // for the lead
	Spill     []route.Site       // where any function's requests may be sent
	Events    []event.Event
	Changed   []string // functions that were left out, and should be in the next step
}

// A step is one call of Step.
type step struct {
	*Planner
	Input
	events  []event.Event
	changed []string

	byPriority    []*survey // the highest first
	busyFunctions []*survey
	shortOfRoom   []*survey // they want more than they can have without taking another's
	crowds        []crowd   // for each node
	near          map[*survey]nearness
	roomReturns   bool // a callee has some for its caller's last calls
}

func (p *step) log(e event.Event) { p.events = append(p.events, e) }

// Step plans the input's functions.
func (p *Planner) Step(in Input) Output {
	st, out := &step{Planner: p, Input: in}, Output{Orders: make([][]plan.Order, len(in.Nodes))}
	for i := range out.Orders {
		out.Orders[i] = make([]plan.Order, 0, len(in.Functions))
	}
	surveys := make([]*survey, len(in.Functions))
	for i, fn := range in.Functions {
		surveys[i] = st.survey(fn)
	}
	followCallers(surveys)
	st.wakeCallees(surveys)
	st.byPriority = slices.Clone(surveys)
	slices.SortStableFunc(st.byPriority, func(a, b *survey) int { return cmp.Compare(b.fn.Priority, a.fn.Priority) })
	st.divideRoom(st.byPriority)
	st.noteShortages(surveys)
	st.weighCrowds(surveys)
	st.gatherChains(surveys)
	for _, s := range st.byPriority {
		s.gatherInstances()
		s.decide(out.Orders)
	}
	st.planStandby(surveys, out.Orders)
	for _, s := range surveys {
		out.Spill = append(out.Spill, s.plan.Spill...)
		if in.Summarize {
			out.Summaries = append(out.Summaries, s.summary())
		}
	}
	out.Events, out.Changed, p.steppedAt = st.events, st.changed, in.Now
	return out
}

// HearReport takes two successive reports of a node. The second is pressing if the
// node has gained an image, or refused one, or has started its part of a floor.
func (p *Planner) HearReport(now time.Duration, before, after *plan.Report) (pressing bool) {
	for i := range min(len(before.Functions), len(after.Functions)) {
		was, is := &before.Functions[i], &after.Functions[i]
		if is.Rights > was.Rights {
			p.state(is.Function).rightsCameAt = now
		}
		pressing = pressing || was.Capacity == 0 && is.Capacity > 0 || was.Slow && !is.Slow || was.Refusal == "" && is.Refusal != ""
		pressing = pressing || is.Ready > was.Ready && is.Ready >= is.Live && p.state(is.Function).plan.Outlook.Floor > 0
	}
	return pressing
}

// HearPlan takes the lead's plan for a function. A pressing one should be acted on at
// once, and one that has changed within a busy period.
func (p *Planner) HearPlan(next plan.SitePlan) (pressing, changed bool) {
	f := p.state(next.Function)
	if slices.ContainsFunc(next.Import, func(sources []string) bool { return len(sources) == 0 }) {
		next.Import = nil // it names no source for a stripe
	}
	pressing = next.Outlook.Floor != f.plan.Outlook.Floor || next.Unpinned != f.plan.Unpinned || len(next.Import) > len(f.plan.Import) || len(next.Doors) > len(f.plan.Doors)
	changed = next.Outlook != f.plan.Outlook || len(next.Give) > 0 || len(next.Spill) != len(f.plan.Spill) || len(next.Further) != len(f.plan.Further) ||
		!slices.EqualFunc(next.Import, f.plan.Import, slices.Equal)
	if len(next.Give) > 0 {
		f.leaving, f.recalled, f.retained = next.Give, next.Recall, next.Retain
	}
	f.plan = next
	return pressing, changed
}

// Forget drops a function's plans. If it had a scale-out open, that fails for the given reason.
func (p *Planner) Forget(now time.Duration, function, why string) (events []event.Event) {
	if f := p.states[function]; f != nil && f.scaleOut != nil {
		events = append(events, event.Event{
			Kind: event.ScaleOutFailed, Function: function, ScaleOut: f.scaleOut.ID, Wanted: f.scaleOut.Wanted,
			Took: now - f.openedAt, Reason: why,
		})
	}
	delete(p.states, function)
	delete(p.gatherings, function)
	return events
}

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}
