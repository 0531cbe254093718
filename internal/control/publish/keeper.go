package publish

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// standbyPeriodPerMember spaces out the probes of nodes that merely hold an
// image, so that a listed node gets about 20 a second from a fleet of any size.
const standbyPeriodPerMember = 50 * time.Millisecond

var errNoCatalog = errors.New("no copy can be listed without etcd")

// A keeper looks after one published snapshot from one node.
//
// A node that the catalog lists as storing it rebuilds its own copy, watches
// the other listed node, and replaces that node if it stays away. It moves a copy
// that is out of service, or in the same site as the other. Any other holder
// stands by, and steps in only if no listed node has a copy.
type keeper struct {
	*Publisher
	duty

	// These belong to the repair loop, as does the rest unless the keeper is running.
	running atomic.Bool
	stop    context.CancelFunc
	seenAt  int // the last tick at which this was a duty

	missing    map[string]absence // listed nodes that lack a copy or do not answer
	spare      string             // has a copy that could not be listed, if any does
	nextVerify time.Time
	nextMove   time.Time
	movePause  time.Duration // after the last move that failed
	failing    bool
}

// An absence is an unbroken run of failed probes.
type absence struct {
	since time.Time
	// probes keeps this node's own freeze from passing for the other's absence.
	probes int
}

func newKeeper(p *Publisher, d duty) *keeper {
	return &keeper{Publisher: p, duty: d, stop: func() {}, nextVerify: time.Now().Add(jitter(p.timing.verify))}
}

// start attends to the snapshot once, in the background.
func (k *keeper) start(ctx context.Context, running *sync.WaitGroup) {
	ctx, stop := context.WithCancel(ctx)
	k.stop = stop
	k.running.Store(true)
	running.Go(func() {
		defer k.running.Store(false)
		defer stop()
		view := k.config.Catalog.View()
		switch revision, kept := view.Functions[k.function].RevisionOf(k.snapshot); {
		case !kept:
		case slices.Contains(revision.Stored, k.config.Name):
			k.report(ctx, k.keep(ctx, view, revision))
		default:
			k.report(ctx, k.standBy(ctx, view, revision))
		}
	})
}

// listed names the nodes that store the snapshot, as far as this one has heard.
func (k *keeper) listed() []string {
	revision, _ := k.config.Catalog.View().Functions[k.function].RevisionOf(k.snapshot)
	return revision.Stored
}

func (p *Publisher) standbyPeriod(view *catalog.View) time.Duration {
	return max(2*p.timing.tick, standbyPeriodPerMember*time.Duration(len(view.Members)))
}

// probeGap is how old an inventory may be. A node that stands by asks often only once every listed copy is missing.
func (k *keeper) probeGap(view *catalog.View, revision catalog.Revision) time.Duration {
	if slices.Contains(revision.Stored, k.config.Name) || len(k.missing) >= len(revision.Stored) {
		return k.timing.tick / 2
	}
	return k.standbyPeriod(view)
}

func (k *keeper) keep(ctx context.Context, view *catalog.View, revision catalog.Revision) error {
	if err := k.mendOwnCopy(ctx, revision); err != nil {
		return err
	}
	if overdue := k.watch(ctx, view, revision); len(revision.Stored)-len(overdue) < 2 {
		err := k.relist(ctx, revision)
		if errors.Is(err, errNoCatalog) {
			err = errors.Join(err, k.keepSpare(ctx, view, revision))
		}
		return err
	}
	k.improve(ctx, view, revision)
	return nil
}

// keepSpare makes the second copy though it cannot be listed, since no other node will while this
// one answers. That copy's node stands by like any holder, and is the first choice once etcd is back.
func (k *keeper) keepSpare(ctx context.Context, view *catalog.View, revision catalog.Revision) error {
	if k.spare != "" {
		if hasCopy, _ := k.probe(ctx, k.spare, k.snapshot); hasCopy {
			return nil
		}
	}
	spare, err := k.storeOnOne(ctx, revision.Snapshot, candidates(view.Members, k.config.Name, inService, k.spare), nil)
	if err == nil {
		k.spare = spare
	}
	return err
}

