package publish

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/forktree/forktree/internal/catalog"
	"github.com/forktree/forktree/internal/image"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/snapshot"
)

// Refresh is Deploy for a snapshot that is made from the function's main
// revision, by its refresh hook. It publishes a patch with it.
func (p *Publisher) Refresh(ctx context.Context, name string, input []byte, rollout catalog.Rollout, progress Progress) (catalog.Function, error) {
	if _, err := p.now(ctx); err != nil {
		return catalog.Function{}, err
	}
	fn, deployed := p.config.Catalog.View().Functions[name]
	refresher, able := p.config.Runtime.(runtime.Refresher)
	switch {
	case !deployed:
		return catalog.Function{}, fmt.Errorf("function %s: %w", name, catalog.ErrNotFound)
	case rollout.Automatic && len(p.config.Catalog.View().RotatedSince(fn.Spec)) == 0: // another node or a person was quicker
		return catalog.Function{}, fmt.Errorf("function %s %w", name, catalog.ErrOvertaken)
	case !able:
		return catalog.Function{}, errors.New("this node's runtime cannot refresh a snapshot; deploy the function again")
	case fn.Canary != catalog.Canary{}:
		return catalog.Function{}, fmt.Errorf("its traffic is split, and the other revision would keep the old data; first run `forktree traffic %s REVISION=100`", name)
	}
	if err := p.config.Catalog.View().CheckFormats(); err != nil {
		return catalog.Function{}, err
	}
	progress(fmt.Sprintf("loading revision %d on %s", fn.Main, p.config.Name), 0, 0)
	base, unpin, err := p.load(ctx, fn)
	if err != nil {
		return catalog.Function{}, err
	}
	defer unpin()
	m, err := p.capture(ctx, progress, func(step func(string)) (snapshot.Contents, io.Closer, error) {
		p.mark(&fn.Spec)
		return refresher.Refresh(ctx, fn.Spec, base, input, step)
	})
	if err != nil {
		return catalog.Function{}, err
	}
	if rollout.Base = base.ID(); fn.Spec.Runtime == manifest.RuntimeProcess { // after a cold start, no page is where it was
		if rollout.Patch, err = p.shareFiles(ctx, fn.Spec, m); err != nil {
			return catalog.Function{}, err
		}
		return p.release(ctx, fn.Spec, m, rollout, progress)
	}

	progress("finding what changed", 0, 0)
	patch, err := p.config.Depot.SavePatch(ctx, base, m.ID())
	if err != nil {
		return catalog.Function{}, fmt.Errorf("storing the patch: %w", err)
	}
	p.shelf.adopt(patch.ID())
	rollout.Patch = &catalog.Patch{Base: base.ID(), Manifest: patch.Marshal()}
	return p.release(ctx, fn.Spec, m, rollout, progress)
}

// load returns the main revision's image, whole and pinned.
func (p *Publisher) load(ctx context.Context, fn catalog.Function) (img *image.Image, unpin func(), err error) {
	if err := p.config.Depot.Fetch(fn.Snapshot, source.Feed{Stripes: [][]string{fn.Stored}}); err != nil {
		return nil, nil, err
	}
	img, unpin, ok := p.config.Depot.Acquire(fn.Snapshot.ID())
	if !ok {
		return nil, nil, errors.New("the image could not be loaded; `forktree status` shows whether its stored copies can be reached")
	}
	select {
	case <-img.Whole():
		return img, unpin, nil
	case <-img.Lost():
		err = fmt.Errorf("the image could not be loaded: %w", img.Err())
	case <-ctx.Done():
		err = ctx.Err()
	}
	unpin()
	return nil, nil, err
}

// storeSecond has a new snapshot stored on two nodes, and names them. If that has a patch, it prefers a
// node that stores the base, and sends the patch ahead.
func (p *Publisher) storeSecond(ctx context.Context, function string, m snapshot.Manifest, rollout catalog.Rollout, progress Progress) ([]string, error) {
	// Nothing refers to them yet, and the transfer may outlast the grace period.
	defer p.shelf.pin(m.ID())()
	patch, patched := catalog.Revision{Patch: rollout.Patch}.PatchManifest()
	if patched {
		defer p.shelf.pin(patch.ID())()
	}
	var base catalog.Revision
	if rollout.Patch != nil {
		base, _ = p.config.Catalog.View().Functions[function].RevisionOf(rollout.Patch.Base)
	}
	return p.storeTwice(ctx, m, func(ctx context.Context, node string) {
		progress("storing a second copy on "+node, 0, 0)
		if patched {
			_ = p.storeOn(ctx, node, patch) // without it, the whole snapshot travels
		}
	}, base.Stored...)
}
