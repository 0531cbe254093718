package calls_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// An orderQueue is at the shop's host, where all instances of testdata/settler share it.
type orderQueue struct {
	waiting chan string
	settled chan url.Values
	puts    atomic.Int64
}

func (s *shop) newOrderQueue() *orderQueue {
	q := &orderQueue{waiting: make(chan string, 10_000), settled: make(chan url.Values, 10_000)}
	s.paths.HandleFunc("/put", func(_ http.ResponseWriter, r *http.Request) {
		q.puts.Add(1)
		q.waiting <- r.URL.RawQuery
	})
	s.paths.HandleFunc("/take", func(w http.ResponseWriter, _ *http.Request) {
		select {
		case order := <-q.waiting:
			io.WriteString(w, order)
		case <-time.After(100 * time.Millisecond):
		}
	})
	s.paths.HandleFunc("/settled", func(_ http.ResponseWriter, r *http.Request) { q.settled <- r.URL.Query() })
	return q
}

func (q *orderQueue) next(t *testing.T) (order string, charged bool) {
	t.Helper()
	report := await(t, "an order to be settled", q.settled)
	var l link
	if json.Unmarshal([]byte(report.Get("link")), &l) != nil || l.path() != "tickets pay" {
		t.Fatalf("an order was settled as %v", report)
	}
	return report.Get("order"), l.Next.Header["forktree-rehearsal"] == ""
}

func TestRehearsalBesideBuyersThroughAQueueChargesEachRealOrderOnceAndNoOther(t *testing.T) {
	t.Parallel()
	s, bug := newShop(t, "go", []int{2}), testenv.KnownBug(t, "J1120")
	queue := s.newOrderQueue()
	s.deploy(s.function("pay"))
	s.deploy(s.function("tickets", "pay"))
	checkout := s.function("checkout", "tickets")
	checkout.Env["HOST"], checkout.Quota, checkout.Concurrency, checkout.Grace = s.host.URL, 2, 8, time.Second
	module, err := wasm.Build(t.Context(), "testdata/settler", checkout)
	if err != nil {
		t.Fatal(err)
	}
	clustertest.Deploy(t, s.Cluster, checkout, module)
	s.place("checkout", "s0-n0", "s0-n1")

	rehearse := exec.CommandContext(t.Context(), clustertest.Binary(t), strings.Fields("rehearse checkout --from 10 --to 10 --for 10m --requests -")...)
	rehearse.Env, rehearse.Stdin = append(os.Environ(), "FORKTREE_HOME="+s.Home()), strings.NewReader(`{"path": "/?order=rehearsed-{{id}}"}`)
	if err := rehearse.Start(); err != nil {
		t.Fatal(err)
	}
	settled := map[string]int{}
	settleUntil := func(done func() bool) {
		for !done() {
			order, charged := queue.next(t)
			if settled[order]++; order == "bare" && !charged {
				bug.Errorf("a loop that a rehearsed request began has marked a real order with no id")
			} else if settled[order] > 1 || charged == strings.HasPrefix(order, "rehearsed") {
				t.Errorf("%s was settled %d times, and charged is %t", order, settled[order], charged)
			}
		}
	}
	queue.puts.Add(1)
	queue.waiting <- "order=bare"
	settleUntil(func() bool { return settled["bare"] > 0 })
	for i := range 20 {
		order, before := fmt.Sprint("real-", i), len(settled)
		if l, err := s.send(s.Nodes[i%2].Name, "checkout", "order="+order, nil); err != nil || l.path() != "checkout" {
			t.Fatalf("%s got %v, %v", order, l, err)
		}
		settleUntil(func() bool { return settled[order] > 0 && len(settled) > before+1 }) // so a rehearsed one too
	}
	rehearse.Process.Signal(os.Interrupt)
	rehearse.Wait()
	settleUntil(func() bool { return len(settled) == int(queue.puts.Load()) })
}
