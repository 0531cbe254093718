package publish

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// start makes a snapshot from a fresh start, and records that start in fn.
func (p *Publisher) start(ctx context.Context, fn *manifest.Function, artifact []byte, renewal bool, progress Progress) (
	snapshot.Manifest, error) {
	take := p.config.Runtime.Package
	if fn.Cloned() {
		take = p.config.Runtime.Warm
	}
	m, err := p.capture(ctx, *fn, progress, func(step func(string)) (snapshot.Contents, io.Closer, error) {
		p.mark(fn)
		fn.Start.Renewal = renewal
		return take(ctx, *fn, artifact, step)
	})
	if err != nil {
		return snapshot.Manifest{}, err
	}
	select {
	case fit := <-p.config.Runtime.Fit(m):
		fn.Start.Took, fn.Start.Bytes = fit.Replica.Time, fit.Replica.Bytes
		return m, nil
	case <-ctx.Done():
		return snapshot.Manifest{}, ctx.Err()
	}
}

// mark records when a function is about to be started, and with which values of its secrets. It
// comes before they are read, so a rotation in between costs only one more snapshot.
func (p *Publisher) mark(fn *manifest.Function) {
	fn.Start, fn.Holds = manifest.Start{At: p.config.Now().UTC(), Node: p.config.Name}, nil
	for _, name := range fn.SecretsInSnapshot() {
		if fn.Holds == nil {
			fn.Holds = &manifest.HeldSecrets{Node: p.config.Name, SetAt: map[string]time.Time{}}
		}
		fn.Holds.SetAt[name] = p.config.Catalog.View().Secrets[name].Updated
	}
}

// A warmUp is a call of the runtime that gives a snapshot's contents.
type warmUp func(step func(string)) (snapshot.Contents, io.Closer, error)

// capture makes the snapshot, and its first stored copy.
func (p *Publisher) capture(ctx context.Context, fn manifest.Function, progress Progress, run warmUp) (snapshot.Manifest, error) {
	leave, err := p.warmUps.enter(ctx, fn.MemoryLimitBytes, func() { progress("waiting for another deploy on "+p.config.Name, 0, 0) })
	if err != nil {
		return snapshot.Manifest{}, err
	}
	defer leave()
	contents, warm, err := run(func(step string) { progress(step, 0, 0) })
	if err != nil {
		return snapshot.Manifest{}, err
	}
	defer warm.Close()
	p.config.Step(StepWarmed)

	step := "storing the snapshot on " + p.config.Name
	progress(step, 0, 0)
	m, err := p.config.Depot.Save(ctx, contents, func(done, total int64) { progress(step, done, total) })
	if err != nil {
		return snapshot.Manifest{}, fmt.Errorf("%s: %w", step, err)
	}
	p.shelf.adopt(m.ID())
	return m, nil
}
