package catalog

import (
	"errors"
	"net/url"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"github.com/forktree/forktree/internal/peer/identity"
)

func TestExternalEtcdAdmitsOnlyNodesWithTheClustersJoinToken(t *testing.T) {
	t.Parallel()
	config := embed.NewConfig()
	config.Dir, config.EnableGRPCGateway = t.TempDir(), false
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config.ListenClientUrls = config.ListenPeerUrls
	etcd, err := embed.StartEtcd(config)
	must(t, err)
	t.Cleanup(etcd.Close)
	open := func(name, token, former string) (*Catalog, error) {
		external := External{Endpoints: []string{"http://" + etcd.Clients[0].Addr().String()}}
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
