package starts

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/peer/identity"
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
		s.Errorf("during the outage the quote of %q is %.40q", response.Header.Get("Forktree-Instance"), got)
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

func TestRollbackIsTriedThoughEtcdStallsAsItBegins(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	s.setKey("A")
	s.write("secrets: [key]")
	s.run("deploy", s.dir)
	s.run("deploy", s.dir, "-e", "CODE=second", "-e", "ANY_KEY=1")
	s.setKey("invalid")
	rollBack := func() error { // through the node that goes on, and with no call before it that would outwait the stall
		_, err := s.cluster.Nodes[0].Client().SetTraffic(s.Context(), &apiv1.SetTrafficRequest{Function: "shop", Rollback: true})
		return err
	}
	if err := rollBack(); !strings.Contains(fmt.Sprint(err), "present value of key") {
		t.Fatalf("with no stall it ended with %v", err)
	}
	for _, node := range s.cluster.Nodes[1:] {
		s.must(node.Pause())
		resumed := make(chan error, 1)
		time.AfterFunc(5*time.Second, func() { resumed <- node.Resume() })
		defer func() { s.must(<-resumed) }()
	}
	if rollBack() == nil {
		t.Error("the traffic went to replicas that cannot start")
	}
}

func TestRollbackIsRefusedIfAClonesHookFailsWithASecretsPresentFile(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	s.setKey("A")
	s.write("secrets: [key]\nafter_clone: /log-in\n" + s.cloned("never"))
	s.run("deploy", s.dir, "-e", "EXITS=1")
	s.run("deploy", s.dir, "-e", "CODE=second", "-e", "ANY_KEY=1")
	s.setKey("invalid")
	s.must(s.failsWith([]string{"rollback", "shop", "--wait", "1s"}, "nothing was changed", "present value of key"))
	s.status.Store(http.StatusServiceUnavailable) // which a fresh start would not survive
	s.setKey("B")
	s.run("rollback", "shop")
	s.awaitQuote("first 5000")
}

func TestRollbackIsRefusedIfAGoFunctionFailsWithASecretsPresentValue(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"replicas", "clones"} {
		t.Run(kind, func(t *testing.T) {
			s, lines := newShop(t, manifest.RuntimeWasm), "secrets: [key]\n"
			if kind == "clones" {
				lines += s.cloned("never")
			}
			s.setKey("A")
			s.write(lines)
			s.run("deploy", s.dir, "-e", "LOGS_IN=1")
			s.run("deploy", s.dir, "-e", "CODE=second")
			s.setKey("invalid")
			s.must(s.failsWith([]string{"rollback", "shop", "--wait", "0"}, "nothing was changed", "present value of key", "the login failed"))
			s.setKey("B")
			s.run("rollback", "shop", "--wait", "0")
			s.awaitQuote("first 5000")
		})
	}
}

func TestRollbackIsRefusedIfAClonesSampleFailsWithASecretsPresentFile(t *testing.T) {
	t.Parallel()
	s, bug := newShop(t, manifest.RuntimeProcess), testenv.KnownBug(t, "J2242")
	s.setKey("A")
	s.write("secrets: [key]\nsample: {path: /pay}\n" + s.cloned("never"))
	s.run("deploy", s.dir)
	s.run("deploy", s.dir, "-e", "CODE=second", "-e", "ANY_KEY=1")
	s.setKey("invalid")
	if said, err := s.command("rollback", "shop", "--wait", "0").CombinedOutput(); err == nil {
		bug.Errorf("the traffic went to clones that cannot become ready: %s", said)
	} else if !strings.Contains(string(said), "present value of key") {
		t.Errorf("%v: %s", err, said)
	}
}

func TestRollbackOfACanaryIsRefusedIfTheMainRevisionCannotStart(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	s.setKey("A")
	s.write("secrets: [key]")
	s.run("deploy", s.dir)
	s.run("deploy", s.dir, "-e", "CODE=second", "-e", "ANY_KEY=1", "--traffic", "50")
	s.setKey("invalid")
	s.restartWith(func() {})
	s.must(s.failsWith([]string{"rollback", "shop", "--wait", "0"}, "nothing was changed", "present value of key"))
	s.setKey("B")
	s.run("rollback", "shop", "--wait", "0")
	s.awaitQuote("first 5000B")
}

// restartWith makes a change while all nodes are down, and returns once etcd takes changes again.
func (s *shop) restartWith(change func()) {
	for _, node := range s.cluster.Nodes {
		s.must(node.Kill())
	}
	change()
	clustertest.Restart(s, s.cluster.Nodes...)
	clustertest.Eventually(s, func() error {
		_, err := s.cluster.Client().SetSecret(s.Context(), "other", []byte("unused"))
		return err
	})
}

func (s *shop) changeJoinToken() {
	former := filepath.Join(s.TempDir(), "former")
	s.must(os.WriteFile(former, []byte(s.cluster.JoinToken()), 0o600))
	for _, node := range s.cluster.Nodes {
		node.Args = append([]string{"--former-token-file=" + former}, node.Args...)
	}
	s.restartWith(func() { s.must(s.cluster.SetJoinToken(identity.NewToken())) })
}

func TestRollbackAfterANewJoinTokenDoesWithTheSecretInItsSnapshot(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	s.setKey("A")
	s.write("secret_env: {KEY: key}")
	s.run("deploy", s.dir)
	s.run("deploy", s.dir, "-e", "CODE=second")
	s.changeJoinToken()
	s.run("rollback", "shop", "--wait", "0")
	s.awaitQuote("first 5000A")
}

