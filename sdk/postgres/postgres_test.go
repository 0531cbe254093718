//go:build !wasip1

package postgres

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

type tier int

func (tier) String() string { return "gold" }

func TestValuesAndErrorsAreThoseOfPgx(t *testing.T) {
	l := newNode(t, 2).start("r", false)
	direct, err := sql.Open("pgx", server.Address)
	must(t, err)
	defer direct.Close()
	outcome := func(db *sql.DB, text string, arguments []any) (seen string) {
		rows, err := db.Query(text, arguments...)
		if err != nil {
			refusal, _ := errors.AsType[*Error](err)
			return fmt.Sprintf("%v %#v", err, refusal)
		}
		for rows.Next() {
			var cell any
			err := rows.Scan(&cell)
			seen += fmt.Sprintf("%T %[1]v %v\n", cell, err)
		}
		return fmt.Sprint(seen, rows.Err())
	}
	for _, c := range [][]any{
		{"SELECT timestamptz '2030-01-01Z' + $1::interval", 10 * time.Minute},
		{"SELECT $1::text", tier(2)}, {"SELECT $1::int4", []byte("1250")}, {"SELECT $1::int4", 1 << 40},
		{"SELECT $1::jsonb", map[string]int{"a": 1}}, {"SELECT $1::int[]", []int{1, 2}}, {"SELECT $1::numeric", 0.1},
		{"SELECT $1::bytea", []byte(strings.Repeat("\x00S\x00\x00\x00\x04", 100_000))}, {"SELECT $1::text", nil},
		{"SELECT @a::int", pgx.NamedArgs{"a": 1}}, {"SELECT FROM generate_series(1, 2)"}, {"SELEKT"},
		{"SELECT 1 / (3 - i) FROM generate_series(1, 5) i"}, {"SELECT repeat('x', 1000) FROM generate_series(1, 3000)"},
		{"SHOW statement_timeout"},
	} {
		if got, want := outcome(l.DB, c[0].(string), c[1:]), outcome(direct, c[0].(string), c[1:]); got != want {
			t.Errorf("%s: got %.200s, and pgx gives %.200s", c[0], got, want)
		}
	}
}

func TestNothingCarriesOver(t *testing.T) {
	n := newNode(t, 1)
	const state = `SELECT concat_ws(' ', pg_backend_pid(), current_user, nullif(current_setting('app.buyer', true), ''), current_setting('search_path'),
		current_setting('idle_in_transaction_session_timeout'), to_regclass('cart'), (SELECT count(*) FROM pg_listening_channels()),
		(SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()), (SELECT count(*) FROM pg_prepared_statements))`
	other := n.start("r", false)
	clean := ask(t, other, state)
	for _, dies := range []bool{false, true} {
		l := n.start("r", false)
		conn, err := l.Conn(t.Context())
		must(t, err)
		run(t, conn, "SELECT set_config('app.buyer', $1, false), pg_advisory_lock(1)", "ada")
		run(t, conn, "SET search_path = x; CREATE TEMP TABLE cart (); LISTEN news; PREPARE p AS SELECT; RESET idle_in_transaction_session_timeout; SET ROLE teller")
		if got := ask(t, conn, state); !strings.Contains(got, "teller ada x 0") {
			t.Errorf("a Conn lost its state: %s", got)
		}
		if dies {
			run(t, conn, "BEGIN")
			l.end()
		} else {
			must(t, conn.Close())
		}
		if got := ask(t, other, state); got != clean {
			t.Errorf("the next borrower has %q, want %q", got, clean)
		}
	}
}

