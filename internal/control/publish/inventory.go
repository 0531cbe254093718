package publish

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/poll"
)

// An inventory is the sound copies that a node had when it was asked. One answers for all of that node's snapshots.
type inventory struct {
	copies      map[snapshot.ID]bool
	err         error
	askedAt     time.Time
	silentSince time.Time // zero if the node answered
}

// inventories keeps each node's latest, and has at most one question open to each.
type inventories struct {
	ask    func(node string) ([]snapshot.ID, error)
	shrank chan struct{} // is nudged when a node has lost a copy

	mu    sync.Mutex
	nodes map[string]*inventoryState
}

type inventoryState struct {
	latest inventory
	asking chan struct{} // closed with the answer; nil unless a question is open
}

func (all *inventories) latest(node string) inventory {
	all.mu.Lock()
	defer all.mu.Unlock()
	if state := all.nodes[node]; state != nil {
		return state.latest
	}
	return inventory{}
}

// refresh asks the node unless that was done since the given time. It returns nil, or a channel that the answer closes.
func (all *inventories) refresh(node string, since time.Time) <-chan struct{} {
	all.mu.Lock()
	defer all.mu.Unlock()
	state := all.nodes[node]
	if state == nil {
		state = &inventoryState{}
		all.nodes[node] = state
	}
	if state.latest.askedAt.After(since) {
		return nil
	}
	if state.asking == nil {
		state.asking = make(chan struct{})
		go all.fetch(node, state)
	}
	return state.asking
}

func (all *inventories) fetch(node string, state *inventoryState) {
	next := inventory{askedAt: time.Now()}
	ids, err := all.ask(node)
	next.copies, next.err = setOf(ids), err

	all.mu.Lock()
	defer all.mu.Unlock()
	switch {
	case err != nil && state.latest.err != nil:
		next.silentSince = state.latest.silentSince
	case err != nil:
		next.silentSince = next.askedAt
	}
	for id := range state.latest.copies {
		if !next.copies[id] {
			poll.Nudge(all.shrank)
		}
	}
	close(state.asking)
	state.latest, state.asking = next, nil
}

// await is refresh, and waits for the answer.
func (all *inventories) await(ctx context.Context, node string, since time.Time) inventory {
	if answered := all.refresh(node, since); answered != nil {
		select {
		case <-answered:
		case <-ctx.Done():
			return inventory{err: ctx.Err()}
		}
	}
	return all.latest(node)
}

// retain forgets the nodes that are no longer watched, so that an old silence is not added to a new one.
func (all *inventories) retain(watched map[string]time.Duration) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for node, state := range all.nodes {
		if watched[node] == 0 && state.asking == nil {
			delete(all.nodes, node)
		}
	}
}

// An ownInventory is the answer that all peers get for a while.
type ownInventory struct {
	mu     sync.Mutex
	copies []snapshot.ID
	at     time.Time
}

// Inventory lists the copies of which HasCopy was true within the last tick. The caller must not change the list.
func (p *Publisher) Inventory() []snapshot.ID {
	p.own.mu.Lock()
	copies, fresh := p.own.copies, time.Since(p.own.at) < p.timing.tick
	p.own.mu.Unlock()
	if fresh {
		return copies
	}
	return p.takeInventory()
}

func (p *Publisher) takeInventory() []snapshot.ID {
	began := time.Now()
	copies := slices.DeleteFunc(p.config.Depot.Stored(), func(id snapshot.ID) bool { return !p.shelf.sound(id) })
	p.own.mu.Lock()
	defer p.own.mu.Unlock()
	p.own.copies, p.own.at = copies, began
	return copies
}

// askInventory also opens each of this node's own copies.
func (p *Publisher) askInventory(node string) (ids []snapshot.ID, err error) {
	if node == p.config.Name {
		return slices.DeleteFunc(slices.Clone(p.takeInventory()), p.config.Depot.NeedsVerifying), nil
	}
	defer p.survive("a probe of "+node, &err)
	ctx, cancel := context.WithTimeout(context.Background(), p.timing.probe)
	defer cancel()
	return p.config.Peers.Inventory(ctx, node)
}

func setOf(ids []snapshot.ID) map[snapshot.ID]bool {
	set := make(map[snapshot.ID]bool, len(ids))
	for _, id := range ids {
		set[id] = true
	}
	return set
}
