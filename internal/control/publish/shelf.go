package publish

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// A shelf knows which of the node's stored copies can be trusted, and keeps
// the making of a copy apart from its removal.
type shelf struct {
	depot *depot.Depot

	mu     sync.Mutex // guards the rest, and the copies' fields
	copies map[snapshot.ID]*copyState
	pins   map[snapshot.ID]int
}

type copyState struct {
	verified stamp         // the file when it was last known to be sound; zero if it is not
	wanted   time.Time     // when it was last asked for or referred to, or else first seen
	busy     chan struct{} // non-nil while it is being made or removed; closed after
}

// A stamp changes whenever anything but the disk itself changes a file.
type stamp struct {
	inode   uint64
	size    int64
	changed unix.Timespec
}

func newShelf(d *depot.Depot) *shelf {
	return &shelf{depot: d, copies: map[snapshot.ID]*copyState{}, pins: map[snapshot.ID]int{}}
}

// stamp returns the zero stamp for a missing file.
func (s *shelf) stamp(id snapshot.ID) stamp {
	var stat unix.Stat_t
	if unix.Stat(s.depot.Path(id), &stat) != nil {
		return stamp{}
	}
	return stamp{stat.Ino, stat.Size, stat.Ctim}
}

func (s *shelf) update(id snapshot.ID, change func(*copyState)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.copies[id] == nil {
		s.copies[id] = &copyState{wanted: time.Now()}
	}
	change(s.copies[id])
}

func (s *shelf) sound(id snapshot.ID) bool {
	if !s.depot.Stores(id) {
		return false // perhaps a bad chunk was met while serving it
	}
	now := s.stamp(id)
	s.mu.Lock()
	defer s.mu.Unlock()
	state := s.copies[id]
	return state != nil && now != stamp{} && state.verified == now
}

// touched reports whether a file has gone, or has changed since it was known to be sound.
func (s *shelf) touched(id snapshot.ID) bool {
	now := s.stamp(id)
	s.mu.Lock()
	defer s.mu.Unlock()
	state := s.copies[id]
	return now == stamp{} || state != nil && state.verified != stamp{} && state.verified != now
}

// lock waits until nobody else is making or removing the copy.
func (s *shelf) lock(ctx context.Context, id snapshot.ID) (unlock func(), err error) {
	mine := make(chan struct{})
	for {
		var holder chan struct{}
		s.update(id, func(c *copyState) {
			if holder = c.busy; holder == nil {
				c.busy = mine
			}
		})
		if holder == nil {
			break
		}
		select {
		case <-holder:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return func() {
		missing := s.stamp(id) == stamp{}
		s.update(id, func(c *copyState) {
			if c.busy = nil; missing {
				delete(s.copies, id)
			}
		})
		close(mine)
	}, nil
}

// adopt trusts a copy that the depot has just written.
func (s *shelf) adopt(id snapshot.ID) {
	now := s.stamp(id)
	s.update(id, func(c *copyState) { c.verified, c.wanted = now, time.Now() })
}

// verify reads the whole copy, and trusts it or stops trusting it.
func (s *shelf) verify(id snapshot.ID) error {
	before := s.stamp(id)
	err := s.depot.Verify(id)
	if err != nil {
		before = stamp{}
	}
	s.update(id, func(c *copyState) { c.verified = before })
	return err
}

// ensure returns once the copy is sound. If it had to be fetched, damage says why.
func (s *shelf) ensure(ctx context.Context, m snapshot.Manifest, sources []string) (damage, err error) {
	id := m.ID()
	unlock, err := s.lock(ctx, id)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if !s.sound(id) || s.depot.NeedsVerifying(id) {
		if damage = s.verify(id); damage != nil {
			if err := s.depot.Replicate(ctx, m, sources); err != nil {
				return damage, err
			}
			s.adopt(id)
		}
	}
	s.update(id, func(c *copyState) { c.wanted = time.Now() })
	return damage, nil
}

// age makes a copy count as last wanted so long ago.
func (s *shelf) age(id snapshot.ID, by time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if state := s.copies[id]; state != nil {
		state.wanted = time.Now().Add(-by)
	}
}

// pin makes a copy count as wanted until unpin is called.
func (s *shelf) pin(id snapshot.ID) (unpin func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pins[id]++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.pins[id]--; s.pins[id] == 0 {
			delete(s.pins, id)
		}
	}
}

func (s *shelf) pinned(id snapshot.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pins[id] > 0
}

// unwanted returns the copies that have not been wanted for longer than grace.
// Those that are referred to or pinned count as wanted now.
func (s *shelf) unwanted(referred map[snapshot.ID]bool, grace time.Duration) (ids []snapshot.ID) {
	files, _ := s.depot.Files() // what cannot be listed stays
	for _, id := range files {
		s.update(id, func(c *copyState) {
			if referred[id] || s.pins[id] > 0 {
				c.wanted = time.Now()
			} else if time.Since(c.wanted) > grace {
				ids = append(ids, id)
			}
		})
	}
	return ids
}

// remove deletes the copies that decide picks from ids. While it decides,
// nobody can be promised any of them.
func (s *shelf) remove(ctx context.Context, ids []snapshot.ID, decide func() ([]snapshot.ID, error)) error {
	for _, id := range ids {
		unlock, err := s.lock(ctx, id)
		if err != nil {
			return err
		}
		defer unlock()
	}
	doomed, err := decide()
	for _, id := range doomed {
		err = errors.Join(err, s.depot.Remove(id))
	}
	return err
}
