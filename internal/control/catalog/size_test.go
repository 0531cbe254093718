package catalog

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/calendar"
)

func largeRevision(manifestKiB, stateKiB int) (manifest.Function, snapshot.Manifest) {
	fn, m := spec(1), newSnapshot()
	fn.Sample.Body = strings.Repeat("x", manifestKiB<<10)
	m.State = append(m.State, make([]byte, stateKiB<<10-len(m.State))...)
	return fn, m
}

// Refreshes and splits keep the most revisions at once.
func TestLargestRevisionsNeverOutgrowTheirRecord(t *testing.T) {
	for _, size := range [][2]int{{250, 60}, {250, 145}, {100, 256}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
			a.publish(t, 1)
			must(t, a.changeFunction(ctx, Command{}, "f", releaseChange, func(f *Function) error {
				for i := range maxWindows {
					id, now := fmt.Sprintf("%064d", i), time.Now()
					f.Windows = append(f.Windows, calendar.Window{ID: id, Zone: id, Start: now, End: now})
				}
				return nil
			}))
			for i := range 12 {
				var rollout Rollout
				switch i % 6 {
				case 2, 3, 4:
					rollout.Base = a.View().Functions["f"].Snapshot.ID()
				case 5:
					rollout.Percent = new(10)
				}
				since, err := a.Begin(ctx)
				must(t, err)
				fn, m := largeRevision(size[0], size[1])
				_, err = a.PublishSince(ctx, since, fn, m, twoNodes, rollout)
				must(t, err)
			}
			for range 2 { // out of the split, and to the code before
				must(t, a.Rollback(ctx, Command{}, "f"))
			}
			if f := a.View().Functions["f"]; f.Main != 8 || len(f.Windows) != maxWindows {
				t.Errorf("the rollbacks led to revision %d", f.Main)
			}
		})
	}
}

func TestRevisionThatWouldLeaveNoRoomForLaterOnesIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	a := newCluster(t, 1, 0).start().join("a")
	fn, m := largeRevision(250, 256)
	if _, err := a.Publish(patient(t), fn, m, twoNodes); err == nil || !strings.Contains(err.Error(), "a revision may take 448 KiB") {
		t.Fatalf("the publish ended with %v", err)
	}
}
