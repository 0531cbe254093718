package cost

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bytecodealliance/wasmtime-go/v48"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

var (
	idleFunctions = flag.Int("idle.functions", 1000, "idle functions beside the busy one")
	idleNodes     = flag.Int("idle.nodes", 20, "nodes in all")
	idleSites     = flag.Int("idle.sites", 1, "sites that they are divided into")
	idlePeak      = flag.Float64("idle.peak", 4500, "requests a second at the top of the spike")
	idleBinary    = flag.String("idle.binary", "", "another forktree program to measure")
	idleProfiles  = flag.String("idle.profiles", "", "a folder for a CPU profile of each role")
)

const spikeDeadline = 250 * time.Millisecond

// BenchmarkIdleFunctions runs one busy function alone, beside idle clones with no instance, and beside idle replicas with one each.
// It reports the processor time of each role's median node, at rest and at 50 requests a second, and what a spike then loses.
func BenchmarkIdleFunctions(b *testing.B) {
	b.Run("alone", func(b *testing.B) { besideIdle(b, 0, manifest.NewCloned) })
	b.Run("clones", func(b *testing.B) { besideIdle(b, *idleFunctions, manifest.NewCloned) })
	b.Run("replicas", func(b *testing.B) { besideIdle(b, *idleFunctions, manifest.New) })
}

func besideIdle(b *testing.B, count int, kind func(name string) manifest.Function) {
	room := instances + (count*kind("").Min+*idleNodes-1) / *idleNodes
	cluster := clustertest.Start(b, local.Config{
		Binary: *idleBinary, Sites: slices.Repeat([]int{*idleNodes / *idleSites}, *idleSites),
		Args: []string{"--reserve-mb=0", fmt.Sprint("--room=", room)},
	})
	fn, module := wasmtest.Checkout(b, 8)
	fn.Name, fn.Env["SERVICE_MS"], fn.Min, fn.Quota, fn.Deadline = "busy", "1", 0, 4**idleNodes, spikeDeadline
	clustertest.Deploy(b, cluster, fn, module)
	b.ReportMetric(0, "ns/op")
	deployIdle(b, cluster, count, kind)
	time.Sleep(15 * time.Second)

	buyers := newBuyers(cluster)
	steady := func() { buyers.offer(6*time.Second, func(time.Duration) float64 { return 50 }) }
	changes := roleChanges(cluster)
	measureRoles(b, cluster, "rest", func() { time.Sleep(6 * time.Second) })
	measureRoles(b, cluster, "busy", steady)
	if *idleProfiles != "" {
		profileRoles(b, cluster, steady)
	}
	lost := buyers.offer(9*time.Second, func(at time.Duration) float64 {
		return *idlePeak * min(1, max(1/22.5, (at.Seconds()-2)/3))
	})
	b.ReportMetric(100*lost, "spike-lost-%")
	b.ReportMetric(float64(roleChanges(cluster)-changes), "role-changes")
	wakeIdle(b, buyers, count)

	began := time.Now()
	status, err := cluster.Client().Status(b.Context())
	if err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(time.Since(began).Seconds(), "status-s")
	live := 0
	for _, node := range status.Nodes {
		live += len(node.Instances)
	}
	b.ReportMetric(float64(live), "instances")
	b.ReportMetric(float64(len(status.Shortfalls)+len(status.Unreachable)), "status-faults")
	killPlanner(b, cluster)
}

// killPlanner reports what the other nodes' buyers lose when the first site's planner dies under half the peak.
func killPlanner(b *testing.B, cluster *local.Cluster) {
	buyers, half := newBuyers(cluster), func(time.Duration) float64 { return *idlePeak / 2 }
	buyers.nodes = cluster.Nodes[1:]
	buyers.offer(2*time.Second, half)
	changes := roleChanges(cluster)
	if err := cluster.Nodes[0].Kill(); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(100*buyers.offer(6*time.Second, half), "killed-lost-%")
	b.ReportMetric(float64(roleChanges(cluster)-changes), "killed-role-changes")
}

func idleName(i int) string { return fmt.Sprintf("idle-%04d", i) }

// deployIdle has each node deploy its share, three functions at a time. No two have the same snapshot.
func deployIdle(b *testing.B, cluster *local.Cluster, count int, kind func(name string) manifest.Function) {
	began := time.Now()
	var deploys sync.WaitGroup
	atOnce := 3 * len(cluster.Nodes)
	for first := range atOnce {
		deploys.Go(func() {
			node := cluster.Nodes[first%len(cluster.Nodes)]
			api := client.New(cluster.APIToken(), node.ControlURL())
			for i := first; i < count && !b.Failed(); i += atOnce {
				ownData := fmt.Sprintf(`(data (i32.const 60000) "%d") (data`, i)
				module, err := wasmtime.Wat2Wasm(strings.Replace(nothing, "(data", ownData, 1))
				if err == nil {
					_, err = api.Deploy(b.Context(), kind(idleName(i)), module, nil)
				}
				if err != nil {
					b.Errorf("deploy %s: %v", idleName(i), err)
				}
			}
		})
	}
	deploys.Wait()
	if b.Failed() {
		b.FailNow()
	}
	b.ReportMetric(float64(count)/time.Since(began).Seconds(), "deploys/s")
}