func TestRollbackIsRefusedIfASecretWasSetUnderAnotherJoinToken(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeWasm)
	s.setKey("A")
	s.write("secrets: [key]")
	s.run("deploy", s.dir)
	s.write("")
	s.run("deploy", s.dir, "-e", "CODE=second")
	s.changeJoinToken()
	s.must(s.failsWith([]string{"rollback", "shop", "--wait", "0"}, "nothing was changed", "another join token"))
	s.setKey("A")
	s.run("rollback", "shop", "--wait", "0")
	s.awaitQuote("first 5000")
}

func TestStatusAndDrainHeedADeletedSecretThatIsReadLater(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	s.setKey("A")
	s.write("secrets: [key]\nquota: 1")
	s.run("deploy", s.dir)
	s.awaitQuote("first 5000A")
	s.run("secret", "delete", "key", "--force")
	if err := s.failsWith([]string{"status"}, "deleted secret key"); err != nil {
		t.Error(err)
	}
	if s.drainSole("the secret key to be set", 1) == nil {
		t.Error("the drain has ended the replica")
	}
}

// shopWithNoPermitLeft has two revisions of clones. The first has a hook, and the second holds all permits.
func shopWithNoPermitLeft(t *testing.T, hook string) *shop {
	s := newShop(t, manifest.RuntimeProcess)
	s.setKey("A")
	common := fmt.Sprintf("secrets: [key]\nmin: 1\nconnection_limits: {%q: 4}\n", s.other.Listener.Addr()) + s.cloned("never")
	s.write(common + "after_clone: " + hook)
	s.run("deploy", s.dir, "-e", "POOL="+s.other.URL)
	s.write(common)
	s.run("deploy", s.dir, "-e", "POOL="+s.other.URL, "-e", "CODE=second")
	s.awaitQuote("second 5000")
	for held := range 4 { // the first revision's permits may still be on their way back
		clustertest.Eventually(t, func() error {
			if response, _ := clustertest.Get(t, s.url()+"open"); response.StatusCode != http.StatusOK {
				return fmt.Errorf("connection %d got no permit", held+1)
			}
			return nil
		})
	}
	return s
}

func TestRollbackIsRefusedIfAHookFailsWithASecretThoughNoPermitIsLeft(t *testing.T) {
	t.Parallel()
	s, bug := shopWithNoPermitLeft(t, "/open-and-log-in"), testenv.KnownBug(t, "J2162")
	s.setKey("invalid")
	if said, err := s.command("rollback", "shop", "--wait", "0").CombinedOutput(); err == nil {
		bug.Errorf("the traffic went to clones that cannot start: %s", said)
	} else if !strings.Contains(string(said), "present value of key") {
		t.Errorf("%v: %s", err, said)
	}
}

func TestTrialCloneThatGetsNoPermitHoldsUpNoRollback(t *testing.T) {
	t.Parallel()
	s := shopWithNoPermitLeft(t, "/open")
	s.setKey("B")
	s.run("rollback", "shop", "--wait", "0")
	if main := s.revisions(); !slices.ContainsFunc(main, func(r *apiv1.Revision) bool { return r.Number == 1 && r.Percent == 100 }) {
		t.Errorf("the revisions are %v", main)
	}
}

func TestRollbackOfClonesWorksThoughTheirDatabaseIsFull(t *testing.T) {
	t.Parallel()
	const quota = 6
	s, bug := newShop(t, manifest.RuntimeProcess), testenv.KnownBug(t, "J2145")
	database, err := net.Listen("tcp", "127.0.0.1:0")
	s.must(err)
	defer database.Close()
	var sessions atomic.Int32
	go func() {
		for conn, err := database.Accept(); err == nil; conn, err = database.Accept() {
			go func() {
				defer conn.Close()
				if sessions.Add(1) <= quota {
					fmt.Fprint(conn, "hello")
					_, _ = io.Copy(io.Discard, conn)
				}
				sessions.Add(-1)
			}()
		}
	}()
	s.setKey("A")
	s.other = &httptest.Server{Listener: database} // which the manifest allows
	s.write(fmt.Sprintf("secrets: [key]\nafter_clone: /greeted\nquota: %d\n", quota) + s.cloned("never"))
	port := fmt.Sprint("DATABASE=", database.Addr().(*net.TCPAddr).Port)
	s.run("deploy", s.dir, "-e", port)
	s.run("deploy", s.dir, "-e", port, "-e", "CODE=second")
	s.setKey("B")
	s.run("scale", "shop", fmt.Sprint(quota))
	if said, err := s.command("rollback", "shop", "--wait", "0").CombinedOutput(); strings.Contains(string(said), "present value of key") {
		bug.Errorf("%s", said)
	} else if err != nil {
		t.Errorf("%v: %s", err, said)
	}
}

func TestTrialCloneHasItsGraceThoughTheDrainTimeoutIsShorter(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess, "--drain-delay=0s", "--drain-timeout=1s")
	var took, finished atomic.Int32
	s.other = httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		map[string]*atomic.Int32{"/took": &took, "/finished": &finished}[r.URL.Path].Add(1)
	}))
	defer s.other.Close()
	s.setKey("A")
	common := "secrets: [key]\nmin: 0\nidle: 1s\ngrace: 20s\n" + s.cloned("never")
	s.write(common + "after_clone: /job")
	s.run("deploy", s.dir, "-e", "POOL="+s.other.URL)
	s.write(common)
	s.run("deploy", s.dir, "-e", "CODE=second")
	s.setKey("B")
	before := took.Load()
	s.run("rollback", "shop", "--wait", "0")
	var stops errgroup.Group
	for _, node := range s.cluster.Nodes {
		stops.Go(func() error { return node.Stop(time.Minute) })
	}
	s.must(stops.Wait())
	if took.Load() == before || finished.Load() != took.Load() {
		t.Errorf("clones took %d jobs, %d of them before the rollback, and finished %d", took.Load(), before, finished.Load())
	}
}
