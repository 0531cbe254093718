package publish

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/forktree/forktree/internal/control/backup"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/runtime"
)

// backupPasses bounds how often a backup moves on to a newer catalog.
const backupPasses = 5

// Backup writes the catalog of one moment, and its snapshots. It locks nothing and needs no disk: if a snapshot
// is replaced and gone before its turn, the catalog of a later moment is taken, and what is new in it is added.
func (p *Publisher) Backup(ctx context.Context, archive *backup.Writer, sealer identity.Sealer, progress runtime.Progress) (backup.Summary, error) {
	var summary backup.Summary
	whole := map[snapshot.ID]bool{}
	var view *catalog.View
	for range backupPasses {
		summary = backup.Summary{Taken: p.config.Now().UTC()}
		if _, err := p.now(ctx); err != nil {
			summary.Lacks = []string{"any change that " + p.config.Name + " had not heard of, since etcd did not answer"}
		}
		view = p.config.Catalog.View()
		missed, err := p.exportSnapshots(ctx, archive, view, whole, progress)
		if err != nil {
			return summary, err
		}
		kept := referred(maps.Values(p.config.Catalog.View().Functions))
		if !slices.ContainsFunc(missed, func(id snapshot.ID) bool { return !kept[id] }) {
			break
		}
	}
	for _, name := range slices.Sorted(maps.Keys(view.Secrets)) {
		value, err := sealer.Open(name, view.Secrets[name].Sealed)
		if err != nil {
			summary.Lacks = append(summary.Lacks, fmt.Sprintf("a secret, because %v", err))
			continue
		}
		summary.Secrets++
		if err := writeJSON(archive, backup.Secret, backup.SecretValue{Name: name, Value: value, Updated: view.Secrets[name].Updated}); err != nil {
			return summary, err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(view.Functions)) {
		if err := exportFunction(archive, view.Functions[name], whole, &summary); err != nil {
			return summary, err
		}
	}
	return summary, writeJSON(archive, backup.End, summary)
}

// exportSnapshots adds those of the view that are not whole yet, and returns the ones that could not be had.
func (p *Publisher) exportSnapshots(ctx context.Context, archive *backup.Writer, view *catalog.View, whole map[snapshot.ID]bool,
	progress runtime.Progress) (missed []snapshot.ID, err error) {
	wanted := map[snapshot.ID]catalog.Revision{}
	for _, fn := range view.Functions {
		for _, r := range fn.Revisions() {
			wanted[r.Snapshot.ID()] = r
		}
	}
	maps.DeleteFunc(wanted, func(id snapshot.ID, _ catalog.Revision) bool { return whole[id] })
	var done, total atomic.Int64
	for _, r := range wanted {
		total.Add(int64(r.Snapshot.Chunks()))
	}
	goesSooner := func(a, b catalog.Revision) int {
		return cmp.Compare(duty{maxAge: a.Spec.Clone.MaxAge}.graceAfterwards(p.timing.grace), duty{maxAge: b.Spec.Clone.MaxAge}.graceAfterwards(p.timing.grace))
	}
	for _, r := range slices.SortedFunc(maps.Values(wanted), goesSooner) {
		if err := archive.Write(backup.Snapshot, r.Snapshot.Marshal()); err != nil {
			return nil, err
		}
		others := slices.DeleteFunc(slices.Clone(r.Stored), func(node string) bool { return node == p.config.Name })
		err := p.config.Depot.Export(ctx, r.Snapshot, others, func(c snapshot.Chunk) error {
			progress.Count("saving the snapshots", min(done.Add(1), total.Load()), total.Load())
			return archive.Write(backup.Chunk, c.Seal, c.Payload)
		})
		if whole[r.Snapshot.ID()] = err == nil; err != nil {
			p.config.Log.Warn("a backup cannot get a snapshot", "function", r.Spec.Name, "revision", r.Number, "err", err)
			missed = append(missed, r.Snapshot.ID())
			if err := cmp.Or(context.Cause(ctx), archive.Write(backup.Abandoned)); err != nil {
				return nil, err
			}
		}
	}
	return missed, nil
}

func exportFunction(archive *backup.Writer, fn catalog.Function, whole map[snapshot.ID]bool, summary *backup.Summary) error {
	portable, usable := fn.Portable(func(id snapshot.ID) bool { return whole[id] })
	for _, r := range fn.Revisions() {
		switch {
		case whole[r.Snapshot.ID()]:
		case fn.InUse(r.Number):
			summary.Lacks = append(summary.Lacks, fmt.Sprintf("all of %s, because %s", fn.Spec.Name, r.Unreachable()))
		default:
			summary.Lacks = append(summary.Lacks, fmt.Sprintf("a former revision of %s, because %s", fn.Spec.Name, r.Unreachable()))
		}
	}
	if !usable {
		return nil
	}
	summary.Functions++
	summary.Revisions += len(portable.Revisions())
	return archive.Write(backup.Function, portable.Record())
}

func writeJSON(archive *backup.Writer, kind backup.Kind, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return archive.Write(kind, content)
}
