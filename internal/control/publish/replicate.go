package publish

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/panics"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	// candidatesAtOnce are probed together, so that a dead site costs one timeout.
	candidatesAtOnce = 4
	maxCandidates    = 32
	// storeTimeout ends a transfer that crawls though its node answers.
	storeTimeout = 15 * time.Minute
)

// candidates lists the nodes in the order in which to offer them a copy that is to stand
// beside the named node's: those of other sites first, then those preferred, and
// otherwise at random. It leaves out that node, temporary ones, and those that eligible turns down.
func candidates(members []catalog.Member, beside string, eligible func(catalog.Member) bool, prefer ...string) []string {
	var site string
	for _, member := range members {
		if member.Name == beside {
			site = member.Site
		}
	}
	var far, near []string
	for _, i := range rand.Perm(len(members)) {
		switch member := members[i]; {
		case member.Name == beside || member.Temporary || !eligible(member):
		case member.Site != site:
			far = append(far, member.Name)
		default:
			near = append(near, member.Name)
		}
	}
	for _, group := range [][]string{far, near} {
		if at := slices.IndexFunc(group, func(node string) bool { return slices.Contains(prefer, node) }); at >= 0 {
			group[0], group[at] = group[at], group[0]
		}
	}
	// A site that is cut off from the rest must get round to its own nodes.
	near = near[:min(len(near), maxCandidates)]
	far = far[:min(len(far), maxCandidates-min(len(near), candidatesAtOnce))]
	all := slices.Concat(far, near)
	return all[:min(len(all), maxCandidates)]
}

func inService(m catalog.Member) bool { return !m.Draining && !m.Fenced }

// keepsCopies is true of a node on which a stored copy can stay.
func keepsCopies(m catalog.Member) bool { return inService(m) && !m.Temporary }

// A prelude, which may be nil, runs before a node is asked to store a copy. Its context ends once that node is not needed.
type prelude func(ctx context.Context, node string)

// storeTwice makes sure of a snapshot that this node stores on two nodes, and names
// them. One is this node if it keeps copies. Nodes that are out of service may be
// about to go for good, so they count only for want of others. Temporary ones never do.
func (p *Publisher) storeTwice(ctx context.Context, m snapshot.Manifest, ahead prelude, prefer ...string) ([]string, error) {
	view, first := p.config.Catalog.View(), p.config.Name
	if self, _ := view.Member(first); self.Draining || self.Temporary {
		if other, err := p.storeOnOne(ctx, m, candidates(view.Members, "", inService, prefer...), ahead); err == nil {
			first = other
		} else if self.Temporary {
			return nil, err
		}
	}
	second, err := p.storeOnOne(ctx, m, slices.Concat(
		candidates(view.Members, first, inService, prefer...),
		candidates(view.Members, first, func(m catalog.Member) bool { return !inService(m) }, p.config.Name),
	), ahead)
	return []string{first, second}, err
}

// storeOnOne has one of the nodes store a copy of this node's, and names it. It asks each
// once the one before has failed, or has stopped taking bytes. That one's disk may hang
// or only be slow, so it is given up only once all have long been idle, and the first to finish counts.
func (p *Publisher) storeOnOne(ctx context.Context, m snapshot.Manifest, nodes []string, ahead prelude) (string, error) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, open := make(chan outcome, len(nodes)), map[string]bool{}
	var failures []error
	for node, err := range p.probeInTurn(ctx, nodes, m.ID()) {
		if err != nil {
			failures = append(failures, fmt.Errorf("  %s: %w", node, err))
			continue
		}
		open[node] = true
		asking.Go(func() {
			o := outcome{node: node}
			defer func() { outcomes <- o }()
			defer p.survive("a copy to "+node, &o.err)
			if ahead != nil {
				ahead(ctx, node)
			}
			o.err = p.storeOn(ctx, node, m)
		})
		for o := range p.whileTaking(p.timing.idle, outcomes, node) {
			if delete(open, o.node); o.err == nil || ctx.Err() != nil {
				return o.node, o.err
			}
			if failures = append(failures, fmt.Errorf("  %s: %w", o.node, o.err)); o.node == node {
				break
			}
		}
	}
	if len(open) > 0 {
		for o := range p.whileTaking(p.timing.hung, outcomes, slices.Collect(maps.Keys(open))...) {
			if delete(open, o.node); o.err == nil {
				return o.node, nil
			}
			if failures = append(failures, fmt.Errorf("  %s: %w", o.node, o.err)); len(open) == 0 {
				break
			}
		}
	}
	for node := range open {
		failures = append(failures, fmt.Errorf("  %s: %w", node, errDiskHangs))
	}
	if ctx.Err() != nil {
		return "", context.Cause(ctx)
	}
	if len(failures) == 0 {
		return "", ErrOneNode
	}
	return "", fmt.Errorf("no second node could store the snapshot:\n%w", errors.Join(failures[:min(len(failures), 8)]...))
}

