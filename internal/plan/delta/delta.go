// Package delta keeps a receiver's copy of a table equal to the sender's, with messages that carry only what has changed.
//
// Each message names the version of the table that it builds on. A receiver that has another version has missed a
// message, or has restarted, or is hearing a new sender. It asks for the whole table, which builds on nothing.
package delta

import (
	"maps"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/tuning"
)

// A Version is the sender's clock when its table changed, so a sender that restarts does not repeat one.
type Version int64

// A Header says how a message's entries change the table. Its zero value says that they are all of it.
type Header struct {
	Base    Version  `cbor:",omitempty"`
	Version Version  `cbor:",omitempty"`
	Removed []string `cbor:",omitempty"`
}

// A Sender is one table, for one receiver. Its zero value is ready to use, and begins with the whole table.
type Sender[T any] struct {
	rows    map[string]*row[T]
	queued  []*row[T]
	removed []string
	changed bool    // in a way that the next message will not repeat
	version Version // of the last message
	whole   Version // of the last whole table; 0 if one is due
}

type row[T any] struct {
	name                   string
	entry                  T
	queued, repeated, once bool
}

func (s *Sender[T]) put(name string, entry T, repeated, once bool) {
	r := s.rows[name]
	if r == nil {
		if s.rows == nil {
			s.rows = map[string]*row[T]{}
		}
		r = &row[T]{name: name}
		s.rows[name] = r
	}
	if !r.queued {
		s.queued = append(s.queued, r)
	}
	r.entry, r.queued, r.repeated, r.once = entry, true, repeated, once
}

// Set sends an entry that then stands. The receiver will notice if it is lost.
func (s *Sender[T]) Set(name string, entry T) {
	s.put(name, entry, false, false)
	s.changed = true
}

// Repeat sends an entry that the next message will replace, so that its loss needs no repair.
func (s *Sender[T]) Repeat(name string, entry T) { s.put(name, entry, true, false) }

// Once is Repeat for an entry that must never be sent twice.
func (s *Sender[T]) Once(name string, entry T) { s.put(name, entry, true, true) }

// Standing returns the name's last entry if that was Set, and otherwise nil.
func (s *Sender[T]) Standing(name string) *T {
	if r := s.rows[name]; r != nil && !r.repeated {
		return &r.entry
	}
	return nil
}

// Retain removes the entries that are not to be kept.
func (s *Sender[T]) Retain(keep func(name string) bool) {
	for name := range s.rows {
		if !keep(name) {
			delete(s.rows, name)
			s.removed, s.changed = append(s.removed, name), true
		}
	}
	slices.Sort(s.removed)
	s.queued = slices.DeleteFunc(s.queued, func(r *row[T]) bool { return s.rows[r.name] != r })
}

// Restart makes the next message whole, for a new receiver.
func (s *Sender[T]) Restart() { s.whole = 0 }

// Missed takes the version of a message that the receiver could not build on. It reports
// whether that calls for the whole table, which it does unless one was sent after that message.
func (s *Sender[T]) Missed(v Version) bool {
	if v >= s.whole {
		s.Restart()
	}
	return s.whole == 0
}

// Take returns the next message.
func (s *Sender[T]) Take(now time.Duration) (Header, []T) {
	h, rows := Header{Base: s.version, Removed: s.removed}, s.queued
	whole := s.whole == 0 || len(s.rows)-len(s.queued) <= tuning.FewIdle
	if whole || s.changed {
		s.version = max(s.version+1, Version(now))
	}
	if whole {
		h, s.whole = Header{}, s.version
		rows = append(rows, s.unqueued()...)
	}
	h.Version = s.version
	entries := make([]T, len(rows))
	for i, r := range rows {
		entries[i], r.queued = r.entry, false
		if r.once {
			delete(s.rows, r.name)
		}
	}
	s.queued, s.removed, s.changed = s.queued[:0], nil, false
	return h, entries
}

func (s *Sender[T]) unqueued() (rows []*row[T]) {
	if len(s.rows) == len(s.queued) {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(s.rows)) {
		if r := s.rows[name]; !r.queued {
			rows = append(rows, r)
		}
	}
	return rows
}

// A Receiver is a copy of a Sender's table. Its zero value is an empty one.
type Receiver[T any] struct {
	rows    map[string]*T
	version Version // 0 once a message has been missed
}

// Get returns nil if there is no such entry. The next Apply may overwrite it.
func (r *Receiver[T]) Get(name string) *T { return r.rows[name] }

// Apply takes a message, and reports whether the copy is now the sender's table. If not, tell the sender's Missed.
// It calls visit before each change, with nil for an entry that is absent before or after.
func (r *Receiver[T]) Apply(h Header, entries []T, nameOf func(*T) string, visit func(name string, was, is *T)) (complete bool) {
	if r.rows == nil {
		r.rows = map[string]*T{}
	}
	r.remove(h.Removed, visit)
	for i := range entries {
		name := nameOf(&entries[i])
		was := r.rows[name]
		visit(name, was, &entries[i])
		if was == nil {
			r.rows[name] = new(entries[i])
		} else {
			*was = entries[i]
		}
	}
	if h.Base == 0 && len(r.rows) > len(entries) {
		absent := maps.Clone(r.rows)
		for i := range entries {
			delete(absent, nameOf(&entries[i]))
		}
		r.remove(slices.Sorted(maps.Keys(absent)), visit)
	}
	if h.Base != 0 && h.Base != r.version {
		r.version = 0
		return false
	}
	r.version = h.Version
	return true
}

func (r *Receiver[T]) remove(names []string, visit func(name string, was, is *T)) {
	for _, name := range names {
		if was := r.rows[name]; was != nil {
			visit(name, was, nil)
			delete(r.rows, name)
		}
	}
}
