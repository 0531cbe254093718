package publish

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/catalog"
	"github.com/forktree/forktree/internal/panics"
	"github.com/forktree/forktree/internal/poll"
	"github.com/forktree/forktree/internal/snapshot"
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
// otherwise at random. It leaves out that node, and those that eligible turns down.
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
		case member.Name == beside || !eligible(member):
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

// storeTwice makes sure of a snapshot that this node stores on two nodes, and names
// them. One is this node if it is in service. Nodes that are out of service may be
// about to go for good, so they count only for want of others.
func (p *Publisher) storeTwice(ctx context.Context, m snapshot.Manifest, trying func(node string), prefer ...string) ([]string, error) {
	view, first := p.config.Catalog.View(), p.config.Name
	if self, _ := view.Member(first); self.Draining {
		if other, err := p.storeOnOne(ctx, m, candidates(view.Members, "", inService, prefer...), trying); err == nil {
			first = other
		}
	}
	second, err := p.storeOnOne(ctx, m, slices.Concat(
		candidates(view.Members, first, inService, prefer...),
		candidates(view.Members, first, func(m catalog.Member) bool { return !inService(m) }, p.config.Name),
	), trying)
	return []string{first, second}, err
}

// storeOnOne has the first of the nodes that can do so store a copy of this node's, and names it.
func (p *Publisher) storeOnOne(ctx context.Context, m snapshot.Manifest, nodes []string, trying func(node string)) (string, error) {
	var failures []error
	for batch := range slices.Chunk(nodes, candidatesAtOnce) {
		probes := make([]chan error, len(batch))
		for i, node := range batch {
			probes[i] = make(chan error, 1)
			go func() { _, err := p.probe(ctx, node, m.ID()); probes[i] <- err }()
		}
		for i, node := range batch {
			err := <-probes[i]
			if err == nil {
				trying(node)
				err = p.storeOn(ctx, node, m)
			}
			if err == nil || ctx.Err() != nil {
				return node, err
			}
			failures = append(failures, fmt.Errorf("  %s: %w", node, err))
		}
	}
	if len(failures) == 0 {
		return "", ErrOneNode
	}
	return "", fmt.Errorf("no second node could store the snapshot:\n%w", errors.Join(failures[:min(len(failures), 8)]...))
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
	ctx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	go func() {
		for heard := time.Now(); poll.Sleep(ctx, p.timing.tick); {
			if _, err := p.probe(ctx, node, m.ID()); err == nil {
				heard = time.Now()
			} else if time.Since(heard) > p.timing.unreachable {
				abandon(fmt.Errorf("it stopped answering: %w", err))
			}
		}
	}()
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
	defer func() { // probes have goroutines of their own, where a panic would end the node
		if bug := recover(); bug != nil {
			panics.Report(p.config.Log, "a probe of "+node, bug)
			err = fmt.Errorf("the probe failed: %v", bug)
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, p.timing.probe)
	defer cancel()
	return p.config.Peers.HasCopy(ctx, node, id)
}
