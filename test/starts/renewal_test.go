package starts

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestRenewalBringsNewPricesToBothSidesOfASplitAndLosesNoRequest(t *testing.T) {
	inBothRuntimes(t, func(s *shop) {
		s.write(s.cloned("30s"))
		s.says(s.run("deploy", s.dir), "renewed every 15s")
		s.run("deploy", s.dir, "-e", "CODE=second", "--traffic", "30")
		s.awaitQuote("first 5000")
		defer s.buy()()
		s.answer.Store("9900")
		s.awaitQuote("first 9900")
		s.awaitQuote("second 9900")
		if list := s.revisions(); len(list) != 2 || list[0].Number != 2 || list[0].Percent != 30 || list[1].Percent != 70 {
			s.Errorf("renewals have changed the revisions: %v", list)
		}
		if replicas, clones := s.modes(); replicas != 0 || clones == 0 {
			s.Errorf("%d replicas and %d clones are ready", replicas, clones)
		}
	})
}

func TestFailedRenewalIsReportedAndCostsOnlyTime(t *testing.T) {
	inBothRuntimes(t, func(s *shop) {
		s.write(s.cloned("24s"))
		s.run("deploy", s.dir)
		s.answer.Store("9900 " + s.other.URL) // which a replica may call, and a warm-up may not
		status := func(parts ...string) {
			s.Helper()
			clustertest.Eventually(s, func() error { return s.failsWith([]string{"status"}, parts...) })
		}
		status("revision 1 of shop could not be renewed", "warmup_hosts")
		status("past its max_age")
		s.run("scale", "shop", "3")
		if replicas, clones := s.modes(); replicas != 3 || clones != 0 {
			s.Errorf("past the age, %d replicas and %d clones are ready", replicas, clones)
		}
		if got := s.quote(); got != "first 9900" {
			s.Errorf("past the age the quote is %q", got)
		}

		defer s.buy()()
		s.answer.Store("7000")
		clustertest.Eventually(s, func() error {
			if replicas, clones := s.modes(); replicas != 0 || clones < 3 {
				return fmt.Errorf("%d replicas and %d clones are ready", replicas, clones)
			}
			return s.command("status").Run()
		})
		s.awaitQuote("first 7000")
	})
}

func TestRenewalDuringAnOutageTakesNoDataFromRunningClones(t *testing.T) {
	inBothRuntimes(t, func(s *shop) {
		s.write(s.cloned("20s") + "min: 1")
		s.run("deploy", s.dir)
		s.awaitQuote("first 5000")
		s.prices.Close()
		clustertest.Eventually(s, func() error { return s.failsWith([]string{"status"}, "failed during the warm-up") })
		if got := s.quote(); got != "first 5000" {
			s.Errorf("during the outage the quote is %q", got)
		}
		s.says(s.run("deploy", s.dir), "warning: a call to "+s.prices.Listener.Addr().String()+" failed during the warm-up")
	})
}

func TestRenewalThatIsAnsweredWithAnErrorTakesNoDataFromRunningClones(t *testing.T) {
	inBothRuntimes(t, func(s *shop) {
		s.write(s.cloned("20s") + "min: 1")
		s.run("deploy", s.dir)
		s.awaitQuote("first 5000")
		s.status.Store(http.StatusForbidden)
		clustertest.Eventually(s, func() error { return s.failsWith([]string{"status"}, "failed during the warm-up (status 403)") })
		if got := s.quote(); got != "first 5000" {
			s.Errorf("during the outage the quote is %q", got)
		}
		s.answer.Store("9900")
		s.status.Store(0)
		s.awaitQuote("first 9900")
	})
}

func TestNoReplicaWithoutDataJoinsTheClonesOfAnExpiredSnapshot(t *testing.T) {
	inBothRuntimes(t, func(s *shop) {
		s.write(s.cloned("6s"))
		s.run("deploy", s.dir)
		s.status.Store(http.StatusServiceUnavailable)
		clustertest.Eventually(s, func() error { return s.failsWith([]string{"status"}, "status 503", "past its max_age") })
		s.must(s.failsWith([]string{"scale", "shop", "6"}, "status 503"))
	})
}

func TestAnotherNodeRenewsTheSnapshotOfADeadOne(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeWasm)
	s.write(s.cloned("10s"))
	fn, err := manifest.Load(s.dir)
	s.must(err)
	built, err := module()
	s.must(err)
	taker := s.cluster.Nodes[0]
	first := clustertest.Deploy(t, s.cluster, fn, built, taker.Name)
	_, err = s.cluster.Client().Scale(t.Context(), trial.Hold("shop", 1, s.cluster.Nodes[2].Name)) // or all rights die with the node
	s.must(err)
	s.must(taker.Kill())
	s.answer.Store("9900")
	clustertest.Eventually(t, func() error {
		list, err := client.New(s.cluster.APIToken(), s.cluster.Nodes[2].ControlURL()).Revisions(t.Context(), "shop")
		if err == nil && list.Revisions[0].Snapshot == first.Snapshot {
			return fmt.Errorf("the snapshot is still %s", first.Snapshot)
		}
		return err
	})
	s.awaitQuote("first 9900")
}

func TestRollbackStartsNoCloneOfAnExpiredSnapshot(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeWasm)
	const maxAge = 6 * time.Second
	s.write(s.cloned(maxAge.String()))
	s.run("deploy", s.dir)
	s.write(s.cloned("never"))
	s.run("deploy", s.dir, "-e", "CODE=second")
	time.Sleep(maxAge + maxAge/2) // a renewal that was under way has ended too
	s.answer.Store("9900")
	s.says(s.run("rollback", "shop"), "past its max_age of 6s")
	if got := s.quote(); got != "first 9900" {
		t.Errorf("after the rollback the quote is %q", got)
	}
	s.must(s.failsWith([]string{"snapshot", "shop", "--input", s.dir + "/" + manifest.FileName}, "max_age: never"))
}

func TestSnapshotIsRenewedAheadOfAScheduledSale(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeWasm)
	s.write(s.cloned("24h"))
	s.run("deploy", s.dir)
	s.answer.Store("9900")
	r := s.revisions()[0]
	opening := time.Now().Add(25*time.Second + 2*r.Published.AsTime().Sub(r.Started.AsTime()))
	s.run("schedule", "add", "shop", "2", "--at", opening.Format(time.RFC3339), "--for", "1m", "--stage", "5s")
	clustertest.Eventually(t, func() error {
		if said := s.run("events"); !strings.Contains(said, "ahead of window") {
			return fmt.Errorf("the events are:\n%s", said)
		}
		return nil
	})
	s.awaitQuote("first 9900")
}

func TestDeleteWaitsForTheProcessOfARenewal(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	var open atomic.Int32
	s.other = httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		open.Add(1)
		defer open.Add(-1)
		<-r.Context().Done()
	}))
	defer s.other.Close()
	defer s.other.CloseClientConnections()
	s.setKey("A")
	s.write("secret_env: {KEY: key}\ngrace: 5s")
	s.run("deploy", s.dir)
	s.answer.Store("5000 " + s.other.URL + " lingers")
	s.setKey("B")
	clustertest.Eventually(t, func() error {
		if open.Load() == 0 {
			return errors.New("no start has called the host")
		}
		return nil
	})
	if s.run("delete", "shop"); open.Load() > 0 {
		t.Error("the program still runs")
	}
}
