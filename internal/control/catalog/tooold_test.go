package catalog

import (
	"crypto/tls"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/peer/transport"
)

// registerAs writes what a node of an earlier format does as it starts.
func (c client) registerAs(t *testing.T, m Member) {
	writes := []clientv3.Op{clientv3.OpPut(memberKey(m.Name), encode(m)), clientv3.OpPut(holderKey(m.Name), encode(newID()))}
	must(t, c.updateFleet(patient(t), nil, func(*reading) ([]clientv3.Op, error) { return writes, nil }))
}

// hasEvicted compares bytes, as every earlier format does.
func (c client) hasEvicted(t *testing.T, node string) bool {
	return c.getRaw(t, holderKey(node)) == `"nobody"`
}

func TestNodeFromBeforeFormat3IsKeptOutAtEachStart(t *testing.T) {
	t.Parallel()
	a := newCluster(t, 1, 0).start().join("a")
	a.registerAs(t, Member{Name: "admitted", Format: 3})
	must(t, a.putRaw(t, parcelKey("old", "f", "id"), "3"))
	for _, format := range []int{0, 0, 1, 2} {
		a.registerAs(t, Member{Name: "old", Format: format})
		eventually(t, "the old node's end", func() bool { return a.hasEvicted(t, "old") })
	}
	if a.hasEvicted(t, "admitted") {
		t.Error("a node of format 3 was kept out")
	}
	if holdings, err := a.Holdings(patient(t)); err != nil || holdings["old"].Rights["f"] != 3 {
		t.Errorf("the node may be cut off, and yet the rights are %v (%v)", holdings, err)
	}
}

func TestNodeThatCannotReadAFunctionIsKeptOutAndHoldsNoDeployUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).start()
	a := c.join("a")
	a.publish(t, 1)
	a.registerAs(t, Member{Name: "old", Format: 2})
	eventually(t, "the old node's end", func() bool { m, _ := a.View().Member("old"); return m.TooOld })
	if !a.hasEvicted(t, "old") {
		t.Fatal("it still has its name")
	}
	a.publish(t, 2)
	upgraded := c.join("old")
	upgraded.publish(t, 3)
	if m, _ := upgraded.View().Member("old"); m.TooOld {
		t.Errorf("after its upgrade the member is %+v", m)
	}
}

func TestNodeEndsAndSaysWhyIfAFunctionNeedsANewerFormat(t *testing.T) {
	t.Parallel()
	etcd := systemEtcd(t)
	a := joinExternal(t, "a", etcd)
	newer := []any{map[string]any{"spec": "of another shape", "format": format + 1}}
	_ = a.putRaw(t, functionKey("f"), storedForm(functionKey("f"), newer)) // the node may end before the reply
	eventually(t, "the node's end", func() bool { return a.Err() != nil })
	wantError(t, a.Err(), ErrTooOld)
	_, err := Open(patient(t), Config{Self: Member{Name: "b"}, External: External{Endpoints: []string{"http://" + etcd}}, Log: a.log})
	wantError(t, err, ErrTooOld)
}

func TestUpgradedNodeEndsNoneThatWasServingBeforeIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	credentials, err := identity.New(c.token, "old")
	must(t, err)
	config := credentials.ServerTLS()
	config.NextProtos = []string{"api"}
	old, err := tls.Listen("tcp", "127.0.0.1:0", config)
	must(t, err)
	defer old.Close()
	go func() {
		for conn, err := old.Accept(); err == nil; conn, err = old.Accept() {
			_ = conn.(*tls.Conn).Handshake() // the dialler notices a failure
			conn.Close()
		}
	}()
	etcd := systemEtcd(t)
	conn, err := newClientConn(etcd, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	kv := clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(conn), nil)
	eventually(t, "etcd", func() bool {
		_, err := kv.Put(within(t, time.Second), memberKey("old"), encode(Member{Name: "old", PeerAddr: old.Addr().String()}))
		return err == nil
	})

	credentials, err = identity.New(c.token, "new")
	must(t, err)
	peers, err := transport.New(transport.Config{Listen: "127.0.0.1:0", Credentials: credentials})
	must(t, err)
	defer peers.Close()
	node := Config{Self: Member{Name: "new"}, External: External{Endpoints: []string{"http://" + etcd}}, Transport: peers}
	if _, err := Open(patient(t), node); err == nil || !strings.Contains(err.Error(), "node old runs a version") {
		t.Fatalf("the start ended with %v", err)
	}
	if holder, err := kv.Get(patient(t), holderKey("old")); err != nil || len(holder.Kvs) > 0 {
		t.Fatalf("the old node's name was taken: %v (%v)", holder, err)
	}
	old.Close()
	upgraded, err := Open(patient(t), node)
	must(t, err)
	upgraded.Close()
}
