package calls_test

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestACallThatIsCutShortSaysThatItMayHaveRun(t *testing.T) {
	inBothRuntimes(t, []int{3}, func(t *testing.T, s *shop) {
		const far = "s0-n2"
		checkout, pay := s.function("checkout", "pay"), s.function("pay")
		checkout.Quota, pay.Quota = 1, 1
		s.deploy(pay)
		s.deploy(checkout)
		s.place("checkout", "s0-n0")
		for _, fault := range []struct {
			name, code   string
			strike, mend func() error
		}{
			{"crash", "instance_failed", func() error {
				tree, err := s.Client().Tree(t.Context(), "pay")
				if err != nil || len(tree.Instances) != 1 || tree.Instances[0].Pid <= 1 {
					return fmt.Errorf("the instances are %v, %v", tree, err)
				}
				return syscall.Kill(int(tree.Instances[0].Pid), syscall.SIGKILL)
			}, nil},
			{"pause", "node_lost", s.Node(far).Pause, s.Node(far).Resume},
			{"kill", "node_lost", s.Node(far).Kill, func() error { clustertest.Restart(t, s.Node(far)); return nil }},
		} {
			s.place("pay", far)
			provider := s.newStop(fault.name)
			answer := s.askLater("checkout", "to=pay&last="+provider.url, nil)
			await(t, "the payment", provider.arrived)
			if err := fault.strike(); err != nil {
				t.Fatal(err)
			}
			if l := s.expect(await(t, "the answer", answer), "checkout "+fault.code); !l.Next.MayHaveRun {
				t.Errorf("after a %s: %v", fault.name, l)
			}
			provider.open()
			if fault.mend != nil {
				if err := fault.mend(); err != nil {
					t.Fatal(err)
				}
			}
			clustertest.Eventually(t, func() error { return s.check("checkout", "to=pay", "checkout pay") })
			if len(provider.arrived) > 0 {
				t.Errorf("after a %s the call ran again", fault.name)
			}
		}
	})
}

func TestEveryCallIsAnsweredOnceWhileNodesFailUnderLoad(t *testing.T) {
	inBothRuntimes(t, []int{2, 1}, func(t *testing.T, s *shop) {
		var charges sync.Map // by order
		s.paths.HandleFunc("/charge/{order}", func(_ http.ResponseWriter, r *http.Request) {
			if _, again := charges.LoadOrStore(r.PathValue("order"), nil); again {
				t.Errorf("order %s was charged twice", r.PathValue("order"))
			}
			time.Sleep(20 * time.Millisecond)
		})
		checkout, orders, pay := s.function("checkout", "orders"), s.function("orders", "pay"), s.function("pay")
		checkout.Concurrency, checkout.Quota, orders.Concurrency, orders.Quota, pay.Quota = 8, 1, 2, 2, 3
		s.deploy(pay)
		s.deploy(orders)
		s.deploy(checkout)
		s.place("checkout", "s0-n0")
		s.place("orders", "s0-n1", "s1-n0")
		s.place("pay", "s0-n0", "s0-n1", "s1-n0")

		var last, good atomic.Int64
		var notRun sync.Map
		var buyers sync.WaitGroup
		sale, end := context.WithCancel(t.Context())
		defer buyers.Wait()
		defer end()
		buy := func() {
			order := fmt.Sprint(last.Add(1))
			l := s.ask("checkout", "to=orders,pay&forward=1&last="+url.QueryEscape(s.host.URL+"/charge/"+order), http.Header{"Order": {order}})
			final := l
			for final.Next != nil {
				final = final.Next
			}
			switch _, charged := charges.Load(order); {
			case l.path() == "checkout orders pay" && charged && final.Header["order"] == order:
				good.Add(1)
			case final.Code == "":
				t.Errorf("order %s has neither its answer nor an error of the platform's: %v", order, l)
				end()
			case !final.MayHaveRun:
				notRun.Store(order, nil)
			}
		}
		for range checkout.Concurrency {
			buyers.Go(func() {
				for sale.Err() == nil {
					buy()
				}
			})
		}
		sellMore := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
			enough := good.Load() + 150
			clustertest.Eventually(t, func() error {
				if good.Load() < enough && sale.Err() == nil {
					return fmt.Errorf("%d of %d orders are good", good.Load(), last.Load())
				}
				return nil
			})
		}
		sellMore(nil)
		sellMore(s.Node("s0-n1").Kill())
		clustertest.Restart(t, s.Node("s0-n1"))
		s.place("orders", "s0-n1", "s1-n0")
		sellMore(s.Node("s1-n0").Pause())
		sellMore(s.Node("s1-n0").Resume())
		s.deploy(orders)
		sellMore(s.Node("s0-n1").Stop(patience))
		end()
		buyers.Wait()
		for order := range notRun.Range {
			if _, charged := charges.Load(order); charged {
				t.Errorf("order %s was charged, though its call was said not to have run", order)
			}
		}
	})
}
