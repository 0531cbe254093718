package rehearsal

import (
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/telemetry/score"
)

const ms = time.Millisecond

// overloaded is ten seconds of a shop that loses half its requests after the second second. plant changes its states from then on.
func overloaded(outcome score.Outcome, plant func(second int, shop, fraud *State)) Evidence {
	plan := Plan{To: 100, For: 10 * time.Second, Deadline: time.Second}
	e := Evidence{Function: "shop", Plan: plan, Tally: NewTally(plan)}
	for second := range 11 {
		shop := State{
			Quota: 10, Rights: 10, Ready: 2, Room: true, UsedCores: 0.1, Cores: 8, IdleCores: 6,
			Offered: 100, Answered: 100, Latency: 40 * ms, RunTime: 40 * ms,
		}
		fraud := shop
		shop.Calls, fraud.Calls = []string{"fraud"}, []string{"shop"}
		if second > 2 {
			shop.Answered, shop.Dropped, shop.Queued = 50, 50, 20
			plant(second, &shop, &fraud)
		}
		e.Moments = append(e.Moments, Moment{At: time.Duration(second) * time.Second, Functions: map[string]State{"shop": shop, "fraud": fraud}})
	}
	for step := 20; step < 100; step++ {
		e.Tally.Steps[step][score.Good], e.Tally.Steps[step][outcome] = 5, 5
	}
	return e
}

func TestEachShortageIsNamed(t *testing.T) {
	for name, c := range map[string]struct {
		plant func(shop, fraud *State)
		want  Cause
		says  string
	}{
		"quota":                      {func(s, _ *State) { s.Quota = 2 }, Quota, "set shop --quota 5"},
		"quota on a crowded machine": {func(s, _ *State) { s.Quota, s.IdleCores = 2, 0 }, Quota, "whole quota"},
		"stranded rights":            {func(s, _ *State) { s.Silent, s.Rights = 1, 2 }, Quota, "hold only 2"},
		"room":                       {func(s, _ *State) { s.Room = false }, Room, "about 5 instances"},
		"cores, before quota":        {func(s, _ *State) { s.Quota, s.UsedCores, s.IdleCores = 2, 7.8, 0 }, Cores, "Add machines"},
		"cores that others use":      {func(s, _ *State) { s.IdleCores = 0 }, Cores, "move other work"},
		"image":                      {func(s, _ *State) { s.Arriving = 3 }, Image, "3 of the nodes"},
		"replicas":                   {func(s, _ *State) { s.Starting, s.Replicas, s.StartTime = 8, true, 9000*ms }, Starts, "about 9 s"},
		"failing starts":             {func(s, _ *State) { s.Failure = "n1: exit 3" }, Starts, "n1: exit 3"},
		"a host that slows":          {func(s, _ *State) { s.Quota, s.Hosts, s.RunTime = 2, []string{"db:5432"}, 700*ms }, Host, "db:5432"},
		"a host that does not":       {func(s, _ *State) { s.Quota, s.Hosts = 2, []string{"db:5432"} }, Quota, "whole quota"},
		"a callee that is not shown": {func(s, _ *State) { s.Calls, s.RunTime = []string{"tax"}, 700*ms }, Host, "tax"},
		"a callee that refuses":      {func(s, f *State) { s.Quota, f.Quota, f.Dropped = 2, 2, 50 }, Callee, "set fraud --quota"},
		"a callee that queues":       {func(s, f *State) { s.Quota, f.Room, f.Queued, f.Latency = 2, false, 9, 500*ms }, Callee, "--room"},
		"nothing":                    {func(_, _ *State) {}, Unknown, "nothing short"},
	} {
		found := Diagnose(overloaded(score.Refused, func(_ int, shop, fraud *State) { c.plant(shop, fraud) }))
		if f := found[0]; len(found) != 1 || f.Cause != c.want || f.Lost != 400 || f.FromS != 2 || !strings.Contains(f.Evidence+f.Advice, c.says) {
			t.Errorf("%s: found %+v; want %s and %q", name, found, c.want, c.says)
		}
	}
}

func TestConcurrencyIsNamedOnlyWhereItIsTheLimit(t *testing.T) {
	for name, c := range map[string]struct {
		plant func(shop *State)
		named bool
	}{
		"a quota of instances that wait":    {func(s *State) { s.Quota, s.Places = 2, 2 }, true},
		"no room for them":                  {func(s *State) { s.Room, s.Places = false, 2 }, true},
		"a crowd of them on full cores":     {func(s *State) { s.Ready, s.Places, s.IdleCores = 9, 9, 0 }, true},
		"a few of them on full cores":       {func(s *State) { s.Places, s.IdleCores = 2, 0 }, false},
		"a quota of instances that compute": {func(s *State) { s.Quota, s.Places, s.UsedCores = 2, 2, 2.5 }, false},
		"a quota of instances with plenty":  {func(s *State) { s.Quota, s.Places = 2, 64 }, false},
		"slow starts":                       {func(s *State) { s.Starting, s.Places = 8, 2 }, false},
	} {
		found := Diagnose(overloaded(score.Refused, func(_ int, shop, _ *State) { c.plant(shop) }))
		if strings.Contains(found[0].Advice, "`concurrency: ") != c.named {
			t.Errorf("%s: found %+v", name, found)
		}
	}
}

