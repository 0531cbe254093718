package bench

import (
	"reflect"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

func TestEveryRuntimeTakesWarmedChanges(t *testing.T) {
	processtest.Need(t, "checkout-node")
	processtest.Need(t, "checkout-java")
	o := options(t, "reprice", policy.Default)
	o.spoil = warmBriefly
	result := mustRun(t, o)
	requireSound(t, result)
	for name, f := range result.Functions {
		if len(f.Publishes) != 2 {
			t.Errorf("%s has the publishes %v", name, f.Publishes)
		}
		for _, p := range f.Publishes {
			if p.PublishedS == nil || *p.PublishedS < 0 {
				t.Errorf("%s failed, or did not wait for its event: %v", name, p)
			}
		}
	}
}

func TestWireShareCountsPatchesAndOnlyFormerHolders(t *testing.T) {
	zero := time.Unix(1e9, 0)
	all := []Published{
		{Function: "f", Version: 1, Snapshot: "one", WireBytes: 100},
		{Function: "other", Version: 1, Snapshot: "other", WireBytes: 100},
		{Function: "f", Version: 2, Snapshot: "two", WireBytes: 100, Ended: zero.Add(time.Second)},
		{Function: "f", Version: 3, Snapshot: "three", WireBytes: 200, Ended: zero.Add(time.Minute)},
	}
	holder := &Intake{
		Marks: []IntakeMark{
			{Event: 0, Whole: []string{"one"}, Seen: []string{"one"}},
			{Event: 1, Whole: []string{"two"}, Seen: []string{"one", "patch"}},
		},
		Received: map[string]int64{"one": 100, "other": 100, "patch": 20, "two": 5, "later patch": 50, "three": 100},
	}
	newcomer := &Intake{Marks: []IntakeMark{{Event: 0}, {Event: 1}}, Received: map[string]int64{"three": 200}}
	unreached := &Intake{Marks: []IntakeMark{{Event: 0, Whole: []string{"one"}}}}
	releases := []scenario.Release{{Event: scenario.Event{Function: "f"}, Version: 2}, {Index: 1, Version: 3}, {Index: 2, Version: 4}}
	want := map[int]report.PublishObservation{
		2: {Ended: time.Second, WireShares: []float64{0.25}},
		3: {Ended: time.Minute, WireShares: []float64{0.75}},
	}
	if got := ObservePublishes(releases, all, []*Intake{holder, newcomer, unreached}, zero); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
