package catalog

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

// etcd applies the write that fills its database, and answers it as it answers those that it refuses.
func TestCommandThatFillsEtcdSaysWhetherItTookEffect(t *testing.T) {
	t.Parallel()
	var room atomic.Int64 // in writes, counting the one that fills the database
	room.Store(math.MaxInt64)
	fill := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		txn, _ := request.(*etcdserverpb.TxnRequest)
		if !slices.ContainsFunc(txn.GetSuccess(), func(op *etcdserverpb.RequestOp) bool { return op.GetRequestPut() != nil }) {
			return handle(ctx, request)
		}
		if room.Load() == 0 {
			return nil, rpctypes.ErrGRPCNoSpace
		}
		response, err := handle(ctx, request)
		if err == nil && response.(*etcdserverpb.TxnResponse).Succeeded && room.Add(-1) == 0 {
			return nil, rpctypes.ErrGRPCNoSpace
		}
		return response, err
	}
	config := embed.NewConfig()
	config.Dir, config.EnableGRPCGateway = t.TempDir(), false
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config.ListenClientUrls = []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config.GRPCAdditionalServerOptions = []grpc.ServerOption{grpc.ChainUnaryInterceptor(fill)}
	etcd, err := embed.StartEtcd(config)
	must(t, err)
	defer etcd.Close()
	ctx := patient(t)
	c, err := Open(ctx, Config{Self: Member{Name: "a"}, External: External{Endpoints: []string{"http://" + etcd.Clients[0].Addr().String()}}})
	must(t, err)
	defer c.Close()

	for name, command := range map[string]func() error{
		"a release": func() error {
			_, err := client{Catalog: c}.Publish(ctx, spec(1), newSnapshot(), twoNodes)
			return err
		},
		"a secret": func() error { return c.PutSecret(ctx, Command{}, "key", []byte("value")) },
	} {
		room.Store(1)
		if err := command(); err != nil {
			t.Errorf("%s was applied, and failed: %v", name, err)
		}
		if err := command(); !errors.Is(err, rpctypes.ErrNoSpace) {
			t.Errorf("%s was refused, and ended with %v", name, err)
		}
	}
	if view := c.View(); view.Rights("f") != 1 || string(view.Secrets["key"].Sealed) != "value" {
		t.Errorf("the view has %+v", view)
	}
}

func TestNodeJoinsACatalogOfAnySizeThatEtcdTook(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).start()
	a := c.join("a")
	const secrets = 52 // 69 MiB as they are encoded
	for i := range secrets {
		must(t, a.PutSecret(patient(t), Command{}, fmt.Sprint("key", i), make([]byte, 1<<20)))
	}
	if known := len(c.join("b").View().Secrets); known != secrets {
		t.Errorf("it knows %d secrets of %d", known, secrets)
	}
}

var restartMiB = flag.Int("restart-mib", 24, "the size of the catalog whose restart is measured")

// peakMemory is the most that the node has held, without its etcd.
func (p *process) peakMemory() (bytes int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.cmd.Process.Pid))
	must(p.t, err)
	_, line, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(line, &bytes)
	must(p.t, err)
	return bytes << 10
}

func TestRestartOfAllVotersTakesAtMostTwiceTheCatalogInMemory(t *testing.T) {
	t.Parallel()
	c, bug := newCluster(t, 3, 0).start(), testenv.KnownBug(t, "J1050")
	a, idle := c.join("a"), c.voters[0].peakMemory()
	for i := range *restartMiB {
		must(t, a.putRaw(t, fmt.Sprint(root, "ballast/", i), strings.Repeat("x", 1<<20))) // which no node watches
	}
	c.killAll()
	if times := float64(c.start().voters[0].peakMemory()-idle) / float64(*restartMiB<<20); times > 2 {
		bug.Errorf("a node took %.1f times the catalog's size", times)
	}
}
