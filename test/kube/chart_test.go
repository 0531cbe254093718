package kube

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

func (c *cluster) deployShop() {
	c.Helper()
	c.run("forktree", "deploy", "testdata/shop")
	c.scale("shop", "1", "--hold=1s")
	c.mustRunClones("shop")
}

func (c *cluster) mustRunClones(function string) {
	c.Helper()
	if tree := c.run("forktree", "tree", function, "--json"); strings.Contains(tree, `"cold"`) || !strings.Contains(tree, `"mode"`) {
		c.Fatalf("it is not cloned: %s", tree)
	}
}

// hoard has an instance on a node take too much memory, and returns the event of its end.
func (c *cluster) hoard(function, node string) string {
	c.Helper()
	c.scale(function, "1", "--nodes="+node)
	victim := regexp.MustCompile(node + `-[0-9a-f]{12}`).FindString(c.run("forktree", "tree", function, "--json"))
	_, _ = c.try("", "forktree", "invoke", function, "--instance="+victim, "--method=GET", "--path=/hoard?kb=1500000") // it may not live to answer
	events := c.await(victim, "forktree", "events", function, "--kind=instance-gone")
	return regexp.MustCompile(victim + ".*").FindString(events)
}

func TestChartClonesAServerAndAbsorbsASpike(t *testing.T) {
	c := enter(t)
	if c == nil {
		return
	}
	began := time.Now()
	c.install("privileges=servers", "nodes.resources.limits.memory=1Gi", "voters.resources.limits.memory=1Gi", "voters.flags[0]=--memory-limit-mb=0")
	c.deployShop()
	t.Logf("%v from helm install to the first clone", time.Since(began).Round(time.Second))
	sites := c.awaitWell()
	for _, machine := range machines {
		if site := sites["shop."+machine]; site != "z"+machine[1:] {
			t.Errorf("the node on %s is in the site %q", machine, site)
		}
	}

	t.Run("an instance outgrows its pod", func(t *testing.T) {
		c := &cluster{t, c.dir}
		c.mustContain(c.hoard("shop", "shop.m1"), "the node was over its limit of 768 MB")
		c.mustContain(c.hoard("shop", "shop-voter-0"), "the kernel killed it")
		c.mustHaveNoRestarts()
	})

	t.Run("spike", func(t *testing.T) {
		c := &cluster{t, c.dir}
		pods := c.get("pods", "..uid")
		buyers := c.offer(100*time.Millisecond, func(since time.Duration) float64 { return min(max(5+32*(since.Seconds()-3), 5), 100) })
		time.Sleep(12 * time.Second)
		if instances := buyers.stopLossless(); instances < 4 {
			t.Errorf("only %d instances answered", instances)
		}
		c.mustRunClones("shop")
		if c.get("pods", "..uid") != pods {
			t.Error("the pods have changed")
		}
	})

	t.Run("nodes on an emptyDir leave", func(t *testing.T) {
		c := &cluster{t, c.dir}
		c.apply("burst.yaml")
		c.run("kubectl", "rollout", "status", patience, "deployment/burst")
		if with := c.awaitWell(); len(with) != len(sites)+3 {
			t.Fatalf("the members are %v", with)
		}
		c.run("kubectl", "delete", patience, "--cascade=foreground", "deployment/burst")
		if without := c.awaitWell(); !maps.Equal(without, sites) {
			t.Errorf("the members are %v", without)
		}
	})
}

func TestRollingUpgradeAndScaleInLoseNoRequest(t *testing.T) {
	c := enter(t)
	if c == nil {
		return
	}
	c.run("kubectl", "label", "nodes", "--all", "sale=open")
	c.install("privileges=servers", "nodes.nodeSelector.sale=open")
	c.deployShop()
	c.run("forktree", "token", "create", "ci", "--role=viewer")
	c.scale("shop", "6", "--hold=1h")
	before := strings.Fields(c.get("pods", ".items[*].metadata.uid"))

	buyers := c.offer(20*time.Millisecond, func(time.Duration) float64 { return 50 })
	c.helm("upgrade", "flags[0]=--room=12")
	after := strings.Fields(c.get("pods", ".items[*].metadata.uid"))
	if len(after) != 6 || slices.ContainsFunc(after, func(pod string) bool { return slices.Contains(before, pod) }) {
		t.Errorf("the pods were %v, and are %v", before, after)
	}
	c.scale("shop", "6", "--hold=1s", "--nodes=shop.m1,shop.m2,shop.m3")
	c.run("kubectl", "label", "nodes", "--all", "sale-")
	c.run("kubectl", "wait", patience, "--for=delete", "pods", "--selector=app.kubernetes.io/component=node")
	time.Sleep(2 * time.Second)
	buyers.stopLossless()

	if members := c.awaitWell(); len(members) != 3 {
		t.Errorf("the members are %v", members)
	}
	c.run("forktree", "token", "revoke", "ci")
	c.run("forktree", "set", "shop", "--quota=12")
	c.scale("shop", "12") // which takes every right
	c.mustHaveNoRestarts()
}
