package catalog

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/forktree/forktree/internal/control/access"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A cache mirrors the two ranges of keys that a node watches. A View is built
// only when someone asks, so a burst of changes costs one rebuild.
type cache struct {
	node, holder string
	log          *slog.Logger
	evict        func(error) // called when this process may no longer act as node
	changed      chan struct{}
	loaded       chan struct{} // closed once the fleet's range has been read

	built atomic.Pointer[View] // nil if out of date; written under mu

	mu            sync.Mutex // guards the fields below
	fleet, rights section
	members       table[Member]
	functions     table[Function]
	histories     histories
	scaleOuts     table[ScaleOut]
	secrets       table[Secret]
	tokens        table[access.Token]
	notices       table[Notice]
	firstHand     []mark // the last command that etcd showed, if a peer's copy has been loaded since
	last          View   // its unchanged parts are reused
}

// A section is a range of keys exactly as it was at one revision.
type section struct {
	prefix   string
	revision int64
	// changedAt is the revision of the last change. Every watch of the range gets as
	// far as that, which cannot be said of a revision at which it was merely read.
	changedAt int64
	dirty     bool // since the last view
	records   map[string]*mvccpb.KeyValue
}

// A table holds one kind of record, decoded, by name.
type table[T any] struct {
	rows  map[string]T
	dirty bool // since the last view
}

func newCache(node, holder string, log *slog.Logger, evict func(error)) *cache {
	return &cache{
		node: node, holder: holder, log: log, evict: evict,
		changed:   make(chan struct{}, 1),
		loaded:    make(chan struct{}),
		fleet:     section{prefix: fleetPrefix, records: map[string]*mvccpb.KeyValue{}},
		rights:    section{prefix: rightsPrefix(node), records: map[string]*mvccpb.KeyValue{}},
		members:   table[Member]{rows: map[string]Member{}},
		functions: table[Function]{rows: map[string]Function{}, dirty: true},
		histories: histories{},
		secrets:   table[Secret]{rows: map[string]Secret{}},
		tokens:    table[access.Token]{rows: map[string]access.Token{}},
		notices:   table[Notice]{rows: map[string]Notice{}},
		scaleOuts: table[ScaleOut]{rows: map[string]ScaleOut{}, dirty: true},
	}
}

// replace sets a section to what a read found, unless it is newer already.
func (c *cache) replace(s *section, revision int64, records []*mvccpb.KeyValue) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s == &c.fleet {
		c.firstHand = nil
	}
	c.load(s, revision, records)
}

// load is replace for a caller that holds mu.
func (c *cache) load(s *section, revision int64, records []*mvccpb.KeyValue) {
	if revision <= s.revision {
		return
	}
	gone := maps.Clone(s.records)
	s.changedAt = 0
	for _, record := range records {
		if old := gone[string(record.Key)]; old.GetModRevision() != record.ModRevision || !bytes.Equal(old.GetValue(), record.Value) {
			c.set(s, string(record.Key), record)
		}
		delete(gone, string(record.Key))
		s.changedAt = max(s.changedAt, record.ModRevision)
	}
	for key := range gone {
		c.set(s, key, nil)
	}
	if s == &c.fleet && s.revision == 0 {
		close(c.loaded)
	}
	s.revision = revision
	c.checkHolder()
}

// apply adds a watch's events, which come in whole transactions, in order.
func (c *cache) apply(s *section, events []*mvccpb.Event) {
	c.mu.Lock()
	defer c.mu.Unlock()
	known := s.revision
	for _, event := range events {
		record := event.Kv
		if record.ModRevision <= known {
			continue
		}
		s.revision, s.changedAt = record.ModRevision, record.ModRevision
		if event.Type == mvccpb.DELETE {
			record = nil
		}
		c.set(s, string(event.Kv.Key), record)
	}
	c.checkHolder()
}

// checkHolder relies on the rights being first read after the node registered.
func (c *cache) checkHolder() {
	if c.rights.revision == 0 {
		return
	}
	if err := holderError(c.rights.records[holderKey(c.node)], c.holder); err != nil {
		c.evict(err)
	}
}

