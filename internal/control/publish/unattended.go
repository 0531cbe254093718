package publish

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/reads"
)

// republishesAtOnce bounds the starts that no operator has asked for, and that are not overdue.
const republishesAtOnce = 2

// awaitPlace admits a fresh start of a revision. One that takes over twice as long as the last is waiting
// for a host, and not using cores, so it gives its place to the next function. Memory still bounds their number.
func (p *Publisher) awaitPlace(ctx context.Context, r catalog.Revision) (leave func(), err error) {
	select {
	case p.republishing <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	free := sync.OnceFunc(func() { <-p.republishing })
	overdue := time.AfterFunc(min(2*r.Age().Took+p.timing.tick, r.Spec.WarmupTimeout), free)
	return func() {
		overdue.Stop()
		free()
	}, nil
}

// whileWanted returns a context that ends, with catalog.ErrOvertaken as its cause, once a start
// that begins now could no longer take the place of the revision's snapshot.
func (p *Publisher) whileWanted(ctx context.Context, r catalog.Revision) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	first, id := p.config.Catalog.View(), r.Snapshot.ID()
	check := func(view *catalog.View) {
		fn := view.Functions[r.Spec.Name]
		_, kept := fn.RevisionOf(id)
		changed := func(name string) bool { return !view.Secrets[name].Updated.Equal(first.Secrets[name].Updated) }
		if !kept || !fn.InUse(r.Number) || slices.ContainsFunc(r.Spec.SecretsInSnapshot(), changed) {
			cancel(fmt.Errorf("function %s %w", r.Spec.Name, catalog.ErrOvertaken))
		}
	}
	check(first)
	go func() {
		for view := first; ; check(view) {
			select {
			case <-view.Stale():
				view = p.config.Catalog.View()
			case <-ctx.Done():
				return
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// ReplicaReads sums up the starts of a function's replicas here, if their revision has no record.
func (p *Publisher) ReplicaReads(function string) map[string]manifest.HostReads {
	return p.config.History.Of(function)
}

// readsOfAllReplicas is the standard for a revision that has no record: a host that no replica has reached gave none any data.
// It is nil unless every node answers, since a silent one may have a replica that did.
func (p *Publisher) readsOfAllReplicas(ctx context.Context, function string) map[string]manifest.HostReads {
	members := p.config.Catalog.View().Members
	answers := make([]map[string]manifest.HostReads, len(members))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(askedAtOnce)
	for i, member := range members {
		if member.Name == p.config.Name || member.Fenced {
			continue
		}
		asking.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, p.timing.probe)
			defer cancel()
			answers[i], err = p.config.Peers.ReplicaReads(ctx, member.Name, function)
			return err
		})
	}
	if asking.Wait() != nil {
		return nil
	}
	all := p.ReplicaReads(function)
	for _, answer := range answers {
		all = reads.Merge(all, answer)
	}
	return all
}

// withheldSlack is how much longer than twice its usual time a start must wait for a host, to show that it needs that.
const withheldSlack = 5 * time.Second

// judge fails unless there is evidence that a start went as well as the one before. It may call startAgain for that.
func judge(ctx context.Context, record *reads.Record, before manifest.Function, took time.Duration, startAgain func(context.Context) error) error {
	refuse := func(why string) error {
		return fmt.Errorf("%s, so the running instances keep their data; if that is as it should be, run `forktree snapshot %s`", why, before.Name)
	}
	if worse := record.WorseThan(before); worse != "" {
		return refuse(worse)
	}
	if doubts := record.Doubts(before); len(doubts) > 0 {
		trying, cancel := context.WithTimeout(ctx, 2*took+withheldSlack)
		needed := record.TryWithout(trying, doubts, startAgain)
		if cancel(); ctx.Err() != nil {
			return ctx.Err()
		} else if !needed {
			return fmt.Errorf("%w, and have the server exit if that load fails",
				refuse("the answers of "+strings.Join(doubts, " and ")+" cannot be read and may be errors, since their size has changed and the server starts without them"))
		}
	}
	return nil
}
