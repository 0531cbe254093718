package starts

import (
	"bufio"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestManifestThatSaysNothingGetsReplicasWithTodaysData(t *testing.T) {
	inBothRuntimes(t, func(s *shop) {
		s.write("")
		s.says(s.run("deploy", s.dir), "Instances are replicas: each starts itself, in ", "With `clone:`")
		if replicas, clones := s.modes(); replicas != 1 || clones != 0 {
			s.Errorf("the deploy left %d replicas and %d clones ready", replicas, clones)
		}
		s.answer.Store("9900")
		s.run("deploy", s.dir, "-e", "CODE=second")
		s.answer.Store("7000")
		s.says(s.run("rollback", "shop"), "Revision 1 runs as replicas")
		if got := s.quote(); got != "first 7000" {
			s.Errorf("after the rollback the quote is %q", got)
		}
		s.answer.Store("8000")
		s.run("snapshot", "shop")
		if got := s.quote(); got != "first 8000" {
			s.Errorf("after the refresh the quote is %q", got)
		}
		s.must(s.failsWith([]string{"snapshot", "shop", "--input", s.dir + "/" + manifest.FileName}, "input"))
	})
}

// In both halves a call of start-up gets 503 in place of 200, and the server becomes ready. Only its answers differ.
func TestReplicasStartWithoutAHostThatTheyOnlyGreetButNotWithoutTheirData(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	var down atomic.Bool
	s.other = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if down.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer s.other.Close()
	s.answer.Store("5000 " + s.other.URL)
	s.write("min: 1")
	s.run("deploy", s.dir)
	down.Store(true)
	s.run("scale", "shop", "2")
	if got := s.quote(); got != "first 5000" {
		t.Errorf("without the other host the quote is %q", got)
	}

	down.Store(false)
	s.status.Store(http.StatusServiceUnavailable)
	scale := s.command("scale", "shop", "6") // which cannot succeed, and ends with the test
	s.must(scale.Start())
	t.Cleanup(func() { _ = scale.Wait() })
	s.awaitEvent("does not answer the sample as it did at the deploy")
	for range 100 {
		if got := s.quote(); got != "first 5000" {
			s.Fatalf("the quote is %q", got)
		}
	}
}

// Here the sample does not show the price, so nothing tells this server from one that only greets its host.
func TestReplicasThatStartedWithoutTheirDataAreReplacedOnceItIsBack(t *testing.T) {
	inBothRuntimes(t, func(s *shop) {
		bug := testenv.KnownBug(s, "J1880")
		withoutData := func() (count int) {
			tree, err := s.cluster.Client().Tree(s.Context(), "shop")
			s.must(err)
			for _, instance := range tree.Instances {
				if said, _ := s.command("invoke", "shop", "--instance", instance.Id, "--path", "/").Output(); !strings.HasPrefix(string(said), "first 5000") {
					count++
				}
			}
			return count
		}
		s.write("sample: {path: /no-price}")
		s.run("deploy", s.dir)
		s.status.Store(http.StatusServiceUnavailable)
		s.run("scale", "shop", "4")
		defer s.buy()()
		if count := withoutData(); count > 0 {
			bug.Errorf("during the outage %d replicas have no price", count)
		}
		s.awaitEvent("it started while a host of its start-up failed") // a try, which comes too early
		s.status.Store(0)
		clustertest.Eventually(s, func() error {
			replicas, _ := s.modes()
			if count := withoutData(); count > 0 || replicas != 4 {
				return fmt.Errorf("%d replicas have no price, and %d are ready", count, replicas)
			}
			return nil
		})
	})
}

func TestReplicasWhoseSampleShowsTheDateStartWithoutAHost(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	s.write("sample: {path: /dated}")
	s.run("deploy", s.dir)
	s.prices.Close()
	s.run("scale", "shop", "4")
}

func TestReplicasStartWithoutAHostIfRunningOnesReportItsOutageToo(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	s.write("min: 1\nsample: {path: /prices-up}")
	s.run("deploy", s.dir, "-e", "WATCHES=1")
	s.status.Store(http.StatusServiceUnavailable)
	s.run("scale", "shop", "4")
}

func TestWithNoInstanceLeftOnlyReplicasWhoseSampleCallsTheHostStartWithoutIt(t *testing.T) {
	t.Parallel()
	for sample, starts := range map[string]bool{"/stock": true, "/": false} {
		t.Run(fmt.Sprint(starts), func(t *testing.T) {
			s := newShop(t, manifest.RuntimeProcess)
			s.write("min: 0\nidle: 1s\nsample: {path: " + sample + "}")
			s.run("deploy", s.dir)
			clustertest.Eventually(s, func() error {
				if ids := s.readyIDs(); len(ids) > 0 {
					return fmt.Errorf("%v still run", ids)
				}
				return nil
			})
			s.status.Store(http.StatusServiceUnavailable)
			if starts {
				s.run("scale", "shop", "4")
				return
			}
			clustertest.Eventually(s, func() error {
				if got := s.visit("", 1); got[http.StatusOK] > 0 {
					s.Fatalf("buyers were answered with no price: %v", got)
				}
				if said := s.run("events", "--last", "500"); !strings.Contains(said, "does not answer the sample as it did") {
					return fmt.Errorf("no start has been refused:\n%s", said)
				}
				return nil
			})
		})
	}
}

func TestReplicasWhoseSampleNamesThemStartWithoutAHost(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	s.write("sample: {path: /name}")
	s.run("deploy", s.dir)
	s.prices.Close()
	s.run("scale", "shop", "4")
}

func (s *shop) awaitEvent(words string) {
	s.Helper()
	clustertest.Eventually(s, func() error {
		if said := s.run("events", "--last", "500"); !strings.Contains(said, words) {
			return fmt.Errorf("no %q in:\n%s", words, said)
		}
		return nil
	})
}

func TestReleasesOfReplicasThatStartSlowlyLoseNoRequest(t *testing.T) {
	inBothRuntimes(t, func(s *shop) {
		s.write("")
		s.run("deploy", s.dir, "-e", "START_MS=3000")
		defer s.buy()()
		s.run("deploy", s.dir, "-e", "START_MS=3000", "-e", "CODE=second")
		if got := s.quote(); got != "second 5000" {
			s.Errorf("after the deploy the quote is %q", got)
		}
		s.run("traffic", "shop", "1=50", "2=50")
		s.run("rollback", "shop")
		if got := s.quote(); got != "first 5000" {
			s.Errorf("after the rollback the quote is %q", got)
		}
	})
}

func TestReplicasLoseNoRequestWhenTheMainRevisionBecomesTheSmallerSide(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	s.write("min: 2\nquota: 6")
	s.run("deploy", s.dir, "-e", "START_MS=3000")
	s.run("scale", "shop", "2")
	defer s.buy()()
	s.run("deploy", s.dir, "-e", "START_MS=3000", "-e", "CODE=second", "--traffic", "80")
	s.awaitQuote("second 5000")
}

func TestClonesBecomeReplicasOnlyIfTheManifestSaysSo(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeWasm)
	s.write(s.cloned("never"))
	s.says(s.run("deploy", s.dir), "Instances are clones")
	s.write("")
	s.must(s.failsWith([]string{"deploy", s.dir}, "clone: true", "clone: false"))
	if n := len(s.revisions()); n != 1 {
		t.Errorf("there are %d revisions", n)
	}
	s.write("clone: false")
	s.run("deploy", s.dir)
	s.write("")
	s.run("deploy", s.dir)

	s.answer.Store("9900")
	s.says(s.run("rollback", "shop", "1"), "Revision 1 is cloned from a start at ", "s old; `forktree snapshot shop` refreshes it")
	if got := s.quote(); got != "first 5000" {
		t.Errorf("a snapshot with no max_age gives %q", got)
	}
}

func TestStuckDeployHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeWasm)
	s.write("warmup_timeout: 1h")
	stuck := s.command("deploy", s.dir, "--name", "stuck", "-e", "START_MS=3000000")
	steps, err := stuck.StderrPipe()
	s.must(err)
	s.must(stuck.Start())
	defer func() {
		s.must(stuck.Process.Kill())
		_ = stuck.Wait()
	}()
	for lines := bufio.NewScanner(steps); !strings.Contains(lines.Text(), "compiling"); {
		if !lines.Scan() {
			t.Fatal("the first deploy ended")
		}
	}
	if said := s.run("deploy", s.dir); strings.Contains(said, "waiting for another deploy") {
		t.Error(said)
	}
}
