package report

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/host"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// smallSale has twice the buyers that its quota can serve, from second 2 on.
func smallSale(t *testing.T) *scenario.Scenario {
	s, err := scenario.Parse("small.yaml", []byte(`
fleet: {sites: [2, 2]}
functions: [{name: checkout, heap_mb: 8, service_ms: 10, quota: 2, traffic: {rps: [[0, 100], [2, 100], [2, 400], [4, 400]]}}]
score: [1, 4]`))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestLossesAreExcusedOnlyByAnOutageOfTheirNodeOrByLag(t *testing.T) {
	s := smallSale(t)
	part, whole := NewTally(s), NewTally(s)
	open := func(from, to time.Duration) scenario.Window {
		return scenario.Window{From: from * time.Millisecond, To: to * time.Millisecond}
	}
	for _, loss := range []Loss{
		{Node: "s0-n0", Open: open(1990, 2001)},
		{Node: "s0-n0", Open: open(2100, 2600), SentLate: true},
		{Node: "s0-n0", Open: open(1500, 1800)},
		{Node: "s0-n0", Open: open(3100, 3200)},
		{Node: "s0-n0"},
		{Node: "s0-n1", Open: open(1990, 2001)},
		{Node: "s0-n1", SentLate: true},
	} {
		part.AddLoss(2*time.Second, loss)
		part.AddLoss(0, loss) // not scored
	}
	var read Tally
	if text, _ := json.Marshal(part); json.Unmarshal(text, &read) != nil || whole.Merge(&read) != nil || whole.Merge(part) != nil {
		t.Fatal("the tally does not survive JSON")
	}
	f := Build(s, whole, Observations{Outages: Outages{"s0-n0": {open(2000, 3000)}}}).Functions["checkout"]
	if f.AtDeadNodes != 4 || f.SentLate != 2 {
		t.Errorf("%d were at dead nodes and %d sent late, want 4 and 2", f.AtDeadNodes, f.SentLate)
	}
}

func TestStaffing(t *testing.T) {
	zero := time.Unix(1e9, 0)
	at := func(ms time.Duration, kind event.Kind, instance string) LoggedEvent {
		return LoggedEvent{Event: event.Event{Time: zero.Add(ms * time.Millisecond), Kind: kind, Instance: instance}}
	}
	got := StaffingOf(smallSale(t), []LoggedEvent{
		at(-5000, event.InstanceReady, "a"), at(2250, event.InstanceReady, "b"), at(3500, event.InstanceReady, "c"), at(3700, event.InstanceGone, "a"),
	}, zero)
	if got.FirstS == nil || *got.FirstS != 0 || got.UsualS == nil || *got.UsualS != 1.25 {
		t.Errorf("got %+v, want one at once, and the usual two after 1.25 s", got)
	}
	if got := StaffingOf(smallSale(t), nil, zero); got != (Staffing{}) {
		t.Errorf("a node with no instance has %+v", got)
	}
}

func TestTimeTable(t *testing.T) {
	s := smallSale(t)
	tally := NewTally(s)
	for i := range 1000 {
		if i >= 100 {
			tally.Add(0, 0, 3*time.Second, 10*time.Millisecond, Good)
			continue
		}
		tally.Add(0, 0, 3*time.Second, 0, Refused)
		tally.AddLoss(3*time.Second, Loss{Node: []string{"s1-n0", "s0-n1"}[i/70], Cause: "overloaded"})
	}
	usual := NodeWork{CPUSeconds: 1}
	r := Build(s, tally, Observations{
		Functions: map[string]FunctionObservations{"checkout": {Staffing: map[string]Staffing{
			"s0-n0": {new(0.0), new(0.25)}, "s0-n1": {new(0.0), new(0.5)}, "s1-n1": {new(0.5), new(1.0)},
		}}},
		Time: &TimeObservations{
			CPU:      host.CPUUse{Instances: 1, Nodes: 0.5, Withheld: 0.5, Idle: 8},
			CPUSpans: []host.CPUUse{{Instances: 1}, {Idle: 1}, {Idle: 7, Nodes: 0.5, Withheld: 0.5}},
			Nodes:    map[string]NodeWork{"s0-n0": usual, "s0-n1": {CPUSeconds: 2, Roles: []string{"planner"}}, "s1-n0": {WithheldPct: 40}, "s1-n1": usual},
		},
	})
	for _, want := range []string{
		"| Lost, of 1,000 requests | 10% | 44.4% |", // 400 of 900
		"usual count for the peak | 0.50 s | 1.00 s | 1.00 s | 3 nodes |",
		"| Instances | 50% | 10% | 1000 µs |",
		"| overloaded | 100 | 100% |",
		"| s1-n0 | 70% | starved: by its host |",
		"| s0-n1 | 30% | more work: planner |",
		"| s1-n1 | 1.00 s | waiting: ",
	} {
		if !strings.Contains(r.TimeTable, want) {
			t.Errorf("time.md lacks %q:\n%s", want, r.TimeTable)
		}
	}
	if got := r.Host.CPUMicrosPerRequest; got != (RequestCost{Nodes: 500, Instances: 1000}) {
		t.Errorf("a request costs %+v", got)
	}
}
