package voter

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/forktree/forktree/internal/control/catalog/checksum"
)

// etcd's database has no checksums, but it never changes a record: each write adds
// one under a new revision. So the member checks each new record against its writer's
// checksum, notes one of its own over the whole record, and compares from then on.
// If one differs, or is gone although etcd's index in memory has it,
// the member ends, and recovers as after any crash.

const (
	// A member rests between scrubs for one interval, and one more for each step of its database's size.
	scrubInterval = 500 * time.Millisecond
	scrubStep     = 8 << 20
	maxScrubRest  = 10 * time.Second
)

// checksums describes the records that the last scrub found.
type checksums struct {
	of     map[mvcc.BucketKey]noted
	sound  map[stamp]bool // the same, for a record that has left the database and lost its key
	newest mvcc.Revision
	round  uint32
}

type noted struct {
	crc, round uint32
	key        string
}

type stamp struct {
	revision int64
	crc      uint32
}

// compare checks the records that each lists, notes the new ones and forgets those
// that were compacted. current returns the store's revision. indexed has revisions by key, and keeps those that are not found.
func (c *checksums) compare(each func(visit func(key, value []byte) error) error, current func() int64, indexed map[string]int64) error {
	if c.of == nil {
		c.of, c.sound = map[mvcc.BucketKey]noted{}, map[stamp]bool{}
	}
	c.round++
	before := c.newest
	err := each(func(key, value []byte) error {
		at, crc := mvcc.BytesToBucketKey(key), crc32.ChecksumIEEE(value)
		old, known := c.of[at]
		if known && old.crc != crc || !known && !at.GreaterThan(before) {
			return fmt.Errorf("the record of revision %d has changed", at.Main)
		}
		if !known {
			record, err := checkStored(value)
			if err != nil {
				return err
			}
			old.key, c.sound[stamp{at.Main, crc}] = string(record.Key), true
		}
		if indexed[old.key] == at.Main {
			delete(indexed, old.key)
		}
		c.of[at] = noted{crc, c.round, old.key}
		if at.GreaterThan(c.newest) {
			c.newest = at.Revision
		}
		return nil
	})
	if err != nil {
		return err
	}
	if c.newest.Main > current() {
		return fmt.Errorf("a record has revision %d, which is yet to come", c.newest.Main)
	}
	for at, sum := range c.of {
		if sum.round != c.round {
			delete(c.of, at)
			delete(c.sound, stamp{at.Main, sum.crc})
		}
	}
	return nil
}

// checkStored checks a record, as the database encodes it, against its writer's checksum.
func checkStored(stored []byte) (*mvccpb.KeyValue, error) {
	var record mvccpb.KeyValue
	if err := proto.Unmarshal(stored, &record); err != nil {
		return nil, err
	}
	return &record, checksum.Check(&record)
}

// A scrubber holds the checksums of a member's database.
type scrubber struct {
	mu     sync.RWMutex
	db     backend.Backend
	sums   checksums
	damage error // stays, once found
}

// scrub returns an error if the database is not as it was written.
func (m *member) scrub() error {
	s := &m.scrubber
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.damage != nil {
		return s.damage
	}
	if db := m.server.Backend(); db != s.db { // a leader's, which may be compacted differently
		s.db, s.sums = db, checksums{}
	}
	// What was found of a database that has been replaced meanwhile means nothing.
	if err := m.findDamage(s.db, &s.sums); err != nil && m.server.Backend() == s.db {
		s.damage = fmt.Errorf("the database in %s is damaged, so check this disk: %w", m.Data, err)
	}
	return s.damage
}

func (m *member) findDamage(db backend.Backend, sums *checksums) error {
	store := m.server.KV()
	index, err := store.Range(context.Background(), []byte{0}, []byte{}, mvcc.RangeOptions{FastKeysOnly: true})
	if err != nil {
		return err
	}
	indexed := map[string]int64{}
	for _, record := range index.KVs {
		indexed[string(record.Key)] = record.ModRevision
	}
	var compacted int64
	each := func(visit func(key, value []byte) error) (err error) {
		tx := db.ReadTx() // a concurrent one may show the last writes from memory, long after they are in the file
		defer catch(&err) // it may have been closed
		tx.RLock()
		defer tx.RUnlock()
		compacted, err = checkBookkeeping(tx, m.Voters)
		return errors.Join(err, tx.UnsafeForEach(schema.Key, visit))
	}
	if err := sums.compare(each, store.Rev, indexed); err != nil {
		return err
	}
	if compacted > max(0, store.FirstRev()) {
		return fmt.Errorf("it claims to be compacted up to revision %d", compacted)
	}
	if len(indexed) > 0 && store.FirstRev() <= index.Rev { // a later compaction may have taken them
		return fmt.Errorf("%d records have vanished", len(indexed))
	}
	return nil
}

// keepScrubbing returns only on failure.
func (m *member) keepScrubbing() error {
	for {
		if err := m.scrub(); err != nil {
			return err
		}
		steps := m.server.Backend().SizeInUse() / scrubStep
		time.Sleep(min(time.Duration(1+steps)*scrubInterval, maxScrubRest))
	}
}
