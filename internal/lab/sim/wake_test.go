package sim

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// BenchmarkCrowdedWake measures Costs.CrowdedWake: how late a thread that does a
// little work between sleeps wakes up, while others keep every core busy.
func BenchmarkCrowdedWake(b *testing.B) {
	for _, perCore := range []int{0, 2, 4, 8} {
		b.Run(fmt.Sprint("busy-threads-per-core=", perCore), func(b *testing.B) {
			busy := perCore * runtime.NumCPU()
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(busy + 2))
			var stop atomic.Bool
			var spinners sync.WaitGroup
			for range busy {
				spinners.Go(func() {
					for !stop.Load() {
					}
				})
			}
			const nap, work = time.Millisecond, 200 * time.Microsecond
			var late time.Duration
			for b.Loop() {
				began := time.Now()
				_ = unix.Nanosleep(&unix.Timespec{Nsec: nap.Nanoseconds()}, nil) // a signal only makes one nap short
				for time.Since(began) < nap {
				}
				for woke := time.Now(); time.Since(woke) < work; {
				}
				late += time.Since(began) - nap - work
			}
			stop.Store(true)
			spinners.Wait()
			b.ReportMetric(float64(late.Microseconds())/float64(b.N), "late-µs")
		})
	}
}
