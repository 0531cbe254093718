package linkmodel

import (
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// recordBytes is the size of TLS's writes.
const recordBytes = 16 << 10

var datacentre = Spec{SiteMbit: 10000, NodeMbit: 10000, NodeRTT: 200 * time.Microsecond}

func cpuUsed() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// stream sends until a connection is closed, and counts what arrives.
func stream(from, to net.Conn) *atomic.Int64 {
	var received atomic.Int64
	go func() {
		for record, err := make([]byte, 4*recordBytes), error(nil); err == nil; {
			_, err = from.Write(record)
		}
	}()
	go func() {
		for buf, n, err := make([]byte, 4*recordBytes), 0, error(nil); err == nil; {
			n, err = to.Read(buf)
			received.Add(int64(n))
		}
	}()
	return &received
}

// reportRates measures streams for a second, once slow start is over.
func reportRates(b *testing.B, streams ...*atomic.Int64) {
	time.Sleep(time.Second)
	for _, s := range streams {
		s.Store(0)
	}
	start, cpu := time.Now(), cpuUsed()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	var got []int64
	var sum float64
	for _, s := range streams {
		got = append(got, s.Load())
		sum += float64(s.Load())
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(sum*8/1e6/time.Since(start).Seconds(), "Mbit/s")
	b.ReportMetric(float64(slices.Min(got))/float64(slices.Max(got)), "least/most")
	b.ReportMetric((cpuUsed()-cpu).Seconds()/(sum/1e9), "cpu-s/GB")
}

func plainPair(b *testing.B) (net.Conn, net.Conn) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	dialled := must(net.Dial("tcp", l.Addr().String()))
	accepted := must(l.Accept())
	b.Cleanup(func() { dialled.Close(); accepted.Close() })
	return dialled, accepted
}

func BenchmarkBulk(b *testing.B) {
	b.Run("unmodelled", func(b *testing.B) { reportRates(b, stream(plainPair(b))) })
	for _, mbit := range []float64{50, 1000, 10000} {
		for _, rtt := range []time.Duration{200 * time.Microsecond, 60 * time.Millisecond} {
			for _, flows := range []int{1, 16} {
				b.Run(fmt.Sprintf("mbit=%v/rtt=%v/flows=%d", mbit, rtt, flows), func(b *testing.B) {
					f := newFleet(b, Spec{SiteMbit: mbit, NodeMbit: 10000}, rtt, "a0", "a1", "b0", "b1")
					var streams []*atomic.Int64
					for i := range flows {
						streams = append(streams, stream(f.connect(b.Context(), fmt.Sprint("a", i%2), fmt.Sprint("b", i%2))))
					}
					reportRates(b, streams...)
				})
			}
		}
	}
	b.Run("eight-links", func(b *testing.B) {
		var names []string
		for i := range 9 {
			names = append(names, fmt.Sprint("a", i))
		}
		f := newFleet(b, datacentre, 0, names...)
		var streams []*atomic.Int64
		for i := range 8 {
			streams = append(streams, stream(f.connect(b.Context(), names[i], names[i+1])))
		}
		reportRates(b, streams...)
	})
}

// echoed makes far send back what it gets, and returns near.
func echoed(near, far net.Conn) net.Conn {
	go io.Copy(struct{ io.Writer }{far}, struct{ io.Reader }{far}) // hides splice, which TLS could not use
	return near
}

func reportRoundTrips(b *testing.B, near net.Conn) {
	var trips []time.Duration
	buf, cpu := make([]byte, 200), cpuUsed()
	for b.Loop() {
		trips = append(trips, timed(func() { must(near.Write(buf)); must(io.ReadFull(near, buf)) }))
	}
	slices.Sort(trips)
	b.ReportMetric(float64(trips[len(trips)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(trips[len(trips)*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64((cpuUsed()-cpu).Microseconds())/float64(2*len(trips)), "cpu-µs/message")
}

func BenchmarkRoundTrip(b *testing.B) {
	b.Run("unmodelled", func(b *testing.B) {
		reportRoundTrips(b, echoed(plainPair(b)))
	})
	for _, bulk := range []int{0, 1, 8} {
		b.Run(fmt.Sprintf("rtt=200µs/bulk-flows=%d", bulk), func(b *testing.B) {
			f := newFleet(b, datacentre, 0, "a0", "a1")
			for range bulk {
				stream(f.connect(b.Context(), "a1", "a0"))
			}
			reportRoundTrips(b, echoed(f.connect(b.Context(), "a0", "a1")))
		})
	}
	for _, rtt := range []time.Duration{200 * time.Microsecond, 10 * time.Millisecond} {
		b.Run(fmt.Sprintf("rtt=%v/two-processes", rtt), func(b *testing.B) {
			f := newFleet(b, datacentre, rtt, "a0", "b0")
			f.startEcho()
			c := must(f.Network("a0").Dial(b.Context(), f.addr("b0")))
			defer c.Close()
			reportRoundTrips(b, c)
		})
	}
}

// BenchmarkPageFault is a small request and a 64 KiB answer inside a site,
// which the wire alone makes take 252 µs.
func BenchmarkPageFault(b *testing.B) {
	child, parent := newFleet(b, datacentre, 0, "a0", "a1").connect(b.Context(), "a0", "a1")
	go func() {
		for record := make([]byte, recordBytes); ; {
			if _, err := parent.Read(record); err != nil {
				return
			}
			for range 4 {
				parent.Write(record)
			}
		}
	}()
	for chunk := make([]byte, 4*recordBytes); b.Loop(); {
		must(child.Write(chunk[:30]))
		must(io.ReadFull(child, chunk))
	}
}
