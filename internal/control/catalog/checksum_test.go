package catalog

import (
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/control/catalog/checksum"
)

// putRaw stores a value as it is.
func (c client) putRaw(t *testing.T, key, value string) error {
	_, err := c.commit(patient(t), nil, []clientv3.Op{clientv3.OpPut(key, value)}, nil)
	return err
}

func (c client) getRaw(t *testing.T, key string) string {
	r, err := c.read(patient(t), key)
	must(t, err)
	return string(r.get(key).GetValue())
}

// An external etcd checks nothing, and the damaged record is still good JSON.
func TestDamagedRecordIsNeitherWatchedNorRead(t *testing.T) {
	t.Parallel()
	a := joinExternal(t, "a", systemEtcd(t))
	a.publish(t, 1)
	key := functionKey("f")
	sound := a.getRaw(t, key)
	s, _ := a.current.get()
	conn, err := a.endpoints.dial(patient(t), 0, a.current.furthest())
	must(t, err)
	defer conn.Close()
	store := func(value string) {
		_, err := clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(conn), nil).Put(patient(t), key, value)
		must(t, err)
	}
	store(strings.Replace(sound, `"quota":1`, `"quota":9`, 1))
	eventually(t, "the node to hear of it", func() bool { return s.lifetime.Err() != nil || a.View().Functions["f"].Spec.Quota != 1 })

	if _, err := a.read(within(t, time.Second), key); err == nil {
		t.Error("the damaged record was read")
	}
	eventually(t, "the node to name the record", func() bool {
		return a.View().Functions["f"].Spec.Quota != 1 || strings.Contains(a.current.explain(ErrNoQuorum).Error(), key)
	})
	if quota := a.View().Functions["f"].Spec.Quota; quota != 1 {
		t.Errorf("the view shows a quota of %d", quota)
	}
	store(sound)
	a.publish(t, 2)
}

func TestVoterRefusesAWriteThatWasDamagedOnItsWay(t *testing.T) {
	t.Parallel()
	a := newCluster(t, 1, 0).start().join("a")
	key := holdKey("f")
	err := a.putRaw(t, key, strings.Replace(storedForm(key, 1), "1", "3", 1))
	if err == nil || !strings.Contains(err.Error(), checksum.ErrMismatch.Error()) || a.getRaw(t, key) != "" {
		t.Fatalf("the write ended with %v", err)
	}
}

func TestDamagedRecordIsNotTakenFromAPeer(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).start()
	a, b := c.join("a"), c.join("b")
	a.publish(t, 1)
	a.cache.mu.Lock()
	record := a.cache.fleet.records[functionKey("f")]
	record.Value = []byte(strings.Replace(string(record.Value), `"quota":1`, `"quota":9`, 1))
	a.cache.mu.Unlock()
	_, err := b.fetchCopy(patient(t), a.self.PeerAddr, 0)
	wantError(t, err, checksum.ErrMismatch)
}

func TestPermitThatHasNoChecksumIsStillTheNodes(t *testing.T) {
	t.Parallel()
	a := newCluster(t, 1, 0).start().join("a")
	must(t, a.putRaw(t, permitKey("db", 0), `"a"`))
	held, _, err := a.SetPermits(patient(t), "db", 1, func() (want, inUse int) { return 1, 0 })
	if err != nil || held != 1 {
		t.Fatalf("the node has %d permits (%v)", held, err)
	}
}
