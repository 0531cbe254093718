package calls_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/database"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// A till is testdata/till, with an instance on the second of two nodes.
type till struct {
	*shop
	fn       manifest.Function
	artifact []byte
	stopping chan struct{} // is closed once an instance has its grace
}

type wayToStop struct {
	adjust    func(*manifest.Function)
	bothNodes bool // have an instance with orders, since either may be the one to stop
	nodeArgs  []string
	stop      func(till) error
}

var waysToStop = map[string]wayToStop{
	"idle": {
		adjust: func(fn *manifest.Function) { fn.Idle = time.Second },
		stop: func(s till) error {
			_, err := s.Client().Scale(s.t.Context(), trial.Hold("till", 0))
			return err
		},
	},
	"release": {stop: func(s till) error {
		_, err := s.Client().Deploy(s.t.Context(), s.fn, s.artifact, nil)
		return err
	}},
	"renewal": {
		adjust: func(fn *manifest.Function) {
			fn.Clone = manifest.NewCloned(fn.Name).Clone
			fn.Clone.MaxAge = time.Minute
			fn.Timeout = 5 * time.Minute // the gate opens only after the renewal, at half of that age
		},
		stop: func(till) error { return nil },
	},
	"priority": {
		nodeArgs: []string{"--room=1"},
		stop: func(s till) error {
			rival := s.function("rival")
			rival.Priority = 1
			if err := s.tryDeploy(rival); err != nil {
				return err
			}
			_, err := s.Client().Scale(s.t.Context(), trial.Hold("rival", 2)) // which takes the ledger's room too
			return err
		},
	},
	"lowered quota": {
		bothNodes: true,
		stop: func(s till) error {
			_, err := s.Client().Set(s.t.Context(), &apiv1.SetRequest{Function: "till", Quota: new(int64(1))})
			if err == nil {
				select {
				case <-s.stopping:
				case <-s.t.Context().Done():
				}
				_, err = s.Client().DeleteFunction(s.t.Context(), "till") // for the instance that is left
			}
			return err
		},
	},
	"drain": {stop: func(s till) error { return s.Client().ForceDrain(s.t.Context(), "s0-n1", patience) }},
	"delete": {stop: func(s till) error {
		_, err := s.Client().DeleteFunction(s.t.Context(), "till")
		return err
	}},
	"one node":  {stop: func(s till) error { return stopTogether(s.Nodes[1]) }},
	"all nodes": {stop: func(s till) error { return stopTogether(s.Nodes...) }},
}

func TestConfirmedOrdersArriveOnceHoweverTheirInstanceStops(t *testing.T) {
	t.Parallel()
	testenv.Need(t, database.Installed(), database.Needs)
	cross := func(t *testing.T, fn manifest.Function, artifact []byte, waysToFinish ...string) {
		for name, way := range waysToStop {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				orderAndStop(t, fn, artifact, waysToFinish, way)
			})
		}
	}
	t.Run("function", func(t *testing.T) {
		t.Parallel()
		fn := manifest.New("till")
		module, err := wasm.Build(t.Context(), "testdata/till", fn)
		must(t, err)
		cross(t, fn, module, "hook", "goroutine", "handler")
	})
	t.Run("server", func(t *testing.T) {
		t.Parallel()
		processtest.Need(t, "")
		fn, dir := manifest.New("till"), t.TempDir()
		fn.Runtime, fn.Command, fn.Port, fn.Ready = manifest.RuntimeProcess, []string{"sh", "-c", "./till; true"}, 8080, "/"
		build := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-s", "-o", dir, "./testdata/till")
		build.Env = append(os.Environ(), "CGO_ENABLED=0")
		if said, err := build.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, said)
		}
		archive, err := process.Build(t.Context(), dir, fn)
		must(t, err)
		cross(t, fn, archive, "hook", "goroutine", "handler", "child")
	})
}

// The database holds all work up until the till's grace has begun.
const gatedOrders = `ALTER ROLE lab PASSWORD 'lab'; CREATE TABLE orders (id text); CREATE TABLE opened ();
	CREATE FUNCTION gate() RETURNS void LANGUAGE plpgsql
	AS 'BEGIN WHILE NOT EXISTS (SELECT FROM opened) LOOP PERFORM pg_sleep(0.02); END LOOP; END'`

