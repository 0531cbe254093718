package voter

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/proto"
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

func TestScrubNoticesARecordThatVanishes(t *testing.T) {
	t.Parallel()
	var sums checksums
	stored := map[int64]string{2: "kept", 3: "rewritten", 4: "rewritten"}
	each := func(visit func(key, value []byte) error) error {
		for _, revision := range slices.Sorted(maps.Keys(stored)) {
			record, err := proto.Marshal(&mvccpb.KeyValue{Key: []byte(stored[revision]), ModRevision: revision})
			must(t, errors.Join(err, visit(mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes()), record)))
		}
		return nil
	}
	newest := func() int64 { return 4 }
	must(t, sums.compare(each, newest, newest))
	delete(stored, 3) // as compaction does
	must(t, sums.compare(each, newest, newest))
	delete(stored, 2)
	if sums.compare(each, newest, newest) == nil {
		t.Fatal("the scrub took the loss of a key's only record for compaction")
	}
}
