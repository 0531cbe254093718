package node

import (
	"context"
	"errors"
	"time"

	"github.com/forktree/forktree/internal/catalog"
	"github.com/forktree/forktree/internal/plan/quota"
)

const (
	// pingTimeout is how long a gift waits to learn that the ledger is up.
	pingTimeout = 500 * time.Millisecond
	giftRetry   = 20 * time.Millisecond
)

// give moves rights to other nodes, in the background of everything else.
func (l *loop) give(f *function, to map[string]int, recall bool) {
	// Rights that are set aside stay unusable until the ledger has answered, so
	// an outage must not find them on their way.
	ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
	defer cancel()
	if l.catalog.Ping(ctx) == nil {
		if gift, ok := f.pool.BeginGift(to, recall); ok && !l.commit(f, gift) {
			return
		}
	}
	l.do(func() {
		l.syncCatalog()
		f.pool.EndGift()
		f.giving = false
	})
}

// commit reports whether the gift's outcome is known, which it is unless the
// node is stopping.
func (l *loop) commit(f *function, gift quota.Gift) bool {
	for {
		if f.pool.Covered() {
			err := l.catalog.Give(context.Background(), f.name, gift.Spend, gift.Keep, gift.To)
			if err == nil || errors.Is(err, catalog.ErrSpent) || errors.Is(err, catalog.ErrRefused) {
				return true
			}
		}
		select {
		case <-time.After(giftRetry):
		case <-l.catalog.Done():
			return false
		}
	}
}
