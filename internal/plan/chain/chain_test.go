package chain

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func TestACallIsRefusedOnlyIfEveryRequestThatMayHaveMadeItWouldBe(t *testing.T) {
	fresh, late, deep := Terms{Left: time.Second}, Terms{Priority: 5, Left: -1}, Terms{Depth: MaxDepth, Left: time.Minute}
	start := Terms{Left: time.Minute, Starting: true}
	for _, c := range []struct {
		open    []Terms
		budget  time.Duration
		verdict Verdict
	}{
		{[]Terms{fresh}, time.Second, Admitted},
		{[]Terms{late}, 0, OutOfTime},
		{[]Terms{deep}, 0, TooDeep},
		{[]Terms{deep, deep}, 0, TooDeep},
		{[]Terms{{Depth: MaxDepth - 1, Left: time.Minute}}, 2 * time.Second, Admitted},
		{[]Terms{late, fresh}, time.Second, Admitted},
		{[]Terms{deep, fresh}, 2 * time.Second, Admitted},
		{[]Terms{start}, StartPatience, Admitted},
		{[]Terms{start, fresh}, 2 * time.Second, Admitted},
	} {
		if budget, verdict := Inherit(c.open...).Admit(2 * time.Second); budget != c.budget || verdict != c.verdict {
			t.Errorf("from %v: got %v and verdict %d, want %v and %d", c.open, budget, verdict, c.budget, c.verdict)
		}
	}
	if got := Inherit(fresh, late).Priority; got != late.Priority {
		t.Errorf("the priority is %d", got)
	}
}

func TestQueuesGoByPriorityAndThenByWorkBegun(t *testing.T) {
	const own = 5
	inOrder := []Rank{
		Terms{Priority: 9, Depth: 1}.RankAt(own),
		Terms{Priority: own, Depth: 2}.RankAt(own),
		Terms{Priority: own, Depth: 1}.RankAt(own),
		{},
		Terms{Priority: 0, Depth: 3}.RankAt(own),
	}
	for i, one := range inOrder {
		for j, other := range inOrder {
			if one.Before(other) != (i < j) {
				t.Errorf("%v before %v is %t", one, other, one.Before(other))
			}
		}
	}
}

func TestNoFunctionIsUpstreamOfItsOwnCycle(t *testing.T) {
	g := Graph{"web": {"a", "b"}, "a": {"a", "b"}, "b": {"c"}, "c": {"a", "log"}}
	for function, want := range map[string][]string{"web": nil, "a": {"web"}, "b": {"web"}, "c": {"web"}, "log": {"a", "b", "c", "web"}} {
		if got := g.Upstream(function); !slices.Equal(got, want) {
			t.Errorf("upstream of %s: got %v, want %v", function, got, want)
		}
	}
}

func TestAFunctionHasThePriorityOfWhateverCanReachIt(t *testing.T) {
	g := Graph{"checkout": {"pricing", "fraud"}, "pricing": {"rates"}, "rates": {"pricing"}, "report": {"rates", "pdf"}}
	own := map[string]int{"checkout": 10, "fraud": 20, "report": -1, "pdf": -5}
	got := g.Priorities(func(function string) int { return own[function] })
	if want := (map[string]int{"pricing": 10, "rates": 10, "pdf": -1}); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
