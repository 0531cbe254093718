//go:build !wasip1

package postgres

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/forktree/forktree/internal/runtime/wasm/pgpool"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// behindPgBouncer returns a node whose address leads to a real pooler, and ends in more.
func behindPgBouncer(t *testing.T, mode, more string) *node {
	return behindPgBouncerWith(t, mode, more, "")
}

func behindPgBouncerWith(t *testing.T, mode, more, onConnecting string, lines ...string) *node {
	n, program := newNode(t, 1), testenv.Tool(t, "pgbouncer")
	dir, err := os.MkdirTemp("", "forktree-pooler-") // short enough for a socket
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	must(t, os.Chmod(dir, 0o777))
	_, err = server.Exec(t.Context(), "CREATE DATABASE "+n.fn.Name) // so that no other test's stored functions count
	must(t, err)
	database, settings := server.Config().ConnConfig, filepath.Join(dir, "pgbouncer.ini")
	text := fmt.Sprintf("[databases]\npostgres = host=%s user=%s dbname=%s connect_query='SET search_path = shop; SET app.venue = arena%s'\n"+
		"[pgbouncer]\nunix_socket_dir = %s\nauth_type = any\npool_mode = %s\n",
		database.Host, database.User, n.fn.Name, onConnecting, dir, mode)
	for _, line := range lines {
		text += line + "\n"
	}
	if os.Getuid() == 0 {
		text += "user = postgres\n"
	}
	must(t, os.WriteFile(settings, []byte(text), 0o644))
	pooler := exec.CommandContext(t.Context(), program, settings)
	must(t, pooler.Start())
	t.Cleanup(func() { _ = pooler.Wait() })
	address := "postgres://lab@/postgres?port=6432&host=" + dir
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
	n.pooler = address
	n.pools = pgpool.New("node", func(string) ([]byte, error) { return []byte(address + more), nil })
	t.Cleanup(n.pools.Close)
	return n
}

