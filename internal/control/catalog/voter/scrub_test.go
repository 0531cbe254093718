package voter

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

func TestScrubTakesNoHonestChangeForRot(t *testing.T) {
	t.Parallel()
	l := startLone(t, 4<<20) // so small that the database is also rewritten
	first := l.child.Load()
	var writers sync.WaitGroup
	for writer := range 8 {
		writers.Go(func() {
			key := func(part string) []byte { return fmt.Append(nil, part, rand.N(20)) }
			for end := time.Now().Add(4 * time.Second); time.Now().Before(end); {
				answer, err := l.kv.Txn(t.Context(), &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{
					{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: key("a"), Value: make([]byte, rand.N(8<<10))}}},
					{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: key("b"), Value: key("")}}},
					{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: &etcdserverpb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("c")}}},
				}})
				// A full database refuses some of these.
				_, _ = l.kv.DeleteRange(t.Context(), &etcdserverpb.DeleteRangeRequest{Key: key("b"), RangeEnd: key("b")})
				if err == nil && writer == 0 && rand.N(50) == 0 {
					_, _ = l.kv.Compact(t.Context(), &etcdserverpb.CompactionRequest{Revision: answer.Header.Revision})
				}
			}
		})
	}
	writers.Wait()
	if l.child.Load() != first {
		t.Error("the member ended")
	}
}

func TestScrubNoticesDamageThatNoChecksumCovers(t *testing.T) {
	t.Parallel()
	revision := func(main, sub int64) []byte {
		return mvcc.RevToBytes(mvcc.Revision{Main: main, Sub: sub}, mvcc.NewRevBytes())
	}
	for name, damage := range map[string]func(backend.BatchTx){
		"nothing":                func(backend.BatchTx) {},
		"a record that was seen": func(tx backend.BatchTx) { tx.UnsafeDelete(schema.Key, revision(2, 0)) },
		"a record that is new":   func(tx backend.BatchTx) { tx.UnsafeDelete(schema.Key, revision(4, 0)) },
		"the compaction":         func(tx backend.BatchTx) { mvcc.UnsafeSetFinishedCompact(tx, 1<<20) },
		"a member": func(tx backend.BatchTx) {
			tx.UnsafePut(schema.Members, []byte("1"), []byte(`{"id":1,"peerURLs":["unix://x"]}`))
		},
		"the voters": func(tx backend.BatchTx) {
			tx.UnsafePut(schema.Meta, schema.MetaConfStateName, []byte(`{"voters":[3]}`))
		},
	} {
		test := func(t *testing.T, compacted bool) {
			t.Parallel()
			m := member{childConfig: childConfig{ID: 1, Voters: 1, Data: t.TempDir(), Quota: 4 << 20}}
			born, err := genesis(t.TempDir(), 1)
			must(t, err)
			must(t, writeMember(m.Data, born, 1))
			etcd, err := embed.StartEtcd(etcdConfig(m.childConfig))
			must(t, err)
			defer etcd.Close()
			m.server = etcd.Server
			<-m.server.ReadyNotify()
			for _, key := range []string{"kept", "rewritten", "rewritten"} {
				must(t, m.scrub())
				_, err := m.server.Put(t.Context(), &etcdserverpb.PutRequest{Key: []byte(key)})
				must(t, err)
			}
			if compacted { // which takes a record that the scrub has seen
				_, err := m.server.Compact(t.Context(), &etcdserverpb.CompactionRequest{Revision: 4, Physical: true})
				must(t, err)
			}
			db := m.server.Backend()
			db.BatchTx().LockOutsideApply()
			damage(db.BatchTx())
			db.BatchTx().Unlock()
			if _, err := m.capture(); (err == nil) != (name == "nothing") {
				t.Errorf("the checkpoint ended with %v", err)
			}
		}
		t.Run(name, func(t *testing.T) { test(t, false) })
		t.Run(name+", compacted", func(t *testing.T) { test(t, true) })
	}
}
