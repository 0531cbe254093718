package access

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// oneVoter has four nodes, of which the first alone embeds etcd.
var oneVoter = local.Config{Sites: []int{4}, Customize: func(node *local.NodeSpec) { node.Voter = node.Name == "s0-n0" }}

// awaitEntries waits until the audit log has entries that begin as given: token, action, function, outcome and details.
func awaitEntries(t *testing.T, cluster *local.Cluster, wanted ...string) {
	t.Helper()
	clustertest.Eventually(t, func() error {
		log, err := cluster.Client().Audit(t.Context(), &apiv1.AuditRequest{})
		var lines []string
		for _, e := range log.GetEntries() {
			outcome := strings.Replace(e.Outcome, "applied", "done", 1)
			lines = append(lines, strings.Join(strings.Fields(fmt.Sprintln(e.Token, e.Action, e.Function, outcome, e.Details)), " "))
		}
		for _, want := range wanted {
			if !slices.ContainsFunc(lines, func(line string) bool { return strings.HasPrefix(line, want) }) {
				return fmt.Errorf("the log lacks %q (%v):\n%s", want, err, strings.Join(lines, "\n"))
			}
		}
		return nil
	})
}

// awaitSuccess is for a token that the user's node may not have heard of yet.
func (u user) awaitSuccess(args ...string) {
	u.t.Helper()
	clustertest.Eventually(u.t, func() error {
		_, err := u.tryOnce(args...)
		return err
	})
}

func TestAuditLogOutlivesTheNodeThatMadeTheChanges(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, oneVoter)
	lost := cluster.Nodes[3]
	root := owner(t, cluster).at(lost)
	alice, viewer := root.invite("alice", "--role=admin"), root.invite("viewer", "--role=viewer")
	viewer.fails("needs the role admin", "secret", "set", "key")
	viewer.fails("needs the role deployer", "scale", "shop", "3")
	alice.fails("no function is named", "delete", "absent")
	user{t, lost, "wrong"}.ask("AuthorService.DeleteFunction", "shop")
	alice.run("token", "revoke", "viewer")
	viewer.fails("is revoked", "list")
	earlier := []string{
		"(cluster) token create done name=alice role=admin", "viewer secret set refused name=key", "viewer scale shop refused",
		"alice delete absent failed", "(unknown) delete refused", "alice token revoke done name=viewer", "viewer connect refused",
	}
	awaitEntries(t, cluster, earlier...)

	alice.run("secret", "set", "key")
	must(t, lost.Kill())
	awaitEntries(t, cluster, "alice secret set done name=key", earlier[0])

	for _, node := range cluster.Nodes {
		must(t, node.Kill())
	}
	must(t, filepath.WalkDir(cluster.Home(), func(path string, entry os.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		if strings.Contains(string(content), secretValue) || strings.Contains(string(content), alice.token[:38]) {
			t.Errorf("%s holds a secret's value or a token", path)
		}
		return err
	}))
}

func TestNamedTokensWithoutEtcd(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, oneVoter)
	voter, lost, last := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[3]
	fn, module := wasmtest.Checkout(t, 4)
	clustertest.Deploy(t, cluster, fn, module, lost.Name)
	root := owner(t, cluster)
	oncall := root.invite("oncall", "--role=deployer")
	for _, node := range cluster.Nodes {
		oncall.at(node).awaitSuccess("tree", fn.Name)
	}

	// Most nodes vouch for the token. The entry of its change outlives its node, and a restart of the others.
	must(t, voter.Kill())
	clustertest.Eventually(t, func() error { // a stall may fail one request, or the offer of its entry
		status, answer := oncall.at(lost).call("FleetService.Scale", `{"function":"checkout","instances":1,"within":"1s"}`)
		if status != http.StatusOK {
			return fmt.Errorf("a scale-out without etcd: %d %s", status, answer)
		}
		saved, err := os.ReadFile(filepath.Join(last.Dir(), "audit.json"))
		if !strings.Contains(string(saved), `"action":"scale"`) {
			return fmt.Errorf("%s has saved %q: %v", last.Name, saved, err)
		}
		return nil
	})
	must(t, lost.Kill())

	// Half of the nodes might be cut off from a revocation.
	clustertest.Eventually(t, func() error {
		if _, err := oncall.at(last).tryOnce("list"); !says(err, inDoubt) {
			return fmt.Errorf("list: %v", err)
		}
		return nil
	})
	root.at(last).run("tree", fn.Name)

	clustertest.Restart(t, voter, cluster.Nodes[2], last)
	oncall.at(last).awaitSuccess("tree", fn.Name)
	awaitEntries(t, cluster, "(cluster) deploy checkout done", "oncall scale checkout")
}

func TestCommandThatIsSentAgainGetsTheSameToken(t *testing.T) {
	t.Parallel()
	root := owner(t, clustertest.Start(t, local.Config{Sites: []int{1}}))
	const request = `{"name":"ci","grant":{"role":"viewer"},"seed":"c2VlZA==","command":{"id":"once"}}`
	_, first := root.call("AccessService.CreateToken", request)
	if _, second := root.call("AccessService.CreateToken", request); !strings.Contains(first, "ftapi-") || second != first {
		t.Errorf("got %s, and then %s", first, second)
	}
}

func TestRestoredCatalogRevivesNoRevokedToken(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{1}})
	root, node, backup := owner(t, cluster), cluster.Nodes[0], filepath.Join(t.TempDir(), "backup")
	leaked := root.invite("leaked", "--role=admin")
	must(t, node.Kill())
	must(t, exec.Command("cp", "-a", node.Dir(), backup).Run())
	clustertest.Restart(t, node)
	leaked.run("token", "revoke", "leaked")

	must(t, node.Kill())
	must(t, os.RemoveAll(node.Dir()))
	must(t, exec.Command("cp", "-a", backup, node.Dir()).Run())
	node.Args = append(node.Args, "--recover-catalog")
	clustertest.Restart(t, node)
	leaked.fails("the token leaked is void", "list")
	root.invite("leaked", "--role=viewer").run("list")
}
