package calls_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/lab/database"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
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

// The database holds all work up until the till's grace has begun.
func TestConfirmedOrdersArriveOnceHoweverTheirInstanceStops(t *testing.T) {
	t.Parallel()
	testenv.Need(t, database.Installed(), database.Needs)
	module, err := wasm.Build(t.Context(), "testdata/till", manifest.New("till"))
	must(t, err)
	for name, stop := range map[string]func(s *shop, till manifest.Function) error{
		"release": func(s *shop, till manifest.Function) error {
			_, err := s.Client().Deploy(s.t.Context(), till, module, nil)
			return err
		},
		"delete": func(s *shop, till manifest.Function) error {
			_, err := s.Client().DeleteFunction(s.t.Context(), till.Name)
			return err
		},
		"one node":  func(s *shop, _ manifest.Function) error { return stopTogether(s.Nodes[1]) },
		"all nodes": func(s *shop, _ manifest.Function) error { return stopTogether(s.Nodes...) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			db, err := database.Start(t.Context(), `CREATE TABLE orders (id text); CREATE TABLE opened ();
				CREATE FUNCTION gate() RETURNS void LANGUAGE plpgsql
				AS 'BEGIN WHILE NOT EXISTS (SELECT FROM opened) LOOP PERFORM pg_sleep(0.02); END LOOP; END'`)
			must(t, err)
			t.Cleanup(db.Stop)
			s := newShop(t, "go", []int{2})
			_, err = s.Client().SetSecret(t.Context(), "orders", []byte(db.Address))
			must(t, err)
			stopping, arrived := s.newStop("stopping"), make(chan string, 100)
			stopping.open()
			s.paths.HandleFunc("/arrived", func(_ http.ResponseWriter, r *http.Request) { arrived <- r.URL.RawQuery })

			ledger, till := s.function("ledger"), s.function("till", "ledger")
			ledger.Grace, ledger.Deadline = manifest.MaxGrace, 3*time.Second
			till.Grace, till.Quota, till.Concurrency = manifest.MaxGrace, 1, 8
			till.StreamGrace, till.Databases, till.Env["HOST"] = time.Second, []string{"orders"}, s.host.URL
			s.deploy(ledger)
			clustertest.Deploy(t, s.Cluster, till, module)
			s.place("ledger", "s0-n0")
			s.place("till", "s0-n1")
			buyer := &http.Client{Timeout: patience, Transport: &http.Transport{DisableKeepAlives: true}}
			var want []string
			for _, way := range []string{"hook", "goroutine", "handler"} {
				for i := range 3 {
					order := fmt.Sprint(way, i)
					response, err := buyer.Get(s.Nodes[1].GatewayURL() + "/function/till/" + way + "?" + order)
					must(t, err)
					if response.Body.Close(); response.StatusCode != http.StatusOK {
						t.Fatalf("%s got %s", order, response.Status)
					}
					want = append(want, "host-"+order, "ledger-"+order)
				}
			}

			stopped := make(chan error, 1)
			go func() { stopped <- stop(s, till) }()
			await(t, "the hook", stopping.arrived)
			operator, err := pgx.Connect(t.Context(), db.Address)
			must(t, err)
			defer operator.Close(t.Context())
			_, err = operator.Exec(t.Context(), "INSERT INTO opened DEFAULT VALUES")
			must(t, err)
			must(t, await(t, "the stop", stopped))
			var got []string
			for range want {
				got = append(got, await(t, fmt.Sprint("more than ", got), arrived))
			}
			slices.Sort(got)
			slices.Sort(want)
			var rows string
			err = operator.QueryRow(t.Context(), "SELECT count(*) || ' ' || count(DISTINCT id) FROM orders").Scan(&rows)
			if !slices.Equal(got, want) || len(arrived) > 0 || rows != "9 9" {
				t.Errorf("%v arrived, and the database has %q, %v", got, rows, err)
			}
		})
	}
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
