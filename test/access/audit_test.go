package access

import (
	"net/http"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestAuditLogHasEveryUseOfATokenThatHasEnded(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{1}})
	root := owner(t, cluster)
	former, viewer := root.invite("ci", "--role=admin"), root.invite("viewer", "--role=viewer")
	root.run("token", "revoke", "ci")
	root.run("token", "revoke", "viewer")
	root.invite("ci", "--role=admin")
	former.fails("refused the API token", "delete", "shop")
	if status, _ := viewer.send(nil, http.MethodGet, "/dashboard/status", "", ""); status != http.StatusUnauthorized {
		t.Errorf("the dashboard gave a revoked token %d", status)
	}
	user{t, root.node, "wrong"}.call("FleetService.Functions", `{"ping":true}`)
	awaitEntries(t, cluster, "ci connect refused", "viewer connect refused", "(unknown) connect refused")
}

func TestAuditLogHasTheOutcomeOfAScaleOut(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}})
	fn, module := wasmtest.Checkout(t, 4)
	fn.Quota = 2
	clustertest.Deploy(t, cluster, fn, module)
	root := owner(t, cluster)
	root.fails("exit status 1", "scale", fn.Name, "4")
	root.run("scale", fn.Name, "0")
	awaitEntries(t, cluster, "(cluster) scale checkout failed", "(cluster) scale checkout done instances=0")
}
