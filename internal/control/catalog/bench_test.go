package catalog

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// Each of these times one event in a fresh cluster; run them with -benchtime 1x.

// cpu returns the time used so far by the voters' nodes and by their etcds.
func (c *cluster) cpu() (nodes, etcds time.Duration) {
	used := func(pid int) time.Duration {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		must(c.t, err)
		fields := strings.Fields(string(stat))
		user, _ := strconv.Atoi(fields[13])
		system, _ := strconv.Atoi(fields[14])
		return time.Duration(user+system) * 10 * time.Millisecond
	}
	for _, p := range c.voters {
		nodes, etcds = nodes+used(p.cmd.Process.Pid), etcds+used(p.etcdPID())
	}
	return nodes, etcds
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkJoin starts a fleet at once, until every node sees every other, and
// then lets it idle.
func BenchmarkJoin(b *testing.B) {
	for _, size := range []int{1, 100, 800} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			c := newCluster(b, 3, 60*time.Millisecond)
			for _, p := range c.voters {
				p.start()
			}
			var joins sync.WaitGroup
			for i := range size {
				joins.Go(func() {
					node, err := c.tryJoin(fmt.Sprint("n", i), c.voters[0].config.Addr)
					for err == nil && len(node.View().Members) < size+3 {
						time.Sleep(100 * time.Millisecond)
					}
					if err != nil {
						b.Error(err)
					}
				})
			}
			joins.Wait()
			b.StopTimer()
			nodes, etcds := c.cpu()
			own := ownCPU()
			b.ReportMetric((nodes+etcds).Seconds()/3, "join-cpu-s/voter")
			const idle = 5 * time.Second
			time.Sleep(idle)
			own = ownCPU() - own
			nodesLater, etcdsLater := c.cpu()
			b.ReportMetric(100*float64(nodesLater-nodes)/float64(idle)/3, "idle-cpu-%/voter-node")
			b.ReportMetric(100*float64(etcdsLater-etcds)/float64(idle)/3, "idle-cpu-%/etcd")
			b.ReportMetric(100*float64(own)/float64(idle)/float64(size), "idle-cpu-%/client")
		})
	}
}

// BenchmarkFault times how long a fault of the leader holds things up, with
// 60 ms between any two nodes. Writes count until six clients have had one each.
func BenchmarkFault(b *testing.B) {
	names := []string{"c0", "c1", "c2", "c3", "c4", "c5"}
	write := func(b *testing.B, clients []client) {
		var writes sync.WaitGroup
		for _, node := range clients {
			writes.Go(func() {
				if err := node.PutScaleOut(patient(b), ScaleOut{ID: newID()}); err != nil {
					b.Error(err)
				}
			})
		}
		writes.Wait()
	}
	faults := map[string]func(*testing.B, *cluster, []client){
		"write":            func(b *testing.B, _ *cluster, n []client) { write(b, n) },
		"write-after-kill": func(b *testing.B, c *cluster, n []client) { c.leader().kill(); write(b, n) },
		"write-after-stop": func(b *testing.B, c *cluster, n []client) { c.leader().signal(syscall.SIGSTOP); write(b, n) },
		"write-after-cut":  func(b *testing.B, c *cluster, n []client) { c.cut(c.leader().config.Name, false); write(b, n) },
		"rejoin-follower":  func(_ *testing.B, c *cluster, _ []client) { c.votersBut(c.leader())[0].kill(); c.start() },
		"rejoin-leader":    func(_ *testing.B, c *cluster, _ []client) { c.leader().kill(); c.start() },
		"restart-all":      func(_ *testing.B, c *cluster, _ []client) { c.killAll(); c.start() },
	}
	for name, fault := range faults {
		b.Run(name, func(b *testing.B) {
			c := newCluster(b, 3, 60*time.Millisecond, names...).start()
			var clients []client
			for _, name := range names {
				clients = append(clients, c.join(name))
			}
			b.ResetTimer()
			fault(b, c, clients)
			b.StopTimer()
		})
	}
}
