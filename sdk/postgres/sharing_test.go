//go:build !wasip1

package postgres

import (
	"database/sql"
	"fmt"
	"sync"
	"testing"
	"time"
)

func TestQueriesBesideTransactionsDoNotDeadlock(t *testing.T) {
	n := newNode(t, 3)
	var instances sync.WaitGroup
	for i := range 12 {
		l := n.start("r", false)
		instances.Go(func() {
			for j := range 10 {
				tx, err := l.Begin()
				must(t, err)
				run(t, tx, "INSERT INTO notes VALUES ($1)", fmt.Sprint("undone", i, " ", j))
				run(t, l, "INSERT INTO notes VALUES ($1)", fmt.Sprint("beside", i, " ", j))
				if open := n.sessions("true"); open > 3 {
					t.Errorf("a pool of three has %d connections", open)
				}
				must(t, tx.Rollback())
			}
		})
	}
	instances.Wait()
	if !n.noted("beside11 9") || n.noted("undone11 9") {
		t.Error("a statement beside a transaction was part of it")
	}
}

func TestAPoolThatIsTooSmallSaysSo(t *testing.T) {
	n := newNode(t, 1)
	l := n.start("r", false)
	tx, err := l.Begin()
	must(t, err)
	n.fn.Timeout = 100 * time.Millisecond
	mustFail(t, l.Ping(), "raise database_connections")
	must(t, tx.Commit())
}

func TestALeakedTransactionGivesUpItsSession(t *testing.T) {
	n := newNode(t, 1)
	n.fn.Timeout = time.Second
	l := n.start("r", false)
	n.fn.Timeout = 2 * time.Minute // for the waits; the limit on idle transactions is taken by now
	tx, err := l.Begin()
	must(t, err)
	must(t, l.Ping())
	mustFail(t, tx.Commit(), "idle for longer")
}

func TestReleasesAndWarmupsShareTheBoundButNoSession(t *testing.T) {
	n := newNode(t, 2)
	n.pools.Prepare(t.Context(), &n.fn, "old")
	n.await(2, "true")
	const session = "SELECT pg_backend_pid() || ' ' || backend_start FROM pg_stat_activity WHERE pid = pg_backend_pid()"
	owners := map[string]string{}
	var mu sync.Mutex
	var instances sync.WaitGroup
	for owner, l := range map[string]*life{
		"old": n.start("old", false), "new": n.start("new", false), "refresh": n.start("old", true), "trial": n.start("old", true),
	} {
		instances.Go(func() {
			for range 20 {
				used, open := ask(t, l, session), n.sessions("true")
				mu.Lock()
				if was, ok := owners[used]; ok && was != owner || open > 2 {
					t.Errorf("%s has a session of %q, among %d", owner, was, open)
				}
				owners[used] = owner
				mu.Unlock()
			}
		})
	}
	instances.Wait()
}

func TestASessionThatEndedWhileIdleIsReplaced(t *testing.T) {
	n := newNode(t, 1)
	l := n.start("r", false)
	pid := ask(t, l, "SELECT pg_backend_pid()")
	n.await(1, "query LIKE 'SET idle%' AND state = 'idle' AND state_change < now() - interval '2 s'")
	_, err := server.Exec(t.Context(), "SELECT pg_terminate_backend("+pid+")")
	must(t, err)
	n.await(0, "true")
	must(t, l.Ping())
}

func TestBorrowersWithOpenRowsCanEachAskASecondQuestion(t *testing.T) {
	n, ctx := newNode(t, 3), t.Context()
	n.fn.Timeout = 30 * time.Second
	const text = "SELECT generate_series(1, $1::int)"
	type rows interface {
		Next() bool
		Scan(...any) error
		Err() error
	}
	lives := []*life{n.start("r", false), n.start("r", false), n.start("r", false)}
	prepared, err := lives[1].Prepare(text)
	must(t, err)
	pool, err := OpenPool(lives[2].name)
	must(t, err)
	counts, open := []int{50_000, 2, 50_000}, make([]rows, 3)
	open[0], err = lives[0].Query(text, counts[0])
	must(t, err)
	open[1], err = prepared.Query(counts[1])
	must(t, err)
	open[2], err = pool.Query(ctx, text, counts[2])
	must(t, err)
	for i, l := range lives {
		ask(t, l, "SELECT 1")
		read := 0
		for got := 0; open[i].Next(); {
			read++
			if must(t, open[i].Scan(&got)); got != read {
				t.Fatalf("row %d is %d", read, got)
			}
		}
		if must(t, open[i].Err()); read != counts[i] {
			t.Errorf("%d of %d rows arrived", read, counts[i])
		}
	}
	pool.Close()
}

func TestOpenRowsOnBothOfTwoConnectionsLeaveRoomForASecondQuestion(t *testing.T) {
	n := newNode(t, 2)
	n.fn.Timeout = 30 * time.Second
	lives := []*life{n.start("r", false), n.start("r", false)}
	must(t, lives[0].Ping())
	for _, l := range lives {
		rows, err := l.Query("SELECT generate_series(1, 2)")
		must(t, err)
		defer rows.Close()
	}
	for _, l := range lives {
		ask(t, l, "SELECT 1")
	}
}

func TestConnKeepsItsSessionThoughItsRowsAreOpenBesideAnotherStatement(t *testing.T) {
	l := newNode(t, 2).start("r", false)
	conn, err := l.Conn(t.Context())
	must(t, err)
	defer conn.Close()
	run(t, conn, "SET lock_timeout = 77")
	prepared, err := conn.PrepareContext(t.Context(), "SELECT 1")
	must(t, err)
	for _, query := range []func() (*sql.Rows, error){
		func() (*sql.Rows, error) { return conn.QueryContext(t.Context(), "SELECT 1") },
		func() (*sql.Rows, error) { return prepared.Query() },
	} {
		rows, err := query()
		must(t, err)
		ask(t, l, "SELECT 1")
		if must(t, rows.Close()); ask(t, conn, "SHOW lock_timeout") != "77ms" {
			t.Error("it has lost its setting")
		}
	}
}

func TestQueriesBesideConnsDoNotDeadlock(t *testing.T) {
	n := newNode(t, 3)
	var instances sync.WaitGroup
	for range 6 {
		l := n.start("r", false)
		instances.Go(func() {
			conn, err := l.Conn(t.Context())
			must(t, err)
			defer conn.Close()
			run(t, conn, "SELECT pg_sleep(0.3)")
			ask(t, l, "SELECT 1")
		})
	}
	instances.Wait()
}
