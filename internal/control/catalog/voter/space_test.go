package voter

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/peer/transport"
)

// A lone is a cluster of one voter.
type lone struct {
	*Voter
	t  *testing.T
	kv etcdserverpb.KVClient
}

func startLone(t *testing.T, quota int64) lone {
	credentials, err := identity.New(identity.NewToken(), "v")
	must(t, err)
	peers, err := transport.New(transport.Config{Listen: "127.0.0.1:0", Credentials: credentials})
	must(t, err)
	t.Cleanup(func() { peers.Close() })
	v, err := Start(Config{
		Name: "v", Dir: t.TempDir(), Voters: map[string]string{"v": peers.Addr()}, Transport: peers,
		Log: slog.New(slog.DiscardHandler), Fail: func(err error) { t.Error(err) }, quota: quota,
	})
	must(t, err)
	t.Cleanup(v.Close)
	conn, err := grpc.NewClient("passthrough:///v", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return v.DialLocal(ctx, Seen{}) }))
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	l := lone{v, t, etcdserverpb.NewKVClient(conn)}
	l.await("the first write", func() bool { return l.put(1) == nil })
	return l
}

func (l lone) put(bytes int) error {
	_, err := l.kv.Put(l.t.Context(), &etcdserverpb.PutRequest{Key: []byte("key"), Value: make([]byte, bytes)})
	return rpctypes.Error(err)
}

func (l lone) await(what string, done func() bool) {
	l.t.Helper()
	for deadline := time.Now().Add(90 * time.Second); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			l.t.Fatal("gave up waiting for", what)
		}
	}
}

func TestDatabaseThatIsFullOfOldVersionsTakesWritesAgain(t *testing.T) {
	t.Parallel()
	l := startLone(t, 8<<20)
	l.await("the database to fill", func() bool { return errors.Is(l.put(1<<20), rpctypes.ErrNoSpace) })
	l.await("a write", func() bool { return l.put(1<<20) == nil })
}

// etcd takes its own snapshot at entry 10,000, and then lets go of the log before it.
// Here many segments lie between the last checkpoint and that entry.
func TestLogIsPurgedOnlyBehindTheCheckpoint(t *testing.T) {
	t.Parallel()
	const etcdsSnapshot = 10_000
	l := startLone(t, 0)
	write := func(count, bytes int) {
		var writers sync.WaitGroup
		for writer := range 50 {
			writers.Go(func() {
				for i := writer; i < count; i += 50 {
					if err := l.put(bytes); err != nil {
						l.t.Error(err)
					}
				}
			})
		}
		writers.Wait()
	}
	last := func() int { return int(l.folder.read().lastIndex()) }
	checkpoint := func() int { return int(l.folder.read().DBIndex) }
	segments := func() int {
		names, _ := filepath.Glob(filepath.Join(datadir.ToWALDir(l.folder.current()), "*.wal"))
		return len(names)
	}
	// A member takes a checkpoint as it starts, so a restart puts one just before that entry.
	write(etcdsSnapshot-200-last(), 1)
	l.await("a checkpoint", func() bool {
		time.Sleep(time.Second)
		if checkpoint() > etcdsSnapshot-300 {
			return true
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		running := l.child.Load()
		if running.status().Leader != 0 {
			l.stopChild()
			must(t, l.startChild(running.config.Cluster, false))
		}
		return false
	})
	l.await("a write", func() bool { return l.put(1) == nil })
	write(300, 256<<10)
	time.Sleep(35 * time.Second) // etcd would purge every 30 s
	if s := l.folder.read(); s.Damage != "" {
		t.Fatalf("with the checkpoint at %d, the disk is damaged: %s", s.DBIndex, s.Damage)
	}

	write(checkpointEntries, 1)
	l.await("the log to be purged", func() bool { return segments() <= segmentsKept })
	l.await("a sound disk", func() bool { return l.folder.read().Damage == "" })
}
