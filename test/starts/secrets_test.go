package starts

import (
	"testing"

	"github.com/forktree/forktree/internal/manifest"
)

func TestRollbackStartsNoReplicaWithAReplacedSecret(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	setKey := func(value string) {
		_, err := s.cluster.Client().SetSecret(t.Context(), "key", []byte(value))
		s.must(err)
	}
	setKey("revoked")
	s.write("secret_env: {KEY: key}")
	s.run("deploy", s.dir, "-e", "START_MS=1500")
	s.run("deploy", s.dir, "-e", "CODE=second")
	setKey("current")
	s.awaitQuote("second 5000current")
	s.run("rollback", "shop", "1")
	if got := s.quote(); got != "first 5000current" {
		t.Errorf("after the rollback the quote is %q", got)
	}
}
