package publish

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
)

func shopWithQuota(quota int) manifest.Function {
	fn := manifest.NewCloned("shop")
	fn.Quota = quota
	return fn
}

// commit publishes a revision, and does not wait for its quota.
func (m *member) commit(t *testing.T, quota int, rollout catalog.Rollout) {
	_, err := m.publish(t.Context(), shopWithQuota(quota), captured{snapshot: m.save(t)}, rollout, nil)
	must(t, err)
}

// burn gives up some of the node's rights, which nothing else here does.
func (m *member) burn(t *testing.T, count int) {
	parcels, err := m.config.Catalog.Ledger(t.Context())
	must(t, err)
	must(t, m.config.Catalog.Give(t.Context(), "shop", []string{parcels[0].ID}, parcels[0].Count-count, map[string]int{catalog.Burn: count}))
}

func TestOvertakenDeploySucceedsOnlyIfItsQuotaHolds(t *testing.T) {
	const stillHeld = "still hold 7 rights against the new quota of 3"
	refresh := func(t *testing.T, m *member) {
		m.commit(t, 3, catalog.Rollout{Base: m.config.Catalog.View().Functions["shop"].Snapshot.ID()})
	}
	for name, c := range map[string]struct {
		overtake func(*testing.T, *member)
		burnt    int
		want     string // in the error; empty for none
	}{
		"refresh":             {refresh, 5, stillHeld},
		"refresh, then holds": {refresh, 9, ""},
		"same quota":          {func(t *testing.T, m *member) { m.commit(t, 3, catalog.Rollout{}) }, 5, stillHeld},
		"lower quota":         {func(t *testing.T, m *member) { m.commit(t, 2, catalog.Rollout{}) }, 5, "still hold 7 rights"},
		"higher quota":        {func(t *testing.T, m *member) { m.commit(t, 7, catalog.Rollout{}) }, 5, "raised the quota to 7"},
		"rollback": {func(t *testing.T, m *member) {
			must(t, m.config.Catalog.Rollback(t.Context(), catalog.Command{}, "shop"))
		}, 5, stillHeld},
		"delete": {func(t *testing.T, m *member) {
			must(t, m.config.Catalog.Delete(t.Context(), catalog.Command{}, "shop"))
		}, 5, "deleted"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newFleet(t, "a1", "b1")["a1"]
			m.commit(t, 12, catalog.Rollout{})
			ctx, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			var once sync.Once
			saved := m.save(t)
			published, err := m.release(ctx, shopWithQuota(3), captured{snapshot: saved}, catalog.Rollout{}, func(note runtime.Note) {
				if strings.HasPrefix(note.Text, "lowering the quota") {
					once.Do(func() {
						c.overtake(t, m)
						m.burn(t, c.burnt)
						giveUp() // the view already shows all that will happen
					})
				}
			})
			if c.want == "" {
				if must(t, err); published.Minted != 3 || published.Snapshot.ID() != saved.ID() {
					t.Errorf("it reports snapshot %s with %d rights; want its own, with 3", published.Snapshot.ID().Short(), published.Minted)
				}
			} else if err == nil || !strings.Contains(err.Error(), c.want) || !strings.Contains(err.Error(), saved.ID().Short()) {
				t.Errorf("err = %v; want one with %q and snapshot %s", err, c.want, saved.ID().Short())
			}
		})
	}
}
