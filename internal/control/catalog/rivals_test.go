package catalog

import (
	"fmt"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/manifest"
)

func namedSpec(name string, hosts ...string) manifest.Function {
	fn := spec(1)
	fn.Name, fn.Hosts = name, hosts
	return fn
}

func TestDeployIsNotTriedAgainForAnotherFunctions(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	fn := namedSpec("shop", "shop.example.com")
	fn.Secrets = []string{"KEY"}
	tries := 0
	must(t, a.apply(ctx, Command{}, releaseChange(fn.Name, a.View().rivalsOf(fn, "localhost"), func(*reading) ([]clientv3.Op, error) {
		tries++
		if tries > 1 {
			return nil, fmt.Errorf("it was tried %d times", tries)
		}
		_, err := a.Publish(ctx, namedSpec("other"), newSnapshot(), twoNodes)
		return nil, err
	})))
}

func TestOnlyOneOfTwoCommandsThatExcludeEachOtherWins(t *testing.T) {
	t.Parallel()
	cluster, ctx := newCluster(t, 1, 0).start(), patient(t)
	a, b := cluster.join("a"), cluster.join("b")
	for round := range 8 {
		name := func(prefix string) string { return fmt.Sprint(prefix, round) }
		user := namedSpec(name("user"))
		user.Secrets = []string{name("KEY")}
		must(t, a.PutSecret(ctx, Command{}, name("KEY"), []byte("sealed")))
		since, err := a.Begin(ctx)
		must(t, err)
		deploy := func(via *Catalog, fn manifest.Function) func() error {
			return func() error {
				_, err := via.PublishSince(ctx, since, fn, newSnapshot(), twoNodes, Rollout{Domain: "localhost"})
				return err
			}
		}
		for kind, pair := range map[string][2]func() error{
			"one host": {
				deploy(a.Catalog, namedSpec(name("x"), name("h")+".example.com")),
				deploy(b.Catalog, namedSpec(name("y"), name("h")+".example.com")),
			},
			"a host under the domain": {
				deploy(a.Catalog, namedSpec(name("new"))),
				deploy(b.Catalog, namedSpec(name("z"), name("new")+".localhost")),
			},
			"a secret": {deploy(a.Catalog, user), func() error { return b.DeleteSecret(ctx, Command{}, name("KEY"), false) }},
		} {
			var errs [2]error
			var both sync.WaitGroup
			for i, command := range pair {
				both.Go(func() { errs[i] = command() })
			}
			both.Wait()
			if (errs[0] == nil) == (errs[1] == nil) {
				t.Errorf("%s: %v", kind, errs)
			}
		}
	}
}
