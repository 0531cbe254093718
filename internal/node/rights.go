package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/plan/quota"
)

const (
	// pingTimeout is how long a gift waits to learn that the ledger is up, beyond twice
	// the time that a read has been taking.
	pingTimeout = 500 * time.Millisecond
	giftRetry   = 20 * time.Millisecond
	// viewLag is how long the node's view may trail that of the planner which ordered a gift.
	viewLag = time.Second
)

// syncRights gives each pool whose parcels have changed the new ones.
func (l *loop) syncRights(view *catalog.View) {
	all := map[string][]quota.Parcel{}
	for _, p := range view.Parcels {
		all[p.Function] = append(all[p.Function], quota.Parcel{ID: p.ID, Count: p.Count})
	}
	for name, f := range l.known {
		parcels := all[name]
		if l.Hooks.WrapRights != nil {
			parcels = l.Hooks.WrapRights(parcels)
		}
		if !slices.Equal(parcels, f.parcels) {
			f.parcels = parcels
			f.pool.SetRights(parcels)
			l.rules.Touch(name)
			l.agent.Stir(l.now())
		}
	}
}

// startGift moves rights to other nodes, in the background of everything else.
// It does nothing while the function's last gift is under way.
func (l *loop) startGift(f *function, to map[string]int, recall bool) {
	if len(to) > 0 && !f.giving {
		f.giving = true
		go l.give(f, to, recall)
	}
}

func (l *loop) give(f *function, to map[string]int, recall bool) {
	// Rights that are set aside stay unusable until the ledger has answered, so
	// an outage must not find them on their way.
	ctx, cancel := context.WithTimeout(context.Background(), pingTimeout+2*l.catalog.ReadTime())
	defer cancel()
	if l.catalog.Ping(ctx) == nil {
		if gift, ok := f.pool.BeginGift(withoutRefused(l.catalog.View(), to), recall); ok && !l.commit(f, gift) {
			return
		}
	}
	l.do(func() {
		l.syncCatalog()
		f.pool.EndGift()
		f.giving = false
		l.rules.Touch(f.name)
	})
}

// withoutRefused leaves out the recipients for whose sake the ledger would refuse the whole gift.
func withoutRefused(view *catalog.View, to map[string]int) map[string]int {
	to = maps.Clone(to)
	maps.DeleteFunc(to, func(name string, _ int) bool {
		member, listed := view.Member(name)
		return name != quota.Nobody && (!listed || member.Draining || member.Fenced)
	})
	return to
}

// stillWanted reports whether the ledger would take a gift, as far as the view shows.
func stillWanted(view *catalog.View, function string, to map[string]int) bool {
	fn, deployed := view.Functions[function]
	burnsTooMany := deployed && to[quota.Nobody] > max(0, fn.Minted-fn.Spec.Quota)
	return !burnsTooMany && len(withoutRefused(view, to)) == len(to)
}

// commit reports whether the gift's outcome is known, which it is unless the node is stopping.
// A gift that waits for instances to end is withdrawn if its reason passes before the ledger has heard of it.
func (l *loop) commit(f *function, gift quota.Gift) bool {
	for began, sent := time.Now(), false; ; {
		if f.pool.Covered() {
			sent = true
			err := l.catalog.Give(context.Background(), f.name, gift.Spend, gift.Keep, gift.To)
			if errors.Is(err, catalog.ErrRefused) {
				l.Log.Info("rights did not move", "function", f.name, "err", err)
			}
			if err == nil || errors.Is(err, catalog.ErrSpent) || errors.Is(err, catalog.ErrRefused) {
				return true
			}
		} else if !sent && time.Since(began) > viewLag && !stillWanted(l.catalog.View(), f.name, gift.To) {
			return true
		}
		select {
		case <-time.After(giftRetry):
		case <-l.catalog.Done():
			return false
		}
	}
}
