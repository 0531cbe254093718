package check

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/telemetry/event"
)

func at(seconds float64) time.Time {
	return time.Unix(1_800_000_000, 0).Add(time.Duration(seconds * float64(time.Second)))
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A run is a history in the making.
type run struct {
	History
	attempts []Attempt
}

// goodRun publishes "aa" and then "bb", and has two instances throughout.
// Attempt 0 is an answer, 1 a refusal and 2 an answer from the second snapshot.
func goodRun() *run {
	r := &run{History: History{
		Config: Config{
			Nodes:     []Node{{Name: "a0", Site: "a"}, {Name: "a1", Site: "a"}, {Name: "b0", Site: "b"}},
			Functions: []Function{{Name: "f", Quota: 2}},
			LinkSlots: 16,
		},
		Ended:   at(100),
		Deploys: []Deploy{{"f", 1, "aa", at(0), at(2)}, {"f", 2, "bb", at(20), at(22)}},
		Reads: []Read{
			{"a1", "f", "aa", at(23), at(23), true},
			{"a1", "f", "bb", at(24), at(24), true},
			{"b0", "f", "bb", at(99), at(99), false},
		},
		Copies: []Copy{
			{"a0", "aa", at(1), at(30), ""}, {"b0", "aa", at(1.5), at(30), ""},
			{"a0", "bb", at(21), time.Time{}, ""}, {"b0", "bb", at(21.5), time.Time{}, ""},
		},
		Processes:  []Process{alive("aa", 3, 25), alive("aa", 3, 100), alive("bb", 25.01, 100)},
		ScaleOuts:  []ScaleOut{{"f", 2, 2, "ready", "", at(2), at(4)}, {"f", 5, 2, "failed", "quota", at(40), at(41)}},
		Links:      []LinkPeak{{"a0", 16, "the node"}},
		Executions: map[string]int64{"f": 2},
	}}
	r.event(event.ScaleOutBegan, 2.5)
	r.event(event.ScaleOutReady, 3.5)
	r.attempts = []Attempt{
		answer(0, 5, "i1", "aa", 1),
		{Function: "f", Node: "a0", Outcome: Answered, Status: 429, RequestID: "r1", Code: "overloaded", RetryAfter: true},
		answer(2, 26, "i3", "bb", 2),
		{Function: "f", Node: "a0", Outcome: NotSent},
	}
	return r
}

// rollBack goes back to "aa" at second 70.
func (r *run) rollBack(reads ...Read) {
	r.Deploys = append(r.Deploys, Deploy{"f", 1, "aa", at(70), at(71)})
	r.Copies[0].Until, r.Copies[1].Until = time.Time{}, time.Time{}
	r.Reads[2].Snapshot = "aa"
	r.Reads = append(r.Reads, reads...)
}

func alive(snapshot string, from, to float64) Process {
	return Process{"a0", 7, snapshot, at(from - 0.02), at(from), at(to), at(to + 0.02)}
}

func answer(n int, second float64, instance, snapshot string, version uint64) Attempt {
	return Attempt{
		Function: "f", Node: "a0", Sent: at(second), Ended: at(second), Outcome: Answered, Status: 200,
		RequestID: fmt.Sprint("r", n), OrderID: fmt.Sprint("o", n), Instance: instance, Snapshot: snapshot, Versions: []uint64{version, version},
	}
}

func (r *run) event(kind event.Kind, second float64) {
	r.Events = append(r.Events, NodeEvent{"a0", event.Event{Kind: kind, Time: at(second), Function: "f", ScaleOut: "x", Wanted: 2, Ready: 2}})
}

func (r *run) fault(kind FaultKind, node string, from, to float64) *Fault {
	r.Faults = append(r.Faults, Fault{Kind: kind, Nodes: []string{node}, Began: at(from), Ended: at(to)})
	return &r.Faults[len(r.Faults)-1]
}

func (r *run) unanswered(outcome Outcome) {
	r.attempts = append(r.attempts, Attempt{Function: "f", Node: "a1", Outcome: outcome, Sent: at(50), Ended: at(51)})
}

// history passes through JSON, as it would on its way from another machine.
func (r *run) history() (decoded History) {
	t := newTraffic()
	for _, a := range r.attempts {
		t.add(a)
	}
	t.finish(&r.History)
	if err := json.Unmarshal(must(json.Marshal(r.History)), &decoded); err != nil {
		panic(err)
	}
	return decoded
}

// A variant changes the good run. Want is part of the account of the violation,
// or empty if the change is allowed.
type variant struct {
	name, want string
	change     func(r *run)
}

func testVariants(t *testing.T, promise Promise, variants []variant) {
	for _, c := range variants {
		t.Run(c.name, func(t *testing.T) {
			r := goodRun()
			c.change(r)
			v := Judge(r.history())
			for p, n := range v.Counts {
				if (n > 0) != (p == promise && c.want != "") {
					t.Errorf("%s has %d violations:\n%v", p, n, v)
				}
			}
			if !strings.Contains(v.String(), c.want) || len(v.Counts) != 6 || len(v.Unchecked) > 0 {
				t.Errorf("want %q in:\n%v", c.want, v)
			}
		})
	}
}

func TestPublishedTwice(t *testing.T) {
	testVariants(t, PublishedTwice, []variant{
		{"good", "", func(r *run) {}},
		{"one copy", "were [a0]", func(r *run) { r.Copies = r.Copies[:3] }},
		{"second copy after the deploy", "a deploy returned", func(r *run) { r.Copies[1].From = at(2.001) }},
		{"second copy after an answer", "an answer came from", func(r *run) { r.attempts[0].Ended = at(1.2) }},
		{"corrupt copy", "bad chunk", func(r *run) { r.Copies[1].Defect = "bad chunk" }},
		{"copy deleted early", "until", func(r *run) { r.Copies[1].Until = at(1.9) }},
		{"copy lost to a fault", "", func(r *run) { r.Copies[1].Until = at(1.9); r.fault(Kill, "b0", 1.8, 3).DiskDamaged = true }},
		{"a kill explains no lost copy", "until", func(r *run) { r.Copies[1].Until = at(1.9); r.fault(Kill, "b0", 1.8, 3) }},
		{"one site", "one site", func(r *run) { r.Copies[1].Node = "a1" }},
		{"the other site stopped", "", func(r *run) { r.Copies[1].Node = "a1"; r.fault(Stop, "b0", 0, 3) }},
		{"one site up", "", func(r *run) { r.Copies[1].Node = "a1"; r.fault(Partition, "b0", 0, 3) }},
		{"not repaired", "when the run ended", func(r *run) { r.Copies[3].Until = at(61); r.fault(Kill, "b0", 60, 62).DiskDamaged = true }},
		{"repaired", "", func(r *run) {
			r.Copies[3].Until, r.Copies[3].Defect = at(61), "it was written to afterwards"
			r.fault(Kill, "b0", 60, 62).DiskDamaged = true
			r.Copies = append(r.Copies, Copy{Node: "a1", Snapshot: "bb", From: at(70)})
		}},
		{"publish forgotten", "no single order", func(r *run) { r.Reads[2].Snapshot = "aa" }},
		{"node goes back", "the older", func(r *run) { r.Reads = append(r.Reads, Read{"a1", "f", "aa", at(60), at(60), true}) }},
		{"rollback", "", func(r *run) { r.rollBack(Read{"a1", "f", "aa", at(72), at(72), true}) }},
		{"node goes back before a rollback", "the older", func(r *run) { r.rollBack(Read{"a1", "f", "aa", at(60), at(60), true}) }},
		{"node undoes a rollback", "the older", func(r *run) {
			r.rollBack(Read{"a1", "f", "aa", at(72), at(72), true}, Read{"a1", "f", "bb", at(80), at(80), true})
		}},
		{"failed deploy took effect", "", func(r *run) { r.Deploys[1].Snapshot = "" }},
		{"failed deploy did nothing", "", func(r *run) { r.Deploys = append(r.Deploys, Deploy{"f", 3, "", at(50), at(51)}) }},
		{"failed deploy explains no step back", "no single order", func(r *run) {
			r.Deploys = append(r.Deploys, Deploy{"f", 3, "", at(50), at(51)})
			r.Reads[2].Snapshot = "aa"
		}},
		{"the first of two deploys to return wins", "", func(r *run) {
			r.Deploys = append(r.Deploys, Deploy{"f", 3, "cc", at(20), at(22.5)})
			r.Copies = append(r.Copies, Copy{"a0", "cc", at(21), at(30), ""}, Copy{"b0", "cc", at(21), at(30), ""})
		}},
	})
}

func TestOneSnapshot(t *testing.T) {
	testVariants(t, OneSnapshot, []variant{
		{"mixed versions", "versions [1 2]", func(r *run) { r.attempts[0].Versions = []uint64{1, 1, 2} }},
		{"another snapshot's data", "no deploy had published", func(r *run) { r.attempts[2].Versions = []uint64{1} }},
		{"wrong answer", "total is 0", func(r *run) { r.attempts[0].Wrong = "total is 0" }},
		{"instance changes snapshot", "instance i1", func(r *run) { r.attempts[2].Instance = "i1" }},
		{"cloned randomness", "order id o0", func(r *run) { r.attempts[2].OrderID = "o0" }},
		{"no snapshot header", "needs both", func(r *run) { r.attempts[0].Snapshot = "" }},
		{"process of no deploy", "no deploy made", func(r *run) { r.Processes = append(r.Processes, alive("ee", 5, 6)) }},
	})
}

func TestOneResponse(t *testing.T) {
	testVariants(t, OneResponse, []variant{
		{"silence", "silence", func(r *run) { r.unanswered(Silent) }},
		{"entry node paused", "", func(r *run) { r.unanswered(Silent); r.fault(Pause, "a1", 49, 53) }},
		{"entry node killed", "", func(r *run) { r.unanswered(Broken); r.fault(Kill, "a1", 50.5, 0).Ended = time.Time{} }},
		{"another node killed", "broken", func(r *run) { r.unanswered(Broken); r.fault(Kill, "a0", 50, 53) }},
		{"killed earlier", "broken", func(r *run) { r.unanswered(Broken); r.fault(Kill, "a1", 45, 49) }},
		{"killed later", "broken", func(r *run) { r.unanswered(Broken); r.fault(Kill, "a1", 52, 53) }},
		{"only stopped", "silence", func(r *run) { r.unanswered(Silent); r.fault(Stop, "a1", 49, 53) }},
		{"only cut off", "silence", func(r *run) { r.unanswered(Silent); r.fault(Partition, "a1", 49, 53) }},
		{"garbled", "not HTTP", func(r *run) { r.unanswered(Garbled); r.fault(Pause, "a1", 49, 53) }},
		{"no request id", "without a Forktree-Request-Id", func(r *run) { r.attempts[1].RequestID = "" }},
		{"repeated request id", "request id r0", func(r *run) { r.attempts[1].RequestID = "r0" }},
		{"bare error", "problem+json", func(r *run) { r.attempts[1].Code = "" }},
		{"no Retry-After", "Retry-After", func(r *run) { r.attempts[1].RetryAfter = false }},
		{"stream cut short", "cleanly", func(r *run) { r.attempts[0].Unfinished = true }},
		{"stream aborted", "", func(r *run) { r.attempts[0].Unfinished, r.attempts[0].Aborted = true, true }},
		{"two responses", "more than one", func(r *run) { r.attempts[0].Surplus = true }},
		{"ran twice", "ran 3 times", func(r *run) { r.Executions["f"]++ }},
		{"may have run", "", func(r *run) { r.Executions["f"]++; r.attempts[1].MayHaveRun = true }},
		{"idempotent", "", func(r *run) { r.Executions["f"]++; r.Config.Functions[0].Idempotent = true }},
	})
}

func TestScaleOutEnds(t *testing.T) {
	testVariants(t, ScaleOutEnds, []variant{
		{"no result", "no result", func(r *run) { r.ScaleOuts[0].Outcome = "" }},
		{"late", "took 30.1s", func(r *run) { r.ScaleOuts[1].Ended = at(70.1) }},
		{"no reason", "without a reason", func(r *run) { r.ScaleOuts[1].Reason = "" }},
		{"ready though short", "ready with 1", func(r *run) { r.ScaleOuts[0].Ready = 1 }},
		{"ready without processes", "only 0 processes", func(r *run) { r.ScaleOuts[0].Ended = at(2.5) }},
		{"automatic, forgotten", "no result", func(r *run) { r.Events = r.Events[:1] }},
		{"automatic, its node killed", "", func(r *run) { r.Events = r.Events[:1]; r.fault(Kill, "a0", 10, 12) }},
		{"automatic, cut short by the end", "", func(r *run) { r.Events = nil; r.event(event.ScaleOutBegan, 90) }},
		{"automatic, late", "took 37.5s", func(r *run) { r.Events[1].Event.Time = at(40) }},
		{"automatic, no reason", "without a reason", func(r *run) { r.Events[1].Event.Kind = event.ScaleOutFailed }},
	})
}

func TestQuota(t *testing.T) {
	testVariants(t, Quota, []variant{
		{"successor too early", "3 processes", func(r *run) { r.Processes[2] = alive("bb", 24.99, 100) }},
		{"a failed deploy's process", "3 processes", func(r *run) {
			r.Deploys = append(r.Deploys, Deploy{"f", 3, "", at(50), at(51)})
			r.Processes = append(r.Processes, alive("cc", 50.5, 50.6))
		}},
	})
}

func TestLinkSlots(t *testing.T) {
	testVariants(t, LinkSlots, []variant{
		{"one too many", "17 lazy links", func(r *run) { r.Links = append(r.Links, LinkPeak{"a0", 17, "the link model"}) }},
	})
}

func TestMachinesAreJudgedTogether(t *testing.T) {
	first, second := goodRun(), &run{}
	second.Ended = first.Ended
	second.Copies, first.Copies = first.Copies[3:], first.Copies[:3]
	second.Processes = []Process{alive("bb", 50, 51)}
	for n := 10; n < 5000; n++ { // both machines' clones draw the same order ids
		a := answer(n, 30, "i3", "bb", 2)
		first.attempts = append(first.attempts, a)
		a.RequestID += "'"
		second.attempts = append(second.attempts, a)
	}
	v := Judge(first.history(), second.history())
	if v.Counts[PublishedTwice] != 0 || v.Counts[OneResponse] != 0 || v.Counts[Quota] != 1 || v.Counts[OneSnapshot] == 0 {
		t.Errorf("got %v:\n%v", v.Counts, v)
	}
}
