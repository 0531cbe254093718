//go:build !wasip1

package postgres

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/forktree/forktree/internal/runtime/wasm/pgpool"
)

func TestSessionLastsOnlyAsTheProgramOrTheAddressSays(t *testing.T) {
	const brief, process = time.Millisecond, "SELECT pg_backend_pid()::text"
	for _, c := range []struct {
		name, address string
		db            func(*life)
		pool          func(*pgxpool.Config)
		kept          bool
	}{
		{name: "no limit", kept: true},
		{name: "long lifetime", db: func(l *life) { l.SetConnMaxLifetime(30 * time.Minute) }, kept: true},
		{name: "lifetime", db: func(l *life) { l.SetConnMaxLifetime(brief) }},
		{name: "idle time", db: func(l *life) { l.SetConnMaxIdleTime(brief) }},
		{name: "none idle", db: func(l *life) { l.SetMaxIdleConns(0) }},
		{name: "address's lifetime", address: "&pool_max_conn_lifetime=1ms"},
		{name: "address's idle time", address: "&pool_max_conn_idle_time=1ms"},
		{name: "pool", pool: func(*pgxpool.Config) {}, kept: true},
		{name: "pool's lifetime", pool: func(c *pgxpool.Config) { c.MaxConnLifetime = brief }},
		{name: "pool's idle time", pool: func(c *pgxpool.Config) { c.MaxConnIdleTime = brief }},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := newNode(t, 1)
			n.pools = pgpool.New("node", func(string) ([]byte, error) { return []byte(server.Address + c.address), nil })
			defer n.pools.Close()
			l := n.start("r", false)
			session := func() string { return ask(t, l, process) }
			if c.db != nil {
				c.db(l)
			}
			if c.pool != nil {
				pool, err := OpenPool(l.name, c.pool)
				must(t, err)
				defer pool.Close()
				session = func() (id string) {
					must(t, pool.QueryRow(t.Context(), process).Scan(&id))
					return id
				}
			}
			// A session is idle only once it has been cleaned, which takes a busy machine longer.
			first, kept := session(), true
			for pause := 10 * brief; kept && (pause == 10*brief || !c.kept && pause < 5*time.Second); pause *= 2 {
				time.Sleep(pause)
				kept = session() == first
			}
			if kept != c.kept {
				t.Errorf("the session was kept: %v", kept)
			}
		})
	}
}

func TestPoolThatIsResetGetsNewSessions(t *testing.T) {
	closed := make(chan struct{}, 8)
	pool, err := OpenPool(newNode(t, 1).start("r", false).name, func(c *pgxpool.Config) {
		c.BeforeClose = func(*pgx.Conn) { closed <- struct{}{} }
	})
	must(t, err)
	defer pool.Close()
	var before, after int
	must(t, pool.QueryRow(t.Context(), "SELECT pg_backend_pid()").Scan(&before))
	pool.Reset()
	<-closed
	if must(t, pool.QueryRow(t.Context(), "SELECT pg_backend_pid()").Scan(&after)); after == before {
		t.Error("the session outlasted Reset")
	}
}

func TestResetHoldsThoughThePoolHasNoIdleConnection(t *testing.T) {
	for _, state := range []string{"empty", "acquired"} {
		t.Run(state, func(t *testing.T) {
			l := newNode(t, 2).start("r", false)
			pool, err := OpenPool(l.name)
			must(t, err)
			defer pool.Close()
			before, after := ask(t, l, "SELECT pg_backend_pid()::text"), ""
			if state == "acquired" {
				conn, err := pool.Acquire(t.Context())
				must(t, err)
				defer conn.Release()
			}
			time.Sleep(5 * time.Millisecond) // ages are in milliseconds
			pool.Reset()
			if must(t, pool.QueryRow(t.Context(), "SELECT pg_backend_pid()::text").Scan(&after)); after == before {
				t.Error("the session outlasted Reset")
			}
		})
	}
}