// set stores a record, or deletes the key if the record is nil.
func (c *cache) set(s *section, key string, record *mvccpb.KeyValue) {
	if s.records[key] = record; record == nil {
		delete(s.records, key)
	}
	s.dirty = true
	var err error
	if name, ok := strings.CutPrefix(key, membersPrefix); ok {
		err = c.members.set(name, record, decodeJSON[Member])
	} else if name, ok := strings.CutPrefix(key, functionsPrefix); ok {
		err = c.functions.set(name, record, decodeFunction)
		c.histories.note(name, c.functions.rows)
	} else if id, ok := strings.CutPrefix(key, scaleOutsPrefix); ok {
		err = c.setScaleOut(id, record)
	} else if name, ok := strings.CutPrefix(key, secretsPrefix); ok {
		err = c.secrets.set(name, record, decodeJSON[Secret])
	} else if name, ok := strings.CutPrefix(key, tokensPrefix); ok {
		err = c.tokens.set(name, record, decodeJSON[access.Token])
	} else if name, ok := strings.CutPrefix(key, noticesPrefix); ok {
		err = c.notices.set(name, record, decodeJSON[Notice])
	} else if key == epochsKey {
		c.last.Epoch = c.epochs().current()
	}
	if errors.Is(err, ErrTooOld) {
		c.evict(err)
	} else if err != nil {
		c.log.Error("ignoring an unreadable catalog record", "key", key, "err", err)
	}
	if old := c.built.Swap(nil); old != nil {
		close(old.stale)
	}
	poll.Nudge(c.changed)
}

func (c *cache) setScaleOut(id string, record *mvccpb.KeyValue) error {
	before, known := c.scaleOuts.rows[id]
	if !known && c.fleet.revision > 0 {
		before.heard = time.Now()
	}
	return c.scaleOuts.set(id, record, func(record *mvccpb.KeyValue) (ScaleOut, error) {
		s, err := decodeScaleOut(record)
		s.heard = before.heard
		return s, err
	})
}

func (t *table[T]) set(name string, record *mvccpb.KeyValue, decode func(*mvccpb.KeyValue) (T, error)) error {
	t.dirty = true
	delete(t.rows, name)
	if record == nil {
		return nil
	}
	row, err := decode(record)
	if err == nil {
		t.rows[name] = row
	}
	return err
}

func decodeJSON[T any](record *mvccpb.KeyValue) (value T, err error) {
	err = json.Unmarshal(record.GetValue(), &value)
	return value, err
}

func (c *cache) view() *View {
	if view := c.built.Load(); view != nil {
		return view
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.build()
}

func (c *cache) build() *View {
	if view := c.built.Load(); view != nil {
		return view
	}
	view := c.last
	view.Revision = max(c.fleet.revision, c.rights.revision)
	view.stale = make(chan struct{})
	if c.members.dirty {
		view.Members = slices.SortedFunc(maps.Values(c.members.rows), func(a, b Member) int { return cmp.Compare(a.Name, b.Name) })
	}
	if c.functions.dirty {
		view.Functions, view.Deleted = splitDeleted(c.functions.rows)
		view.owners = c.histories.owners()
	}
	if c.scaleOuts.dirty {
		view.ScaleOuts = maps.Clone(c.scaleOuts.rows)
	}
	if c.secrets.dirty {
		view.Secrets = maps.Clone(c.secrets.rows)
	}
	if c.tokens.dirty {
		view.Tokens, c.tokens.dirty = maps.Clone(c.tokens.rows), false
	}
	if c.notices.dirty {
		view.Notices, c.notices.dirty = maps.Clone(c.notices.rows), false
	}
	c.members.dirty, c.functions.dirty, c.scaleOuts.dirty, c.secrets.dirty = false, false, false, false
	if c.rights.dirty {
		view.Parcels, c.rights.dirty = decodeParcels(slices.Collect(maps.Values(c.rights.records))), false
	}
	c.last = view
	c.built.Store(&view)
	return &view
}

// revision returns how far a section has got, and a channel that is closed
// when any record changes after that.
func (c *cache) revision(s *section) (int64, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return s.revision, c.build().stale
}

// guess returns the keys' records as last heard of, taking unwatched keys to
// be absent.
func (c *cache) guess(keys []string) *reading {
	c.mu.Lock()
	defer c.mu.Unlock()
	guess := &reading{records: map[string][]*mvccpb.KeyValue{}}
	for _, key := range keys {
		if record := cmp.Or(c.fleet.records[key], c.rights.records[key]); record != nil {
			guess.records[key] = []*mvccpb.KeyValue{record}
		}
	}
	return guess
}
