package catalog

import (
	"errors"
	"net/url"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/peer/transport"
)

func startExternal(t *testing.T) External {
	config := embed.NewConfig()
	config.Dir, config.EnableGRPCGateway = t.TempDir(), false
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config.ListenClientUrls = config.ListenPeerUrls
	etcd, err := embed.StartEtcd(config)
	must(t, err)
	t.Cleanup(etcd.Close)
	return External{Endpoints: []string{"http://" + etcd.Clients[0].Addr().String()}}
}

// These nodes do not reach each other, as if they were cut off.
func TestExternalEtcdAdmitsOnlyNodesWithTheClustersJoinToken(t *testing.T) {
	t.Parallel()
	external := startExternal(t)
	open := func(name, token, former string) (*Catalog, error) {
		c, err := Open(patient(t), Config{Self: Member{Name: name}, External: external, JoinToken: token, FormerToken: former})
		if err == nil {
			t.Cleanup(func() { c.Close() })
		}
		return c, err
	}
	old, changed := identity.NewToken(), identity.NewToken()
	running, err := open("running", old, "")
	must(t, err)
	_, err = open("mistyped", changed, "")
	wantError(t, err, ErrJoinToken)
	_, err = open("first", changed, old)
	must(t, err)
	_, err = open("second", changed, "")
	must(t, err)
	_, err = open("away", old, "")
	wantError(t, err, ErrJoinToken)
	eventually(t, "the node that was left running to end", func() bool { return errors.Is(running.Err(), ErrJoinToken) })
}

// openReachable opens a node that has a peer port.
func openReachable(t *testing.T, name string, config Config) (client, error) {
	credentials, err := identity.New(config.JoinToken, name)
	must(t, err)
	config.Transport, err = transport.New(transport.Config{Listen: freeAddr(t), Credentials: credentials})
	must(t, err)
	config.Self = Member{Name: name, PeerAddr: config.Transport.Addr()}
	c, err := Open(patient(t), config)
	if err != nil {
		config.Transport.Close()
		return client{}, err
	}
	t.Cleanup(client{c, config.Transport}.stop)
	return client{c, config.Transport}, nil
}

func TestJoinTokenDoesNotChangeWhileNodesRunUnderIt(t *testing.T) {
	t.Parallel()
	external, old, changed := startExternal(t), identity.NewToken(), identity.NewToken()
	running, err := openReachable(t, "running", Config{External: external, JoinToken: old})
	must(t, err)
	for _, hasty := range []Config{{FormerToken: old}, {Recover: true}} {
		hasty.External, hasty.JoinToken = external, changed
		_, err = openReachable(t, "hasty", hasty)
		wantError(t, err, errOthersRun)
	}
	second, err := openReachable(t, "second", Config{External: external, JoinToken: old})
	must(t, err)
	if second.View().Epoch != running.View().Epoch || running.Err() != nil {
		t.Fatalf("a start that was refused has changed the catalog: %v", running.Err())
	}
	running.stop()
	second.stop()
	_, err = openReachable(t, "hasty", Config{External: external, JoinToken: changed, FormerToken: old})
	must(t, err)
}

func TestEtcdFromBeforeAChangeOfTheJoinTokenIsRecoveredWithoutTheOldOne(t *testing.T) {
	t.Parallel()
	external, old, changed := startExternal(t), identity.NewToken(), identity.NewToken()
	node, err := openReachable(t, "a", Config{External: external, JoinToken: old})
	must(t, err)
	want := node.publish(t, 1).Snapshot.ID()
	node.stop()
	_, err = openReachable(t, "a", Config{External: external, JoinToken: changed, Recover: true})
	must(t, err)
	node, err = openReachable(t, "b", Config{External: external, JoinToken: changed})
	must(t, err)
	if got := node.View().Functions["f"].Snapshot.ID(); got != want {
		t.Errorf("the snapshot is %s, want %s", got, want)
	}
	_, err = openReachable(t, "away", Config{External: external, JoinToken: old})
	wantError(t, err, ErrJoinToken)
}
