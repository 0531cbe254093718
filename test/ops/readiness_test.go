package ops

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
)

func awaitReadiness(t *testing.T, tr *trial.Trial, holds func(*apiv1.Readiness) bool) *apiv1.StatusResponse {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		status, err := tr.Client().Status(t.Context())
		must(t, err)
		if len(status.Readiness) > 0 && holds(status.Readiness[0]) {
			return status
		}
		if time.Now().After(deadline) {
			t.Fatalf("the estimate is still %v", status.Readiness)
		}
	}
}

func startForReadiness(t *testing.T, args ...string) (tr *trial.Trial, others []string) {
	tr = trial.Start(t, trial.Config{
		Config:    local.Config{Sites: []int{4}, Args: append(args, "--room=2")},
		Functions: []trial.Function{{Name: checkout, Quota: 8, HeapMB: 8}},
	})
	stored := tr.Deploy(checkout).StoredOn
	return tr, slices.DeleteFunc(tr.Names(), func(name string) bool { return slices.Contains(stored, name) })
}

func TestStandbyMakesTheQuotaReadyAtOnce(t *testing.T) {
	t.Parallel()
	needTool(t, "chromium", "chromium")
	tr, others := startForReadiness(t, "--reserve-mb=-1") // a trial has no standby otherwise
	status := awaitReadiness(t, tr, func(r *apiv1.Readiness) bool { return r.AtOnce == 8 })
	for _, node := range status.Nodes {
		if node.StandbyBytes == 0 || node.StandbyBytes > node.StandbyLimitBytes {
			t.Errorf("%s has %d bytes of standby, and a limit of %d", node.Name, node.StandbyBytes, node.StandbyLimitBytes)
		}
		if node.Functions[checkout].Readiness.Copy.AsDuration() != 0 {
			t.Errorf("%s took a standby copy's time for a spike's", node.Name)
		}
	}
	const ready = "8 of the quota's 8 at once"
	mustContain(t, run(t, forktree(t, tr.Cluster, "status")), ready)
	mustContain(t, run(t, forktree(t, tr.Cluster, "describe", checkout)), ready)
	mustContain(t, run(t, forktree(t, tr.Cluster, "describe", checkout, "--json")), `"at_once":8`)
	for _, command := range []string{"tree", "explain"} {
		if said := run(t, forktree(t, tr.Cluster, command, checkout)); !strings.Contains(said, "standby copy") || strings.Contains(said, "full fork") {
			t.Errorf("%s says:\n%s", command, said)
		}
	}
	_, metrics := fetch(t, http.DefaultClient, tr.Node(others[0]).ControlURL()+"/metrics", "Authorization", "Bearer "+tr.APIToken())
	mustContain(t, metrics, `forktree_instances_at_once{function="checkout",node="`+others[0]+`",site="s0"} 2`)

	b := openBrowser(t, tr.Nodes[0].ControlURL(), dashboardLink(t, tr, tr.Nodes[0]))
	b.awaitText("readiness", ready)
	b.await("tree.forks.size === 4 && !tree.moving")
	b.clickFork(others[0])
	b.awaitText("why-now", "standby copy from")
	b.awaitText("why-story", "chosen for a standby copy")
	b.screenshot("standby")

	tr.Scale(trial.Hold(checkout, 8))
	awaitReadiness(t, tr, func(r *apiv1.Readiness) bool { return strings.Contains(r.Text, "running now") })
	tr.Kill(others[0])
	awaitReadiness(t, tr, func(r *apiv1.Readiness) bool { return r.Most == 6 && r.Limit == "stranded" })
}

func TestReadinessIsAGuessUntilDemandHasTimedACopy(t *testing.T) {
	t.Parallel()
	tr, others := startForReadiness(t, "--reserve-mb=0")
	awaitReadiness(t, tr, func(r *apiv1.Readiness) bool {
		return r.AtOnce == 4 && r.Most == 8 && r.Copies == 2 && r.CopyGuessed && r.StartGuessed
	})
	tr.Scale(trial.Hold(checkout, 1, others[0]))
	awaitReadiness(t, tr, func(r *apiv1.Readiness) bool { return r.AtOnce == 6 && r.Copies == 1 && !r.CopyGuessed })
	run(t, forktree(t, tr.Cluster, "node", "drain", others[1]))
	awaitReadiness(t, tr, func(r *apiv1.Readiness) bool { return r.Most == 6 && r.Limit == "room" })
}
