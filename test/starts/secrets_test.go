package starts

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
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

// beginOutage has the host of the prices fail. The result checks that the first revision still serves, with its data.
func (s *shop) beginOutage() (mustKeepQuoting func(want string)) {
	ready := func() (ids []string) {
		tree, err := s.cluster.Client().Tree(s.Context(), "shop")
		s.must(err)
		for _, instance := range tree.Instances {
			if instance.Ready {
				ids = append(ids, instance.Id)
			}
		}
		return ids
	}
	var earlier []string
	clustertest.Eventually(s, func() error {
		if earlier = ready(); len(earlier) == 0 {
			return errors.New("no instance is ready")
		}
		return nil
	})
	hasData := func(id string) bool { return slices.Contains(earlier, id) }
	s.status.Store(http.StatusServiceUnavailable)
	return func(want string) {
		s.Helper()
		clustertest.Eventually(s, func() error { // since a node that is slow to answer is left out
			if now := ready(); !slices.ContainsFunc(now, hasData) {
				return fmt.Errorf("during the outage %v have taken the place of %v", now, earlier)
			}
			return nil
		})
		response, got := clustertest.Get(s, s.url())
		if len(s.revisions()) != 1 {
			s.Fatalf("during the outage the revisions are %v", s.revisions())
		} else if string(got) == want {
			return
		}
		from, report := response.Header.Get("Forktree-Instance"), s.Errorf
		if from != "" && !hasData(from) && !strings.Contains(s.lines, "clone:") {
			report = testenv.KnownBug(s, "J1880").Errorf
		}
		report("during the outage the quote of %q is %.40q", from, got)
	}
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
		mustKeepQuoting := s.beginOutage()
		s.setKey("current")
		clustertest.Eventually(s, func() error {
			if said := s.run("events"); !strings.Contains(said, "failed during the warm-up") && len(s.revisions()) == 1 {
				return fmt.Errorf("the events are:\n%s", said)
			}
			return nil
		})
		mustKeepQuoting("first 5000revoked")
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

func TestRollbackJustAfterABadSecretKeepsTheFormerValue(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ lines, value string }{
		"a variable":    {"secret_env: {KEY: key}", "invalid"},
		"a file":        {"start_secrets: [key]", "invalid"},
		"a start hangs": {"secret_env: {KEY: key}\nwarmup_timeout: 5m", "hanging"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newShop(t, manifest.RuntimeProcess)
			s.setKey("A")
			s.write("min: 2\n" + c.lines)
			s.run("deploy", s.dir)
			s.run("deploy", s.dir, "-e", "CODE=second")
			defer s.buy()()
			s.setKey(c.value)
			s.run("rollback", "shop", "--wait", "1m")
			if got := s.quote(); got != "first 5000A" {
				t.Errorf("after the rollback the quote is %q", got)
			}
			s.setKey("B")
			s.awaitQuote("first 5000B")
		})
	}
}

func TestAnotherRevisionsFailureKeepsNoRollbackFromTheNewSecret(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	s.other = httptest.NewServer(s.prices.Config.Handler)
	defer s.other.Close()
	s.setKey("A")
	s.write("min: 1\nsecret_env: {KEY: key}")
	s.run("deploy", s.dir, "-e", "START_MS=1500")
	s.run("deploy", s.dir, "-e", "CODE=second", "-e", "PRICES="+s.other.URL)
	s.other.Close()
	s.setKey("B")
	clustertest.Eventually(s, func() error {
		if said, _ := s.command("status").CombinedOutput(); !strings.Contains(string(said), "got no new snapshot") {
			return fmt.Errorf("the status is:\n%s", said)
		}
		return nil
	})
	s.run("rollback", "shop", "--wait", "0")
	clustertest.Eventually(s, func() error {
		if got := s.quote(); got == "first 5000A" {
			t.Errorf("after the rollback the quote is %q", got)
		} else if got != "first 5000B" {
			return fmt.Errorf("the quote is %q", got)
		}
		return nil
	})
}

