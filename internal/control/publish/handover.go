package publish

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

const (
	// handOverTries bounds the moves of one copy, whose successors may drain in their turn.
	handOverTries = 8
	// A small copy's move is mostly round trips, so many go side by side. Copies of over
	// largeCopy bytes share one lane: together on a slow link, none might arrive in time.
	handOverLanes, largeCopy = 16, 32 << 20
)

func laneOf(m snapshot.Manifest) int {
	if m.WireBytes > largeCopy {
		return 0
	}
	return 1 + int(m.ID()[0])%(handOverLanes-1)
}

var errNoSuccessor = errors.New("fewer than two other nodes are in service and keep stored copies")

// HandOver returns nil once no kept revision needs this node's disk: each that it
// stores is listed on two other nodes that are in service, and have a sound copy.
// The node's own files stay. The node must be draining.
func (p *Publisher) HandOver(ctx context.Context) error {
	// A deploy that was promised a copy here either shows after the fence, or chooses again.
	err := p.withCatalog(ctx, func(ctx context.Context) error {
		if err := p.awaitDraining(ctx); err != nil {
			return err
		}
		if _, err := p.config.Catalog.FenceCopies(ctx); err != nil {
			return err
		}
		_, err := p.config.Catalog.Begin(ctx)
		return err
	})
	if err != nil {
		return fmt.Errorf("%w: %w", catalog.ErrNoQuorum, err)
	}
	files, err := p.config.Depot.Files()
	if err != nil {
		return err
	}
	var moves errgroup.Group
	for name, fn := range p.config.Catalog.View().Functions {
		for _, revision := range fn.Revisions() {
			id := revision.Snapshot.ID()
			if !slices.Contains(revision.Stored, p.config.Name) && !slices.Contains(files, id) {
				continue
			}
			moves.Go(func() error {
				if err := p.handOver(ctx, duty{function: name, snapshot: id}, laneOf(revision.Snapshot)); err != nil {
					return fmt.Errorf("revision %d of %s: %w", revision.Number, name, err)
				}
				return nil
			})
		}
	}
	return moves.Wait()
}

// awaitDraining returns once the catalog warns other nodes off this one.
func (p *Publisher) awaitDraining(ctx context.Context) error {
	for {
		view := p.config.Catalog.View()
		if self, _ := view.Member(p.config.Name); self.Draining {
			return nil
		}
		select {
		case <-view.Stale():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// handOver looks at the catalog again after each move. A successor that began to drain
// before it was listed shows there, and one that began later sees its own listing.
func (p *Publisher) handOver(ctx context.Context, d duty, lane int) error {
	select {
	case p.moving[lane] <- struct{}{}:
		defer func() { <-p.moving[lane] }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for range handOverTries {
		view := p.config.Catalog.View()
		revision, kept := view.Functions[d.function].RevisionOf(d.snapshot)
		if !kept {
			return nil
		}
		staying := slices.DeleteFunc(slices.Clone(revision.Stored), func(node string) bool {
			if member, ok := view.Member(node); !ok || !keepsCopies(member) || node == p.config.Name {
				return true
			}
			hasCopy, _ := p.probe(ctx, node, d.snapshot)
			return !hasCopy
		})
		if len(staying) >= 2 {
			return nil
		}
		if err := p.move(ctx, d, view, revision, staying); err != nil && !errors.Is(err, catalog.ErrConflict) {
			return err
		}
	}
	return errors.New("the nodes that store it keep changing")
}

// move has two other nodes store a revision, and lists them. It starts from one that is
// staying, if there is one, which reads its copy again before this node's is given up.
func (p *Publisher) move(ctx context.Context, d duty, view *catalog.View, revision catalog.Revision, staying []string) error {
	began := time.Now()
	eligible := func(m catalog.Member) bool { return inService(m) && m.Name != p.config.Name }
	others := candidates(view.Members, "", eligible, revision.Stored...)
	if len(others) < 2 {
		return errNoSuccessor
	}
	if err := p.withCatalog(ctx, p.config.Catalog.Ping); err != nil {
		return err
	}
	first, err := p.storeOnOne(ctx, revision.Snapshot, slices.Concat(staying, others), nil)
	if err != nil {
		return err
	}
	second, err := p.storeOnOne(ctx, revision.Snapshot, candidates(view.Members, first, eligible, revision.Stored...), nil)
	if err != nil {
		return err
	}
	if err := p.list(ctx, d, revision.Stored, []string{first, second}); err != nil {
		return err
	}
	p.repaired(d, second, p.config.Name+" is draining", began)
	return nil
}
