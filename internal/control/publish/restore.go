package publish

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/control/backup"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/runtime"
)

// A Staged archive has been read to its end. Its snapshots are on this node's disk, and the catalog knows nothing of it.
type Staged struct {
	Summary backup.Summary

	id        string
	secrets   []backup.SecretValue
	functions []catalog.Function
	unpin     map[snapshot.ID]func()
}

// Release leaves the copies that no revision has come to need to be collected.
func (s *Staged) Release() {
	for _, unpin := range s.unpin {
		unpin()
	}
}

func (s *Staged) has(id snapshot.ID) bool { return s.unpin[id] != nil }

// Stage reads and checks an archive. It first refuses one that could not be restored here.
func (p *Publisher) Stage(ctx context.Context, archive *backup.Reader) (*Staged, error) {
	err := p.withCatalog(ctx, func(ctx context.Context) error { return p.config.Catalog.CheckRestore(ctx, archive.ID) })
	if err != nil {
		return nil, err
	}
	if len(candidates(p.config.Catalog.View().Members, "", func(catalog.Member) bool { return true })) < 2 {
		return nil, ErrOneNode
	}
	staged := &Staged{id: archive.ID, unpin: map[snapshot.ID]func(){}}
	if err := p.readArchive(ctx, archive, staged); err != nil {
		staged.Release()
		return nil, err
	}
	return staged, nil
}

func (p *Publisher) readArchive(ctx context.Context, archive *backup.Reader, staged *Staged) error {
	for {
		kind, content, err := archive.Next()
		if err != nil {
			return err
		}
		switch kind {
		case backup.Snapshot:
			err = p.stageSnapshot(ctx, archive, content, staged)
		case backup.Chunk, backup.Abandoned: // of a snapshot that the node had already
		case backup.Secret:
			var secret backup.SecretValue
			err = json.Unmarshal(content, &secret)
			staged.secrets = append(staged.secrets, secret)
		case backup.Function:
			var fn catalog.Function
			fn, err = catalog.ParseRecord(content)
			staged.functions = append(staged.functions, fn)
		case backup.End:
			return json.Unmarshal(content, &staged.Summary)
		default:
			err = backup.ErrNewer
		}
		if errors.Is(err, catalog.ErrTooOld) {
			return backup.ErrNewer
		} else if err != nil {
			return err
		}
	}
}

var errAbandoned = errors.New("the backup gave the snapshot up")

func (p *Publisher) stageSnapshot(ctx context.Context, archive *backup.Reader, marshalled []byte, staged *Staged) error {
	m, err := snapshot.ParseManifest(marshalled)
	if err != nil {
		return err
	}
	id := m.ID()
	if !staged.has(id) {
		staged.unpin[id] = p.shelf.pin(id)
	}
	unlock, err := p.shelf.lock(ctx, id)
	if err != nil {
		return err
	}
	defer unlock()
	err = p.config.Depot.Import(ctx, m, func(put func(sealed []byte) (whole bool, err error)) error {
		for whole := m.Chunks() == 0; !whole; {
			kind, sealed, err := archive.Next()
			if err != nil || kind != backup.Chunk {
				return cmp.Or(err, errAbandoned)
			}
			if whole, err = put(sealed); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		p.shelf.adopt(id)
	} else if !errors.Is(err, errAbandoned) {
		return err
	}
	return nil
}

// Restore gives the cluster what a staged archive has. If it is cut short, the same archive may be restored again.
func (p *Publisher) Restore(ctx context.Context, staged *Staged, sealer identity.Sealer, progress runtime.Progress) error {
	if err := p.withCatalog(ctx, func(ctx context.Context) error { return p.config.Catalog.BeginRestore(ctx, staged.id) }); err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	if err := p.restoreAll(ctx, staged, sealer, progress); err != nil {
		return fmt.Errorf("the restore stopped part of the way, and goes on if you run it again: %w", err)
	}
	return nil
}

func (p *Publisher) restoreAll(ctx context.Context, staged *Staged, sealer identity.Sealer, progress runtime.Progress) error {
	if err := p.withCatalog(ctx, func(ctx context.Context) error { return p.config.Catalog.Reprieve(ctx, staged.has) }); err != nil {
		return err
	}
	for _, secret := range staged.secrets {
		err := p.withCatalog(ctx, func(ctx context.Context) error {
			return p.config.Catalog.RestoreSecret(ctx, secret.Name, sealer.Seal(secret.Name, secret.Value), secret.Updated)
		})
		if err != nil {
			return err
		}
	}
	group, together := errgroup.WithContext(ctx)
	group.SetLimit(restoredAtOnce)
	for _, fn := range staged.functions {
		if _, restored := p.config.Catalog.View().Functions[fn.Spec.Name]; restored || together.Err() != nil {
			continue
		}
		group.Go(func() (err error) {
			defer p.survive("the restore of "+fn.Spec.Name, &err)
			stored := map[snapshot.ID][]string{}
			err = p.restoreFunction(together, fn, stored)
			for retries := 3; errors.Is(err, catalog.ErrFenced) && retries > 0; retries-- {
				err = p.restoreFunction(together, fn, stored)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", fn.Spec.Name, err)
			}
			return nil
		})
		progress.Step("restoring " + fn.Spec.Name)
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	return p.withCatalog(ctx, p.config.Catalog.EndRestore)
}

// restoredAtOnce functions overlap their round trips to other sites and to etcd.
const restoredAtOnce = 4

// restoreFunction prefers the nodes that stored names from an earlier try.
func (p *Publisher) restoreFunction(ctx context.Context, fn catalog.Function, stored map[snapshot.ID][]string) error {
	since, err := p.now(ctx)
	if err != nil {
		return err
	}
	for _, r := range fn.Revisions() {
		id := r.Snapshot.ID()
		if _, err := p.shelf.ensure(ctx, r.Snapshot, nil); err != nil {
			return fmt.Errorf("the copy of revision %d on %s is gone: %w", r.Number, p.config.Name, err)
		}
		if stored[id], err = p.storeTwice(ctx, r.Snapshot, nil, stored[id]...); err != nil {
			return err
		}
	}
	p.config.Step(StepRestoring)
	return p.withCatalog(ctx, func(ctx context.Context) error { return p.config.Catalog.RestoreFunction(ctx, since, fn, stored) })
}

// StepRestoring comes before each function of an archive is published.
const StepRestoring = "restore-stored"
