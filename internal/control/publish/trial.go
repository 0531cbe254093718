package publish

import (
	"context"
	"errors"
	"fmt"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/runtime/reads"
)

// TrySecrets starts one trial replica of a revision with its secrets' present values, and says why that failed.
// It returns nil if this node cannot run the revision, since that shows nothing about the secrets.
func (p *Publisher) TrySecrets(ctx context.Context, r catalog.Revision) error {
	if why, err := p.unfit(ctx, p.config.Name, r.Snapshot); why != "" || err != nil {
		return err
	}
	img, unpin, err := p.load(ctx, r, nil)
	if err != nil {
		return nil
	}
	artifact, err := p.config.Runtime.Artifact(ctx, img)
	if unpin(); err != nil {
		return nil
	}
	patience := untriedPatience + 2*r.Spec.Start.Took
	ctx, cancel := context.WithTimeoutCause(ctx, patience, fmt.Errorf("it was not ready after %.0f s", patience.Seconds()))
	defer cancel()
	leave, err := p.warmUps.enter(ctx, r.Spec.MemoryLimitBytes, true, func() {})
	if err != nil {
		return nil
	}
	defer leave()
	ctx, record := reads.WithRecord(ctx)
	defer record.Seal()
	_, packed, err := p.config.Runtime.Package(ctx, r.Spec, artifact, nil)
	if err != nil {
		return err
	}
	packed.Close()
	// A server that reads its secrets at each use may carry on after a failed call, and an outage must not stop its rollback.
	if lacks := record.Lacks(r.Spec); lacks != "" && len(p.config.Catalog.View().RotatedSince(r.Spec)) > 0 {
		return errors.New(lacks)
	}
	return nil
}
