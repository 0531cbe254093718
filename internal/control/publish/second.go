package publish

import (
	"context"
	"sync"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
)

// An earlyCopy is the first attempt at a new snapshot's second stored copy, which is made while the first is still written.
// Nil is none.
type earlyCopy struct {
	offered chan captured // takes the snapshot once it can be fetched
	cancel  context.CancelFunc

	ended  chan struct{} // closed once these three are set
	since  int64         // the catalog's revision before any copy was promised; 0 if the attempt was not made
	stored []string
	err    error

	mu       sync.Mutex // guards the rest
	awaited  bool
	progress runtime.Progress
	unsaid   []runtime.Note // until it is awaited, so that the steps are told in turn
}

// beginEarlyCopy chooses the second node while the successor of base is sealed. The attempt lasts until abandon is called.
func (p *Publisher) beginEarlyCopy(ctx context.Context, function string, base snapshot.ID) *earlyCopy {
	ctx, cancel := context.WithCancel(ctx)
	e := &earlyCopy{offered: make(chan captured, 1), cancel: cancel, ended: make(chan struct{})}
	go func() {
		defer close(e.ended)
		defer p.survive("the second copy", &e.err)
		since, err := p.now(ctx)
		if err != nil {
			return
		}
		prefer := p.quickestToPatch(ctx, function, base)
		select {
		case c := <-e.offered:
			e.since = since
			e.stored, e.err = p.storeSecond(ctx, c.snapshot, c.patch, prefer, e.say)
		case <-ctx.Done():
		}
	}()
	return e
}

func (e *earlyCopy) abandon() {
	if e != nil {
		e.cancel()
	}
}

func (e *earlyCopy) say(note runtime.Note) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.awaited {
		e.unsaid = append(e.unsaid, note)
	} else if e.progress != nil {
		e.progress(note)
	}
}

// await reports whether the attempt was made, and has not been awaited before.
func (e *earlyCopy) await(progress runtime.Progress) bool {
	if e == nil {
		return false
	}
	e.mu.Lock()
	again := e.awaited
	e.awaited, e.progress = true, progress
	for _, note := range e.unsaid {
		progress.Step(note.Text)
	}
	e.unsaid = nil
	e.mu.Unlock()
	<-e.ended
	return !again && e.since != 0
}

// storeSecond has a new snapshot stored on two nodes, and names them. If that has a patch, it prefers the
// nodes that are named, and sends the patches ahead.
func (p *Publisher) storeSecond(ctx context.Context, m snapshot.Manifest, patch *catalog.Patch, prefer []string, progress runtime.Progress) ([]string, error) {
	// Nothing refers to them yet, and the transfer may outlast the grace period.
	defer p.shelf.pin(m.ID())()
	patches := patch.Manifests()
	for _, patch := range patches {
		defer p.shelf.pin(patch.ID())()
	}
	if len(patches) == 0 {
		prefer = nil
	}
	return p.storeTwice(ctx, m, func(ctx context.Context, node string) {
		progress.Step("storing a second copy on " + node)
		var sending sync.WaitGroup
		for _, patch := range patches {
			if from, _, _ := patch.PatchEnds(); from == m.ID() { // see catalog.Patch.Maker
				continue
			}
			sending.Go(func() {
				var err error // without a patch, more of a snapshot travels
				defer p.survive("a copy to "+node, &err)
				err = p.storeOn(ctx, node, patch)
			})
		}
		sending.Wait()
	}, prefer...)
}

// quickestToPatch names a node that has a patch's base in memory, or else those that must first load it from their disks.
func (p *Publisher) quickestToPatch(ctx context.Context, function string, id snapshot.ID) []string {
	base, _ := p.config.Catalog.View().Functions[function].RevisionOf(id)
	if len(base.Stored) == 0 {
		return nil
	}
	nodes := candidates(p.config.Catalog.View().Members, p.config.Name, inService, base.Stored...)
	for i, progress := range p.askProgress(ctx, p.timing.tick/4, nodes, function, id) {
		if progress.Arrived == 1 {
			return nodes[i : i+1]
		}
	}
	return base.Stored
}
