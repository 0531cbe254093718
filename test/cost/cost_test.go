// Package cost measures what the platform itself costs, on real nodes:
//
//	go test ./test/cost -bench . -benchtime 1x
package cost

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bytecodealliance/wasmtime-go/v48"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const (
	window    = 4 * time.Second
	instances = 8 // on each node
	heapMB    = "64"
)

// nothing takes its request and answers 200, so all that it costs is the platform's.
const nothing = `(module
  (import "forktree" "take" (func $take (param i32)))
  (import "forktree" "respond" (func $respond (param i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 0) "\c8\00\00\00" "\00\00\00\00" "\00\00\00\00")
  (func (export "forktree_handle") (param i32)
    (call $take (i32.const 16))
    (call $respond (i32.const 0) (i32.const 12))))`

func start(b *testing.B, sites ...int) *local.Cluster {
	return clustertest.Start(b, local.Config{Sites: sites, Args: []string{"--reserve-mb=0", fmt.Sprint("--room=", instances)}})
}

// BenchmarkRequest sends one node requests, at the rate that each has in the
// on-sale and then as fast as it answers. The latency is all that the client
// sees, its own part and loopback's included.
func BenchmarkRequest(b *testing.B) {
	fn, echo := wasmtest.Unruly(b)
	_, checkout := wasmtest.Checkout(b, 64)
	empty, err := wasmtime.Wat2Wasm(nothing)
	if err != nil {
		b.Fatal(err)
	}
	fn.Env, fn.Min, fn.Quota = map[string]string{"HEAP_MB": heapMB}, 2*instances, 2*instances
	for _, guest := range []struct {
		name   string
		module []byte
	}{{"nothing", empty}, {"go-echo", echo}, {"checkout", checkout}} {
		b.Run(guest.name, func(b *testing.B) {
			cluster := start(b, 2)
			fn.Name = guest.name
			clustertest.Deploy(b, cluster, fn, guest.module)
			target := target{cluster.Nodes[0].GatewayAddr, fn.Name}
			clustertest.Get(b, cluster.Nodes[0].GatewayURL()+"/function/"+fn.Name)
			measureRates(b, target, func() (nodes, workers time.Duration) { // the planner's work is included
				for _, node := range cluster.Nodes {
					nodes += processorTime(node.PID())
					workers += processorTime(workersOf(node)...)
				}
				return nodes, workers
			})
		})
	}
}

// A meter reads the processor time of what passes requests on, and of what answers them.
type meter func() (nodes, workers time.Duration)

func measureRates(b *testing.B, t target, spent meter) {
	t.offer(b, instances, 0, window) // until the heaps have grown
	b.Run("1100rps", func(b *testing.B) { measure(b, spent, t, instances, 1100) })
	b.Run("saturated", func(b *testing.B) { measure(b, spent, t, instances, 0) })
}

func measure(b *testing.B, spent meter, t target, connections int, perSecond float64) {
	nodesBefore, workersBefore := spent()
	times := t.offer(b, connections, perSecond, window)
	nodes, workers := spent()
	slices.Sort(times)
	count := float64(len(times))
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(count/window.Seconds(), "requests/s")
	b.ReportMetric(micros(nodes-nodesBefore)/count, "node-µs")
	b.ReportMetric(micros(workers-workersBefore)/count, "instance-µs")
	b.ReportMetric(micros(times[len(times)/2]), "p50-µs")
	b.ReportMetric(micros(times[len(times)*99/100]), "p99-µs")
}

// BenchmarkIdleNode watches five sites of three nodes, with a function deployed
// and no instance. It reports the dearest node in each role, with its waiting
// processes and without etcd. Memory is the node's resident set, less images,
// and the waiting processes' private memory.
func BenchmarkIdleNode(b *testing.B) {
	cluster := start(b, 3, 3, 3, 3, 3)
	fn, module := wasmtest.Checkout(b, 8)
	fn.Min = 0
	clustertest.Deploy(b, cluster, fn, module)
	time.Sleep(10 * time.Second)

	family := func(node *local.Node) []int { return append(workersOf(node), node.PID()) }
	before := map[*local.Node]time.Duration{}
	for _, node := range cluster.Nodes {
		before[node] = processorTime(family(node)...)
	}
	time.Sleep(2 * window)
	metrics := map[string]float64{"ns/op": 0}
	for _, node := range cluster.Nodes {
		share := float64(processorTime(family(node)...)-before[node]) / float64(2*window)
		megabytes := residentMB(node.PID(), "RssFile")
		for _, pid := range family(node) {
			megabytes += residentMB(pid, "RssAnon")
		}
		role := roleOf(node)
		metrics[role+"-cpu-%"] = max(metrics[role+"-cpu-%"], 100*share)
		metrics[role+"-MB"] = max(metrics[role+"-MB"], megabytes)
	}
	for unit, value := range metrics {
		b.ReportMetric(value, unit)
	}
}

