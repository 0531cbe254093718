package access

import (
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestLimitedTokenGainsNothingFromASettingOrARefusal(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}})
	root := owner(t, cluster)
	ci := root.invite("ci", "--role=deployer", "--function=shop", "--function=reports", "--host=new.test")
	shop, module := wasmtest.Checkout(t, 4)
	hidden := shop
	shop.Name, hidden.Name, hidden.Hosts = "shop", "merger-plans", []string{"new.test"}
	clustertest.Deploy(t, cluster, shop, module)
	clustertest.Deploy(t, cluster, hidden, module)

	const refusal = "a priority above 0"
	root.run("set", "shop", "--priority=10")
	ci.fails(refusal, "set", "reports", "--priority=10")
	ci.run("set", "shop", "--priority=7")
	must(t, ci.deploy(shop, module)) // which leaves that priority in a kept revision
	root.run("set", "shop", "--reset")
	ci.fails(refusal, "set", "shop", "--priority=7")

	shop.Hosts = hidden.Hosts
	if err := ci.deploy(shop, module); !says(err, "belongs to another function") || says(err, hidden.Name) {
		t.Errorf("a deploy with another function's host: %v", err)
	}
}
