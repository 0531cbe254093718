package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/reads"
)

// Refresh is Deploy for a snapshot that is made from the function's main revision: by its
// refresh hook, or else by a fresh start.
func (p *Publisher) Refresh(ctx context.Context, name string, input []byte, rollout catalog.Rollout, progress runtime.Progress) (catalog.Function, error) {
	if _, err := p.now(ctx); err != nil {
		return catalog.Function{}, err
	}
	view := p.config.Catalog.View()
	fn, deployed := view.Functions[name]
	noInput := whyNoInput(fn.Spec)
	switch {
	case !deployed:
		return catalog.Function{}, fmt.Errorf("function %s: %w", name, catalog.ErrNotFound)
	case rollout.Automatic && len(view.RotatedSince(fn.Spec)) == 0: // another node or a person was quicker
		return catalog.Function{}, fmt.Errorf("function %s %w", name, catalog.ErrOvertaken)
	case fn.Canary != catalog.Canary{}:
		return catalog.Function{}, fmt.Errorf("its traffic is split, and the other revision would keep the old data; first run `forktree traffic %s REVISION=100`", name)
	case noInput != "" && len(input) > 0:
		return catalog.Function{}, errors.New(noInput + "; without any input, it loads its data itself")
	}
	if err := view.CheckFormats(); err != nil {
		return catalog.Function{}, err
	}
	main := fn.Revisions()[0]
	rollout.Base, rollout.BaseNumber = main.Snapshot.ID(), main.Number
	return p.remake(ctx, main, input, rollout, progress)
}

// whyNoInput is empty for a function whose refresh hook may be given some.
func whyNoInput(fn manifest.Function) string {
	switch {
	case fn.Runtime == manifest.RuntimeProcess && fn.Refresh == "":
		return "the server has no refresh hook to take input, which `refresh:` in " + manifest.FileName + " would name"
	case !fn.Cloned():
		return "replicas start themselves, and would not have the input, so the refresh hook needs `clone:` in " + manifest.FileName
	case fn.Clone.MaxAge != manifest.Never:
		return "the next renewal would lose the input, so the refresh hook needs `max_age: never`"
	case len(fn.SecretsInSnapshot()) > 0:
		return "a secret's next value would start the server afresh and lose the input, so it must have no start_secrets or secret_env"
	}
	return ""
}

// usesHook reports whether a revision's next snapshot is to come from its refresh hook. A server's may also stand for a
// fresh start, unless that is needed for a secret, or the server has been paused for longer than its author allows.
func (p *Publisher) usesHook(r catalog.Revision) bool {
	fn := r.Spec
	if fn.Runtime != manifest.RuntimeProcess {
		return whyNoInput(fn) == ""
	}
	view, age := p.config.Catalog.View(), r.Age()
	return fn.Refresh != "" && fn.Cloned() && len(view.RotatedSince(fn))+len(view.DeletedSince(fn)) == 0 && !fn.HoldsReplacedSecret() &&
		(age.MaxAge == 0 || p.config.Now().Sub(age.Started) < age.MaxAge)
}

// renew replaces a revision's snapshot with a younger one.
func (p *Publisher) renew(ctx context.Context, r catalog.Revision) (snapshot.ID, error) {
	if _, err := p.now(ctx); err != nil {
		return snapshot.ID{}, err
	}
	view, old := p.config.Catalog.View(), r.Snapshot.ID()
	if _, kept := view.Functions[r.Spec.Name].RevisionOf(old); !kept {
		return snapshot.ID{}, fmt.Errorf("snapshot %s %w", old.Short(), catalog.ErrOvertaken)
	}
	if err := view.CheckFormats(); err != nil {
		return snapshot.ID{}, err
	}
	published, err := p.remake(ctx, r, nil, catalog.Rollout{Renews: old, Automatic: true}, nil)
	r, _ = published.Numbered(r.Number)
	return r.Snapshot.ID(), err
}

// remake publishes what its refresh hook makes of a revision, or else a fresh start of what that was deployed from.
func (p *Publisher) remake(ctx context.Context, r catalog.Revision, input []byte, rollout catalog.Rollout, progress runtime.Progress) (
	catalog.Function, error) {
	starting := ctx
	if rollout.Automatic {
		var stop func()
		starting, stop = p.whileWanted(ctx, r)
		defer stop()
	}
	var c captured
	var err error
	afresh := !p.usesHook(r)
	if !afresh {
		c, err = p.runHook(starting, &r, input, rollout, progress)
		afresh = err != nil && len(input) == 0 && starting.Err() == nil && (rollout.Automatic || errors.Is(err, runtime.ErrNeedsStart))
		if afresh {
			p.config.Log.Warn("a function is started afresh, and not refreshed", "function", r.Spec.Name, "err", err)
			progress.Step(err.Error())
		}
	}
	if afresh {
		c, err = p.startAgain(starting, &r, rollout, progress)
	}
	if err == nil && rollout.Automatic && r.Spec.Runtime == manifest.RuntimeProcess { // a module takes nothing from its machine
		if err = p.checkReach(starting, r.Snapshot, c.snapshot); err != nil {
			c.second.abandon()
		}
	}
	if err != nil {
		return catalog.Function{}, cmp.Or(context.Cause(starting), err)
	}
	return p.release(ctx, r.Spec, c, rollout, progress)
}

