package publish

import (
	"context"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A notice is given again every noticeEvery. It lasts long enough for the last to cover the storing of a snapshot.
const noticeEvery, noticeLasts = 10 * time.Second, 30 * time.Second

// giveNotice tells the fleet that a snapshot's successor is being made, until ctx ends. Nothing waits for that.
func (p *Publisher) giveNotice(ctx context.Context, function string, base snapshot.ID) {
	for ok := true; ok; ok = poll.Sleep(ctx, noticeEvery) {
		err := p.config.Catalog.GiveNotice(ctx, function, catalog.Notice{Base: base, Until: p.config.Now().Add(noticeLasts)})
		if err != nil && ctx.Err() == nil {
			p.config.Log.Debug("nodes have no notice of a release", "function", function, "err", err)
		}
	}
}