// measureRoles counts the nodes' own processes, without their instances and etcd.
func measureRoles(b *testing.B, cluster *local.Cluster, phase string, during func()) {
	sent := func(node *local.Node) float64 {
		status, _ := node.Client().NodeStatus(b.Context(), &apiv1.NodeStatusRequest{Function: "busy"})
		return float64(status.GetControlBytes())
	}
	used, bytes := map[*local.Node]time.Duration{}, map[*local.Node]float64{}
	asked := time.Now()
	for _, node := range cluster.Nodes {
		bytes[node] = sent(node)
	}
	began := time.Now()
	for _, node := range cluster.Nodes {
		used[node] = processorTime(node.PID())
	}
	during()
	figures := map[string][]float64{}
	add := func(node *local.Node, unit string, value float64) {
		name := fmt.Sprintf("%s-%s-%s", phase, planningRole(node), unit)
		figures[name] = append(figures[name], value)
	}
	for _, node := range cluster.Nodes {
		add(node, "cpu-%", 100*float64(processorTime(node.PID())-used[node])/float64(time.Since(began)))
	}
	span := time.Since(asked).Seconds()
	for _, node := range cluster.Nodes {
		add(node, "kB/s", (sent(node)-bytes[node])/span/1e3)
		add(node, "MB", residentMB(node.PID(), "RssAnon"))
	}
	for name, values := range figures {
		slices.Sort(values)
		b.ReportMetric(values[len(values)/2], name)
	}
}

func roleChanges(cluster *local.Cluster) (changes int) {
	for _, node := range cluster.Nodes {
		log, _ := os.ReadFile(node.LogPath())
		changes += strings.Count(string(log), "planner=")
	}
	return changes
}

// wakeIdle sends some of the idle functions their first request.
func wakeIdle(b *testing.B, buyers *buyers, count int) {
	var slowest time.Duration
	failed := 0
	for i := range min(count, 40) {
		began := time.Now()
		if !buyers.buy(7*i+3, idleName(i*count/min(count, 40))) {
			failed++
		}
		slowest = max(slowest, time.Since(began))
	}
	b.ReportMetric(slowest.Seconds()*1e3, "first-request-max-ms")
	b.ReportMetric(float64(failed), "first-requests-failed")
}

func profileRoles(b *testing.B, cluster *local.Cluster, during func()) {
	byRole := map[string]*local.Node{}
	for _, node := range cluster.Nodes {
		byRole[planningRole(node)] = node
	}
	var profiles sync.WaitGroup
	for role, node := range byRole {
		profiles.Go(func() {
			request, _ := http.NewRequest(http.MethodGet, "http://"+node.ControlAddr+"/debug/pprof/profile?seconds=6", nil)
			request.Header.Set("Authorization", "Bearer "+cluster.APIToken())
			response, err := new(http.Transport).RoundTrip(request)
			if err == nil {
				defer response.Body.Close()
				profile, _ := io.ReadAll(response.Body)
				err = os.WriteFile(filepath.Join(*idleProfiles, filepath.Base(b.Name())+"-"+role+".pprof"), profile, 0o644)
			}
			if err != nil {
				b.Error(err)
			}
		})
	}
	during()
	profiles.Wait()
}

// buyers send requests to every gateway in turn, whether or not earlier ones have been answered.
type buyers struct {
	nodes  []*local.Node
	client *http.Client
}

func newBuyers(cluster *local.Cluster) *buyers {
	return &buyers{cluster.Nodes, &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 256}}}
}

func (s *buyers) buy(turn int, function string) bool {
	order := fmt.Sprintf(`{"key":%d}`, turn)
	url := s.nodes[turn%len(s.nodes)].GatewayURL() + "/function/" + function + "/"
	response, err := s.client.Post(url, "application/json", strings.NewReader(order))
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusOK
}

// offer returns the share of the requests that got no answer within the deadline.
func (s *buyers) offer(span time.Duration, rate func(at time.Duration) float64) float64 {
	var lost atomic.Int64
	var open sync.WaitGroup
	began, sent := time.Now(), 0
	for at := time.Duration(0); at < span; at += time.Duration(float64(time.Second) / rate(at)) {
		due, turn := began.Add(at), sent
		time.Sleep(time.Until(due))
		open.Go(func() {
			if !s.buy(turn, "busy") || time.Since(due) > spikeDeadline {
				lost.Add(1)
			}
		})
		sent++
	}
	open.Wait()
	return float64(lost.Load()) / float64(sent)
}
