package e2e

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// unruly writes a folder for the test guest, with further lines of manifest.
func (sh *shell) unruly(name string, lines ...string) string {
	_, module := wasmtest.Unruly(sh.t)
	return sh.function(fmt.Sprintf("name: %s\nclone: true\nmodule: module.wasm\n%s\n", name, strings.Join(lines, "\n")), module)
}

func TestRevisionThatCannotStartFailsItsDeploy(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up(1, 2)
	const slow = "sample: {path: '/sleep?ms=300'}"
	sh.run("deploy", sh.unruly("shop", slow, "deadline: 5s"))
	sh.fails("raise the manifest's deadline above 200ms", "deploy", sh.unruly("shop", slow, "deadline: 200ms"))
	if got := sh.shares("revisions", "shop"); got != "1=100" {
		t.Errorf("the shares are %s", got)
	}
	sh.run("invoke", "shop")
}

func TestMinAndScheduleThatCannotBeMetSaySo(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up(1, 2, "--room", "3")
	warns := func(want string, args ...string) {
		t.Helper()
		_, stderr := sh.exits(0, args...)
		if mustContain(t, stderr, want); want == "" && strings.Contains(stderr, "cannot be met") {
			t.Errorf("%v warned without cause:\n%s", args, stderr)
		}
	}
	statusSays := func(code int, parts ...string) {
		t.Helper()
		stdout, _ := sh.exits(code, "status")
		mustContain(t, stdout, parts...)
	}
	shop := func(minimum int) string {
		return sh.unruly("shop", "deadline: 5s", "quota: 10", fmt.Sprint("min: ", minimum))
	}
	const later = "2099-01-01T10:00:00Z"

	warns("", "deploy", sh.unruly("hog", "deadline: 5s", "quota: 6", "min: 1"))
	sh.run("scale", "hog", "6")
	const taken = "other functions (hog) leave it room for 0 of the fleet's 6"
	warns("warning: shop's min cannot be met: it asks for 2 instances, and "+taken, "deploy", shop(2))
	statusSays(1, "shop's min cannot be met", taken)
	warns("schedule cannot be met: it asks for 3 instances, and "+taken, "schedule", "add", "shop", "3", "--at", "now", "--id", "flash")
	statusSays(1, "shop's schedule cannot be met")

	sh.run("delete", "hog")
	sh.run("schedule", "remove", "shop", "flash")
	statusSays(0)
	warns("", "schedule", "add", "shop", "6", "--at", later, "--id", "tour")
	warns("8 instances are asked for then, and the nodes in service have room for 6", "schedule", "add", "shop", "2", "--at", later, "--id", "encore")
	statusSays(0, "shop's window encore cannot be met")
	warns("min cannot be met: it asks for 7 instances, and the nodes in service have room for 6", "deploy", shop(7), "--wait", "0")
}

func TestOnlyOthersMinimumsAndHoldsAreSaidToKeepRoomFromAMinimum(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up(1, 2, "--room", "1")
	sh.run("deploy", sh.unruly("reports", "deadline: 5s", "quota: 2", "min: 0"))
	sh.run("deploy", sh.unruly("shop", "deadline: 5s", "quota: 2", "min: 0", "idle: 1h"))
	sh.run("invoke", "shop")
	if _, stderr := sh.exits(0, "set", "reports", "--min", "2"); strings.Contains(stderr, "cannot be met") {
		t.Error(stderr)
	}
	sh.run("scale", "reports", "2")
}

func TestSnapshotWithNoReachableCopySaysSo(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	_, cluster := sh.up(1, 5, noStandby)
	fn, module := wasmtest.Unruly(t)
	fn.Name = "shop"
	// The first nodes vote, and etcd survives the loss of one of them.
	stored := clustertest.Deploy(t, cluster, fn, module, "s0-n4").StoredOn
	var lost, left []*local.Node
	for _, node := range cluster.Nodes {
		if slices.Contains(stored, node.Name) {
			must(t, node.Kill())
			lost = append(lost, node)
		} else {
			left = append(left, node)
		}
	}
	awaitAnswer := func(status int, body string) {
		t.Helper()
		for _, node := range left {
			clustertest.Eventually(t, func() error {
				response, err := http.Get(node.GatewayURL() + "/function/shop/")
				must(t, err)
				defer response.Body.Close()
				if got, _ := io.ReadAll(response.Body); response.StatusCode != status || !strings.Contains(string(got), body) {
					return fmt.Errorf("%s answered %s: %s", node.Name, response.Status, got)
				}
				return nil
			})
		}
	}
	why := "can be reached; it was stored on " + strings.Join(stored, " and ")
	sh.fails(why, "scale", "shop", "2", "--hold", "0s")
	awaitAnswer(http.StatusServiceUnavailable, `"code":"snapshot_unreachable"`)
	stdout, _ := sh.exits(1, "status")
	mustContain(t, stdout, "shop cannot start instances: no copy of snapshot", why)

	clustertest.Restart(t, lost...)
	awaitAnswer(http.StatusOK, "")
	sh.run("status")
}

func TestReportsAfterLettingGoAndAfterDeleting(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up(1, 2)
	dir := sh.unruly("shop", "deadline: 5s")
	sh.run("deploy", dir)
	sh.run("scale", "shop", "2")
	mustContain(t, sh.run("scale", "shop", "0"), "no total is held")
	sh.run("delete", "shop")
	if out := sh.run("deploy", dir); strings.Contains(out, "rollback") {
		t.Errorf("a rollback is offered with nothing to return to:\n%s", out)
	}
}
