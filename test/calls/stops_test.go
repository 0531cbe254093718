package calls_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func stopTogether(nodes ...*local.Node) error {
	errs := make([]error, len(nodes))
	var stops sync.WaitGroup
	for i, node := range nodes {
		stops.Go(func() { errs[i] = node.Stop(patience) })
	}
	stops.Wait()
	return errors.Join(errs...)
}

func TestARequestThatOutlastsAStopCostsItsInstanceNoGrace(t *testing.T) {
	inBothRuntimes(t, []int{2}, func(t *testing.T, s *shop) {
		node := s.Nodes[1]
		node.Args = append(node.Args, "--drain-timeout=1s", "--drain-delay=0s")
		clustertest.Restart(t, node)
		receipts, never := s.newStop("receipts"), s.newStop("never")
		receipts.open()
		checkout := s.function("checkout")
		checkout.Quota, checkout.Timeout, checkout.Env["AT_END"] = 1, 5*time.Minute, "last="+receipts.url
		s.deploy(checkout)
		s.place("checkout", node.Name)
		s.askLater("checkout", "last="+never.url, nil)
		await(t, "the long request", never.arrived)
		before := len(receipts.arrived)
		if must(t, node.Stop(patience)); len(receipts.arrived) == before {
			t.Error("the instance was killed with no time to finish")
		}
	})
}

func TestLastCallComesBackToAStoppingNodeByWayOfAnother(t *testing.T) {
	t.Parallel()
	s := newShop(t, "go", []int{3})
	s.paths.HandleFunc("/work", func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) })
	node := s.Nodes[2]
	node.Args = append(node.Args, "--drain-timeout=8s", "--drain-delay=0s")
	clustertest.Restart(t, node)
	receipts := s.newStop("receipts")
	receipts.open()
	checkout, ledger := s.function("checkout", "payment"), s.function("ledger")
	ledger.Quota, checkout.Grace, checkout.Env["AT_END"] = 1, manifest.MaxGrace, "first="+s.host.URL+"/work&to=payment,ledger&last="+receipts.url
	for _, fn := range []manifest.Function{ledger, s.function("payment", "ledger"), checkout} {
		s.deploy(fn)
	}
	s.place("ledger", node.Name)
	s.place("payment", "s0-n0")
	s.place("checkout", node.Name)
	response, err := client.Get(node.GatewayURL() + "/function/checkout/?flush=1&last=" + s.newStop("never").url)
	must(t, err)
	defer response.Body.Close()
	before := len(receipts.arrived)
	if must(t, node.Stop(patience)); len(receipts.arrived) == before || strings.Contains(node.LogTail(20), "open call") {
		t.Error("the last call was cut off")
	}
}

func TestStopOfACallersNodeWaitsForACalleeThatGoesOnAfterItsAnswer(t *testing.T) {
	t.Parallel()
	s := newShop(t, "go", []int{4})
	node := s.Nodes[3]
	node.Args = append(node.Args, "--drain-timeout=80s", "--drain-delay=0s")
	clustertest.Restart(t, node)
	checkout, ledger, saving := s.function("checkout", "ledger"), s.function("ledger"), s.newStop("saving")
	ledger.Quota, ledger.Concurrency, ledger.StreamGrace, ledger.IdleTimeout, ledger.Timeout = 1, 8, 5*time.Minute, 5*time.Minute, 5*time.Minute
	s.deploy(ledger)
	s.deploy(checkout)
	s.place("ledger", "s0-n0")
	s.place("checkout", node.Name)
	if l, err := s.send(node.Name, "checkout", "to=ledger&flush=204&last="+saving.url, nil); err != nil || l.Status != http.StatusNoContent {
		t.Fatalf("the order got %v, %v", l, err)
	}
	await(t, "the callee's work", saving.arrived)
	stopped := make(chan error, 1)
	go func() { stopped <- node.Stop(patience) }()
	select {
	case <-saving.gaveUp:
		t.Fatal("the callee was cancelled")
	case err := <-stopped:
		t.Fatalf("the node ended before the callee, with %v", err)
	case <-time.After(8 * time.Second): // in which it would have done all else
	}
	saving.open()
	must(t, await(t, "the stop", stopped))
}

func TestStopWithNoSuccessorFinishesADownloadThoughAFunctionHasCalls(t *testing.T) {
	t.Parallel()
	s := newShop(t, "node", []int{2}, "--room=0")
	node := s.Nodes[1]
	node.Args = append(node.Args, "--room=4", "--drain-timeout=80s", "--drain-delay=0s")
	clustertest.Restart(t, node)
	tickets := s.function("tickets")
	tickets.StreamGrace, tickets.IdleTimeout = 5*time.Minute, 5*time.Minute
	s.deploy(tickets)
	s.deploy(s.function("checkout", "tickets"))
	s.place("tickets", node.Name)
	response, err := client.Get(s.Nodes[0].GatewayURL() + "/function/tickets/download")
	must(t, err)
	defer response.Body.Close()
	stopped := make(chan error, 1)
	go func() { stopped <- node.Stop(patience) }()
	time.Sleep(8 * time.Second) // in which it would have done all else
	if got, err := io.Copy(io.Discard, response.Body); err != nil || got != 3e6 {
		t.Errorf("%d bytes came, and then %v", got, err)
	}
	must(t, await(t, "the stop", stopped))
}

func TestANodeWhoseDrainEndsAStreamPassesItsRightOn(t *testing.T) {
	t.Parallel()
	s := newShop(t, "go", []int{4})
	node := s.Nodes[3]
	node.Args = append(node.Args, "--drain-timeout=4s", "--drain-delay=0s")
	clustertest.Restart(t, node)
	feed := s.function("feed")
	feed.Quota, feed.Grace, feed.Env["AT_END"] = 1, 2*time.Second, "last="+s.newStop("hook").url // it uses all its grace
	s.deploy(feed)
	s.place("feed", node.Name)
	response, err := client.Get(s.Nodes[0].GatewayURL() + "/function/feed/?flush=1&last=" + s.newStop("never").url)
	must(t, err)
	defer response.Body.Close()
	must(t, node.Stop(patience))
	status, err := s.Client().Status(t.Context())
	must(t, err)
	for _, rights := range status.Stranded {
		if rights.Node == node.Name {
			t.Errorf("it left with %d rights", rights.Count)
		}
	}
}

func TestAStreamThatADrainCutsIsReported(t *testing.T) {
	t.Parallel()
	s := newShop(t, "go", []int{2})
	feed := s.function("feed")
	feed.Quota, feed.StreamGrace = 1, time.Second
	s.deploy(feed)
	s.place("feed", "s0-n0")
	response, err := client.Get(s.Nodes[1].GatewayURL() + "/function/feed/?flush=1&last=" + s.newStop("never").url)
	must(t, err)
	defer response.Body.Close()
	clustertest.Eventually(t, func() error { return s.Client().ForceDrain(t.Context(), "s0-n1", patience) })
	clustertest.Eventually(t, func() error {
		if said := s.run("events"); !strings.Contains(said, "open streams: 1") {
			return fmt.Errorf("the events are:\n%s", said)
		}
		return nil
	})
}
