package fleet

import (
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/tuning"
)

func TestLoanPassesOnFromASiteWhoseCallerDoesNotMakeWay(t *testing.T) {
	for held, want := range map[plan.Copy][]string{plan.Whole: {"a", "b"}, plan.Arriving: {"a"}} {
		open := map[string]loan{}
		var chosen []string
		for now := time.Second; now < time.Minute; now += time.Second {
			c := &census{fn: &plan.Function{Name: "prices"}, called: true}
			c.Now = now
			for _, name := range []string{"a", "b", "c"} {
				c.counted = append(c.counted, &counted{name: name, SiteSummary: &plan.SiteSummary{WouldBorrow: true, Rights: 1, Copy: held}})
			}
			c.planLoan(open)
			for _, s := range c.counted {
				switch before := slices.Contains(chosen, s.name); {
				case s.plan.MayBorrow && !before:
					chosen = append(chosen, s.name)
				case !s.plan.MayBorrow && before:
					t.Fatalf("after %v, site %s may no longer use the place that it is freeing", now, s.name)
				}
			}
			if most := 1 + int(now/tuning.LoanPatience); len(chosen) > most {
				t.Fatalf("after %v, %v may borrow", now, chosen)
			}
		}
		if !slices.Equal(chosen, want) {
			t.Errorf("with copies in state %d, the loan went to %v", held, chosen)
		}
	}
}

func TestLoanWaitsForAnInstanceThatStartsButNotForARetiredOne(t *testing.T) {
	for retired := range 2 {
		full := &counted{name: "b", SiteSummary: &plan.SiteSummary{WouldBorrow: true}}
		c := &census{fn: &plan.Function{Name: "prices"}, called: true}
		c.counted = []*counted{{name: "a", SiteSummary: &plan.SiteSummary{Live: 1, Retired: retired}}, full}
		if c.planLoan(map[string]loan{}); full.plan.MayBorrow != (retired > 0) {
			t.Errorf("with %d retired, MayBorrow is %v", retired, full.plan.MayBorrow)
		}
	}
}
