package transport

import (
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func windowOf(t *testing.T, c *Conn) (window int) {
	t.Helper()
	raw, err := c.NetConn().(syscall.Conn).SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) { window, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP) }))
	must(t, err)
	return window
}

func dialStreams(t testing.TB, child, parent *Transport, count int) (conns []*Conn) {
	for range count {
		conn, err := child.Dial(t.Context(), "", parent.Addr(), Pages)
		must(t, err)
		conns = append(conns, conn.(*Conn))
		child.KeepQueuesShort(conn.(*Conn), true)
	}
	return conns
}

func TestStreamsTogetherFitInASlowLinksQueue(t *testing.T) {
	const rate = 100e6 / 8
	queue := int(rate * linkQueue.Seconds())
	child, parent := start(t, "a", nil), start(t, "b", nil)
	parent.Handle(Pages, func(net.Conn, string) {})
	conns := dialStreams(t, child, parent, 16)
	child.intake.change(func() {
		for _, in := range child.intake.streams {
			in.segment, in.roundTrip = 1448, 0 // as on a short cable
		}
	})
	child.Tested(rate)
	for ; len(conns) > 0; conns = conns[1:] {
		total := 0
		for _, c := range conns {
			total += windowOf(t, c)
		}
		if total > queue || total < queue/2 {
			t.Errorf("%d streams may have %d bytes on their way, and the queue should hold %d", len(conns), total, queue)
		}
		if len(conns) == 1 {
			child.Tested(100 * rate)
			if got := windowOf(t, conns[0]); got != ShortWindow {
				t.Errorf("on a fast link the window is %d", got)
			}
		}
		must(t, conns[0].Close())
	}
}

// BenchmarkCallsBesideCopies times small calls while 32 streams fill a link of 100 Mbit/s. Run it in a
// network namespace of its own, whose loopback has an MTU of 1500 and a tbf queue of that rate.
func BenchmarkCallsBesideCopies(b *testing.B) {
	for name, rate := range map[string]float64{"unmeasured": 0, "measured": 100e6 / 8} {
		b.Run(name, func(b *testing.B) {
			var reading sync.WaitGroup
			b.Cleanup(reading.Wait)
			child, parent := start(b, "a", nil), start(b, "b", nil)
			child.Tested(rate)
			parent.Handle("echo", func(conn net.Conn, _ string) { _, _ = io.Copy(conn, conn) })
			begin := make(chan struct{})
			parent.Handle(Pages, func(conn net.Conn, _ string) {
				<-begin
				for chunk, err := make([]byte, maxPlainBytes), error(nil); err == nil; {
					_, err = conn.Write(chunk)
				}
			})
			calls, err := child.Dial(b.Context(), "", parent.Addr(), "echo")
			must(b, err)
			var bytes, silences atomic.Int64
			for _, conn := range dialStreams(b, child, parent, 32) {
				reading.Go(func() {
					<-begin
					for buffer := make([]byte, maxPlainBytes); ; {
						began := time.Now()
						n, err := conn.NetConn().Read(buffer)
						if err != nil {
							return
						}
						bytes.Add(int64(n))
						if time.Since(began) > 200*time.Millisecond {
							silences.Add(1)
						}
					}
				})
			}
			close(begin)
			var took []time.Duration
			message := make([]byte, 900)
			for b.Loop() {
				began := time.Now()
				_, err = calls.Write(message)
				must(b, err)
				_, err = io.ReadFull(calls, message)
				must(b, err)
				took = append(took, time.Since(began))
			}
			b.ReportMetric(float64(slices.Max(took).Milliseconds()), "worst-ms")
			b.ReportMetric(float64(silences.Load()), "silences")
			b.ReportMetric(float64(bytes.Load())*8/1e6/b.Elapsed().Seconds(), "Mbit/s")
		})
	}
}
