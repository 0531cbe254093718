package site

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/demand"
)

// A callChain is a site in which each checkout calls pricing twice, and pricing calls rates once. Rates lists checkout, and never calls it.
type callChain struct {
	planner *Planner
	now     time.Duration
}

// step returns the rates that pricing and rates are planned for, when checkout answers 100 requests a second.
func (c *callChain) step(offered demand.Trend, starting int) (pricing, rates float64) {
	c.now += 50 * time.Millisecond
	steady := func(rate float64) demand.Trend { return demand.Trend{Once: rate, Twice: rate} }
	st := &step{Planner: c.planner, Input: Input{View: plan.View{Now: c.now}}}
	function := func(name, callee string, entry demand.Trend, answered, made float64) *survey {
		report := &plan.NodeReport{Calls: &plan.Calls{Answered: steady(answered), Made: map[string]demand.Trend{callee: steady(made)}}}
		return &survey{
			step: st, function: c.planner.state(name), fn: &plan.Function{Name: name, Calls: []string{callee}},
			entry: entry, members: []*surveyed{{NodeReport: report}},
		}
	}
	all := []*survey{
		function("rates", "checkout", steady(200), 200, 0),
		function("pricing", "rates", steady(200), 200, 200),
		function("checkout", "pricing", offered, 100, 200),
	}
	all[2].members[0].Live = starting
	followCallers(all)
	return math.Round(all[1].entry.Once), math.Round(all[0].entry.Once)
}

func TestCalleesArePlannedForTheirCallersDemandWhileItCanGrow(t *testing.T) {
	c := &callChain{planner: New(nil, rand.New(rand.NewPCG(1, 2)), nil)}
	expect := func(when string, offered demand.Trend, starting int, want float64) {
		t.Helper()
		if pricing, rates := c.step(offered, starting); pricing != want || rates != want {
			t.Errorf("%s, pricing is planned for %v and rates for %v, want %v", when, pricing, rates, want)
		}
	}
	for range 40 {
		expect("at rest", demand.Trend{Once: 100, Twice: 100}, 0, 200)
	}
	expect("on a ramp", demand.Trend{Once: 500, Twice: 300}, 0, 1000)
	expect("while instances start", demand.Trend{Once: 900, Twice: 900}, 3, 1800)
	expect("at a full quota", demand.Trend{Once: 900, Twice: 900}, 0, 200)
}

func TestAQuietChainWakesAllAtOnce(t *testing.T) {
	for what, c := range map[string]struct {
		checkout plan.NodeReport
		want     int
	}{
		"buyers wait for its first instance": {plan.NodeReport{Local: plan.Local{Live: 1}, Entry: demand.Trend{Once: 5, Twice: 5}}, 1},
		"it starts for no buyer":             {plan.NodeReport{Local: plan.Local{Live: 1}}, 0},
		"it runs, and makes no calls":        {plan.NodeReport{Local: plan.Local{Live: 1, Ready: 1}, Entry: demand.Trend{Once: 5, Twice: 5}}, 0},
	} {
		in := input("a", plan.Hold{}, map[string]plan.Local{"a0": {}})
		in.Now, in.Functions, in.Nodes[0].Report.Functions = time.Hour, nil, nil
		for _, link := range [][]string{{"checkout", "pricing"}, {"pricing", "rates"}, {"rates"}} {
			in.Functions = append(in.Functions, &plan.Function{Name: link[0], Calls: link[1:], Quota: 4, Idle: time.Minute})
			report := plan.NodeReport{}
			if link[0] == "checkout" {
				report = c.checkout
			}
			report.Function = link[0]
			in.Nodes[0].Report.Functions = append(in.Nodes[0].Report.Functions, report)
		}
		in.Deployed = in.Functions
		planner := New(plan.Default{}, rand.New(rand.NewPCG(1, 2)), nil)
		st := &step{Planner: planner, Input: in}
		planner.Step(in)
		for _, callee := range in.Functions[1:] {
			s := st.survey(callee)
			if s.size(); s.want != c.want {
				t.Errorf("%s: %s is to have %d instances, want %d", what, callee.Name, s.want, c.want)
			}
		}
	}
}
