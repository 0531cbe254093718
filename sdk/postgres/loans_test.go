//go:build !wasip1

package postgres

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

// A tracedConn passes on what wrappers commonly do, which leaves out driver.Validator.
type tracedConn interface {
	driver.Conn
	driver.ConnBeginTx
	driver.ConnPrepareContext
	driver.ExecerContext
	driver.QueryerContext
	driver.Pinger
	driver.NamedValueChecker
}

type tracingConnector struct{ driver.Connector }

func (c tracingConnector) Connect(ctx context.Context) (driver.Conn, error) {
	opened, err := c.Connector.Connect(ctx)
	if err != nil {
		return nil, err
	}
	return struct{ tracedConn }{opened.(tracedConn)}, nil
}

func TestIdleConnectionOfAWrappedDriverHoldsNoSession(t *testing.T) {
	n := newNode(t, 1)
	n.fn.Timeout = 20 * time.Second
	other, db := n.start("r", false), sql.OpenDB(tracingConnector{&connector{database: n.start("r", false).name}})
	var prepared *sql.Stmt
	for i, use := range []func() error{
		db.Ping,
		func() error { _, err := db.Exec("INSERT INTO notes VALUES ($1)", "lone"); return err },
		func() error { return db.QueryRow("SELECT 1").Scan(new(int)) },
		func() error { mustFail(t, db.QueryRow("SELECT 1/0").Err(), "division"); return nil },
		func() (err error) { prepared, err = db.Prepare("SELECT $1::int"); return err },
		func() error { return prepared.QueryRow(1).Scan(new(int)) },
		func() error {
			tx, err := db.Begin()
			must(t, err)
			run(t, tx, "INSERT INTO notes VALUES ('undone')")
			return tx.Rollback()
		},
		func() error { // a Conn keeps its session, here until its connection is next used
			conn, err := db.Conn(t.Context())
			must(t, err)
			run(t, conn, "SET lock_timeout = 77")
			if got := ask(t, conn, "SHOW lock_timeout"); got != "77ms" {
				t.Errorf("a Conn's setting is %s", got)
			}
			must(t, conn.Close())
			return db.Ping()
		},
	} {
		must(t, use())
		if err := other.Ping(); err != nil {
			t.Fatalf("after use %d: %v", i, err)
		}
	}
	if !n.noted("lone") || n.noted("undone") {
		t.Error("a statement had another's session")
	}
}

