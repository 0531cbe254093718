package catalog

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/calendar"
)

// kept words a function's revisions, and where a rollback would go.
func kept(f Function) string {
	var words []string
	for _, r := range f.Revisions() {
		words = append(words, fmt.Sprintf("%d=%d", r.Number, r.Percent))
	}
	back, _ := f.RollbackTo()
	return fmt.Sprint(strings.Join(words, " "), " back ", back)
}

func TestRevisions(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	expect := func(want string) func(Function, error) {
		return func(f Function, err error) {
			t.Helper()
			if must(t, err); kept(f) != want || kept(a.View().Functions["f"]) != want {
				t.Fatalf("got %s, want %s", kept(f), want)
			}
		}
	}
	publish := func(quota int, rollout Rollout) (Function, error) {
		return a.PublishSince(ctx, math.MaxInt64, spec(quota), newSnapshot(), twoNodes, rollout)
	}
	traffic := func(percents map[int64]int) (Function, error) {
		err := a.SetTraffic(ctx, Command{}, "f", percents)
		return a.View().Functions["f"], err
	}
	expect("1=100 back 0")(publish(5, Rollout{Percent: new(10)}))
	first := a.View().Functions["f"].Snapshot.ID()
	must(t, a.AddWindow(ctx, Command{}, "f", calendar.Window{ID: "w", Instances: 5, Start: time.Now(), End: time.Now().Add(time.Hour)}, time.Time{}))
	expect("2=100 1=0 back 1")(publish(5, Rollout{Base: first}))
	_, err := publish(5, Rollout{Base: first})
	wantError(t, err, ErrOvertaken)

	// Canaries come and go, and do not push out the way back.
	expect("2=90 3=10 1=0 back 2")(publish(5, Rollout{Percent: new(10)}))
	expect("2=100 4=0 3=0 1=0 back 2")(publish(5, Rollout{Percent: new(0)}))
	expect("2=80 5=20 4=0 3=0 1=0 back 2")(publish(7, Rollout{Percent: new(20)}))
	expect("2=100 5=0 4=0 1=0 back 1")(traffic(map[int64]int{2: 100}))
	expect("5=60 2=40 4=0 1=0 back 2")(traffic(map[int64]int{2: 40, 5: 60}))
	must(t, a.SetStored(ctx, "f", first, twoNodes, []string{"c", "d"}))
	for _, wrong := range []map[int64]int{{3: 100}, {2: 50}, {1: 30, 2: 30, 5: 40}, {1: 110, 2: -10}, {}} {
		if _, err := traffic(wrong); err == nil {
			t.Errorf("%v was taken", wrong)
		}
	}

	expect("1=100 5=0 2=0 4=0 back 0")(traffic(map[int64]int{1: 100}))
	f := a.View().Functions["f"]
	if f.Snapshot.ID() != first || f.Stored[0] != "c" || f.Spec.Quota != 7 || a.View().Rights("f") != 7 || len(f.Windows) != 1 {
		t.Errorf("the rollback left %+v", f)
	}
}

func TestCanaryWithHalfOfTheTrafficIsNotTheMainRevision(t *testing.T) {
	var f Function
	for _, step := range []struct {
		percent int
		want    string
	}{{100, "1=100 back 0"}, {50, "1=50 2=50 back 1"}, {10, "1=90 3=10 2=0 back 1"}} {
		number := f.Generation + 1
		if f = successor(f, Revision{Number: number, Code: number, Spec: spec(1), Snapshot: newSnapshot()}, &step.percent); kept(f) != step.want {
			t.Fatalf("got %s, want %s", kept(f), step.want)
		}
	}
}

// A patch holds some of the function's data, so it must not outlast the rest.
func TestTombstoneNamesThePatchesToo(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	base, next, patch := a.publish(t, 1).Snapshot.ID(), newSnapshot(), newSnapshot()
	_, err := a.PublishSince(ctx, 0, spec(1), next, twoNodes, Rollout{Base: base, Patch: &Patch{Base: base, Manifest: patch.Marshal()}})
	must(t, err)
	must(t, a.Delete(ctx, Command{}, "f"))
	for _, id := range []snapshot.ID{base, next.ID(), patch.ID()} {
		if named := a.View().Deleted["f"].Snapshots; !slices.Contains(named, id) {
			t.Errorf("%v is not among %v", id, named)
		}
	}
}

// A deploy and a rollback both come while a secret's republish is under way.
func TestRefreshKeepsTheFunctionsLatestSettings(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	before, after := spec(8), spec(2)
	before.Min, before.Hosts, after.Hosts = 6, []string{"old.example.com"}, []string{"new.example.com"}
	first, err := a.Publish(ctx, before, newSnapshot(), twoNodes)
	must(t, err)
	since, err := a.Begin(ctx)
	must(t, err)
	_, err = a.Publish(ctx, after, newSnapshot(), twoNodes)
	must(t, err)
	must(t, a.Rollback(ctx, Command{}, "f"))

	f, err := a.PublishSince(ctx, math.MaxInt64, before, newSnapshot(), twoNodes, Rollout{Since: since, Base: first.Snapshot.ID(), Automatic: true})
	if must(t, err); encode(f.Spec) != encode(after) {
		t.Errorf("the settings are %s, and the last deploy's were %s", encode(f.Spec), encode(after))
	}
}

func TestRollbackOfARecordFromTheFirstVersionReturnsToTheCodeBefore(t *testing.T) {
	// Each letter is a deploy or a refresh.
	for releases, want := range map[string]int64{"dd": 1, "dr": 1, "drr": 2, "ddr": 1, "drdr": 2, "drd": 2, "ddrr": 1, "ddrrr": 0, "ddrrrr": 0} {
		var f Function
		for i, kind := range releases {
			r := Revision{Number: int64(i + 1), Spec: spec(1), Snapshot: newSnapshot()} // with no Code, as it was then
			if kind == 'r' {
				r.Patch = &Patch{Base: f.Snapshot.ID()}
			}
			former := f.Main
			f.promote(r)
			f.Generation, f.Former = r.Number, former
			f.forget()
		}
		read, err := decodeFunction(&mvccpb.KeyValue{Value: putFunction("f", f).ValueBytes()})
		must(t, err)
		if back, _ := read.RollbackTo(); back != want {
			t.Errorf("after %s a rollback returns to %d, not %d", releases, back, want)
		}
	}
}
