package node

import (
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// syncNotices tells the depot which snapshots are about to be succeeded.
func (l *loop) syncNotices(view *catalog.View) {
	due, now := map[snapshot.ID]time.Duration{}, l.clock.Now()
	for function, notice := range view.Notices {
		if left := notice.Until.Sub(now); left > 0 && view.StillToSucceed(function) {
			due[notice.Base] = left
		}
	}
	l.depot.Foresee(due)
}
