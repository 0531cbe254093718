//go:build !wasip1

package postgres

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/runtime/wasm/pgpool"
)

func TestNewAddressDoesNotWaitForADatabaseThatHangs(t *testing.T) {
	for _, state := range []string{"idle", "closing"} {
		t.Run(state, func(t *testing.T) {
			n := newNode(t, 1)
			n.fn.Timeout = 8 * time.Second // half of which is less than closing takes
			var schema atomic.Value
			schema.Store("old")
			n.pools = pgpool.New("node", func(string) ([]byte, error) {
				return []byte(server.Address + "&search_path=" + schema.Load().(string)), nil
			})
			t.Cleanup(n.pools.Close)
			l, process := n.start("r", false), 0
			must(t, l.QueryRow("SELECT pg_backend_pid()").Scan(&process))
			n.await(1, "state = 'idle' AND query LIKE 'SET %'")
			must(t, syscall.Kill(process, syscall.SIGSTOP))
			defer syscall.Kill(process, syscall.SIGCONT)
			if state == "closing" {
				ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
				defer cancel()
				if _, err := l.ExecContext(ctx, "SELECT 1"); err == nil {
					t.Fatal("the old session does not hang")
				}
			}
			if schema.Store("new"); ask(t, l, "SHOW search_path") != "new" {
				t.Error("it has the old address")
			}
		})
	}
}
