package cost

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// BenchmarkBesideNginx sends the Node.js checkout its requests through nginx, through its node, and through a second
// node before that. It does the last two for a Go function too. What a hop adds is its line less that of "node".
func BenchmarkBesideNginx(b *testing.B) {
	testenv.Tool(b, "nginx")
	cluster := start(b, 2)
	near, far := cluster.Nodes[0], cluster.Nodes[1]
	throughNodes := func(b *testing.B, function string) {
		b.Run("node", func(b *testing.B) { measureRates(b, target{near.GatewayAddr, function}, meterOf(near.PID())) })
		b.Run("hop", func(b *testing.B) {
			measureRates(b, target{far.GatewayAddr, function}, meterOf(near.PID(), far.PID()))
		})
	}
	b.Run("server", func(b *testing.B) {
		fn, artifact := processtest.Example(b, "checkout-node")
		b.Run("nginx", func(b *testing.B) {
			front, nginx := startNginx(b, startCheckoutNode(b, fn), proxyToShop)
			measureRates(b, target{front, "checkout"}, meterOf(nginx))
		})
		placeOne(b, cluster, fn, artifact)
		throughNodes(b, fn.Name)
	})
	b.Run("go", func(b *testing.B) {
		fn, module := wasmtest.Checkout(b, 8)
		placeOne(b, cluster, fn, module)
		throughNodes(b, fn.Name)
	})
}

// BenchmarkRefusal floods a function that has one lane of 3 ms, and nginx, which refuses all by itself.
func BenchmarkRefusal(b *testing.B) {
	testenv.Tool(b, "nginx")
	testenv.Tool(b, "wrk")
	b.Run("nginx", func(b *testing.B) {
		front, nginx := startNginx(b, freeAddress(b), `default_type application/problem+json; return 429 '{"code":"overloaded"}';`)
		flood(b, "http://"+front+"/function/checkout/", 1e9, meterOf(nginx))
	})
	cluster := clustertest.Start(b, local.Config{Sites: []int{2}, Args: []string{"--reserve-mb=0", "--client-header=X-Buyer"}})
	fn, module := wasmtest.Checkout(b, 8)
	fn.Env["SERVICE_MS"], fn.Deadline = "3", 250*time.Millisecond
	placeOne(b, cluster, fn, module)
	url, spent := cluster.Nodes[0].GatewayURL()+"/function/"+fn.Name+"/", meterOf(cluster.Nodes[0].PID())
	b.Run("new-buyers", func(b *testing.B) { flood(b, url, 1e9, spent) })
	b.Run("5000-buyers", func(b *testing.B) { flood(b, url, 5000, spent) })
}

// BenchmarkRefusalInAFleet floods one of four nodes that each have such a lane, and then all of them. The cost is that of all nodes.
func BenchmarkRefusalInAFleet(b *testing.B) {
	testenv.Tool(b, "wrk")
	cluster := clustertest.Start(b, local.Config{Sites: []int{2, 2}, Args: []string{"--reserve-mb=0", "--client-header=X-Buyer"}})
	fn, module := wasmtest.Checkout(b, 8)
	fn.Env["SERVICE_MS"], fn.Deadline = "3", 250*time.Millisecond
	placeOneOnEach(b, cluster, fn, module, cluster.Nodes...)
	var pids []int
	var urls []string
	for _, node := range cluster.Nodes {
		pids, urls = append(pids, node.PID()), append(urls, node.GatewayURL()+"/function/"+fn.Name+"/")
	}
	for _, entrances := range []int{1, len(urls)} {
		b.Run(fmt.Sprint("at-", entrances), func(b *testing.B) {
			before := hops(b, cluster)
			requests := floodAll(b, urls[:entrances], 1e9, meterOf(pids...))
			b.ReportMetric((hops(b, cluster)-before)/requests, "hops/request")
		})
	}
}

func hops(b *testing.B, cluster *local.Cluster) (count float64) {
	for _, node := range cluster.Nodes {
		state, err := node.Client().NodeStatus(b.Context(), &apiv1.NodeStatusRequest{})
		if err != nil {
			b.Fatal(err)
		}
		for _, f := range state.Functions {
			count += float64(f.Spilled)
		}
	}
	return count
}

// flood sends orders back to back on 500 connections, each from one of so many buyers.
func flood(b *testing.B, url string, buyers int, spent meter) {
	floodAll(b, []string{url}, buyers, spent)
}