func orderAndStop(t *testing.T, fn manifest.Function, artifact []byte, waysToFinish []string, way wayToStop) {
	ports, claim, err := local.ClaimPorts(1)
	must(t, err)
	t.Cleanup(claim.Release)
	db, err := database.StartOnPort(t.Context(), gatedOrders, ports[0])
	must(t, err)
	t.Cleanup(db.Stop)
	dbHost := fmt.Sprint("127.0.0.1:", ports[0])
	language := "node"
	if fn.Runtime == manifest.RuntimeWasm {
		language, fn.Databases = "go", []string{"orders"}
	}
	s := newShop(t, language, []int{2}, way.nodeArgs...)
	_, err = s.Client().SetSecret(t.Context(), "orders", []byte(db.Address))
	must(t, err)
	arrived := make(chan string, 200)
	s.paths.HandleFunc("/arrived", func(_ http.ResponseWriter, r *http.Request) { arrived <- r.URL.RawQuery })
	stopping := make(chan struct{})
	open := sync.OnceFunc(func() {
		close(stopping)
		_, _ = db.Exec(t.Context(), "INSERT INTO opened DEFAULT VALUES") // or else no order arrives
	})
	s.paths.HandleFunc("/stopping", func(http.ResponseWriter, *http.Request) { open() })

	ledger, nodes := s.function("ledger"), []string{"s0-n1"}
	if way.bothNodes {
		nodes = append(nodes, "s0-n0")
	}
	ledger.Grace, ledger.Deadline = manifest.MaxGrace, 3*time.Second
	fn.Grace, fn.StreamGrace, fn.Deadline, fn.Timeout = manifest.MaxGrace, time.Second, 30*time.Second, time.Minute // half of which statements wait for the gate
	fn.Quota, fn.Min, fn.Concurrency, fn.Calls = len(nodes), 0, 8, []string{"ledger"}
	fn.AllowHosts = []string{s.host.Listener.Addr().String(), dbHost}
	fn.Env = map[string]string{"HOST": s.host.URL, "DATABASE": "postgres://lab:lab@" + dbHost + "/postgres"}
	if way.adjust != nil {
		way.adjust(&fn)
	}
	s.deploy(ledger)
	clustertest.Deploy(t, s.Cluster, fn, artifact)
	s.place("ledger", "s0-n0")
	s.place("till", nodes...)
	buyer := &http.Client{Timeout: patience, Transport: &http.Transport{DisableKeepAlives: true}}
	var want []string
	for _, finish := range waysToFinish {
		for i, node := range slices.Repeat(nodes, 3) {
			order := fmt.Sprint(finish, i)
			response, err := buyer.Get(s.Node(node).GatewayURL() + "/function/till/" + finish + "?" + order)
			must(t, err)
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				t.Fatalf("%s got %s", order, response.Status)
			}
			want = append(want, "host-"+order, "ledger-"+order)
		}
	}

	stopped := make(chan error, 1)
	go func() { stopped <- way.stop(till{s, fn, artifact, stopping}) }()
	must(t, await(t, "the stop", stopped))
	var got []string
	for range want {
		got = append(got, await(t, fmt.Sprint("more than ", got), arrived))
	}
	slices.Sort(got)
	slices.Sort(want)
	var rows, distinct int
	must(t, db.QueryRow(t.Context(), "SELECT count(*), count(DISTINCT id) FROM orders").Scan(&rows, &distinct))
	if !slices.Equal(got, want) || len(arrived) > 0 || rows != len(want)/2 || distinct != rows {
		t.Errorf("%v arrived, and the database has %d rows for %d orders", got, rows, distinct)
	}
}

func TestCalleeWithNoRoomElsewhereOutlastsItsCallerInADrain(t *testing.T) {
	t.Parallel()
	for name, ledgers := range map[string][]string{"running": {"s0-n1"}, "yet to start": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newShop(t, "node", []int{2}, "--room=2")
			s.paths.HandleFunc("/work", func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) })
			receipts := s.newStop("receipts")
			receipts.open()
			checkout, filler := s.function("checkout", "ledger"), s.function("filler")
			checkout.Grace, checkout.Env["AT_END"] = manifest.MaxGrace, "first="+url.QueryEscape(s.host.URL+"/work")+"&to=ledger&last="+receipts.url
			filler.Priority = 1
			for _, fn := range []manifest.Function{checkout, filler, s.function("ledger")} { // last, or the checkout's trial would start it
				s.deploy(fn)
			}
			s.place("filler", "s0-n0", "s0-n0")
			s.place("ledger", ledgers...)
			s.place("checkout", "s0-n1")
			before := len(receipts.arrived)
			if must(t, s.Client().ForceDrain(t.Context(), "s0-n1", patience)); len(receipts.arrived) == before {
				t.Error("the last call did not arrive")
			}
		})
	}
}

