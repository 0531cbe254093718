package starts

import (
	"net/http"
	"testing"

	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestMetricsOfAReplacedRevisionStayHiddenWhileItServes(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	s.write("metrics: /metrics")
	s.run("deploy", s.dir)
	s.write("metrics: /internal/metrics")
	s.run("deploy", s.dir, "-e", "CODE=second", "-e", "START_MS=2000", "--wait", "0")
	for s.quote() != "second 5000" {
		if response, body := clustertest.Get(t, s.url()+"metrics"); response.StatusCode != http.StatusNotFound {
			t.Fatalf("a client got %d: %s", response.StatusCode, body)
		}
	}
}

func TestRollbackOfSlowClonesAtAFullQuotaLosesNoRequest(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	s.write(s.cloned("never") + "after_clone: /after-clone\nquota: 2")
	s.run("deploy", s.dir, "-e", "HOOK_MS=2500")
	s.run("deploy", s.dir, "-e", "HOOK_MS=0", "-e", "CODE=second")
	_, err := s.cluster.Client().Scale(t.Context(), trial.Hold("shop", 2, s.cluster.Nodes[0].Name, s.cluster.Nodes[2].Name))
	s.must(err)
	defer s.buy()()
	s.run("rollback", "shop", "--wait", "1m")
	s.awaitQuote("first 5000")
}