// floodAll is flood at each URL, and returns how many requests it has sent in all.
func floodAll(b *testing.B, urls []string, buyers int, spent meter) (sent float64) {
	script := write(b, b.TempDir(), "flood.lua", fmt.Sprintf(`
		local threads = 0
		function setup(thread) threads = threads + 1; thread:set("seed", os.time() * 10 + threads) end
		function init()
			math.randomseed(seed)
			before, after = wrk.format("POST", nil, {["Content-Type"] = "application/json", ["X-Buyer"] = "@"}, '{"key":1}'):match("(.*)@(.*)")
		end
		function request() return before .. math.random(%d) .. after end`, buyers))
	run := func(span time.Duration) (requests, refusals float64) {
		said := make([][]byte, len(urls))
		var running errgroup.Group
		for i, url := range urls {
			running.Go(func() (err error) {
				said[i], err = exec.CommandContext(b.Context(), "wrk", "-t2", "-c500", fmt.Sprint("-d", span.Seconds()), "-s", script, url).CombinedOutput()
				return err
			})
		}
		err := running.Wait()
		for _, text := range said {
			counts := regexp.MustCompile(`(?s)(\d+) requests in.*Non-2xx or 3xx responses: (\d+)`).FindSubmatch(text)
			if err != nil || counts == nil {
				b.Fatalf("%v: %s", err, text)
			}
			all, _ := strconv.ParseFloat(string(counts[1]), 64)
			refused, _ := strconv.ParseFloat(string(counts[2]), 64)
			requests, refusals = requests+all, refusals+refused
		}
		return requests, refusals
	}
	sent, _ = run(time.Second)
	before, _ := spent()
	requests, refusals := run(window)
	after, _ := spent()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(refusals/window.Seconds(), "refusals/s")
	b.ReportMetric((requests-refusals)/window.Seconds(), "answers/s")
	b.ReportMetric(micros(after-before)/requests, "node-µs")
	return sent + requests
}

func meterOf(proxies ...int) meter {
	return func() (nodes, workers time.Duration) { return processorTime(proxies...), 0 }
}

// placeOne deploys a function whose only instance is on the first node.
func placeOne(b *testing.B, cluster *local.Cluster, fn manifest.Function, artifact []byte) {
	placeOneOnEach(b, cluster, fn, artifact, cluster.Nodes[0])
}

func placeOneOnEach(b *testing.B, cluster *local.Cluster, fn manifest.Function, artifact []byte, nodes ...*local.Node) {
	var names []string
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	fn.Quota, fn.Min = len(nodes), 0
	clustertest.Deploy(b, cluster, fn, artifact)
	if result, err := cluster.Client().Scale(b.Context(), trial.Hold(fn.Name, len(nodes), names...)); err != nil || result.Outcome != apiv1.OutcomeReady {
		b.Fatalf("placing %s: %v, %v", fn.Name, result, err)
	}
}

// startCheckoutNode runs the example with no node, and returns its address.
func startCheckoutNode(b *testing.B, fn manifest.Function) string {
	address := freeAddress(b)
	server := exec.CommandContext(b.Context(), fn.Command[0], fn.Command[1:]...)
	server.Dir = b.TempDir()
	if err := os.CopyFS(server.Dir, os.DirFS(filepath.Join(clustertest.Root(b), "examples", "checkout-node"))); err != nil {
		b.Fatal(err)
	}
	install := exec.Command("npm", "ci", "--prefer-offline", "--prefix", server.Dir)
	if said, err := install.CombinedOutput(); err != nil {
		b.Fatalf("%v\n%s", err, said)
	}
	server.Env = []string{"PORT=" + address[len("127.0.0.1:"):]}
	for name, value := range fn.Env {
		server.Env = append(server.Env, name+"="+value)
	}
	listen(b, server, address)
	return address
}

const proxyToShop = `proxy_pass http://shop/; proxy_http_version 1.1; proxy_set_header Connection "";`

// startNginx runs one thread of it with those directives for the function checkout. The upstream is named shop, and its connections are kept.
func startNginx(b *testing.B, upstream, directives string) (front string, pid int) {
	dir, front := b.TempDir(), freeAddress(b)
	config := write(b, dir, "nginx.conf", fmt.Sprintf(`daemon off; master_process off; pid nginx.pid; events { worker_connections 2048; }
		http {
			access_log off; keepalive_requests 1000000;
			upstream shop { server %s; keepalive 64; keepalive_requests 1000000; }
			server { listen %s; location /function/checkout/ { %s } }
		}`, upstream, front, directives))
	proxy := exec.CommandContext(b.Context(), "nginx", "-e", "stderr", "-p", dir, "-c", config)
	listen(b, proxy, front)
	return front, proxy.Process.Pid
}
