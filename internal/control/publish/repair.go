package publish

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A duty is a revision's snapshot that this node helps to keep.
type duty struct {
	function string
	snapshot snapshot.ID
	maxAge   time.Duration
}

// graceAfterwards is how long the copy stays once nothing refers to it, for the sake of a backup that is under way.
// Renewals every few seconds would fill the disk in the usual time.
func (d duty) graceAfterwards(usual time.Duration) time.Duration {
	if d.maxAge == manifest.Never {
		return usual
	}
	return min(max(4*d.maxAge, usual/10), usual)
}

// repair runs a keeper for each of the node's duties, for as long as it lasts.
// A node without any sends nothing.
func (p *Publisher) repair(ctx context.Context) {
	var keepers sync.WaitGroup
	defer keepers.Wait()
	running := map[duty]context.CancelFunc{}
	for {
		duties := p.duties()
		for d, stop := range running {
			if !slices.Contains(duties, d) {
				stop()
				p.shelf.age(d.snapshot, p.timing.grace-d.graceAfterwards(p.timing.grace))
				delete(running, d)
			}
		}
		for _, d := range duties {
			if running[d] == nil {
				ctx, stop := context.WithCancel(ctx)
				running[d] = stop
				keepers.Go(func() { newKeeper(p, d).run(ctx) })
			}
		}
		if !poll.Sleep(ctx, p.timing.tick) {
			return
		}
	}
}

// duties lists the snapshots that the catalog says this node stores, and those
// that it could supply anyway, from disk or from memory.
func (p *Publisher) duties() (duties []duty) {
	held := p.config.Depot.Stored()
	for _, image := range p.config.Depot.Images() {
		if image.Whole {
			held = append(held, image.ID)
		}
	}
	for name, fn := range p.config.Catalog.View().Functions {
		for _, revision := range fn.Revisions() {
			if id := revision.Snapshot.ID(); slices.Contains(revision.Stored, p.config.Name) || slices.Contains(held, id) {
				duties = append(duties, duty{name, id, revision.Spec.Clone.MaxAge})
			}
		}
	}
	return duties
}