// startAgain is start for the files in a revision's snapshot.
func (p *Publisher) startAgain(ctx context.Context, r *catalog.Revision, rollout catalog.Rollout, progress runtime.Progress) (captured, error) {
	img, unpin, err := p.load(ctx, *r, progress)
	if err != nil {
		return captured{}, err
	}
	artifact, err := p.config.Runtime.Artifact(ctx, img)
	unpin()
	if err != nil {
		return captured{}, fmt.Errorf("reading the function's files from its snapshot: %w", err)
	}
	c, err := p.start(ctx, &r.Spec, rollout, artifact, progress)
	if errors.Is(err, runtime.ErrBreaksContract) && r.Spec.Clone.Mode == manifest.CloneImplied {
		// Its manifest cannot be amended here, and must not keep it on a former password or on old prices.
		warning := fmt.Sprintf("revision %d was cloned before `clone:` existed, and does not meet its rules, so it now runs as replicas. "+
			"To have clones again, deploy it with `clone:`", r.Number)
		p.config.Log.Warn(warning, "function", r.Spec.Name)
		progress.Warn(warning)
		r.Spec.Clone = manifest.Cloning{Mode: manifest.CloneRefused}
		c, err = p.start(ctx, &r.Spec, rollout, artifact, progress)
	}
	return c, err
}

// runHook is start for a revision's refresh hook. With a max_age, the snapshot's age then counts from here.
func (p *Publisher) runHook(ctx context.Context, r *catalog.Revision, input []byte, rollout catalog.Rollout, progress runtime.Progress) (captured, error) {
	refresher, able := p.config.Runtime.(runtime.Refresher)
	if !able {
		return captured{}, errors.New("this node's runtime cannot refresh a snapshot; deploy the function again")
	}
	base, unpin, err := p.load(ctx, *r, progress)
	if err != nil {
		return captured{}, err
	}
	defer unpin()
	began := p.config.Now().UTC()
	recorded, record := reads.WithRecord(ctx)
	c, err := p.capture(ctx, r.Spec, rollout, progress, func(step runtime.Progress) (snapshot.Contents, io.Closer, error) {
		contents, warm, err := refresher.Refresh(recorded, r.Spec, base, input, step)
		if worse := record.WorseThan(withoutSizes(r.Spec)); err == nil && rollout.Automatic && worse != "" {
			warm.Close()
			err = errors.New("in its refresh " + worse)
		}
		return contents, warm, err
	})
	if err == nil && r.Spec.Clone.MaxAge != manifest.Never {
		r.Spec.Start.At, r.Spec.Start.Node = began, p.config.Name
		r.Spec.Start.Reads = withOddities(r.Spec.Start.Reads, record)
	}
	return c, err
}

// withOddities allows later refreshes what an accepted one has met. All else stays the start's, which replicas go by.
func withOddities(start map[string]manifest.HostReads, refresh *reads.Record) map[string]manifest.HostReads {
	all := refresh.Accepted(start)
	for host, read := range all {
		kept := start[host]
		kept.Oddities = read.Oddities
		all[host] = kept
	}
	return all
}

// withoutSizes is for judging a hook's calls, which may well ask only for what has changed since the start's.
func withoutSizes(fn manifest.Function) manifest.Function {
	fn.Start.Reads = maps.Clone(fn.Start.Reads)
	for host, read := range fn.Start.Reads {
		read.Bytes, read.LongestBytes = 0, 0
		fn.Start.Reads[host] = read
	}
	return fn
}

// load returns a revision's image, whole and pinned.
func (p *Publisher) load(ctx context.Context, r catalog.Revision, progress runtime.Progress) (img *image.Image, unpin func(), err error) {
	progress.Step(fmt.Sprintf("loading revision %d on %s", r.Number, p.config.Name))
	if err := p.config.Depot.Fetch(r.Snapshot, source.Feed{Stripes: [][]string{r.Stored}}); err != nil {
		return nil, nil, err
	}
	img, unpin, ok := p.config.Depot.Acquire(r.Snapshot.ID())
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
