package depot

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/forktree/forktree/internal/memory/image/private"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/peer/linkmodel"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/telemetry/event"
)

const benchBytes = 600e6

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// benchFleet starts a root that has a 90% incompressible image in memory, and
// empty nodes n1, n2 and so on. All share this process.
func benchFleet(b *testing.B, children int, links *linkmodel.Spec) (*fleet, []*node) {
	var names []string
	for i := range children + 1 {
		names = append(names, fmt.Sprint("n", i))
	}
	f := newPlainFleet(b, benchBytes, 0.9, names...)
	if links != nil {
		f.modelLinks(*links)
	}
	f.awaitWhole(f.publisher("n0").fetch(from()))
	var nodes []*node
	for _, name := range names[1:] {
		nodes = append(nodes, f.start(name))
	}
	return f, nodes
}

// empty drops the nodes' images and lets the kernel take the memory back.
func empty(b *testing.B, nodes ...*node) {
	for _, n := range nodes {
		n.Drop(n.fleet.manifest.ID())
		eventually(b, "the drop", func() bool { return len(n.Images()) == 0 })
	}
	time.Sleep(500 * time.Millisecond)
}

// BenchmarkSpread times an image's way to every node through TLS. The CPU is
// the sender's and the receiver's together.
func BenchmarkSpread(b *testing.B) {
	tenGbit := &linkmodel.Spec{NodeMbit: 10_000, NodeRTT: 200 * time.Microsecond}
	for _, c := range []struct {
		name                   string
		nodes, fanOut, stripes int
		links                  *linkmodel.Spec
	}{
		{"hop-1-stripe", 1, 1, 1, nil},
		{"hop-4-stripes", 1, 1, 4, nil},
		{"hop-10Gbit", 1, 1, 4, tenGbit},
		{"chain-12", 12, 1, 4, nil},
		{"tree-12", 12, 2, 4, nil},
		{"chain-12-10Gbit", 12, 1, 4, tenGbit},
	} {
		b.Run(c.name, func(b *testing.B) {
			f, nodes := benchFleet(b, c.nodes, c.links)
			timeCopies(b, f, nodes, func(i int, n *node) error {
				parent := fmt.Sprintf("n%d ", i/c.fanOut)
				return n.Fetch(f.manifest, from(strings.Fields(strings.Repeat(parent, c.stripes))...))
			})
		})
	}
}

// timeCopies has every node fetch the image in each round, and waits until all have it whole.
func timeCopies(b *testing.B, f *fleet, nodes []*node, fetch func(i int, n *node) error) {
	var cpu time.Duration
	for b.Loop() {
		before := cpuTime()
		for i, n := range nodes {
			check(b, fetch(i, n))
		}
		for _, n := range nodes {
			img, release, _ := n.Acquire(f.manifest.ID())
			f.awaitWhole(img)
			release()
		}
		cpu += cpuTime() - before
		b.StopTimer()
		empty(b, nodes...)
		b.StartTimer()
	}
	orphans := 0
	for _, n := range nodes {
		orphans += len(n.eventsOf(event.Orphaned))
	}
	b.ReportMetric(cpu.Seconds()/float64(b.N*len(nodes)), "cpu-s/hop")
	b.ReportMetric(float64(orphans), "false-orphans")
}

// BenchmarkLoad times an image's way from the stored copy, in the page cache.
func BenchmarkLoad(b *testing.B) {
	f := newPlainFleet(b, benchBytes, 0.9, "n0")
	n := f.publisher("n0")
	for b.Loop() {
		check(b, n.Fetch(f.manifest, from()))
		eventually(b, "the load", func() bool { return n.status().Whole })
		b.StopTimer()
		empty(b, n)
		b.StartTimer()
	}
}

var touched byte

// BenchmarkFaultDuringBulk times real page faults, one after another at random
// places, while the bulk streams fill the image.
func BenchmarkFaultDuringBulk(b *testing.B) {
	needLazy(b)
	for name, links := range map[string]*linkmodel.Spec{
		"loopback": nil,
		"10Gbit":   {NodeMbit: 10_000, NodeRTT: 200 * time.Microsecond},
	} {
		b.Run(name, func(b *testing.B) {
			f, nodes := benchFleet(b, 1, links)
			var took []time.Duration
			for b.Loop() {
				took = append(took, faultUntilWhole(b, nodes[0])...)
				b.StopTimer()
				empty(b, nodes...)
				b.StartTimer()
			}
			slices.Sort(took)
			b.ReportMetric(float64(took[len(took)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(took[len(took)*99/100].Microseconds()), "p99-µs")
			b.ReportMetric(float64(nodes[0].received())/float64(f.manifest.WireBytes)/float64(b.N), "images-received")
		})
	}
}

func faultUntilWhole(b *testing.B, n *node) (took []time.Duration) {
	m := n.fleet.manifest
	check(b, n.Fetch(m, lazily(from("n0", "n0", "n0", "n0"), "n0")))
	img, release, _ := n.Acquire(m.ID())
	defer release()
	memory, err := syscall.Mmap(-1, 0, benchBytes, syscall.PROT_NONE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	check(b, err)
	defer syscall.Munmap(memory)
	base := uintptr(unsafe.Pointer(&memory[0]))
	uffd, err := private.Map(img.MemoryFile(), base, benchBytes, img.Guard())
	check(b, err)
	defer uffd.Close()
	stop, err := img.Watch(uffd, base)
	check(b, err)
	defer stop()

	eventually(b, "a lazy start", func() bool { return n.status().Startable })
	for !poll.Closed(img.Whole()) {
		if at := rand.IntN(benchBytes); !img.Has(m.CodeChunks() + at/snapshot.ChunkSize) {
			began := time.Now()
			touched += memory[at]
			took = append(took, time.Since(began))
		}
	}
	return took
}
