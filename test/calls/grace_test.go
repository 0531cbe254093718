package calls_test

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/tuning"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// stream opens one that lasts until the stop is opened, and returns a function that reads it to its end.
func (s *shop) stream(node, function string, until *stop) (finish func() error) {
	response, err := client.Get(s.Node(node).GatewayURL() + "/function/" + function + "/?flush=1&last=" + until.url)
	if err != nil || response.StatusCode >= 300 {
		s.t.Fatal(response, err)
	}
	s.t.Cleanup(func() { response.Body.Close() })
	return func() error {
		_, err := io.Copy(io.Discard, response.Body)
		return err
	}
}

func TestStreamKeepsItsGraceThoughThePlannerStalls(t *testing.T) {
	t.Parallel()
	s := newShop(t, "go", []int{3}, "--room=2")
	feed, end := s.function("feed"), s.newStop("end")
	feed.StreamGrace, feed.Timeout, feed.IdleTimeout = 5*time.Minute, 5*time.Minute, 5*time.Minute
	s.deploy(feed)
	s.place("feed", "s0-n2")
	finish := s.stream("s0-n2", "feed", end)
	feed.Env["RELEASE"] = "2"
	s.deploy(feed)
	s.place("feed", "s0-n2") // which ends once the old instance is retired
	scaled := make(chan error, 1)
	go func() {
		_, err := s.Node("s0-n2").Client().Scale(t.Context(), trial.Hold("feed", 2, "s0-n2")) // which needs the place of the stream's instance
		scaled <- err
	}()
	buyFor := func(d time.Duration) {
		for until := time.Now().Add(d); time.Now().Before(until); time.Sleep(20 * time.Millisecond) {
			_, err := s.send("s0-n2", "feed", "", nil)
			must(t, err)
		}
	}
	buyFor(time.Second)
	must(t, s.Nodes[0].Pause())
	buyFor(2500 * time.Millisecond)
	must(t, s.Nodes[0].Resume())
	buyFor(2 * time.Second)
	end.open()
	must(t, finish())
	must(t, await(t, "the scale request", scaled))
}

func TestLastCallFindsRoomBesideBusyInstancesOnAllTheRest(t *testing.T) {
	t.Parallel()
	s, bug := newShop(t, "node", []int{2}, "--room=1"), testenv.KnownBug(t, "J1573")
	receipts, work := s.newStop("receipts"), s.newStop("work")
	checkout, filler := s.function("checkout", "ledger"), s.function("filler")
	receipts.open()
	checkout.Grace, checkout.Env["AT_END"], filler.Priority = 5*time.Second, "to=ledger&last="+receipts.url, 1
	for _, fn := range []manifest.Function{checkout, filler, s.function("ledger")} { // last, or the checkout's trial would start it
		s.deploy(fn)
	}
	s.place("filler", "s0-n0")
	s.place("checkout", "s0-n1")
	answered := make(chan *link, 1)
	go func() { answered <- s.ask("filler", "last="+work.url, nil) }()
	await(t, "the filler's request", work.arrived)
	before := len(receipts.arrived)
	if s.place("filler", "s0-n0", "s0-n1"); len(receipts.arrived) == before {
		bug.Errorf("it did not arrive")
	}
	work.open()
	s.expect(await(t, "the filler's answer", answered), "filler")
}

func TestLendersBuyersDoNotWaitForTheEndOfACallersGrace(t *testing.T) {
	t.Parallel()
	s := newShop(t, "node", []int{2}, "--room=1")
	var lingers atomic.Bool // which the trial's instance must not
	stopping, killed, end := make(chan struct{}), make(chan struct{}, 1), make(chan struct{})
	defer close(end)
	s.paths.HandleFunc("/linger", func(_ http.ResponseWriter, r *http.Request) {
		if lingers.CompareAndSwap(true, false) {
			close(stopping)
			select {
			case <-r.Context().Done():
				killed <- struct{}{}
			case <-end:
			}
		}
	})
	checkout, filler, ledger := s.function("checkout", "ledger"), s.function("filler"), s.function("ledger")
	checkout.Grace, checkout.Idle, checkout.Env["AT_END"] = 20*time.Second, time.Second, "last="+url.QueryEscape(s.host.URL+"/linger")
	filler.Min = 1
	for _, fn := range []manifest.Function{checkout, ledger, filler} {
		s.deploy(fn)
	}
	s.place("filler", "s0-n0")
	s.place("checkout", "s0-n1")
	lingers.Store(true)
	_, err := s.Client().Scale(t.Context(), trial.Hold("checkout", 0))
	must(t, err)
	await(t, "the checkout's SIGTERM", stopping)
	s.expect(s.ask("ledger", "", nil), "ledger") // in the filler's place
	for s.check("filler", "", "filler") != nil && len(killed) == 0 {
		time.Sleep(50 * time.Millisecond)
	}
	if len(killed) > 0 {
		t.Error("the filler had no instance until the checkout's grace was over")
	}
}

func TestCalleeBorrowsAnIdlePlaceThoughTwoSitesHaveLongRequests(t *testing.T) {
	t.Parallel()
	s, bug := newShop(t, "go", []int{1, 1, 1, 1}, "--room=1"), testenv.KnownBug(t, "J2060")
	checkout, poll := s.function("checkout", "ledger"), s.newStop("poll")
	checkout.Min = 4
	s.deploy(s.function("ledger"))
	s.deploy(checkout)
	s.place("checkout", "s0-n0", "s1-n0", "s2-n0", "s3-n0")
	answered := make(chan struct{}, 1)
	callUntilTheEnd := func(node string) {
		for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			go func() {
				if l, _ := s.send(node, "ledger", "", nil); l.path() == "ledger" {
					select {
					case answered <- struct{}{}:
					default:
					}
				}
			}()
		}
	}
	for _, node := range []string{"s0-n0", "s1-n0"} {
		go s.send(node, "checkout", "last="+poll.url, nil)
		await(t, "a long request", poll.arrived)
	}
	go callUntilTheEnd("s0-n0")
	go callUntilTheEnd("s1-n0")
	time.Sleep(tuning.LoanPatience + 2*time.Second)
	go callUntilTheEnd("s2-n0")
	select {
	case <-answered:
	case <-time.After(tuning.LoanPatience):
		bug.Errorf("no call is answered beside two idle instances")
		poll.open()
		await(t, "an answer once the long requests have ended", answered)
	}
}

func TestHigherPriorityLeavesTheCalleeOfAMinItsInstance(t *testing.T) {
	t.Parallel()
	s := newShop(t, "go", []int{2}, "--room=3")
	checkout, ledger, sale, poll := s.function("checkout", "ledger"), s.function("ledger"), s.function("sale"), s.newStop("poll")
	checkout.Min, sale.Priority = 4, 1
	ledger.Quota, ledger.Concurrency, ledger.Timeout = 1, 8, 5*time.Minute
	for _, fn := range []manifest.Function{ledger, checkout, sale} {
		s.deploy(fn)
	}
	s.place("checkout", "s0-n0", "s0-n0", "s0-n1", "s0-n1")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, s.Nodes[0].GatewayURL()+"/function/ledger/?last="+poll.url, nil)
	go http.DefaultClient.Do(request) // so that it is in demand throughout
	await(t, "a long call", poll.arrived)
	if result, err := s.Client().Scale(t.Context(), trial.Hold("sale", 6)); err != nil || result.Ready > 1 {
		t.Errorf("with one place free, the sale got %v, %v", result, err)
	}
	s.expect(s.ask("checkout", "to=ledger", nil), "checkout ledger") // it has no right to another instance
}
