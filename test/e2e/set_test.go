package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestSetChangesAFunctionWithoutARevision(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	_, cluster := sh.up(1, 2)
	shop := func(quota int) string {
		return sh.unruly("shop", "deadline: 10s", "idle: 1h", "min: 1", fmt.Sprint("quota: ", quota))
	}
	await := func(want int, among ...instance) (running []instance) {
		t.Helper()
		clustertest.Eventually(t, func() error {
			running = sh.tree("shop")
			if len(running) < want || len(among) > 0 && !slices.Contains(running, among[0]) {
				return fmt.Errorf("the instances are %v; want %d, %v among them", running, want, among)
			}
			return nil
		})
		return running
	}
	sh.run("deploy", shop(1))
	first := await(1)[0]

	sh.exits(2, "set", "shop")
	sh.exits(2, "set", "shop", "--quota", "many")
	sh.fails(`no function is named "shoe"`, "set", "shoe", "--quota", "2")
	sh.fails("quota: must be from 1 to 1000000", "set", "shop", "--quota", "0")
	sh.fails("quota: must be from 1 to 1000000", "set", "shop", "--quota", "4294967298")
	sh.fails("min: must be from 0 to the quota, 1", "set", "shop", "--min", "2")
	sh.fails("priority: must be from", "set", "shop", "--quota", "9", "--priority", "-1000001")
	sh.fails("`forktree set shop --quota 3`", "schedule", "add", "shop", "3", "--at", "2099-01-01T10:00:00Z")

	inForce := []string{"quota 6 (manifest: 1)", "min 3 (manifest: 1)", "-2 (manifest: 0)"}
	mustContain(t, sh.run("set", "shop", "--quota", "6", "--min", "3", "--priority", "-2"), inForce...)
	await(3, first)
	if shares := sh.shares("revisions", "shop"); shares != "1=100" {
		t.Errorf("the revisions are %s", shares)
	}
	status, _ := sh.command("status").Output() // it fails while a node is slow
	mustContain(t, string(status), "6 (manifest: 1)", "3 (manifest: 1)", "-2 (manifest: 0)")

	_, warnings := sh.exits(0, "deploy", shop(1), "--wait", "0")
	mustContain(t, warnings, "the quota stays at 6, from `forktree set`")
	sh.fails("this deploy would lower it to 4", "deploy", shop(4))
	for _, node := range cluster.Nodes {
		if err := node.Kill(); err != nil {
			t.Fatal(err)
		}
	}
	clustertest.Restart(t, cluster.Nodes...)
	await(3)
	mustContain(t, sh.run("describe", "shop"), inForce...)

	clustertest.Eventually(t, func() error {
		said, err := sh.command("set", "shop", "--reset").CombinedOutput()
		if strings.Contains(string(said), "nodes that do not answer") { // as it must say while the other node is stalled
			return err
		}
		mustContain(t, string(said), "shop has quota 1, min 1, priority 0.")
		return nil
	})
	if now := sh.tree("shop"); len(now) > 1 {
		t.Errorf("a quota of 1 has the instances %v", now)
	}
}
