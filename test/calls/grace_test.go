package calls_test

import (
	"io"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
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