func TestVoterThatStopsTogetherWithAServerStillGrantsItsConnections(t *testing.T) {
	t.Parallel()
	s := newShop(t, "node", []int{3})
	othersGone := make(chan struct{})
	work := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		select {
		case <-othersGone:
		case <-time.After(4 * time.Second):
		}
	}))
	t.Cleanup(work.Close)
	receipts, checkout := s.newStop("receipts"), s.function("checkout")
	receipts.open()
	checkout.ConnectionLimits = map[string]int{checkout.AllowHosts[0]: 50}
	checkout.AllowHosts = append(checkout.AllowHosts, work.Listener.Addr().String())
	checkout.Quota, checkout.Grace, checkout.Env["AT_END"] = 1, manifest.MaxGrace, "first="+url.QueryEscape(work.URL)+"&last="+receipts.url
	s.deploy(checkout)
	s.place("checkout", "s0-n2")
	before := len(receipts.arrived)
	var others error
	go func() {
		defer close(othersGone)
		others = stopTogether(s.Nodes[:2]...)
	}()
	must(t, s.Nodes[2].Stop(patience))
	await(t, "the other nodes", othersGone)
	if must(t, others); len(receipts.arrived) == before {
		t.Error("it could not connect in its grace")
	}
}

func TestCalleeOutlastsACallerWhoseReleaseHasDroppedIt(t *testing.T) {
	t.Parallel()
	s := newShop(t, "node", []int{2})
	work, receipts, ledgerEnds := s.newStop("work"), s.newStop("receipts"), s.newStop("ends")
	receipts.open()
	ledgerEnds.open()
	var placed atomic.Bool // the instances that a deploy tries out end too
	s.paths.HandleFunc("/placed/{stop}", func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path = "/" + r.PathValue("stop"); placed.Load() {
			s.paths.ServeHTTP(httptest.NewRecorder(), r)
		}
	})
	oncePlaced := url.QueryEscape(s.host.URL + "/placed/")
	ledger, checkout := s.function("ledger"), s.function("checkout", "ledger")
	ledger.Quota, ledger.Env["AT_END"] = 1, "last="+oncePlaced+"ends"
	checkout.Grace, checkout.Env["AT_END"] = manifest.MaxGrace, "first="+oncePlaced+"work&to=ledger&last="+receipts.url
	s.deploy(ledger)
	s.deploy(checkout)
	s.place("ledger", "s0-n0")
	s.place("checkout", "s0-n1")
	placed.Store(true)
	before := len(receipts.arrived)
	s.deploy(s.function("checkout"))
	await(t, "the old revision's grace", work.arrived)
	go func() {
		defer work.open()
		select {
		case <-ledgerEnds.arrived:
		case <-time.After(3 * time.Second):
		}
	}()
	if must(t, stopTogether(s.Nodes...)); len(receipts.arrived) == before {
		t.Error("its last call did not arrive")
	}
}

func TestLastCallFindsRoomBesideAHoldOnAllTheRest(t *testing.T) {
	t.Parallel()
	s := newShop(t, "node", []int{2}, "--room=1")
	receipts, checkout, filler := s.newStop("receipts"), s.function("checkout", "ledger"), s.function("filler")
	receipts.open()
	checkout.Grace, checkout.Env["AT_END"], filler.Priority = 5*time.Second, "to=ledger&last="+receipts.url, 1
	for _, fn := range []manifest.Function{checkout, filler, s.function("ledger")} { // last, or the checkout's trial would start it
		s.deploy(fn)
	}
	s.place("filler", "s0-n0")
	s.place("checkout", "s0-n1")
	before := len(receipts.arrived)
	if s.place("filler", "s0-n0", "s0-n1"); len(receipts.arrived) == before {
		t.Error("it did not arrive")
	}
}

func TestStreamOnAReplacedCallerKeepsNoRoomForAnIdleCallee(t *testing.T) {
	t.Parallel()
	s := newShop(t, "go", []int{2}, "--room=2")
	checkout := s.function("checkout", "ledger")
	checkout.StreamGrace, checkout.Timeout, checkout.IdleTimeout = 5*time.Minute, 5*time.Minute, 5*time.Minute
	s.deploy(checkout)
	s.place("checkout", "s0-n0")
	response, err := client.Get(s.Nodes[0].GatewayURL() + "/function/checkout/?flush=1&last=" + s.newStop("never").url)
	must(t, err)
	defer response.Body.Close()
	checkout.Env["RELEASE"] = "2"
	for _, fn := range []manifest.Function{checkout, s.function("filler"), s.function("ledger")} { // last, or the checkout's trial would start it
		s.deploy(fn)
	}
	result, err := s.Client().Scale(t.Context(), trial.Hold("filler", 2))
	if must(t, err); result.Ready == 0 {
		t.Fatal(result)
	} else if result.Ready < 2 {
		t.Errorf("with two places free: %v", result)
	}
}
