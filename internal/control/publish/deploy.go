package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
)

// ErrOneNode is why a cluster with only one node for stored copies cannot deploy.
var ErrOneNode = errors.New("a snapshot is published only once it is stored on two nodes, and this cluster has one that is not --temporary; " +
	"add a node, or start a larger cluster with `forktree up --nodes-per-site 2`")

// Deploy starts a function here, stores its snapshot here and on a second node,
// and then publishes it in one transaction. After an error the function is as
// it was, unless the error says otherwise.
func (p *Publisher) Deploy(ctx context.Context, fn manifest.Function, artifact runtime.Artifact, rollout catalog.Rollout, progress runtime.Progress) (catalog.Function, error) {
	if err := cmp.Or(fn.Validate(), fn.CheckSamples(), catalog.CheckSize(fn)); err != nil {
		return catalog.Function{}, err
	}
	if _, err := p.now(ctx); err != nil {
		return catalog.Function{}, err
	}
	view := p.config.Catalog.View()
	if err := errors.Join(view.CheckFormats(), view.CheckSecrets(fn), view.CheckHosts(fn), view.CheckDomain(fn, p.config.Domain)); err != nil {
		return catalog.Function{}, err
	}
	old := view.Functions[fn.Name]
	if err := errors.Join(old.CheckCloning(fn), old.CheckConcurrency(fn)); err != nil {
		return catalog.Function{}, err
	}
	fn.Concurrency = cmp.Or(fn.Concurrency, fn.DefaultConcurrency())
	if len(candidates(view.Members, "", func(catalog.Member) bool { return true })) < 2 {
		return catalog.Function{}, ErrOneNode
	}
	merged, err := old.Merged(fn)
	if err != nil {
		return catalog.Function{}, err
	}
	if err := p.checkQuota(ctx, merged, progress); err != nil {
		return catalog.Function{}, fmt.Errorf("nothing was published, because %w", err)
	}
	if fn.Image != "" {
		bundle, release, err := p.config.FetchImage(ctx, &fn, artifact, progress)
		if err != nil {
			return catalog.Function{}, err
		}
		defer release()
		artifact = bundle
	}
	if preparer, able := p.config.Runtime.(runtime.Preparer); able {
		if err := preparer.Prepare(ctx, fn, artifact, progress); err != nil {
			return catalog.Function{}, err
		}
	}
	c, err := p.start(ctx, &fn, rollout, artifact, progress)
	if err != nil {
		return catalog.Function{}, err
	}
	return p.release(ctx, fn, c, rollout, progress)
}

// release publishes a snapshot that has its first stored copy.
func (p *Publisher) release(ctx context.Context, fn manifest.Function, c captured, rollout catalog.Rollout, progress runtime.Progress) (
	catalog.Function, error) {
	defer c.second.abandon()
	m := c.snapshot
	p.config.Step(StepSaved)

	// A fence means that one of the two nodes has collected something
	// meanwhile. It was almost surely something else, so asking again is cheap.
	published, err := p.publish(ctx, fn, c, rollout, progress)
	for retries := 3; errors.Is(err, catalog.ErrFenced) && retries > 0; retries-- {
		published, err = p.publish(ctx, fn, c, rollout, progress)
	}
	if err != nil {
		return catalog.Function{}, err
	}
	p.config.Step(StepCommitted)
	revision, _ := published.RevisionOf(m.ID())
	p.config.Log.Info("published", "function", fn.Name, "revision", revision.Number, "snapshot", m.ID().Short())
	if rollout.Renews != (snapshot.ID{}) { // which leaves the quota alone
		return published, nil
	}
	return p.awaitOwnQuota(ctx, published, m.ID(), progress)
}

// publish gets both copies promised, and commits unless either node has raised
// a fence since just before.
func (p *Publisher) publish(ctx context.Context, fn manifest.Function, c captured, rollout catalog.Rollout, progress runtime.Progress) (
	catalog.Function, error) {
	m := c.snapshot
	rollout.Domain, rollout.Patch = p.config.Domain, c.patch
	since, err := p.now(ctx)
	if err != nil {
		return catalog.Function{}, err
	}
	if _, err := p.shelf.ensure(ctx, m, nil); err != nil {
		return catalog.Function{}, fmt.Errorf("the new copy on %s is gone: %w", p.config.Name, err)
	}
	var stored []string
	if c.second.await(progress) {
		since, stored, err = min(since, c.second.since), c.second.stored, c.second.err
	} else {
		var prefer []string
		if c.patch != nil {
			prefer = p.quickestToPatch(ctx, fn.Name, c.patch.Base)
		}
		stored, err = p.storeSecond(ctx, m, c.patch, prefer, progress)
	}
	if err != nil {
		return catalog.Function{}, fmt.Errorf("nothing was published, because %w", err)
	}
	p.config.Step(StepReplicated)
	if c.finish != nil {
		c.finish()
	}

	if p.awaitLastRelease(ctx, fn.Name, progress); ctx.Err() != nil {
		return catalog.Function{}, fmt.Errorf("nothing was published: %w", ctx.Err())
	}
	progress.Step("publishing")
	ctx, cancel := context.WithTimeout(ctx, p.timing.catalog)
	defer cancel()
	published, err := p.config.Catalog.PublishSince(ctx, since, fn, m, stored, rollout)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("etcd did not confirm snapshot %s, which may yet be published; see `forktree status`, "+
			"and repeat the command only if `forktree revisions` does not list it: %w", m.ID().Short(), err)
	}
	return published, err
}

// now also brings the view up to date.
func (p *Publisher) now(ctx context.Context) (revision int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, p.timing.catalog)
	defer cancel()
	if revision, err = p.config.Catalog.Begin(ctx); err != nil {
		err = fmt.Errorf("nothing was published, because %w: %w", catalog.ErrNoQuorum, err)
	}
	return revision, err
}
