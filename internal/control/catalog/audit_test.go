package catalog

import (
	"context"
	"log/slog"
	"net"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

// systemEtcd starts the system's own etcd, and returns its address.
func systemEtcd(t *testing.T) string {
	addr, peerURL := freeAddr(t), "http://"+freeAddr(t)
	cmd := exec.Command(testenv.Tool(t, "etcd"), "--data-dir", t.TempDir()+"/etcd",
		"--listen-client-urls", "http://"+addr, "--advertise-client-urls", "http://"+addr,
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default="+peerURL, "--max-txn-ops=1024")
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, cmd.Start())
	t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
	return addr
}

func joinExternal(t *testing.T, name, addr string) client {
	external := External{Endpoints: []string{"http://" + addr}}
	c, err := Open(patient(t), Config{Self: Member{Name: name}, External: external, Log: slog.New(slog.DiscardHandler)})
	must(t, err)
	t.Cleanup(func() { c.Close() })
	eventually(t, "the watch", c.following.Load)
	return client{Catalog: c}
}

// A relay stands for a member of etcd that fails in part. Its faults hold for the
// connections that it had when they began; a later one stands for another member.
type relay struct {
	etcdserverpb.UnimplementedKVServer
	etcdserverpb.UnimplementedWatchServer
	addr string
	etcd *grpc.ClientConn

	last, faulty atomic.Value // addresses of clients
	hangs        atomic.Bool  // what needs a quorum, beside the watches
	down         atomic.Bool  // for every connection
}

func newRelay(t *testing.T, etcd string) *relay {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	r := &relay{addr: listener.Addr().String()}
	r.etcd, err = newClientConn(etcd, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	server := grpc.NewServer()
	etcdserverpb.RegisterKVServer(server, r)
	etcdserverpb.RegisterWatchServer(server, r)
	go server.Serve(listener)
	t.Cleanup(func() { server.Stop(); r.etcd.Close() })
	return r
}

func (r *relay) fail() {
	client := r.last.Load()
	r.faulty.Store(client)
}

func (r *relay) fails(ctx context.Context) bool {
	from, _ := peer.FromContext(ctx)
	r.last.Store(from.Addr.String())
	faulty := r.faulty.Load()
	return faulty == from.Addr.String() || r.down.Load()
}

func (r *relay) Range(ctx context.Context, request *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	if r.down.Load() {
		return nil, net.ErrClosed
	}
	return etcdserverpb.NewKVClient(r.etcd).Range(ctx, request)
}

func (r *relay) Txn(ctx context.Context, request *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	if r.fails(ctx) && r.hangs.Load() {
		<-ctx.Done()
	}
	if r.down.Load() {
		return nil, net.ErrClosed
	}
	return etcdserverpb.NewKVClient(r.etcd).Txn(ctx, request)
}

func (r *relay) Watch(near etcdserverpb.Watch_WatchServer) error {
	far, err := etcdserverpb.NewWatchClient(r.etcd).Watch(near.Context())
	if err != nil {
		return err
	}
	go func() {
		for request, err := near.Recv(); err == nil && far.Send(request) == nil; request, err = near.Recv() {
		}
	}()
	for {
		response, err := far.Recv()
		if err == nil && !r.fails(near.Context()) {
			err = near.Send(response)
		}
		if err != nil {
			return err
		}
	}
}

// The node makes no request of its own, and has no peer to ask.
func TestIdleNodeLeavesAServerThatHasFallenSilent(t *testing.T) {
	for name, hangs := range map[string]bool{"its disk hangs": true, "its watches stall": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			etcd := systemEtcd(t)
			writer, member := joinExternal(t, "writer", etcd), newRelay(t, etcd)
			idle := joinExternal(t, "idle", member.addr)
			member.hangs.Store(hangs)
			member.fail()
			want := writer.publish(t, 1).Generation
			eventually(t, "the release", func() bool { return idle.View().Functions["f"].Generation == want })
		})
	}
}

// etcd 3.4 drops a deletion from a watch that begins at the compacted revision.
func TestDeletionAtACompactedRevisionReachesANodeThatWasAway(t *testing.T) {
	t.Parallel()
	etcd, ctx := systemEtcd(t), patient(t)
	writer, member := joinExternal(t, "writer", etcd), newRelay(t, etcd)
	joinExternal(t, "gone", etcd)
	away := joinExternal(t, "away", member.addr)
	writer.publish(t, 1)
	must(t, away.AwaitFleet(ctx, writer.FleetRevision()))
	member.down.Store(true)
	eventually(t, "the session to end", func() bool { s, _ := away.current.get(); return s == nil })
	must(t, writer.RemoveNode(ctx, Command{}, "gone"))
	kv := clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(member.etcd), nil)
	_, err := kv.Compact(ctx, writer.FleetRevision(), clientv3.WithCompactPhysical())
	must(t, err)
	member.down.Store(false)

	must(t, away.AwaitFleet(ctx, writer.FleetRevision()))
	if _, listed := away.View().Member("gone"); listed {
		t.Fatal("the node missed the removal")
	}
}