func TestSettingsLastBehindAPooler(t *testing.T) {
	for _, mode := range []string{"session", "transaction", "statement"} {
		t.Run(mode, func(t *testing.T) {
			l := behindPgBouncer(t, mode, "&timezone=Asia/Tokyo&datestyle=ISO,DMY").start("r", false)
			for loan := range 3 {
				if got := ask(t, l, "SELECT '04/03/2027 20:00'::timestamptz::text"); got != "2027-03-04 20:00:00+09" {
					t.Errorf("loan %d reads the time as %s", loan, got)
				}
				if got := ask(t, l, sessionState); got != poolersState {
					t.Errorf("loan %d has lost the pooler's settings, and has %s", loan, got)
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

// asOther runs a text as another client of the pooler, and returns its last value.
func (n *node) asOther(text string) (value string) {
	n.t.Helper()
	conn, err := pgconn.Connect(n.t.Context(), n.pooler)
	must(n.t, err)
	defer conn.Close(n.t.Context())
	results, err := conn.Exec(n.t.Context(), text).ReadAll()
	must(n.t, err)
	for _, result := range results {
		for _, row := range result.Rows {
			value = string(row[0])
		}
	}
	return value
}

const (
	sessionState = `SELECT concat_ws(' ', current_setting('search_path'), current_setting('app.' || 'venue', true), current_user,
		current_setting('lock_timeout'), nullif(current_setting('app.buyer', true), ''), to_regclass('basket'))`
	poolersState = "shop arena lab 0"
)

func TestWhatALoanLeavesReachesNoOtherClientOfAPooler(t *testing.T) {
	const stored = "CREATE FUNCTION public.enter(key text) RETURNS text LANGUAGE sql AS "
	for name, c := range map[string]struct{ schema, change, state string }{
		"transaction": {"", "BEGIN; SET search_path = archive; COMMIT", "archive arena lab 0"},
		"several":     {"", "SET lock_timeout = 7; SET app.venue = club; SET app.buyer = ann; SET ROLE teller", "shop club teller 7ms ann"},
		"computed":    {"", "SELECT set_config('app.' || 'venue', 'club', false)", "shop club lab 0"},
		"reset":       {"", "RESET ALL", `"$user", public  lab 0`},
		"table":       {"", "CREATE TEMP TABLE basket ()", poolersState + " basket"},
		"stored":      {stored + "$$SELECT set_config('app.buyer', key, false)$$", "SELECT public.enter('ann')", poolersState + " ann"},
		"stored name": {stored + "$$SELECT set_config(key, 'ann', false)$$", "SELECT public.enter('app.buyer')", poolersState + " ann"},
	} {
		for _, mode := range []string{"session", "transaction"} {
			t.Run(name+"/"+mode, func(t *testing.T) {
				n := behindPgBouncer(t, mode, "")
				if c.schema != "" {
					migration := n.start("before", true)
					run(t, migration, c.schema)
					migration.end()
					n.pools.Forget(n.fn.Name)
				}
				l := n.start("r", false)
				for loan := range 3 {
					conn, err := l.Conn(t.Context())
					must(t, err)
					run(t, conn, c.change)
					for _, failing := range []string{"SELECT 1/0", "BEGIN; no statement"} {
						_, err = conn.ExecContext(t.Context(), failing)
						mustFail(t, err, "ERROR")
					}
					if mode == "transaction" {
						if got := n.asOther(sessionState); got != poolersState {
							t.Errorf("during loan %d another client has %q", loan, got)
						}
					}
					if got := ask(t, conn, sessionState); got != c.state {
						t.Errorf("loan %d has %q", loan, got)
					}
					must(t, conn.Close())
					if got := ask(t, l, sessionState); got != poolersState {
						t.Errorf("after loan %d the next has %q", loan, got)
					}
				}
			})
		}
	}
}

func TestOrdersBesideReportsStayInTheirSchemaBehindAPooler(t *testing.T) {
	n := behindPgBouncer(t, "transaction", "")
	n.fn.DatabaseConnections = 4
	n.asOther("CREATE SCHEMA shop CREATE TABLE orders (id int); CREATE SCHEMA archive CREATE TABLE orders (id int)")
	var instances sync.WaitGroup
	for instance := range 4 {
		l := n.start("r", false)
		instances.Go(func() {
			for i := range 50 {
				if instance > 0 {
					run(t, l, "INSERT INTO orders VALUES ($1)", i)
					continue
				}
				tx, err := l.Begin()
				must(t, err)
				run(t, tx, "SET search_path = archive")
				must(t, tx.Commit())
			}
		})
	}
	instances.Wait()
	if got := n.asOther("SELECT count(*) FROM shop.orders"); got != "150" {
		t.Errorf("%s of 150 orders are in their table", got)
	}
}

func TestSettingThatAnotherClientOfAPoolerHasResetStaysReset(t *testing.T) {
	n := behindPgBouncer(t, "transaction", "")
	l := n.start("r", false)
	for _, own := range []string{"SELECT 1", "SET lock_timeout = 7; SELECT 1", "SET lock_timeout = 7; SELECT 1"} {
		n.asOther("SET search_path = archive")
		run(t, l, own)
		for n.asOther("SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend' AND state <> 'idle'") != "1" {
			time.Sleep(5 * time.Millisecond)
		}
		n.onEverySession("SET search_path = shop")
		for range 2 {
			if got := ask(t, l, "SHOW search_path"); got != "shop" {
				t.Fatalf("after %q the node has brought back %s", own, got)
			}
		}
	}
}

func TestSettingThatAnotherClientResetsDuringALoanStaysReset(t *testing.T) {
	n := behindPgBouncerWith(t, "transaction", "", "", "default_pool_size = 1")
	l := n.start("r", false)
	other, err := pgconn.Connect(t.Context(), n.pooler)
	must(t, err)
	defer other.Close(t.Context())
	for _, own := range []string{"-- ping", "SELECT 1", "SET lock_timeout = 7"} {
		n.asOther("SET search_path = archive")
		loan, err := l.Conn(t.Context())
		must(t, err)
		run(t, loan, own)
		// The reset waits for the only session, if the loan keeps that.
		giveBack := time.AfterFunc(300*time.Millisecond, func() { loan.Close() })
		must(t, other.Exec(t.Context(), "SET search_path = shop").Close())
		if giveBack.Stop() {
			must(t, loan.Close())
		}
		for _, got := range []string{ask(t, l, "SHOW search_path"), n.asOther("SHOW search_path")} {
			if got != "shop" {
				t.Fatalf("after %q the node has brought back %s", own, got)
			}
		}
	}
}

// onEverySession has open transactions take more of the pooler's sessions than a test has made it open.
func (n *node) onEverySession(text string) {
	for range 4 {
		conn, err := pgconn.Connect(n.t.Context(), n.pooler)
		must(n.t, err)
		defer conn.Close(n.t.Context())
		must(n.t, conn.Exec(n.t.Context(), "BEGIN;"+text).Close())
		defer func() { must(n.t, conn.Exec(n.t.Context(), "COMMIT").Close()) }()
	}
}

func TestConnWithSettingsDoesAllThatPgxDoesBehindAPooler(t *testing.T) {
	for _, mode := range []string{"session", "transaction"} {
		t.Run(mode, func(t *testing.T) {
			n, ctx := behindPgBouncer(t, mode, ""), t.Context()
			pool, err := OpenPool(n.start("r", false).name, func(c *pgxpool.Config) {
				c.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error {
					_, err := conn.Exec(ctx, "SET search_path = public")
					return err
				}
			})
			must(t, err)
			defer pool.Close()
			_, err = pool.Exec(ctx, "CREATE TABLE seats (seat text UNIQUE DEFERRABLE INITIALLY DEFERRED)")
			must(t, err)
			var before, after, count int
			must(t, pool.QueryRow(ctx, "SELECT pg_backend_pid()").Scan(&before))
			conn, err := pool.Acquire(ctx)
			must(t, err)
			defer conn.Release()
			exec := func(text string, arguments ...any) error { _, err := conn.Exec(ctx, text, arguments...); return err }
			copyIn := func(table, rows string) error {
				_, err := conn.Conn().PgConn().CopyFrom(ctx, strings.NewReader(rows), "COPY "+table+" FROM STDIN")
				return err
			}
			const insert = "INSERT INTO seats VALUES (left($1, 20))"
			for _, way := range []pgx.QueryExecMode{pgx.QueryExecModeCacheDescribe, pgx.QueryExecModeDescribeExec, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
				must(t, exec(insert, way, way.String()+strings.Repeat(" ", 200_000)))
			}
			must(t, exec("VACUUM seats"))
			must(t, copyIn("seats", "a\nb\n"))
			mustFail(t, copyIn("seats", "c\na\n"), "duplicate")
			mustFail(t, copyIn("nowhere", strings.Repeat("c\n", 200_000)), "does not exist")
			var copied strings.Builder
			_, err = conn.Conn().PgConn().CopyTo(ctx, &copied, "COPY (SELECT count(*) FROM seats) TO STDOUT")
			must(t, err)
			batch := &pgx.Batch{}
			batch.Queue(insert, "d")
			batch.Queue(insert, "e")
			must(t, conn.SendBatch(ctx, batch).Close())
			mustFail(t, exec("BEGIN; SELECT 1/0; COMMIT"), "division")
			mustFail(t, exec(insert, "f"), "aborted")
			for _, text := range []string{"ROLLBACK", "BEGIN", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "DELETE FROM seats", "ROLLBACK"} {
				must(t, exec(text))
			}
			must(t, conn.QueryRow(ctx, "SELECT pg_backend_pid(), count(*) FROM seats").Scan(&after, &count))
			if seen := n.asOther("SELECT count(*) FROM public.seats"); count != 8 || seen != "8" || copied.String() != "6\n" || after != before {
				t.Errorf("it has %d of 8 rows, another client sees %s, it copied %q of 6, and its session went from %d to %d", count, seen, &copied, before, after)
			}
			if mode == "session" {
				must(t, exec("DO $$BEGIN LISTEN news; END$$"))
				n.asOther("NOTIFY news")
				ctx, cancel := context.WithTimeout(ctx, time.Minute)
				defer cancel()
				_, err = conn.Conn().WaitForNotification(ctx)
				must(t, err)
			}
		})
	}
}

func TestLongStatementThatWasDescribedIsRunBehindAPooler(t *testing.T) {
	l := behindPgBouncer(t, "session", "&default_query_exec_mode=describe_exec").start("r", false)
	if got := ask(t, l, "SELECT length('"+strings.Repeat("x", 1_300_000)+"')"); got != "1300000" {
		t.Errorf("got %s", got)
	}
}

func TestCopyOnAConnThatWasIdleHasItsOwnTimeBehindAPooler(t *testing.T) {
	n, ctx := behindPgBouncer(t, "transaction", ""), t.Context()
	n.asOther("CREATE TABLE public.sales (seat text, at timestamptz DEFAULT now())")
	pool, err := OpenPool(n.start("r", false).name)
	must(t, err)
	defer pool.Close()
	conn, err := pool.Acquire(ctx)
	must(t, err)
	defer conn.Release()
	_, err = conn.Exec(ctx, "SELECT pg_advisory_lock(1)")
	must(t, err)
	n.await(1, "state = 'idle in transaction'")
	before := n.asOther("SELECT now()")
	_, err = conn.Conn().PgConn().CopyFrom(ctx, strings.NewReader("a\n"), "COPY public.sales (seat) FROM STDIN")
	if must(t, err); n.asOther("SELECT at > '"+before+"' FROM public.sales") != "t" {
		t.Error("the row is older than its statement")
	}
}

func TestSettingThatNoTextShowsIsCleanedBehindAPooler(t *testing.T) {
	n := behindPgBouncer(t, "transaction", "")
	n.asOther("CREATE FUNCTION public.obey(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END'")
	l := n.start("r", false)
	for loan := range 3 {
		run(t, l, "SELECT public.obey($1)", "SET search_path = archive")
		if got := ask(t, l, sessionState); got != poolersState {
			t.Errorf("after loan %d the next has %q", loan, got)
		}
	}
}

func TestRoleThatMayNotReadStoredFunctionsWorksBehindAPooler(t *testing.T) {
	n := behindPgBouncerWith(t, "transaction", "", "; SET ROLE teller")
	n.asOther("SET LOCAL ROLE lab; REVOKE SELECT ON pg_proc FROM PUBLIC;" +
		"CREATE FUNCTION public.enter() RETURNS text LANGUAGE sql AS $$SELECT set_config('app.buyer', 'ann', false)$$")
	l := n.start("r", false)
	run(t, l, "SELECT public.enter()")
	if got := ask(t, l, sessionState); got != "shop arena teller 0" || ask(t, l, "SELECT has_table_privilege('pg_proc', 'SELECT')") != "false" {
		t.Errorf("the next loan has %q", got)
	}
}

const obeying = `SET LOCAL search_path = public;
	CREATE FUNCTION obey(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END';
	CREATE FUNCTION reckon(sum text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SELECT ' || sum; END$$;
	CREATE TABLE steps AS SELECT 'SET app.buyer = ann' AS command, $$set_config('app.buyer', 'ann', false)$$ AS sum;
	CREATE FUNCTION enter() RETURNS void LANGUAGE sql AS 'SELECT public.obey(command) FROM public.steps';`

func TestMadeUpSettingThatNoTextShowsIsCleanedBehindAPooler(t *testing.T) {
	const trigger = `CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM public.enter(); RETURN NULL; END';
		CREATE TABLE sales (); CREATE TRIGGER noted AFTER INSERT ON sales EXECUTE FUNCTION note()`
	for name, c := range map[string]struct {
		schema, statement string
		arguments         []any
	}{
		"argument":   {"", "SELECT public.obey($1)", []any{"SET app.buyer = ann"}},
		"expression": {"", "SELECT public.reckon($1)", []any{"set_config('app.venue', 'club', false)"}},
		"caller":     {"", "SELECT public.enter()", nil},
		"block":      {"", "DO $$BEGIN EXECUTE (SELECT command FROM public.steps); END$$", nil},
		"trigger":    {trigger, "INSERT INTO public.sales DEFAULT VALUES", nil},
	} {
		for _, mode := range []string{"session", "transaction"} {
			t.Run(name+"/"+mode, func(t *testing.T) {
				n := behindPgBouncer(t, mode, "")
				n.migrate(obeying + c.schema)
				l := n.start("r", false)
				for loan := range 2 {
					run(t, l, c.statement, c.arguments...)
					if got := ask(t, l, sessionState); got != poolersState {
						t.Errorf("after loan %d the next has %q", loan, got)
					}
				}
			})
		}
	}
}

// migrate hangs up inside a transaction, so that the pooler replaces the session. In session mode it would lose its settings.
func (n *node) migrate(text string) { n.asOther("BEGIN;" + text + "; COMMIT; BEGIN") }

func TestFunctionThatRunsItsArgumentCostsOtherStatementsNoSessionBehindAPooler(t *testing.T) {
	n := behindPgBouncer(t, "session", "")
	n.migrate(obeying)
	l := n.start("r", false)
	const process = "SELECT pg_backend_pid() FROM public.reckon('1 + 1')"
	if before, after := ask(t, l, process), ask(t, l, process); before != after {
		t.Errorf("the session went from %s to %s", before, after)
	}
}

func TestMadeUpSettingFromARowsExpressionIsCleanedBehindAPooler(t *testing.T) {
	n, bug := behindPgBouncer(t, "transaction", ""), testenv.KnownBug(t, "J1574")
	n.migrate(obeying)
	l := n.start("r", false)
	run(t, l, "SELECT public.reckon(sum) FROM public.steps")
	if got := ask(t, l, sessionState); got != poolersState {
		bug.Errorf("the next loan has %q", got)
	}
}