// improve moves a sound copy that is not where it should be. While no better place
// answers, it asks ever less often.
func (k *keeper) improve(ctx context.Context, view *catalog.View, revision catalog.Revision) {
	if len(k.missing) > 0 || time.Now().Before(k.nextMove) {
		return
	}
	var err error
	switch self, _ := view.Member(k.config.Name); {
	case self.Draining || self.Temporary:
		err = k.handOver(ctx, k.duty, laneOf(revision.Snapshot))
	case InOneSite(view, revision.Stored) && revision.Stored[0] == k.config.Name:
		err = k.spread(ctx, view, revision)
	}
	if err == nil {
		k.movePause = 0
		return
	}
	k.movePause = min(max(2*k.movePause, k.timing.tick), k.timing.unreachable)
	k.nextMove = time.Now().Add(k.movePause)
}

// spread lists a node of another site in place of this node's neighbour.
func (k *keeper) spread(ctx context.Context, view *catalog.View, revision catalog.Revision) error {
	began := time.Now()
	self, _ := view.Member(k.config.Name)
	far := candidates(view.Members, self.Name, func(m catalog.Member) bool { return inService(m) && m.Site != self.Site })
	// A copy that could not be listed would only take up room, on one more node each time.
	if err := k.withCatalog(ctx, k.config.Catalog.Ping); err != nil {
		return err
	}
	ctx, cancel := k.whileBothSound(ctx, revision)
	defer cancel()
	second, err := k.storeOnOne(ctx, revision.Snapshot, far, nil)
	if err == nil {
		err = k.list(ctx, k.duty, revision.Stored, []string{self.Name, second})
	}
	if err == nil {
		k.repaired(k.duty, second, "both copies were in one site", began)
	}
	return err
}

// whileBothSound returns a context that ends once a listed copy has been missing for a
// while. A move can wait for minutes on a disk that hangs, and must not hold up a repair.
func (k *keeper) whileBothSound(ctx context.Context, revision catalog.Revision) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	lacks := func(node string) bool {
		hasCopy, _ := k.probe(ctx, node, k.snapshot)
		return !hasCopy
	}
	go func() {
		defer cancel()
		for seen := time.Now(); time.Since(seen) < k.timing.lacking && poll.Sleep(ctx, k.timing.tick); {
			if !slices.ContainsFunc(revision.Stored, lacks) {
				seen = time.Now()
			}
		}
	}()
	return ctx, cancel
}

// InOneSite reports whether the nodes share a site, though another has a node that keeps copies.
func InOneSite(view *catalog.View, nodes []string) bool {
	sites := map[string]bool{}
	for _, node := range nodes {
		member, _ := view.Member(node)
		sites[member.Site] = true
	}
	return len(sites) == 1 && slices.ContainsFunc(view.Members, func(m catalog.Member) bool { return keepsCopies(m) && !sites[m.Site] })
}

func (k *keeper) standBy(ctx context.Context, view *catalog.View, revision catalog.Revision) error {
	if k.shelf.sound(k.snapshot) && k.config.Depot.NeedsVerifying(k.snapshot) {
		k.shelf.verify(k.snapshot) // a copy that is not listed counts too, until this withdraws it
	}
	if overdue := k.watch(ctx, view, revision); len(overdue) < len(revision.Stored) {
		return nil
	}
	return k.relist(ctx, revision)
}