func TestFormerValueIsNamedWhileANodeThatMayHaveItIsSilent(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	s.setKey("A")
	s.write("secrets: [key]")
	s.run("deploy", s.dir)
	silent := s.cluster.Nodes[1]
	_, err := s.cluster.Client().Scale(t.Context(), trial.Hold("shop", 1, silent.Name))
	s.must(err)
	s.must(silent.Kill())
	s.setKey("B")
	await := func(want int) {
		clustertest.Eventually(s, func() error {
			list, err := s.cluster.Client().Secrets(t.Context())
			if err == nil && (len(list.Secrets[0].FormerValueIn) != want || len(list.Secrets[0].SilentNodes) != want) {
				return fmt.Errorf("the secrets are %v", list)
			}
			return err
		})
	}
	await(1)
	s.says(s.run("secret", "list"), "no answer came from "+silent.Name)
	s.must(silent.Restart())
	await(0)
}

func TestRollbackIsRefusedIfItsOnlySecretFails(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	s.setKey("A")
	s.write(s.cloned("never") + "min: 1\nsecret_env: {KEY: key}")
	s.run("deploy", s.dir)
	s.write("clone: false\nsecret_env: {KEY: key}")
	s.run("deploy", s.dir, "-e", "CODE=second")
	s.setKey("B")
	s.awaitQuote("second 5000B")
	s.setKey("invalid")
	s.must(s.failsWith([]string{"rollback", "shop"}, "nothing was changed", "present value of key"))
	s.setKey("C")
	s.run("rollback", "shop")
	s.awaitQuote("first 5000C")
}

func TestDeletedSecretGetsNoFurtherTrafficAndNeverComesBack(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	s.setKey("leaked")
	s.write("secret_env: {KEY: key}")
	s.run("deploy", s.dir)
	s.write("")
	s.run("deploy", s.dir, "-e", "CODE=second", "--traffic", "60")
	s.run("secret", "delete", "key", "--force")
	s.must(s.failsWith([]string{"rollback", "shop"}, "nothing was changed", "deleted secret key"))
	s.setKey("fresh")
	s.awaitQuote("first 5000fresh")
}

func TestRollbackIsRefusedIfASecretThatIsReadLaterWasDeleted(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	s.setKey("A")
	s.write("secrets: [key]")
	s.run("deploy", s.dir)
	s.write("")
	s.run("deploy", s.dir, "-e", "CODE=second")
	s.run("secret", "delete", "key", "--force")
	s.must(s.failsWith([]string{"rollback", "shop"}, "nothing was changed", "deleted secret key"))
	s.setKey("B")
	s.run("rollback", "shop")
	s.awaitQuote("first 5000B")
}

func TestSecretThatOnlyNewerCodeTakesStopsNoOlderRevision(t *testing.T) {
	withAKey(t, func(s *shop) {
		s.run("deploy", s.dir)
		s.setKey("invalid")
		s.run("deploy", s.dir, "-e", "CODE=second", "-e", "ANY_KEY=1", "--traffic", "0")
		s.run("scale", "shop", "3")
		s.awaitQuote("first 5000revoked")
		s.run("traffic", "shop", "2=100")
		s.must(s.failsWith([]string{"rollback", "shop"}, "nothing was changed", "present value of key"))
		s.awaitQuote("second 5000invalid")
	})
}

func TestRollbackIsRefusedIfReplicasFailWithASecretsPresentFile(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	s.setKey("A")
	s.write("secrets: [key]")
	s.run("deploy", s.dir)
	s.run("deploy", s.dir, "-e", "CODE=second", "-e", "ANY_KEY=1")
	s.setKey("invalid")
	s.must(s.failsWith([]string{"rollback", "shop", "--wait", "1s"}, "nothing was changed", "present value of key"))
	s.setKey("B")
	s.run("rollback", "shop")
	s.awaitQuote("first 5000B")
}
