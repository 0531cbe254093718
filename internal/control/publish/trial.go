package publish

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/reads"
)

// A Trial is the outcome of a start with the secrets' present values.
type Trial struct {
	Made    bool   // false if the node cannot run the revision, which shows nothing about the secrets
	Failure string // empty if the start worked
}

// trialNodes bounds the other nodes that are asked for a trial, one after the other.
const trialNodes = 3

// TrySecrets has one node make a trial of a revision, this one if it can, and says why that failed. It returns nil if none can.
func (p *Publisher) TrySecrets(ctx context.Context, r catalog.Revision) error {
	trial := p.try(ctx, r)
	if !trial.Made {
		able := p.ableToRun(ctx, r.Snapshot, p.othersInService())
		for _, node := range able[:min(len(able), trialNodes)] {
			patient, cancel := context.WithTimeout(ctx, 2*trialPatience(r)) // it must load the image first
			trial, _ = p.config.Peers.TryHere(patient, node, r.Spec.Name, r.Number)
			if cancel(); trial.Made {
				break
			}
		}
	}
	if trial.Failure != "" {
		return errors.New(trial.Failure)
	}
	return ctx.Err()
}

// TryHere makes a trial for another node, with every secret that has been confirmed.
func (p *Publisher) TryHere(ctx context.Context, function string, number int64) Trial {
	if _, err := p.now(ctx); err != nil {
		return Trial{}
	}
	r, kept := p.config.Catalog.View().Functions[function].Numbered(number)
	if !kept {
		return Trial{}
	}
	return p.try(ctx, r)
}

func trialPatience(r catalog.Revision) time.Duration { return untriedPatience + 2*r.Spec.Start.Took }

func made(err error) Trial {
	if err != nil {
		return Trial{Made: true, Failure: err.Error()}
	}
	return Trial{Made: true}
}

// try starts one trial instance on this node.
func (p *Publisher) try(ctx context.Context, r catalog.Revision) Trial {
	var fit runtime.Fit
	select {
	case fit = <-p.Fit(r.Snapshot):
	case <-ctx.Done():
		fit.Err = ctx.Err()
	}
	if fit.Err != nil {
		return Trial{}
	}
	img, unpin, err := p.load(ctx, r, nil)
	if err != nil {
		return Trial{}
	}
	patience := trialPatience(r)
	ctx, cancel := context.WithTimeoutCause(ctx, patience, fmt.Errorf("it was not ready after %.0f s", patience.Seconds()))
	defer cancel()
	if !fit.ColdOnly && r.Spec.ClonedAt(p.config.Now()) && len(p.config.Catalog.View().RotatedSince(r.Spec)) == 0 {
		return made(p.tryInstance(ctx, p.config.Runtime.Clone, r.Spec, img, unpin))
	}
	artifact, err := p.config.Runtime.Artifact(ctx, img)
	if err == nil && r.Spec.Runtime == manifest.RuntimeWasm { // to compile it again could take all the patience
		return made(p.tryInstance(ctx, p.config.Runtime.Start, r.Spec, img, unpin))
	}
	if unpin(); err != nil {
		return Trial{}
	}
	leave, err := p.warmUps.enter(ctx, r.Spec.MemoryLimitBytes, true, func() {})
	if err != nil {
		return Trial{}
	}
	defer leave()
	return made(p.tryReplica(ctx, r.Spec, artifact))
}

func (p *Publisher) tryReplica(ctx context.Context, fn manifest.Function, artifact runtime.Artifact) error {
	ctx, record := reads.WithRecord(ctx)
	defer record.Seal()
	_, packed, err := p.config.Runtime.Package(ctx, fn, artifact, nil)
	if err != nil {
		return err
	}
	packed.Close()
	// A server that reads its secrets at each use may carry on after a failed call, and an outage must not stop its rollback.
	if lacks := record.Lacks(fn); lacks != "" && len(p.config.Catalog.View().RotatedSince(fn)) > 0 {
		return errors.New(lacks)
	}
	return nil
}

type startFunc func(context.Context, runtime.CloneSpec) (runtime.Instance, error)

// tryInstance starts one from the image. A clone's hook needs none of the hosts that a fresh start does. It calls unpin once the instance has gone.
func (p *Publisher) tryInstance(ctx context.Context, start startFunc, fn manifest.Function, img *image.Image, unpin func()) error {
	spec := runtime.CloneSpec{ID: p.config.Name + "-trial-" + rand.Text()[:12], Function: fn, Image: img, MustDeclare: true}
	spec.Grow = func(int64) bool { return true } // a trial is not counted, and its memory limit still holds
	clone, err := start(ctx, spec)
	if err != nil {
		// Neither is a secret's fault. A replica would stand in, and the instances that are replaced give up their permits.
		if unpin(); errors.Is(err, runtime.ErrUndeclaredCall) || errors.Is(err, runtime.ErrNoPermit) {
			return nil
		}
		return err
	}
	gone := clone.Gone()
	p.ending.Store(gone, nil)
	clone.Stop()
	go func() {
		<-gone
		p.ending.Delete(gone)
		unpin()
	}()
	return nil
}

// AwaitTrials returns once the clones of past trials have had their grace, or ctx has ended. They are in no pool that a drain could ask.
func (p *Publisher) AwaitTrials(ctx context.Context) {
	for gone := range p.ending.Range {
		select {
		case <-gone.(<-chan struct{}):
		case <-ctx.Done():
		}
	}
}
