//go:build !wasip1

package postgres

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/forktree/forktree/internal/runtime/wasm/pgpool"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// behindPgBouncer returns a node whose address leads to a real pooler, and ends in more.
func behindPgBouncer(t *testing.T, mode, more string) *node {
	n, program := newNode(t, 1), testenv.Tool(t, "pgbouncer")
	dir, err := os.MkdirTemp("", "forktree-pooler-") // short enough for a socket
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	must(t, os.Chmod(dir, 0o777))
	database, settings := server.Config().ConnConfig, filepath.Join(dir, "pgbouncer.ini")
	text := fmt.Sprintf("[databases]\npostgres = host=%s user=%s connect_query='SET search_path = shop'\n"+
		"[pgbouncer]\nunix_socket_dir = %s\nauth_type = any\npool_mode = %s\n",
		database.Host, database.User, dir, mode)
	if os.Getuid() == 0 {
		text += "user = postgres\n"
	}
	must(t, os.WriteFile(settings, []byte(text), 0o644))
	pooler := exec.CommandContext(t.Context(), program, settings)
	must(t, pooler.Start())
	t.Cleanup(func() { _ = pooler.Wait() })
	address := "postgres://lab@/postgres?port=6432&host=" + dir + more
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		conn, err := pgconn.Connect(t.Context(), address)
		if err == nil {
			must(t, conn.Close(t.Context()))
			break
		}
		if time.Since(began) > time.Minute {
			t.Fatal(err)
		}
	}
	n.pools = pgpool.New("node", func(string) ([]byte, error) { return []byte(address), nil })
	t.Cleanup(n.pools.Close)
	return n
}

func TestSettingsLastBehindAPooler(t *testing.T) {
	for _, mode := range []string{"session", "transaction"} {
		t.Run(mode, func(t *testing.T) {
			l := behindPgBouncer(t, mode, "&timezone=Asia/Tokyo&datestyle=ISO,DMY").start("r", false)
			for loan := range 3 {
				if got := ask(t, l, "SELECT '04/03/2027 20:00'::timestamptz::text"); got != "2027-03-04 20:00:00+09" {
					t.Errorf("loan %d reads the time as %s", loan, got)
				}
				if got := ask(t, l, "SHOW search_path"); got != "shop" {
					t.Errorf("loan %d has lost the pooler's search_path, and has %s", loan, got)
				}
			}
		})
	}
}

func TestCancellingReachesTheServerBehindAPooler(t *testing.T) {
	for _, mode := range []string{"session", "transaction"} {
		t.Run(mode, func(t *testing.T) {
			n := behindPgBouncer(t, mode, "")
			ctx, cancel := context.WithCancel(t.Context())
			go n.start("r", false).ExecContext(ctx, "SELECT pg_sleep(3600)")
			n.await(1, "wait_event = 'PgSleep'")
			cancel()
			n.await(0, "wait_event = 'PgSleep'")
		})
	}
}

func TestSettingOfATransactionReachesNoOtherBorrowerBehindAPooler(t *testing.T) {
	n := behindPgBouncer(t, "transaction", "")
	n.fn.DatabaseConnections = 3
	l, other, bug := n.start("r", false), n.start("r", false), testenv.KnownBug(t, "J1022")
	conn, err := l.Conn(t.Context()) // which holds open the moment between the commit and the cleaning
	must(t, err)
	defer conn.Close()
	run(t, conn, "BEGIN; SET search_path = archive; COMMIT")
	if ask(t, other, "SHOW search_path") == "archive" {
		bug.Errorf("another instance has the setting")
	}
}

func TestSettingThatAnotherClientOfAPoolerHasResetStaysReset(t *testing.T) {
	n := behindPgBouncer(t, "transaction", "")
	n.fn.DatabaseConnections = 3
	l, bug := n.start("r", false), testenv.KnownBug(t, "J1308")
	other, err := n.start("another", false).Conn(t.Context())
	must(t, err)
	defer other.Close()
	run(t, other, "SET search_path = archive")
	first, err := l.Conn(t.Context())
	must(t, err)
	must(t, first.PingContext(t.Context())) // for which the node opens a session
	run(t, other, "SET search_path = shop")
	must(t, first.Close())
	n.await(1, "state = 'idle' AND query LIKE 'SELECT set_config%'")
	if ask(t, l, "SHOW search_path") == "archive" {
		bug.Errorf("the node has brought it back")
	}
}
