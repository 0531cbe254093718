package mesh

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"
)

func BenchmarkCall(b *testing.B) {
	for _, c := range []struct{ bytes, callers int }{{1 << 10, 1}, {1 << 10, 64}, {1 << 20, 1}} {
		b.Run(fmt.Sprintf("%dKiB/%d callers", c.bytes>>10, c.callers), func(b *testing.B) {
			server := New(Config{Note: func(string, []byte) {}, Exchange: whole(func(_ context.Context, _ string, payload []byte) []byte { return payload })})
			defer server.Close()
			m := connect(b, func(conn net.Conn) { server.Accept(conn, "caller") })
			var peers interface { // as the gateway holds it, so that the parts escape
				Call(context.Context, string, time.Duration, ...[]byte) ([]byte, error)
			} = m
			call, payload := peers.Call, make([]byte, c.bytes)
			b.ReportAllocs()
			b.ResetTimer()
			var callers sync.WaitGroup
			for range c.callers {
				callers.Go(func() {
					for range b.N / c.callers {
						if _, err := call(b.Context(), "peer", time.Minute, payload[:16], payload[16:]); err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			callers.Wait()
		})
	}
}
