package starts

import (
	"net/http"
	"testing"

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