// An outcome is a node's answer when it was asked to store a copy.
type outcome struct {
	node string
	err  error
}

// probeInTurn yields each node with its probe's error, until ctx ends. No probe outlasts it.
func (p *Publisher) probeInTurn(ctx context.Context, nodes []string, id snapshot.ID) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		var probing sync.WaitGroup
		defer probing.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for batch := range slices.Chunk(nodes, candidatesAtOnce) {
			probes := make([]chan error, len(batch))
			for i, node := range batch {
				probes[i] = make(chan error, 1)
				if node == p.config.Name { // a look at its own disk cannot be cancelled
					probes[i] <- nil
					continue
				}
				probing.Go(func() { _, err := p.probe(ctx, node, id); probes[i] <- err })
			}
			for i, node := range batch {
				if err := <-probes[i]; ctx.Err() != nil || !yield(node, err) {
					return
				}
			}
		}
	}
}

// whileTaking yields outcomes until the nodes have taken no bytes from this one
// for so long. It counts ticks, so that this node's own freeze counts as one.
func (p *Publisher) whileTaking(patience time.Duration, outcomes <-chan outcome, nodes ...string) iter.Seq[outcome] {
	return func(yield func(outcome) bool) {
		ticks := time.NewTicker(p.timing.tick)
		defer ticks.Stop()
		for idle, before := time.Duration(0), p.sentTo(nodes); idle < patience; {
			select {
			case o := <-outcomes:
				if !yield(o) {
					return
				}
			case <-ticks.C:
				idle += p.timing.tick
				if sent := p.sentTo(nodes); sent != before {
					idle, before = 0, sent
				}
			}
		}
	}
}

// sentTo counts all snapshots, since a copy may be made from a patch, or from an image that is on its way.
func (p *Publisher) sentTo(nodes []string) (bytes int64) {
	for _, byNode := range p.config.Depot.Stats().BytesSent {
		for _, node := range nodes {
			bytes += byNode[node]
		}
	}
	return bytes
}

// storeOn allows a transfer plenty of time, but only while the node answers
// probes: a frozen node keeps its connections open.
func (p *Publisher) storeOn(ctx context.Context, node string, m snapshot.Manifest) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if node == p.config.Name {
		_, err := p.shelf.ensure(ctx, m, nil)
		return err
	}
	var probing sync.WaitGroup
	defer probing.Wait()
	ctx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	probing.Go(func() {
		for heard := time.Now(); poll.Sleep(ctx, p.timing.tick); {
			if _, err := p.probe(ctx, node, m.ID()); err == nil {
				heard = time.Now()
			} else if time.Since(heard) > p.timing.unreachable {
				abandon(fmt.Errorf("it stopped answering: %w", err))
			}
		}
	})
	err := p.config.Peers.Store(ctx, node, m, []string{p.config.Name})
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (p *Publisher) probe(ctx context.Context, node string, id snapshot.ID) (hasCopy bool, err error) {
	if node == p.config.Name {
		return p.HasCopy(id), nil
	}
	defer p.survive("a probe of "+node, &err)
	ctx, cancel := context.WithTimeout(ctx, p.timing.probe)
	defer cancel()
	return p.config.Peers.HasCopy(ctx, node, id)
}

// survive is deferred on a goroutine of its own, where a panic would end the node. It turns that into an error.
func (p *Publisher) survive(during string, err *error) {
	if bug := recover(); bug != nil {
		panics.Report(p.config.Log, during, bug)
		*err = fmt.Errorf("%s failed: %v", during, bug)
	}
}
