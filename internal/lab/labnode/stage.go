package labnode

import (
	"log/slog"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/sys/poll"
)

const stagePeriod = 100 * time.Millisecond

// keepStaged holds every function's current image in memory, whether or not a
// planner wants it here, for as long as the node runs.
func keepStaged(c *catalog.Catalog, d *depot.Depot) {
	pinned := map[snapshot.ID]func(){}
	for {
		current := map[snapshot.ID]bool{}
		for name, f := range c.View().Functions {
			id := f.Snapshot.ID()
			if current[id] = true; pinned[id] != nil {
				continue
			}
			// An empty feed has the depot look for a holder.
			if err := d.Fetch(f.Snapshot, source.Feed{}); err != nil {
				slog.Warn("cannot stage an image", "function", name, "err", err)
			} else if img, release, ok := d.Acquire(id); ok && poll.Closed(img.Whole()) {
				pinned[id] = release
			} else if ok {
				release()
			}
		}
		for id, release := range pinned {
			if !current[id] {
				release()
				delete(pinned, id)
			}
		}
		select {
		case <-time.After(stagePeriod):
		case <-c.Done():
			return
		}
	}
}
