package cost

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

var siteRest = flag.Duration("site.rest", 25*time.Second, "how long a large site rests before its sockets are counted again")

// BenchmarkLargeSite starts one site of -idle.nodes together. It reports how long that takes, the sockets that stay open,
// and what each role costs while every node has three requests a second, which leaves it no quiet spell.
func BenchmarkLargeSite(b *testing.B) {
	config := local.Config{Binary: *idleBinary, Sites: []int{*idleNodes}, Args: []string{"--reserve-mb=0", "--waiting=0"}}
	if config.Binary == "" {
		config.Binary = clustertest.Binary(b)
	}
	began := time.Now()
	cluster := clustertest.Start(b, config)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(time.Since(began).Seconds(), "start-s")
	var used time.Duration
	for _, node := range cluster.Nodes {
		used += processorTime(node.PID())
	}
	b.ReportMetric(used.Seconds()*1e3/float64(len(cluster.Nodes)), "start-cpu-ms/node")
	b.ReportMetric(socketsEach(cluster), "start-sockets/node")
	time.Sleep(*siteRest)
	b.ReportMetric(socketsEach(cluster), "rest-sockets/node")

	fn, module := wasmtest.Checkout(b, 1)
	fn.Name, fn.Env["SERVICE_MS"], fn.Min, fn.Quota, fn.Deadline = "busy", "1", len(cluster.Nodes)/2, len(cluster.Nodes), spikeDeadline
	clustertest.Deploy(b, cluster, fn, module)
	buyers := newBuyers(cluster)
	steady := func() {
		buyers.offer(6*time.Second, func(time.Duration) float64 { return 3 * float64(len(cluster.Nodes)) })
	}
	steady()
	steady()
	measureRoles(b, cluster, "busy", steady)
	b.ReportMetric(socketsEach(cluster), "busy-sockets/node")
	if *idleProfiles != "" {
		profileRoles(b, cluster, steady)
	}
}

func socketsEach(cluster *local.Cluster) float64 {
	sockets := 0
	for _, node := range cluster.Nodes {
		dir := fmt.Sprintf("/proc/%d/fd/", node.PID())
		entries, _ := os.ReadDir(dir)
		for _, entry := range entries {
			if target, _ := os.Readlink(dir + entry.Name()); strings.HasPrefix(target, "socket:") {
				sockets++
			}
		}
	}
	return float64(sockets) / float64(len(cluster.Nodes))
}
