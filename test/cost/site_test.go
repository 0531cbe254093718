package cost

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

var siteRest = flag.Duration("site.rest", 25*time.Second, "how long a large site rests before its sockets are counted again")

// BenchmarkLargeSite starts one site of -idle.nodes together. It reports how long that takes, the sockets that stay open,
// and what each role costs while every node has three requests a second, which leaves it no quiet spell. Then each has
// so few that every one wakes it, as every start does in a ramp. Last, it compares a buyer's wait at the planner with that at a member.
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
	measureRoles(b, cluster, "waking", func() {
		buyers.offer(6*time.Second, func(time.Duration) float64 { return 1.5 * float64(len(cluster.Nodes)) })
	})

	var all sync.WaitGroup
	all.Go(steady)
	planner, member := slowestPercent(b, buyers, 0, &all), slowestPercent(b, buyers, len(cluster.Nodes)/2, &all)
	all.Wait()
	b.ReportMetric(planner.Seconds()*1e3, "planner-p99-ms")
	b.ReportMetric(member.Seconds()*1e3, "member-p99-ms")
}

// slowestPercent times a thousand requests at one node. The result is there once the group has ended.
func slowestPercent(b *testing.B, buyers *buyers, node int, group *sync.WaitGroup) *time.Duration {
	p99 := new(time.Duration)
	group.Go(func() {
		times := make([]time.Duration, 1000)
		for i := range times {
			time.Sleep(3 * time.Millisecond)
			began := time.Now()
			if !buyers.buy(node, "busy") {
				b.Errorf("node %d failed a request", node)
			}
			times[i] = time.Since(began)
		}
		slices.Sort(times)
		*p99 = times[len(times)*99/100]
	})
	return p99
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