// mendOwnCopy costs a stat and an open while all is well.
func (k *keeper) mendOwnCopy(ctx context.Context, revision catalog.Revision) error {
	began := time.Now()
	if began.After(k.nextVerify) {
		k.nextVerify = began.Add(jitter(k.timing.verify))
		k.shelf.verify(k.snapshot) // if it fails, ensure mends the copy
	}
	others := slices.DeleteFunc(slices.Clone(revision.Stored), func(node string) bool { return node == k.config.Name })
	damage, err := k.shelf.ensure(ctx, revision.Snapshot, others)
	if damage != nil && err == nil {
		k.repaired(k.duty, k.config.Name, damage.Error(), began)
	}
	return err
}

// watch probes the other listed nodes, and returns those to wait for no longer.
func (k *keeper) watch(ctx context.Context, view *catalog.View, revision catalog.Revision) (overdue []string) {
	const minProbes = 3
	missing := map[string]absence{}
	for _, node := range revision.Stored {
		if node == k.config.Name {
			continue
		}
		a, known := k.missing[node]
		if !known {
			a.since = time.Now()
		}
		a.probes++
		if m, member := view.Member(node); !member || m.Fenced {
			missing[node], overdue = a, append(overdue, node)
			continue
		}
		has := k.inventories.await(ctx, node, time.Now().Add(-k.probeGap(view, revision)))
		if has.copies[k.snapshot] {
			continue
		}
		if !known && !has.silentSince.IsZero() {
			a.since = has.silentSince
		}
		missing[node] = a
		patience := k.timing.lacking
		if has.err != nil {
			patience = k.timing.unreachable
		}
		if a.probes >= minProbes && time.Since(a.since) > patience {
			overdue = append(overdue, node)
		}
	}
	k.missing = missing
	return overdue
}

// relist makes sure of a copy here, and then lists two nodes that have one.
// Neither can be collected meanwhile, since the revision is kept.
func (k *keeper) relist(ctx context.Context, revision catalog.Revision) error {
	began := time.Now()
	// Without a quorum it is probably this node that is cut off.
	if err := k.withCatalog(ctx, k.config.Catalog.Ping); err != nil {
		return fmt.Errorf("%w: %w", errNoCatalog, err)
	}
	if !slices.Equal(k.listed(), revision.Stored) {
		return nil // a deploy or another holder was quicker
	}
	if err := k.mendOwnCopy(ctx, revision); err != nil {
		return err
	}
	stored, err := k.storeTwice(ctx, revision.Snapshot, nil, k.spare)
	if err == nil {
		err = k.list(ctx, k.duty, revision.Stored, stored)
	}
	if err == nil {
		clear(k.missing)
		k.spare = ""
		k.repaired(k.duty, stored[1], "a node that stored it was lost", began)
	}
	return err
}

// list changes the nodes that the catalog names for a snapshot, unless another node was quicker.
func (p *Publisher) list(ctx context.Context, d duty, from, to []string) error {
	return p.withCatalog(ctx, func(ctx context.Context) error {
		return p.config.Catalog.SetStored(ctx, d.function, d.snapshot, from, to)
	})
}

func (p *Publisher) withCatalog(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, p.timing.catalog)
	defer cancel()
	return call(ctx)
}

func (p *Publisher) repaired(d duty, node, reason string, began time.Time) {
	p.config.Log.Info("rebuilt a stored copy", "function", d.function, "snapshot", d.snapshot.Short(), "on", node, "because", reason)
	p.config.Events.Add(event.Event{
		Kind: event.CopyRepaired, Function: d.function, Snapshot: d.snapshot.String(),
		Node: node, Reason: reason, Took: time.Since(began),
	})
}

// report logs the first of a run of errors, and slows the retries.
func (k *keeper) report(ctx context.Context, err error) {
	if err == nil || ctx.Err() != nil {
		k.failing = false
		return
	}
	if !k.failing {
		k.config.Log.Warn("a snapshot may have fewer than two stored copies; still trying",
			"function", k.function, "snapshot", k.snapshot.Short(), "err", err)
	}
	k.failing = true
	poll.Sleep(ctx, k.timing.tick)
}

// jitter keeps a fleet from acting in step. Its mean is d.
func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d) }