func TestStateThatWouldBeLostIsRefused(t *testing.T) {
	l := newNode(t, 1).start("r", false)
	pool, err := OpenPool(l.name)
	must(t, err)
	defer pool.Close()
	for _, text := range []string{"SET search_path = x", "LISTEN news", "SELECT pg_advisory_lock(2)", "BEGIN"} {
		_, err := l.Exec(text)
		mustFail(t, err, "one Conn")
		mustFail(t, l.QueryRow(text).Err(), "one Conn")
		_, err = pool.Exec(t.Context(), text)
		mustFail(t, err, "one Conn")
		mustFail(t, pool.QueryRow(t.Context(), text).Scan(), "one Conn")
		if l.hasSent(text) {
			t.Errorf("%s was sent", text)
		}
	}
	hooked, err := OpenPool(l.name, func(c *pgxpool.Config) {
		c.BeforeConnect = func(_ context.Context, c *pgx.ConnConfig) error { c.RuntimeParams["search_path"] = "x"; return nil }
	})
	must(t, err)
	defer hooked.Close()
	mustFail(t, hooked.Ping(t.Context()), "in the address")
	_, err = OpenPool(l.name, func(c *pgxpool.Config) { c.ConnConfig.RuntimeParams["search_path"] = "x" })
	mustFail(t, err, "in the address")
}

func TestPreparedStatementLeavesStateOnlyWhereItLasts(t *testing.T) {
	l := newNode(t, 3).start("r", false)
	const lock = "SELECT pg_try_advisory_lock($1)"
	var got bool
	prepared, err := l.Prepare(lock)
	must(t, err)
	mustFail(t, prepared.QueryRow(71).Scan(&got), "one Conn")

	tx, err := l.Begin()
	must(t, err)
	must(t, tx.Stmt(prepared).QueryRow(71).Scan(&got))
	_, err = prepared.Exec(71) // on another connection, where it is prepared again
	mustFail(t, err, "one Conn")
	must(t, tx.Rollback())

	conn, err := l.Conn(t.Context())
	must(t, err)
	defer conn.Close()
	prepared, err = conn.PrepareContext(t.Context(), lock)
	must(t, err)
	if must(t, prepared.QueryRow(72).Scan(&got)); ask(t, conn, "SELECT pg_advisory_unlock(72)") != "true" {
		t.Error("a Conn did not keep its lock")
	}
}

func TestWhatASnapshotHoldsWorksOrFailsLoudly(t *testing.T) {
	n := newNode(t, 3)
	l := n.start("r", true)
	run(t, l, "CREATE TABLE prices AS SELECT 7::int4 AS cents")
	prepared, err := l.Prepare("SELECT cents FROM prices WHERE cents >= $1")
	must(t, err)
	var cents string
	tx, err := l.Begin()
	must(t, err)
	run(t, tx, "INSERT INTO notes VALUES ('warm-up')")
	must(t, prepared.QueryRow(0).Scan(&cents))

	n.clone(l)
	n.await(0, "true")
	run(t, l, "ALTER TABLE prices ALTER cents TYPE float4 USING 7.5")
	if must(t, prepared.QueryRow("7.5").Scan(&cents)); cents != "7.5" {
		t.Errorf("after a migration, a prepared statement reads %s", cents)
	}
	mustFail(t, tx.Commit(), "open at the snapshot")
	if n.noted("warm-up") {
		t.Error("the warm-up's transaction was committed")
	}
}

// A lateTimer is a context whose deadline has passed before its timer has fired.
type lateTimer struct {
	context.Context
	expire context.CancelFunc
	passed bool
}

func (c *lateTimer) Deadline() (time.Time, bool) {
	if c.passed {
		time.AfterFunc(50*time.Millisecond, c.expire)
	}
	return time.Unix(0, 0), c.passed
}

func TestNothingIsSentAfterADeadline(t *testing.T) {
	n := newNode(t, 2)
	l := n.start("r", false)
	late := func() *lateTimer {
		ctx, expire := context.WithCancel(t.Context())
		return &lateTimer{Context: ctx, expire: expire}
	}
	ctx := late()
	tx, err := l.BeginTx(ctx, nil)
	must(t, err)
	run(t, tx, "INSERT INTO notes VALUES ('expired')")
	must(t, l.Ping())
	ctx.passed = true
	if tx.Commit() == nil || l.hasSent("commit") {
		t.Error("an expired transaction was committed")
	}
	ctx = late()
	ctx.passed = true
	if _, err := l.ExecContext(ctx, "INSERT INTO notes VALUES ('late')"); err == nil || l.hasSent("late") {
		t.Error("an expired statement was sent")
	}
	n.await(0, "xact_start IS NOT NULL")
}

