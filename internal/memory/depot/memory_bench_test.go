package depot

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/plan/source"
)

// BenchmarkMemory times an image's way from each kind of source into each kind of
// memory, until a full clone could start. It shrinks about as much as the example
// checkout's does. The CPU is the sender's and the receiver's together.
func BenchmarkMemory(b *testing.B) {
	f := newPlainFleet(b, benchBytes, 0.6, "n0", "n1", "n2")
	root := f.publisher("n0")
	victim, err := root.Save(b.Context(), imagetest.Marked(benchBytes), nil)
	check(b, err)
	relay := f.start("n2") // its image is acquired, so it keeps the payloads
	relayed := relay.fetch(from("n0"))
	f.awaitWhole(relayed)

	nothing := func(*node) {}
	overwriting := func(n *node) { n.rank(); n.standBy(victim, "n0") }
	stored := func(n *node) { overwriting(n); check(b, n.Replicate(b.Context(), f.manifest, []string{"n0"})) }
	uncache := func(n *node) {
		file, err := os.Open(n.Path(f.manifest.ID()))
		check(b, err)
		defer file.Close()
		check(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	}
	fromRelay, fromFile := from("n2", "n2", "n2", "n2"), from("n0", "n0", "n0", "n0")
	for _, c := range []struct {
		name    string
		prepare func(*node)
		feed    source.Feed
		lazy    bool // the file is handed out at once, as to a lazy clone
	}{
		{name: "fresh", prepare: nothing, feed: fromRelay},
		{name: "blank", prepare: (*node).prepare, feed: fromRelay},
		{name: "overwrite", prepare: overwriting, feed: fromRelay},
		{name: "overwrite-cleared-first", prepare: overwriting, feed: fromRelay, lazy: true},
		{name: "overwrite-from-warm-file", prepare: overwriting, feed: fromFile},
		{name: "overwrite-from-cold-file", prepare: func(n *node) { overwriting(n); uncache(root) }, feed: fromFile},
		{name: "overwrite-from-plain-image", prepare: func(n *node) { overwriting(n); relayed.DropPayloads() }, feed: fromRelay},
		{name: "overwrite-from-own-warm-disk", prepare: stored},
		{name: "overwrite-from-own-cold-disk", prepare: func(n *node) { stored(n); uncache(n) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			var cpu, cleared time.Duration
			for b.Loop() {
				b.StopTimer()
				n := f.start("n1", withReserve) // a new node, as a reserve waits a while before it fills again
				c.prepare(n)
				time.Sleep(4 * time.Second) // a virtual machine hands free memory back
				b.StartTimer()
				began, before := time.Now(), cpuTime()
				check(b, n.Fetch(f.manifest, c.feed))
				img, release, _ := n.Acquire(f.manifest.ID())
				if c.lazy {
					img.MemoryFile()
					cleared += time.Since(began)
				}
				f.awaitWhole(img)
				img.MemoryFile()
				cpu += cpuTime() - before
				b.StopTimer()
				release()
				check(b, n.Remove(f.manifest.ID()))
				n.stop()
				b.StartTimer()
			}
			b.ReportMetric(cpu.Seconds()/float64(b.N), "cpu-s/hop")
			b.ReportMetric(float64(f.manifest.WireBytes)/1e6, "MB-packed")
			b.ReportMetric(cleared.Seconds()*1000/float64(b.N), "ms-until-cleared")
		})
	}
}

// BenchmarkStandby times paced copies down a chain of three, none of which should
// take its parent for stalled.
func BenchmarkStandby(b *testing.B) {
	f, nodes := benchFleet(b, 3, nil)
	timeCopies(b, f, nodes, func(i int, n *node) error {
		parent := fmt.Sprint("n", i)
		return n.FetchStandby(f.manifest, from(parent, parent, parent, parent))
	})
}
