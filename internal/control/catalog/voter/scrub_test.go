package voter

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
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
