// Package conformance runs one Go source as a normal server and as a function,
// and compares their answers, their calls and their rows.
package conformance

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/lab/database"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const (
	source = "testdata/shop"
	zone   = "Europe/Berlin"
	schema = `
		CREATE TABLE notes (note text);
		CREATE TABLE cards AS SELECT n::text AS buyer, 'card-' || n AS card FROM generate_series(0, 15) n;
		CREATE ROLE buyer;
		GRANT SELECT ON cards TO buyer;
		ALTER TABLE cards ENABLE ROW LEVEL SECURITY;
		CREATE POLICY own ON cards USING (buyer = current_setting('shop.buyer'));
		ALTER ROLE lab SET statement_timeout = '11min';`
)

// A shop is one way to run the source, with an upstream and a database of its own.
type shop struct {
	t        *testing.T
	url      string
	upstream *upstream
	db       *database.Server
	stop     func() // gracefully

	// These are for the function alone.
	cluster *local.Cluster
	fn      manifest.Function
	module  []byte

	requests  atomic.Int64
	instances sync.Map
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newShop(t *testing.T) *shop {
	testenv.Need(t, database.Installed(), database.Needs)
	db, err := database.Start(t.Context(), schema)
	must(t, err)
	t.Cleanup(db.Stop)
	return &shop{t: t, upstream: newUpstream(t), db: db}
}

func startServer(t *testing.T) *shop {
	s, program := newShop(t), filepath.Join(t.TempDir(), "shop")
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-tags=timetzdata", "-o", program, "./"+source).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer listener.Close()
	socket, err := listener.File()
	must(t, err)
	defer socket.Close()
	server := exec.Command(program)
	server.Env = []string{"TZ=" + zone, "UPSTREAM=" + s.upstream.URL, "DATABASE=" + s.db.Address}
	server.ExtraFiles = []*os.File{socket}
	must(t, server.Start())
	t.Cleanup(func() { server.Process.Kill(); server.Wait() })
	s.url = "http://" + listener.Addr().String()
	s.stop = func() { server.Process.Signal(syscall.SIGTERM); server.Wait() }
	return s
}

func startFunction(t *testing.T, cloned bool) *shop {
	s := newShop(t)
	var err error
	s.fn, err = manifest.Load(source)
	must(t, err)
	s.fn.Env = map[string]string{"TZ": zone, "UPSTREAM": s.upstream.URL}
	s.fn.AllowHosts = []string{s.upstream.Listener.Addr().String()}
	s.fn.BackgroundHosts, s.fn.Clone.WarmupHosts = s.fn.AllowHosts, s.fn.AllowHosts
	if !cloned {
		s.fn.BackgroundHosts, s.fn.Clone = nil, manifest.Cloning{}
	}
	s.module, err = wasm.Build(t.Context(), source, s.fn)
	must(t, err)
	s.cluster = clustertest.Start(t, local.Config{Sites: []int{3}, Args: []string{"--drain-delay=0s"}})
	_, err = s.cluster.Client().SetSecret(t.Context(), "orders", []byte(s.db.Address))
	must(t, err)
	clustertest.Deploy(t, s.cluster, s.fn, s.module)
	s.url = s.cluster.Nodes[0].GatewayURL() + "/function/shop"
	s.stop = func() {
		var nodes sync.WaitGroup
		for _, node := range s.cluster.Nodes {
			nodes.Go(func() { node.Stop(patience) })
		}
		nodes.Wait()
	}
	return s
}

var client = &http.Client{Transport: &http.Transport{DisableCompression: true, DisableKeepAlives: true}}

// send describes a response. One that does not arrive whole is "broken", and so is
// the 502 that a function gives in its place. Every third request has its
// instance replaced.
func (s *shop) send(ctx context.Context, method, uri, body string, header ...string) string {
	request, _ := http.NewRequestWithContext(ctx, method, s.url+uri, strings.NewReader(body))
	for i := 0; i < len(header); i += 2 {
		request.Header.Add(header[i], header[i+1])
	}
	if s.requests.Add(1)%3 == 0 {
		request.Header.Set("Retire", "1")
	}
	response, err := client.Do(request)
	if err != nil {
		return "broken"
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode == http.StatusBadGateway {
		return "broken"
	}
	s.instances.Store(response.Header.Get("Instance"), true)
	text := fmt.Sprint(response.StatusCode)
	for _, name := range []string{"Shop", "Content-Range", "Content-Encoding", "Content-Type"} {
		if value := response.Header.Get(name); value != "" && value != "text/plain; charset=utf-8" {
			text += " " + name + ": " + value + ";"
		}
	}
	if method == "HEAD" {
		text += fmt.Sprint(" ", response.ContentLength)
	}
	return strings.TrimSpace(text + " " + string(answer))
}

func (s *shop) get(uri string) string { return s.send(s.t.Context(), "GET", uri, "") }

// each returns the results of count buyers, of whom eight act at once.
func each(count int, buy func(buyer int) string) []string {
	results, next := make([]string, count), atomic.Int64{}
	var buyers sync.WaitGroup
	for range 8 {
		buyers.Go(func() {
			for i := int(next.Add(1)) - 1; i < count; i = int(next.Add(1)) - 1 {
				results[i] = buy(i)
			}
		})
	}
	buyers.Wait()
	return results
}

func (s *shop) told() string { return strings.Join(s.upstream.take("/told", 1), "|") }

// notes returns the rows that were committed, and deletes them.
func (s *shop) notes() (notes string) {
	must(s.t, s.db.QueryRow(s.t.Context(), `WITH gone AS (DELETE FROM notes RETURNING note) SELECT coalesce(string_agg(note, ',' ORDER BY note), '') FROM gone`).Scan(&notes))
	return notes
}