func TestErrorsAndSlowHandlersAreNoShortage(t *testing.T) {
	atQuota := func(_ int, shop, _ *State) { shop.Quota = 2 }
	if found := Diagnose(overloaded(score.Wrong, atQuota)); found[0].Cause != Errors {
		t.Errorf("for errors, found %+v", found)
	}
	e := overloaded(score.Late, atQuota)
	e.Plan.Deadline = 10 * ms
	if found := Diagnose(e); found[0].Because != Handler {
		t.Errorf("for a deadline below the callee's own time, found %+v", found)
	}
}

func TestAHostThatWasSlowFromTheStartIsNotTakenForTheQuota(t *testing.T) {
	for name, c := range map[string]struct {
		change func(first, fraud *State, step *score.Counts)
		want   Cause
	}{
		"all were late":         {func(_, _ *State, _ *score.Counts) {}, Host},
		"one was in time":       {func(_, _ *State, step *score.Counts) { step[score.Good] = 1 }, Quota},
		"it began with none":    {func(first, _ *State, _ *score.Counts) { first.Ready = 0 }, Quota},
		"it began with a queue": {func(first, _ *State, _ *score.Counts) { first.Queued = 9 }, Quota},
		"a callee was slow":     {func(_, fraud *State, _ *score.Counts) { fraud.Latency = 900 * ms }, Quota},
	} {
		e := overloaded(score.Late, func(_ int, shop, _ *State) { // its run time still shows 40 ms
			shop.Quota, shop.Hosts, shop.Latency, shop.IdleCores = 2, []string{"pay:443"}, 1500*ms, 0
		})
		for i := range e.Tally.Steps {
			e.Tally.Steps[i][score.Good] = 0
		}
		states := e.Moments[0].Functions
		shop, fraud := states["shop"], states["fraud"]
		c.change(&shop, &fraud, &e.Tally.Steps[0])
		states["shop"], states["fraud"] = shop, fraud
		if found := Diagnose(e); len(found) != 1 || found[0].Cause != c.want {
			t.Errorf("%s: found %+v; want %s", name, found, c.want)
		}
	}
}

func TestTheFirstCauseThatMattersLeads(t *testing.T) {
	for until, want := range map[int]Cause{3: Quota, 5: Starts} {
		found := Diagnose(overloaded(score.Refused, func(second int, shop, _ *State) {
			if second <= until {
				shop.Starting = 8
			} else {
				shop.Ready = 10
			}
		}))
		if len(found) != 2 || found[0].Cause != want || found[0].Lost+found[1].Lost != 400 {
			t.Errorf("with starts until second %d, found %+v", until, found)
		}
	}
}

func TestHistoryCountsAMachineOnceAndSurvivesARestart(t *testing.T) {
	node := func(name string, entered uint64) Reading {
		shop := FunctionReading{Quota: 4, Ready: 1, Counters: Counters{Entered: entered}}
		return Reading{Node: name, Machine: "one", Cores: 8, IdleCores: 2, Functions: map[string]FunctionReading{"shop": shop}}
	}
	var h History
	h.Add(0, []Reading{node("a", 1000), node("b", 1000)}, 1)
	h.Add(2*time.Second, []Reading{node("a", 1200), node("b", 3), node("c", 9000)}, 0)
	if s := h.Moments[1].Functions["shop"]; s.Offered != 100 || s.Cores != 8 || s.Ready != 3 || s.Quota != 4 || s.Room {
		t.Errorf("the state is %+v", s)
	}
}

func TestARunPassesOnlyIfItIsValid(t *testing.T) {
	for says, spoil := range map[string]func(*Run){
		"Passed":        func(*Run) {},
		"Failed":        func(r *Run) { r.MaxLostPct = 49.9 },
		"behind at p99": func(r *Run) { r.Tally.Lag.Add(200 * ms) },
		"no connection": func(r *Run) { r.Tally.Unsent = 1 },
		"interrupted":   func(r *Run) { r.StoppedAt = 50 * ms },
		"no request":    func(r *Run) { r.Tally = NewTally(r.Plan) },
	} {
		run := Run{MaxLostPct: 50, Evidence: overloaded(score.Refused, func(_ int, shop, _ *State) { shop.Failure = "<script>" })}
		spoil(&run)
		var text strings.Builder
		report := Build(run)
		if err := report.WriteText(&text); err != nil || report.Passed != (says == "Passed") || !strings.Contains(text.String(), says) {
			t.Errorf("the report should say %q (%v):\n%s", says, err, &text)
		}
		if page, err := report.HTML(); err != nil || !strings.Contains(string(page), says) || strings.Contains(string(page), "<script>") {
			t.Errorf("the page should say %q, and escape what a function said (%v)", says, err)
		}
	}
}
