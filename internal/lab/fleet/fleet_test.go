package fleet

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/load"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

const twoSites = `
fleet: {sites: [2, 2]}
functions:
  - {name: checkout, heap_mb: 4, service_ms: 3, quota: 4, traffic: {rps: [[0, 10], [2, 10]]}}
`

// quietRun has one instance on each node, which is the quota.
func quietRun(t *testing.T) (*scenario.Scenario, []Summary) {
	path := filepath.Join(t.TempDir(), "two-sites.yaml")
	if err := os.WriteFile(path, []byte(twoSites), 0o644); err != nil {
		t.Fatal(err)
	}
	s, err := scenario.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	start, layout := time.Unix(1e9, 0), Layout{Nodes: s.Fleet.Nodes()}
	before, end := start.Add(-time.Minute), start.Add(time.Minute)
	var summaries []Summary
	for i, n := range layout.Nodes {
		summaries = append(summaries, Summary{
			Node: n.Name, Start: start, Conducted: i == 0,
			Load: &load.Summary{Share: *OwnShare(layout, i), Tally: report.NewTally(s)},
			History: check.History{
				Ended:     end,
				Copies:    []check.Copy{{Node: n.Name, Snapshot: "ab", From: before}},
				Processes: []check.Process{{Node: n.Name, Snapshot: "ab", After: start, FirstSeen: start, LastSeen: end, Before: end}},
			},
		})
	}
	summaries[0].History.Deploys = []check.Deploy{{Function: "checkout", Snapshot: "ab", Began: before, Ended: start}}
	return s, summaries
}

func TestMergeJudgesTheWholeFleet(t *testing.T) {
	broken := func(all []Summary) []Summary {
		at := all[0].Start.Add(time.Second)
		all[0].History.Unanswered = []check.Unanswered{{Node: "s1-n0", Outcome: check.Broken, Requests: 1, Sent: at, Ended: at}}
		return all
	}
	silentFor := func(waited time.Duration) func([]Summary) []Summary {
		return func(all []Summary) []Summary {
			all[0].AnswerWithin = 12 * time.Second
			all[1].History.Unanswered = []check.Unanswered{{Node: "s1-n0", Outcome: check.Silent, Requests: 3, Sent: all[0].Start, Ended: all[0].Start.Add(waited)}}
			return all
		}
	}
	for _, c := range []struct {
		name   string
		change func([]Summary) []Summary
		fault  string
		want   string // in the error, or among the violations
	}{
		{name: "sound", change: slices.Clone[[]Summary]},
		{name: "a machine is missing", change: func(all []Summary) []Summary { return all[:3] }, want: "s1-n1 has 0 summaries"},
		{name: "a machine comes twice", change: func(all []Summary) []Summary { return append(all, all[3]) }, want: "150% of s1's traffic"},
		{name: "above the quota before a loss of power", want: "above its quota of 4", change: func(all []Summary) []Summary {
			all[2].Earlier = []check.History{{Processes: all[2].History.Processes}}
			return all
		}},
		{name: "a clock was not measured", want: "s1-n0 could not read the fleet's clock", change: func(all []Summary) []Summary {
			all[2].ClockError = "connection refused"
			return all
		}},
		{name: "a machine began late", want: "s1-n0 heard of the start 11.0 s late", change: func(all []Summary) []Summary {
			all[2].LateS = 11
			return all
		}},
		{name: "silence for as long as the promise allows", change: silentFor(12 * time.Second), want: "no kill or pause"},
		{name: "silence until an early end", change: silentFor(5 * time.Second), want: "3 requests were still open"},
		{name: "a broken connection", change: broken, want: "no kill or pause"},
		{name: "the operator killed that node", change: broken, fault: "kill,s0-n1+s1-n0,0.5,2"},
		{name: "the operator killed it later", change: broken, fault: "kill,s1-n0,1.5", want: "no kill or pause"},
	} {
		t.Run(c.name, func(t *testing.T) {
			s, summaries := quietRun(t)
			var faults []OperatorFault
			if fault, err := ParseFault(c.fault); err == nil {
				faults = append(faults, fault)
			}
			result, err := Merge(s, c.change(summaries), faults, 0)
			if err != nil {
				t.Fatal(err)
			}
			said := strings.Join(slices.Concat(result.InvalidBecause, result.Violations), "\n")
			if (result.Err() == nil) != (c.want == "") || !strings.Contains(said, c.want) {
				t.Errorf("the report says %q, want %q", said, c.want)
			}
		})
	}
}

func TestMergeRefusesAnotherRun(t *testing.T) {
	s, summaries := quietRun(t)
	summaries[1].Start = summaries[1].Start.Add(time.Hour)
	if _, err := Merge(s, summaries, nil, 0); err == nil {
		t.Error("summaries of two runs were merged")
	}
}

func TestMergeRefusesTwoPolicies(t *testing.T) {
	s, summaries := quietRun(t)
	summaries[1].Policy = "cold"
	if _, err := Merge(s, summaries, nil, 0); err == nil {
		t.Error("a run with two policies was reported under one")
	}
}

func TestMergeRefusesAFaultOnNoNode(t *testing.T) {
	s, summaries := quietRun(t)
	if _, err := Merge(s, summaries, []OperatorFault{{Do: "kill", Nodes: []string{"s0-n0", "edge1"}}}, 0); err == nil {
		t.Error("the report lists a fault that can have hit nothing")
	}
}

func TestFloorIsTheSlowerOfLinkAndMemory(t *testing.T) {
	for want, probe := range map[string]Probe{
		"floor_s=4.00": {Near: Path{Mbit: 1000}, TouchedFillMB: 600},
		"floor_s=1.00": {Near: Path{Mbit: 1000}, Streams: Streams{Usage{Elapsed: 1}, 500, 500}, TouchedFillMB: 1200},
		"floor_s=2.00": {Near: Path{Mbit: 8000}, TouchedFillMB: 300},
	} {
		var out bytes.Buffer
		if err := FloorOf([]Probe{probe}, 500, 600).Write(&out); err != nil || !strings.Contains(out.String(), want) {
			t.Errorf("got %s(%v), want %s", &out, err, want)
		}
	}
}

func TestFloorCountsAStepThatFailedEverywhere(t *testing.T) {
	var out bytes.Buffer
	probe := Probe{Near: Path{Mbit: 1000}, TouchedFillMB: 600}
	err := FloorOf([]Probe{probe, probe}, 500, 600).Write(&out)
	if err != nil || !regexp.MustCompile(`(?m)^round trip to the next site.* 2$`).Match(out.Bytes()) {
		t.Errorf("both machines failed to reach the next site, but the table is:\n%s(%v)", &out, err)
	}
}

func FuzzReadSummary(f *testing.F) {
	path := filepath.Join(f.TempDir(), "summary")
	if err := WriteFile(path, Summary{Node: "s0-n0", Samples: []Sample{{AtS: 1}}}); err != nil {
		f.Fatal(err)
	}
	packed, _ := os.ReadFile(path)
	f.Add(packed)
	f.Fuzz(func(_ *testing.T, packed []byte) { decode(packed, new(Summary)) })
}
