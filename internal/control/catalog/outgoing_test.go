package catalog

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestReplacedRevisionCountsForAsLongAsItMayRun(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	slow, quick := spec(1), spec(1)
	slow.Timeout, slow.Calls, quick.Timeout, quick.Idempotent = 20*time.Second, []string{"seats"}, 2*time.Second, true
	_, err := a.Publish(ctx, slow, newSnapshot(), twoNodes)
	must(t, err)
	f, err := a.Publish(ctx, quick, newSnapshot(), twoNodes)
	must(t, err)
	if got := f.Serving(f.Published.Add(40 * time.Second)); got.Timeout != slow.Timeout || got.Idempotent || len(got.Calls) != 1 {
		t.Errorf("during the takeover, requests go by %+v", got)
	}
	if got := f.Serving(time.Now().Add(time.Minute)); got.Timeout != quick.Timeout || !got.Idempotent || len(got.Calls) != 0 {
		t.Errorf("after the takeover, requests go by %+v", got)
	}
	must(t, a.Rollback(ctx, Command{}, "f"))
	if out := a.View().Functions["f"].Outgoing; len(out) != 1 || out[0].Revision != 2 {
		t.Errorf("after a rollback these are outgoing: %+v", out)
	}
}

func TestTombstoneNamesTheSnapshotFromBeforeARenewal(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	first := a.publish(t, 1).Snapshot.ID()
	_, err := a.PublishSince(ctx, math.MaxInt64, spec(1), newSnapshot(), twoNodes, Rollout{Renews: first, Automatic: true})
	must(t, err)
	must(t, a.Delete(ctx, Command{}, "f"))
	if named := a.View().Deleted["f"].Snapshots; !slices.Contains(named, first) {
		t.Errorf("%v is not among %v", first, named)
	}
}
