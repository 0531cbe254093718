package starts

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// withAKey runs a test on a server's replicas and on its clones. Both quote a secret, which is "revoked" at first.
func withAKey(t *testing.T, test func(*shop)) {
	t.Parallel()
	for _, kind := range []string{"replicas", "clones"} {
		t.Run(kind, func(t *testing.T) {
			s, lines := newShop(t, manifest.RuntimeProcess), "secret_env: {KEY: key}\nmin: 1\n"
			if kind == "clones" {
				lines += s.cloned("never")
			}
			s.setKey("revoked")
			s.write(lines)
			test(s)
		})
	}
}

func (s *shop) setKey(value string) {
	_, err := s.cluster.Client().SetSecret(s.Context(), "key", []byte(value))
	s.must(err)
}

func TestRollbackStartsNoReplicaWithAReplacedSecret(t *testing.T) {
	withAKey(t, func(s *shop) {
		s.run("deploy", s.dir, "-e", "START_MS=1500")
		s.run("deploy", s.dir, "-e", "CODE=second")
		s.setKey("current")
		s.awaitQuote("second 5000current")
		s.run("rollback", "shop", "1")
		if got := s.quote(); got != "first 5000current" {
			s.Errorf("after the rollback the quote is %q", got)
		}
	})
}

func TestRotationDuringAnOutageTakesNoDataFromRunningInstances(t *testing.T) {
	withAKey(t, func(s *shop) {
		s.run("deploy", s.dir)
		s.awaitQuote("first 5000revoked")
		s.status.Store(http.StatusServiceUnavailable)
		s.setKey("current")
		clustertest.Eventually(s, func() error {
			if said := s.run("events"); !strings.Contains(said, "failed during the warm-up") && len(s.revisions()) == 1 {
				return fmt.Errorf("the events are:\n%s", said)
			}
			return nil
		})
		if got := s.quote(); got != "first 5000revoked" || len(s.revisions()) != 1 {
			s.Errorf("during the outage the quote is %q, and the revisions are %v", got, s.revisions())
		}
	})
}

func TestRollbackDuringAnOutageServesWithItsDataOrNotAtAll(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	s.setKey("A")
	s.write(s.cloned("never") + "secret_env: {KEY: key}\nmin: 1")
	s.run("deploy", s.dir)
	s.run("deploy", s.dir, "-e", "CODE=second")
	s.status.Store(http.StatusServiceUnavailable)
	s.setKey("B")
	clustertest.Eventually(s, func() error {
		if said, _ := s.command("status").CombinedOutput(); !strings.Contains(string(said), "got no new snapshot") {
			return fmt.Errorf("the status is:\n%s", said)
		}
		return nil
	})
	s.run("rollback", "shop")
	s.awaitQuote("first 5000A") // since no start has worked with B

	s.status.Store(0)
	s.setKey("C")
	s.awaitQuote("first 5000C")
	s.status.Store(http.StatusServiceUnavailable)
	said, _ := s.command("rollback", "shop", "2", "--wait", "5s").CombinedOutput()
	if got := s.quote(); strings.HasPrefix(got, "second") {
		t.Errorf("the quote is %q, after:\n%s", got, said)
	}
}

func TestNoInstanceStartsWithADeletedSecret(t *testing.T) {
	withAKey(t, func(s *shop) {
		s.run("deploy", s.dir)
		s.awaitQuote("first 5000revoked")
		s.run("secret", "delete", "key", "--force")
		s.must(s.failsWith([]string{"status"}, "deleted secret key"))
		s.must(s.failsWith([]string{"scale", "shop", "6"}, "there is no secret key"))
	})
}

func TestRevisionWithADeletedSecretIsGivenNoTraffic(t *testing.T) {
	withAKey(t, func(s *shop) {
		s.run("deploy", s.dir)
		s.write("clone: false")
		s.run("deploy", s.dir)
		s.run("secret", "delete", "key", "--force")
		s.must(s.failsWith([]string{"rollback", "shop"}, "nothing was changed, because revision 1 starts with the deleted secret key"))
	})
}
