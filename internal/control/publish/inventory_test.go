package publish

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

func TestOneQuestionATickCoversAllOfAPeersCopies(t *testing.T) {
	f := newFleet(t, "a1", "b1")
	var last snapshot.Manifest
	for i := range 12 {
		last = f["a1"].save(t)
		_, err := f["a1"].publish(t.Context(), manifest.NewCloned(fmt.Sprint("f", i)), captured{snapshot: last}, catalog.Rollout{}, nil)
		must(t, err)
	}
	f["b1"].calls.Store(0)
	began := time.Now()
	f["a1"].run(t)
	eventually(t, func() error {
		if asked := f["b1"].calls.Load(); asked < 50 {
			return fmt.Errorf("b1 was asked only %d times", asked)
		}
		return nil
	})
	asked := f["b1"].calls.Load()
	if most := 2 + 2*int64(time.Since(began)/f["a1"].timing.tick); asked > most {
		t.Errorf("b1 was asked %d times, where two in each tick would make %d", asked, most)
	}

	must(t, os.Remove(f["a1"].config.Depot.Path(last.ID())))
	eventually(t, func() error {
		_, err := snapshot.VerifyFile(f["a1"].config.Depot.Path(last.ID()))
		return err
	})
}

func TestOnlyALostCopyBringsTheNextRoundForward(t *testing.T) {
	var has []snapshot.ID
	all := inventories{nodes: map[string]*inventoryState{}, shrank: make(chan struct{}, 1)}
	all.ask = func(string) ([]snapshot.ID, error) { return has, nil }
	for i, ids := range [][]snapshot.ID{{{1}}, {{1}, {2}}, {{1}, {2}}, {{2}, {3}}} {
		has = ids
		all.await(t.Context(), "a1", time.Now())
		if nudged := len(all.shrank) > 0; nudged != (i == 3) {
			t.Errorf("after inventory %d, nudged is %v", i, nudged)
		}
	}
}
