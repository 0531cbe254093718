package publish

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/reads"
)

// captured is a snapshot that has its first stored copy.
type captured struct {
	snapshot snapshot.Manifest
	patch    *catalog.Patch // nil if there is nothing to say
	second   *earlyCopy
	finish   func() // completes the patch; it may be nil
}

// start makes a snapshot from a fresh start, and records that start in fn. One that nobody
// attends fails unless it went as well as the start that fn had on record.
func (p *Publisher) start(ctx context.Context, fn *manifest.Function, rollout catalog.Rollout, artifact runtime.Artifact,
	progress runtime.Progress) (captured, error) {
	take := p.config.Runtime.Package
	if fn.Cloned() {
		take = p.config.Runtime.Warm
	}
	c, err := p.capture(ctx, *fn, rollout, progress, func(step runtime.Progress) (snapshot.Contents, io.Closer, error) {
		before, began := *fn, time.Now()
		p.mark(fn)
		ctx, record := reads.WithRecord(ctx)
		contents, warm, err := take(ctx, *fn, artifact, step)
		if !rollout.Automatic {
			if outages := record.Outages(); outages != "" && fn.Cloned() && err == nil {
				step.Warn(outages + ", so the snapshot may lack what start-up loads from there. A renewal fails while that is so")
			}
			before.Start.Reads = nil
		} else if err == nil {
			took := time.Since(began)
			if reads.LacksStandard(before) && record.Outages() != "" {
				before.Start.Reads = p.readsOfAllReplicas(ctx, fn.Name)
			}
			err = judge(ctx, record, before, took, func(ctx context.Context) error {
				_, warm, err := take(ctx, *fn, artifact, nil)
				if err == nil {
					warm.Close()
				}
				return err
			})
			if err != nil {
				warm.Close()
			}
		}
		fn.Start.Reads, fn.Start.Sample = record.Accepted(before.Start.Reads), record.Sample()
		if err != nil {
			*fn = before
		}
		return contents, warm, err
	})
	if err != nil {
		return captured{}, err
	}
	select {
	case fit := <-p.config.Runtime.Fit(c.snapshot):
		fn.Start.Took, fn.Start.Bytes = fit.Replica.Time, fit.Replica.Bytes
		if fn.Concurrency == manifest.AutoConcurrency { // so renewals keep the number, and older nodes heed it
			fn.Concurrency = max(fit.Lanes, 1)
		}
		return c, nil
	case <-ctx.Done():
		return captured{}, ctx.Err()
	}
}

// mark records when a function is about to be started, and with which values of its secrets. It
// comes before they are read, so a rotation in between costs only one more snapshot.
func (p *Publisher) mark(fn *manifest.Function) {
	fn.Start, fn.Holds = manifest.Start{At: p.config.Now().UTC(), Node: p.config.Name}, nil
	for _, name := range fn.SecretsInSnapshot() {
		if fn.Holds == nil {
			fn.Holds = &manifest.HeldSecrets{Node: p.config.Name, SetAt: map[string]time.Time{}, Strict: true}
		}
		fn.Holds.SetAt[name] = p.config.Catalog.View().Secrets[name].Updated
	}
}

// A warmUp is a call of the runtime that gives a snapshot's contents.
type warmUp func(step runtime.Progress) (snapshot.Contents, io.Closer, error)

// capture makes the snapshot, its patches, and their first stored copies.
func (p *Publisher) capture(ctx context.Context, fn manifest.Function, rollout catalog.Rollout, progress runtime.Progress, run warmUp) (
	captured, error) {
	leave, err := p.warmUps.enter(ctx, fn.MemoryLimitBytes, !rollout.Automatic, func() { progress.Step("waiting for another deploy on " + p.config.Name) })
	if err != nil {
		return captured{}, err
	}
	defer leave()
	var basis *depot.Basis
	if former := formerOf(p.config.Catalog.View().Functions[fn.Name], rollout); former.Manifest.MemoryBytes > 0 {
		noticed, stop := context.WithCancel(ctx)
		defer stop()
		go p.giveNotice(noticed, fn.Name, former.Manifest.ID())
		var release func()
		basis, release = p.config.Depot.Prepare(former, fn.MemoryLimitBytes)
		defer release()
	}
	contents, warm, err := run(progress)
	if err != nil {
		return captured{}, err
	}
	p.config.Step(StepWarmed)

	step := "storing the snapshot on " + p.config.Name
	progress.Step(step)
	former := formerOf(p.config.Catalog.View().Functions[fn.Name], rollout)
	former.Basis = basis
	second := p.beginEarlyCopy(ctx, fn.Name, former.Manifest.ID())
	var saved depot.Saved
	err = p.unlessDiskHangs(ctx, func(ctx context.Context) (err error) {
		defer warm.Close()
		saved, err = p.config.Depot.SaveAfter(ctx, former, contents, depot.Watch{
			Wrote: func(done, total int64) {
				if ctx.Err() == nil {
					progress.Count(step, done, total)
				}
			},
			Offered: func(s depot.Saved) {
				second.offered <- captured{snapshot: s.Snapshot, patch: p.adoptPatches(s, former)}
			},
		})
		return err
	})
	if err != nil {
		second.abandon()
		return captured{}, fmt.Errorf("%s: %w", step, err)
	}
	p.adopt(&saved.Snapshot)
	c := captured{snapshot: saved.Snapshot, patch: p.adoptPatches(saved, former), second: second}
	if c.patch != nil {
		c.finish = func() {
			// A release does without the patch back if the disk hangs over it.
			if p.unlessDiskHangs(ctx, func(context.Context) error { saved.Back(); return nil }) == nil {
				c.patch.Back = p.adopt(saved.Back())
			}
		}
	}
	return c, nil
}

// adopt trusts a copy that the depot has just written, and returns its manifest as the catalog keeps it. It takes nil too.
func (p *Publisher) adopt(m *snapshot.Manifest) []byte {
	if m == nil {
		return nil
	}
	p.shelf.adopt(m.ID())
	return m.Marshal()
}

// adoptPatches leaves out the one back. It returns nil if there is nothing to say.
func (p *Publisher) adoptPatches(saved depot.Saved, former depot.Former) *catalog.Patch {
	patch := &catalog.Patch{Manifest: p.adopt(saved.Forward), List: p.adopt(saved.List)}
	if len(former.Stored) > 0 {
		patch.Base, patch.Maker = former.Manifest.ID(), p.config.Name
	} else if saved.List == nil {
		return nil
	}
	return patch
}

// formerOf describes the snapshot that a rollout succeeds. It is zero for a new function.
func formerOf(fn catalog.Function, rollout catalog.Rollout) depot.Former {
	r, renewed := fn.RevisionOf(rollout.Renews)
	if !renewed {
		r = fn.Revisions()[0]
	}
	return depot.Former{Manifest: r.Snapshot, Stored: r.Stored, Kept: !renewed}
}
