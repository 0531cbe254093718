package ops

import (
	"bytes"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/publish"
	"github.com/forktree/forktree/internal/lab/labnode"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

const archivedSecret = "a-password-of-the-shop"

func deployEchoWithSecret(t *testing.T, cluster *local.Cluster, release, via string) *apiv1.Function {
	_, err := cluster.Client().SetSecret(t.Context(), "key", []byte(archivedSecret))
	must(t, err)
	fn, module := wasmtest.Unruly(t)
	fn.Name, fn.Deadline, fn.Timeout, fn.Secrets = "echo", 5*time.Second, 10*time.Second, []string{"key"}
	fn.Env = map[string]string{"RELEASE": release}
	return clustertest.Deploy(t, cluster, fn, module, via)
}

func startEmpty(t *testing.T, sites ...int) *local.Cluster {
	return clustertest.Start(t, local.Config{Sites: sites, Args: []string{"--reserve-mb=0"}})
}

func mustFail(t *testing.T, cmd *exec.Cmd, parts ...string) {
	t.Helper()
	out, err := cmd.CombinedOutput()
	if err == nil {
		t.Fatalf("%s succeeded:\n%s", cmd, out)
	}
	mustContain(t, string(out), parts...)
}

func mustBeEmpty(t *testing.T, cluster *local.Cluster) {
	t.Helper()
	functions, err := cluster.Client().Functions(t.Context())
	must(t, err)
	secrets, err := cluster.Client().Secrets(t.Context())
	must(t, err)
	if len(functions)+len(secrets.Secrets) > 0 {
		t.Fatalf("the cluster has %v and %v", functions, secrets.Secrets)
	}
}

func mustKnowTheSecret(t *testing.T, cluster *local.Cluster) {
	t.Helper()
	_, body := fetch(t, http.DefaultClient, cluster.Nodes[0].GatewayURL()+"/function/echo/blab")
	mustContain(t, body, archivedSecret)
}

func TestArchiveGivesAnotherClusterTheSameShop(t *testing.T) {
	t.Parallel()
	shop, file := startEmpty(t, 2, 1), filepath.Join(t.TempDir(), "shop.backup")
	first := deployEchoWithSecret(t, shop, "first", "s0-n1")
	second := deployEchoWithSecret(t, shop, "second", "s0-n1")
	run(t, forktree(t, shop, "set", "echo", "--quota", "17"))
	run(t, forktree(t, shop, "schedule", "add", "echo", "3", "--at", time.Now().Add(time.Hour).Format(time.RFC3339), "--for", "1h"))
	mustContain(t, run(t, forktree(t, shop, "backup", file)), "1 function with 2 revisions, and 1 secret")
	archive, err := os.ReadFile(file)
	must(t, err)
	if bytes.Contains(archive, []byte(`"echo"`)) { // with its quotes, since so many random bytes may hold any four
		t.Error("the archive is in the clear")
	}

	spare := startEmpty(t, 2, 1)
	flipped := slices.Clone(archive)
	flipped[len(flipped)/2] ^= 1
	for reason, bad := range map[string][]byte{"is damaged": flipped, "not whole": archive[:len(archive)-1], "not an archive": []byte("name: echo\n")} {
		restore := forktree(t, spare, "restore", "-", "--token-file", file+".token")
		restore.Stdin = bytes.NewReader(bad)
		mustFail(t, restore, "nothing was restored", reason)
	}
	withoutToken := forktree(t, spare, "restore", "-")
	withoutToken.Stdin = bytes.NewReader(archive)
	mustFail(t, withoutToken, "another join token")
	mustBeEmpty(t, spare)

	run(t, forktree(t, spare, "restore", file))
	mustBeRestored(t, spare, second.Snapshot)
	mustKnowTheSecret(t, spare)
	for _, args := range [][]string{{"schedule", "list"}, {"secret", "list"}} {
		want, got := run(t, forktree(t, shop, args...)), run(t, forktree(t, spare, args...))
		if firstWords(got) != firstWords(want) {
			t.Errorf("%v:\n%s\nwant:\n%s", args, got, want)
		}
	}
	mustContain(t, run(t, forktree(t, spare, "describe", "echo")), "17")
	mustFail(t, forktree(t, spare, "restore", file), "has function echo, secret key")
	run(t, forktree(t, spare, "rollback", "echo"))
	mustBeRestored(t, spare, first.Snapshot)
	run(t, forktree(t, spare, "status"))
}

func firstWords(table string) (words string) {
	for line := range strings.Lines(table) {
		words += strings.Fields(line)[0] + " "
	}
	return words
}

func TestDeletedFunctionComesBackThroughAPipe(t *testing.T) {
	t.Parallel()
	shop := startEmpty(t, 2, 1)
	published := deployEchoWithSecret(t, shop, "first", "s0-n1")
	archive, err := forktree(t, shop, "backup", "-").Output()
	must(t, err)
	run(t, forktree(t, shop, "delete", "echo"))
	run(t, forktree(t, shop, "secret", "delete", "key"))

	restore := forktree(t, shop, "restore", "-")
	restore.Stdin = bytes.NewReader(archive)
	run(t, restore)
	mustBeRestored(t, shop, published.Snapshot)
	mustKnowTheSecret(t, shop)
}

func TestBackupDoesWithoutOneCopyAndSaysWhenItHasNone(t *testing.T) {
	t.Parallel()
	shop, file := startEmpty(t, 3), filepath.Join(t.TempDir(), "shop.backup")
	published := deployEchoWithSecret(t, shop, "first", "s0-n0")
	must(t, os.Truncate(clustertest.CopyPath(shop.Node("s0-n0"), published.Snapshot), 1<<20))
	run(t, forktree(t, shop, "backup", file))
	whole, err := os.ReadFile(file)
	must(t, err)

	for _, node := range shop.Nodes {
		must(t, node.Kill())
	}
	for _, node := range shop.Nodes {
		must(t, os.RemoveAll(filepath.Dir(clustertest.CopyPath(node, published.Snapshot))))
	}
	clustertest.Restart(t, shop.Nodes...)
	mustFail(t, forktree(t, shop, "backup", file), "is not whole", "all of echo")
	if kept, err := os.ReadFile(file); err != nil || !bytes.Equal(kept, whole) {
		t.Fatalf("the whole archive was replaced: %v", err)
	}

	spare := startEmpty(t, 2, 1)
	mustContain(t, run(t, forktree(t, spare, "restore", file+".incomplete")), "lacks all of echo", "0 functions")
	run(t, forktree(t, spare, "secret", "delete", "key"))
	run(t, forktree(t, spare, "restore", file))
	mustBeRestored(t, spare, published.Snapshot)
}

func TestRestoreGoesOnAfterItsNodeHasDied(t *testing.T) {
	t.Parallel()
	shop, file := startEmpty(t, 2), filepath.Join(t.TempDir(), "shop.backup")
	published := deployEchoWithSecret(t, shop, "first", "s0-n0")
	run(t, forktree(t, shop, "backup", file))

	spare := clustertest.Start(t, local.Config{Sites: []int{2, 1}, Args: []string{"--reserve-mb=0"}, Customize: func(spec *local.NodeSpec) {
		if spec.Name == "s0-n0" {
			clustertest.WithHooks(t, spec)
			spec.Env = []string{labnode.CrashAtVariable + "=" + publish.StepRestoring}
		}
	}})
	throughTheDoomed := forktree(t, spare, "restore", file)
	throughTheDoomed.Env = append(throughTheDoomed.Env, "FORKTREE_API="+spare.Nodes[0].ControlURL(), "FORKTREE_API_TOKEN="+spare.APIToken())
	mustFail(t, throughTheDoomed, "stopped answering")
	run(t, forktree(t, spare, "restore", file))
	clustertest.Restart(t, spare.Nodes[0])
	mustBeRestored(t, spare, published.Snapshot)
	mustKnowTheSecret(t, spare)
}
