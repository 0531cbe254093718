package depot

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/imagetest"
)

// BenchmarkCache times a load from the disk cache into each kind of memory. BenchmarkMemory has the same from other nodes.
func BenchmarkCache(b *testing.B) {
	f := newPlainFleet(b, benchBytes, 0.6, "n0", "n1")
	victim, err := f.publisher("n0").Save(b.Context(), imagetest.Marked(benchBytes), nil)
	check(b, err)
	start := func() *node { return f.start("n1", withReserve, withCache, func(c *Config) { c.CacheLimit = 1 << 30 }) }
	n, before := start(), cpuTime()
	n.cacheCopy(f.manifest, "n0")
	b.Logf("caching %d MB took %v of CPU at both ends", f.manifest.FileBytes()/1e6, cpuTime()-before)
	n.stop()

	overwriting := func(n *node) { n.rank(); n.standBy(victim, "n0") }
	cold := func(n *node) {
		overwriting(n)
		file, err := os.Open(n.cacheFiles()[0])
		check(b, err)
		defer file.Close()
		check(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	}
	for _, c := range []struct {
		name    string
		prepare func(*node)
	}{
		{"fresh", func(*node) { time.Sleep(4 * time.Second) }}, // a virtual machine hands free memory back
		{"overwrite", overwriting},
		{"overwrite-from-cold-disk", cold},
	} {
		b.Run(c.name, func(b *testing.B) {
			var cpu time.Duration
			for b.Loop() {
				b.StopTimer()
				n := start()
				c.prepare(n)
				b.StartTimer()
				before := cpuTime()
				check(b, n.Fetch(f.manifest, diskFirst(from())))
				img, release, _ := n.Acquire(f.manifest.ID())
				f.awaitWhole(img)
				img.MemoryFile()
				cpu += cpuTime() - before
				b.StopTimer()
				release()
				n.stop()
				b.StartTimer()
			}
			b.ReportMetric(cpu.Seconds()/float64(b.N), "cpu-s/load")
		})
	}
}