// Which sizes fill both directions depends on the sockets' buffers.
func TestBatchesThatFillBothDirectionsEnd(t *testing.T) {
	pool, err := OpenPool(newNode(t, 1).start("r", false).name)
	must(t, err)
	defer pool.Close()
	for count := 60; count <= 600; count += 10 {
		batch := &pgx.Batch{}
		for range count {
			batch.Queue("SELECT repeat($1::text, 4)", strings.Repeat("x", 1000))
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		err := pool.SendBatch(ctx, batch).Close()
		if cancel(); err != nil {
			t.Fatalf("a batch of %d: %v", count, err)
		}
	}
}

func TestBatchThatWouldLoseItsStateIsRefused(t *testing.T) {
	pool, err := OpenPool(newNode(t, 1).start("r", false).name)
	must(t, err)
	defer pool.Close()
	for texts, refused := range map[string]bool{
		"SELECT pg_try_advisory_lock(81)|SELECT 1":                       true,
		"SELECT 1|SELECT set_config('app.buyer', 'a', false)":            true,
		"SELECT pg_advisory_lock(82)|SELECT pg_advisory_unlock(82)":      false,
		"SELECT set_config('app.buyer', 'a', false)|SELECT * FROM notes": false,
	} {
		batch := &pgx.Batch{}
		for text := range strings.SplitSeq(texts, "|") {
			batch.Queue(text)
		}
		if err := pool.SendBatch(t.Context(), batch).Close(); refused {
			mustFail(t, err, "one Conn")
		} else {
			must(t, err)
		}
	}
}

func TestWhatALoanHoldsIsNamed(t *testing.T) {
	n := newNode(t, 1)
	for text, want := range map[string]string{
		"SELECT pg_advisory_lock(83)": "an advisory lock", "LISTEN news": "a LISTEN", "BEGIN": "a transaction", "SELECT 1": "",
	} {
		l := n.start("r", true)
		conn, err := l.Conn(t.Context())
		must(t, err)
		run(t, conn, text)
		if got, _ := l.client.Load().Held(); got != want {
			t.Errorf("after %s the loan holds %q", text, got)
		}
		l.end()
	}
}

func TestLockThatAWarmUpLeavesInAClosedConnIsNamed(t *testing.T) {
	n := newNode(t, 1)
	for text, left := range map[string]bool{
		"SELECT pg_try_advisory_lock(84)":                            true,
		"SELECT pg_advisory_lock(85); SELECT pg_advisory_unlock(85)": false,
	} {
		l := n.start("r", true)
		conn, err := l.Conn(t.Context())
		must(t, err)
		run(t, conn, text)
		must(t, conn.Close())
		if got, _ := l.client.Load().Held(); (got != "") != left {
			t.Errorf("after %s the warm-up holds %q", text, got)
		}
		l.end()
	}
}

// To close its pool ends a normal server's sessions, and so their locks.
func TestLockThatAWarmUpReleasesByClosingItsPoolIsNotNamed(t *testing.T) {
	n := newNode(t, 1)
	l := n.start("r", true)
	conn, err := l.Conn(t.Context())
	must(t, err)
	run(t, conn, "SELECT pg_advisory_lock(86)")
	must(t, conn.Close())
	must(t, l.DB.Close())
	if got, _ := l.client.Load().Held(); got != "" {
		t.Errorf("the deploy would be refused for %s", got)
	}
}

func TestClosingOnePoolReleasesOnlyItsOwnLocks(t *testing.T) {
	l := newNode(t, 1).start("r", true)
	pool, err := OpenPool(l.name)
	must(t, err)
	pooled, err := pool.Acquire(t.Context())
	must(t, err)
	_, err = pooled.Exec(t.Context(), "SELECT pg_advisory_lock(87)")
	must(t, err)
	pooled.Release()
	conn, err := l.Conn(t.Context())
	must(t, err)
	run(t, conn, "SELECT pg_advisory_lock(88)")
	must(t, conn.Close())
	pool.Close()
	if got, _ := l.client.Load().Held(); got == "" {
		t.Error("the lock in the pool that is still open was forgotten")
	}
	must(t, l.DB.Close())
	if got, _ := l.client.Load().Held(); got != "" {
		t.Errorf("the deploy would be refused for %s", got)
	}
}

// A pool gives its session back in a goroutine of its own, which may run just as the snapshot is taken.
func TestLoanThatEndsDuringTheLookHoldsNothing(t *testing.T) {
	l := newNode(t, 1).start("r", true)
	for range 100 {
		conn, err := l.Conn(t.Context())
		must(t, err)
		run(t, conn, "SELECT 1")
		closed := make(chan error)
		go func() { closed <- conn.Close() }()
		got, _ := l.client.Load().Held()
		if must(t, <-closed); got != "" {
			t.Fatalf("the deploy would be refused for %s", got)
		}
	}
}

func TestLockOfALoanThatEndsDuringTheLookIsNamed(t *testing.T) {
	n := newNode(t, 1)
	for range 20 {
		l := n.start("r", true)
		conn, err := l.Conn(t.Context())
		must(t, err)
		run(t, conn, "SELECT pg_advisory_lock(89)")
		closed := make(chan error)
		go func() { closed <- conn.Close() }()
		got, _ := l.client.Load().Held()
		if must(t, <-closed); !strings.Contains(got, "advisory lock") {
			t.Fatalf("the warm-up holds %q", got)
		}
		l.end()
	}
}
