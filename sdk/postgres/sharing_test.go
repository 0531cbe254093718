package postgres

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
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

// Modules that were built before sessions were lent send whole statements.
func TestTheBlockingImportGetsCleanSessions(t *testing.T) {
	n := newNode(t, 1)
	client := n.pools.Client(&n.fn, "r", false)
	defer client.Close()
	do := func(verb abi.Verb, transaction, text string) (abi.SQLResult, error) {
		call := abi.SQLCall{Verb: verb, Database: "db", Transaction: transaction, Text: text}
		answer, err := client.DoLegacy(context.Background(), time.Minute, abi.AppendSQLCall(nil, call))
		if err != nil {
			return abi.SQLResult{}, err
		}
		return abi.ParseSQLResult(answer)
	}
	expect := func(transaction, text, want string) {
		t.Helper()
		result, err := do(abi.Query, transaction, text)
		if must(t, err); len(result.Cells) != 1 || string(result.Cells[0].Bytes) != want {
			t.Errorf("%s gave %+v, want %q", text, result, want)
		}
	}
	expect("", "SELECT set_config('app.buyer', 'ada', false)", "ada")
	expect("", "SHOW app.buyer", "ada")
	client.EndRequest()
	expect("", "SHOW app.buyer", "")

	for _, commit := range []bool{false, true} {
		began, err := do(abi.Begin, "", "")
		must(t, err)
		expect(began.Message, "SHOW statement_timeout", "0")
		expect(began.Message, "INSERT INTO notes VALUES ('legacy') RETURNING note", "legacy")
		_, err = do(abi.Exec, "", "SELECT")
		mustFail(t, err, "a transaction is open")
		if !commit {
			client.EndRequest()
		}
		if _, err = do(abi.Commit, began.Message, ""); (err == nil) != commit || n.noted("legacy") != commit {
			t.Errorf("committing gave %v", err)
		}
	}
	_, err := do(abi.Exec, "", "BEGIN")
	mustFail(t, err, "BeginTx")
	_, err = do(abi.Query, "", "SELECT repeat('x', 1000) FROM generate_series(1, 2000)")
	mustFail(t, err, "max_body_kb")
	if refused, err := do(abi.Query, "", "SELEKT"); err != nil || refused.State != "42601" {
		t.Errorf("a syntax error gave %+v, %v", refused, err)
	}
}