// roleOf goes by the last word on the subject in the node's log. A voter is set
// apart whatever else it does, because it relays all of its etcd's traffic.
func roleOf(node *local.Node) string {
	if node.Voter {
		return "voter"
	}
	return planningRole(node)
}

func planningRole(node *local.Node) string {
	log, _ := os.ReadFile(node.LogPath())
	line, _, _ := strings.Cut(string(log[max(bytes.LastIndex(log, []byte("planner=")), 0):]), "\n")
	switch {
	case strings.Contains(line, "leads=true"):
		return "lead"
	case strings.HasPrefix(line, "planner="+node.Name+" "):
		return "planner"
	}
	return "member"
}

type target struct{ addr, function string }

// offer makes Poisson arrivals, or sends back to back if perSecond is 0, and
// returns how long each request took.
func (t target) offer(b *testing.B, connections int, perSecond float64, span time.Duration) (times []time.Duration) {
	var mu sync.Mutex
	var clients sync.WaitGroup
	var failure atomic.Value
	end := time.Now().Add(span)
	for range connections {
		clients.Go(func() {
			own, err := t.send(perSecond/float64(connections), end)
			if err != nil {
				failure.Store(err.Error())
			}
			mu.Lock()
			defer mu.Unlock()
			times = append(times, own...)
		})
	}
	if clients.Wait(); failure.Load() != nil {
		b.Fatal(failure.Load())
	}
	return times
}

// send blocks a thread of its own, so that Go's scheduler adds nothing to the times.
func (t target) send(perSecond float64, end time.Time) (times []time.Duration, err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	conn, err := net.Dial("tcp", t.addr)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	socket, err := conn.(*net.TCPConn).File()
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	conn.Close()
	socket.Fd() // makes it block
	in := bufio.NewReader(socket)
	for due := time.Now(); due.Before(end); {
		if perSecond == 0 {
			due = time.Now()
		} else {
			due = due.Add(time.Duration(rand.ExpFloat64() / perSecond * float64(time.Second)))
			pause := unix.NsecToTimespec(int64(max(time.Until(due), 0)))
			unix.Nanosleep(&pause, nil)
		}
		body := fmt.Sprintf(`{"key":%d}`, rand.Uint32())
		request := fmt.Appendf(nil, "POST /function/%s/ HTTP/1.1\r\nHost: shop\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", t.function, len(body), body)
		began := time.Now()
		socket.Write(request) // if this fails, so does the read
		in.Peek(1)
		times = append(times, time.Since(began))
		response, err := http.ReadResponse(in, nil)
		if err != nil {
			return nil, err
		}
		if text, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
			return nil, fmt.Errorf("%s: %s", response.Status, text)
		}
	}
	return times, nil
}

func micros(d time.Duration) float64 { return float64(d) / float64(time.Microsecond) }

func workersOf(node *local.Node) (pids []int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
		if group, _ := unix.Getpgid(pid); group != node.PID() {
			continue
		}
		if name, _ := os.ReadFile(path); string(name) == wire.WorkerName+"\x00" {
			pids = append(pids, pid)
		}
	}
	return pids
}

func processorTime(pids ...int) (total time.Duration) {
	for _, pid := range pids {
		const runTime = 2 // how the kernel numbers a process's clock
		var used unix.Timespec
		unix.ClockGettime(int32(^pid<<3|runTime), &used)
		total += time.Duration(used.Nano())
	}
	return total
}

func residentMB(pid int, field string) (megabytes float64) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, value, _ := strings.Cut(string(status), field+":")
	fmt.Sscan(value, &megabytes)
	return megabytes * 1024 / 1e6
}