func TestCancellingReachesTheServer(t *testing.T) {
	n := newNode(t, 1)
	l, waiting := n.start("r", false), n.start("r", false)
	ctx, cancel := context.WithCancel(t.Context())
	failed := make(chan error)
	go func() {
		_, err := l.ExecContext(ctx, "INSERT INTO notes SELECT 'slow' FROM pg_sleep($1)", 3600)
		failed <- err
	}()
	n.await(1, "wait_event = 'PgSleep'")

	short, stop := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer stop()
	if _, err := waiting.ExecContext(short, "INSERT INTO notes VALUES ('queued')"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("waiting for a session past the deadline gave %v", err)
	}
	cancel()
	if err := <-failed; !errors.Is(err, context.Canceled) {
		t.Errorf("cancelling gave %v", err)
	}
	n.await(0, "wait_event = 'PgSleep'")
	if must(t, l.Ping()); n.noted("slow") || n.noted("queued") {
		t.Error("a cancelled statement ran")
	}
}

func TestPool(t *testing.T) {
	n := newNode(t, 1)
	l, ctx := n.start("r", false), t.Context()
	pool, err := OpenPool(l.name, func(c *pgxpool.Config) {
		c.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, "SET app.shop = 'north'")
			return err
		}
	})
	must(t, err)
	defer pool.Close()
	for range 3 {
		must(t, pgx.BeginFunc(ctx, pool, func(tx pgx.Tx) error {
			_, err := tx.Exec(ctx, "CREATE TEMP TABLE seats (n int, label text)")
			must(t, err)
			const rows = 20_000
			_, err = tx.CopyFrom(ctx, pgx.Identifier{"seats"}, []string{"n", "label"}, pgx.CopyFromSlice(rows, func(i int) ([]any, error) {
				return []any{i, "a seat in the stalls"}, nil
			}))
			must(t, err)
			_, err = tx.Prepare(ctx, "sum", "SELECT count(*) || current_setting('app.shop') FROM seats")
			must(t, err)
			var got string
			if must(t, tx.QueryRow(ctx, "sum").Scan(&got)); got != "20000north" {
				t.Errorf("got %s", got)
			}
			// Both directions carry more than the sockets hold.
			batch := &pgx.Batch{}
			for range 2000 {
				batch.Queue("SELECT $1::text", strings.Repeat("x", 2000))
			}
			return tx.SendBatch(ctx, batch).Close()
		}))
		var shop string
		if must(t, pool.QueryRow(ctx, "SHOW app.shop").Scan(&shop)); shop != "north" {
			t.Errorf("AfterConnect's setting is %q", shop)
		}
		must(t, l.Ping()) // which needs the only session
	}
}

func TestNotificationsComeOnlyWhenAskedFor(t *testing.T) {
	n := newNode(t, 1)
	conn, err := n.start("r", false).Conn(t.Context())
	must(t, err)
	defer conn.Close()
	run(t, conn, "LISTEN flood")
	must(t, conn.Raw(func(raw any) error {
		listener := raw.(interface{ Conn() *pgx.Conn }).Conn()
		short, stop := context.WithTimeout(t.Context(), time.Millisecond)
		defer stop()
		if _, err := listener.WaitForNotification(short); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("waiting for nothing gave %v", err)
		}
		const count = 2000
		_, err := server.Exec(t.Context(), "SELECT pg_notify('flood', i || repeat(' ', 7000)) FROM generate_series(1, $1::int) i", count)
		must(t, err)
		n.await(1, "wait_event = 'ClientWrite'") // so the node is not reading them
		for i := range count {
			heard, err := listener.WaitForNotification(t.Context())
			if must(t, err); strings.TrimSpace(heard.Payload) != fmt.Sprint(i+1) {
				t.Fatalf("notification %d is %.10s", i+1, heard.Payload)
			}
		}
		return nil
	}))
}

func TestTheDeploySeesWhatIsSent(t *testing.T) {
	l := newNode(t, 1).start("r", false)
	if must(t, l.Ping()); l.sent != "" {
		t.Errorf("a ping counts as sending %q", l.sent)
	}
	run(t, l, "SELECT $1::text, $2::bytea", "an id", []byte{0, 255})
	if !l.hasSent("SELECT $1::text, $2::bytea\nan id\n00ff\n") {
		t.Errorf("a statement was described as %q", l.sent)
	}
}
