package connlimit

import (
	"context"
	"net"
	"testing"
	"time"
)

func TestRestartedNodeKeepsNoMorePermitsThanItHad(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	const limit = 4
	fleet, host := start(t, 2), listener.Addr().String()
	acquire := func(l *Limiter, count int) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second) // the kernel keeps the sockets for longer
		defer cancel()
		for range count {
			if _, err := l.Acquire(ctx, host, limit); err != nil {
				t.Fatal(err)
			}
		}
	}
	life, die := context.WithCancel(t.Context())
	acquire(New(life, fleet[0].Catalog), 1)
	die()
	for range 2 * limit { // of a function with no limit
		conn, err := net.Dial("tcp", host)
		if err != nil {
			t.Fatal(err)
		}
		conn.Close()
	}
	acquire(New(t.Context(), fleet[0].Catalog), 1)
	acquire(New(t.Context(), fleet[1].Catalog), limit-2)
}
