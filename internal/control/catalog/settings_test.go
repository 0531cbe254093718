package catalog

import (
	"maps"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/calendar"
)

type settings = manifest.Settings

func TestDeployMergesWithWhatWasSet(t *testing.T) {
	for name, c := range map[string]struct {
		set, deployed settings // the first manifest has quota 8, min 2 and priority 0
		want          string   // in force, or in the error
	}{
		"nothing set":          {nil, settings{"quota": 4}, "quota 4, min 2, priority 0"},
		"same manifest":        {settings{"quota": 64, "min": 0, "priority": -3}, nil, "quota 64, min 0, priority -3"},
		"another key changes":  {settings{"quota": 64}, settings{"min": 3}, "quota 64, min 3, priority 0"},
		"manifest catches up":  {settings{"quota": 64}, settings{"quota": 64}, "quota 64, min 2, priority 0"},
		"manifest goes higher": {settings{"quota": 64}, settings{"quota": 99}, "quota 99, min 2, priority 0"},
		"lowered, then edited": {settings{"quota": 4}, settings{"quota": 3}, "quota 3, min 2, priority 0"},
		"set to what it was":   {settings{"quota": 8}, settings{"quota": 3}, "quota 3, min 2, priority 0"},
		"raised quota lost":    {settings{"quota": 64}, settings{"quota": 10}, "from 8 to 64, and this deploy would lower it to 10"},
		"raised min lost":      {settings{"min": 6}, settings{"min": 1}, "`forktree set f --min 1`"},
		"raised priority lost": {settings{"priority": 9}, settings{"priority": 1}, "`priority: 9`"},
		"min above set quota":  {settings{"quota": 4}, settings{"min": 5}, "min: must be from 0 to the quota, 4"},
		"quota below set min":  {settings{"min": 6}, settings{"quota": 5}, "min: must be from 0 to the quota, 5"},
	} {
		first := spec(8).With(settings{"min": 2})
		f, err := Function{Spec: first}.Adjusted(Adjustment{Values: c.set})
		must(t, err)
		merged, err := f.Merged(first.With(c.deployed))
		got := merged.Settings().String()
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestSetValuesOutlastEveryOtherChange(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	current := func() Function { return a.View().Functions["f"] }
	publish := func(rollout Rollout) error {
		_, err := a.PublishSince(ctx, math.MaxInt64, spec(5), newSnapshot(), twoNodes, rollout)
		return err
	}
	adjust := func(adjustment Adjustment) error {
		_, err := a.Adjust(ctx, Command{}, "f", adjustment)
		return err
	}
	set := settings{"quota": 20, "min": 7, "priority": 3}
	stays := func(err error) {
		t.Helper()
		must(t, err)
		f := current()
		if !maps.Equal(f.Spec.Settings(), set) || !maps.Equal(f.Declared, spec(5).Settings()) || f.Minted != 20 || a.View().Rights("f") != 20 {
			t.Fatalf("it has %v in the place of %v, and %d of %d rights", f.Spec.Settings(), f.Declared, a.View().Rights("f"), f.Minted)
		}
	}
	wantError(t, adjust(Adjustment{Values: set}), ErrNotFound)
	must(t, publish(Rollout{}))
	stays(adjust(Adjustment{Values: set}))
	if current().Generation != 1 {
		t.Error("setting made a revision")
	}
	stays(publish(Rollout{}))
	stays(a.Rollback(ctx, Command{}, "f"))
	stays(publish(Rollout{Percent: new(10)}))
	stays(a.SetTraffic(ctx, Command{}, "f", map[int64]int{3: 100}))
	stays(publish(Rollout{Base: current().Snapshot.ID()}))
	stays(publish(Rollout{Base: current().Snapshot.ID(), Automatic: true})) // as for a secret
	stays(publish(Rollout{Renews: current().Snapshot.ID(), Automatic: true}))
	window := calendar.Window{ID: "w", Instances: 20, Start: time.Now(), End: time.Now().Add(time.Hour)}
	stays(a.AddWindow(ctx, Command{}, "f", window, time.Time{}))
	stays(a.RemoveWindow(ctx, Command{}, "f", "w"))

	// A revision from the time of the raise must not bring it back.
	must(t, adjust(Adjustment{Reset: true}))
	must(t, a.Rollback(ctx, Command{}, "f"))
	if f := current(); !maps.Equal(f.Spec.Settings(), spec(5).Settings()) || len(f.Declared) > 0 || f.Minted != 20 {
		t.Errorf("after a reset it has %v in the place of %v, and %d rights", f.Spec.Settings(), f.Declared, f.Minted)
	}
	must(t, adjust(Adjustment{Values: set}))
	must(t, a.Delete(ctx, Command{}, "f"))
	wantError(t, adjust(Adjustment{Values: set}), ErrNotFound)
	if f := a.publish(t, 20); !maps.Equal(f.Spec.Settings(), spec(20).Settings()) {
		t.Errorf("a new function of the same name has %v", f.Spec.Settings())
	}
}

func TestSetAndARacingCommandUndoNothingOfEachOther(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 1, 0).start(), patient(t)
	a, b := c.join("a"), c.join("b")
	begin := func() Command {
		cmd, err := a.Complete(ctx, Command{})
		must(t, err)
		return cmd
	}
	set := func(cmd Command, quota int) error {
		_, err := b.Adjust(ctx, cmd, "f", Adjustment{Values: settings{"quota": quota}})
		return err
	}
	deploy := func(cmd Command, quota int) error {
		_, err := a.PublishSince(ctx, math.MaxInt64, spec(quota), newSnapshot(), twoNodes, Rollout{Since: cmd.Since})
		return err
	}
	expect := func(quota int) {
		t.Helper()
		begin()
		ledger, err := a.Ledger(ctx)
		must(t, err)
		rights := 0
		for _, parcel := range ledger {
			rights += parcel.Count
		}
		if f := a.View().Functions["f"]; f.Spec.Quota != quota || f.Minted != quota || rights != quota {
			t.Fatalf("the quota is %d, with %d rights minted and %d held; want %d", f.Spec.Quota, f.Minted, rights, quota)
		}
	}
	a.publish(t, 5)
	slowDeploy, lateSet, repeated := begin(), begin(), begin()
	must(t, set(repeated, 10))
	must(t, set(begin(), 20))
	must(t, set(repeated, 10))
	wantError(t, set(lateSet, 7), ErrOvertaken)
	wantError(t, deploy(slowDeploy, 30), ErrOvertaken)
	must(t, deploy(slowDeploy, 5))
	expect(20)

	lateSet = begin()
	must(t, deploy(begin(), 30))
	wantError(t, set(lateSet, 7), ErrOvertaken)
	expect(30)
}
