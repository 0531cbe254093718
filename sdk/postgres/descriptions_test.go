//go:build !wasip1

package postgres

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

func TestWritesFollowAWidenedColumn(t *testing.T) {
	const insert = "INSERT INTO sales VALUES ($1, $2)"
	for _, cloned := range []bool{false, true} {
		t.Run(fmt.Sprint("cloned=", cloned), func(t *testing.T) {
			n, ctx := newNode(t, 2), t.Context()
			l := n.start("r", cloned)
			pool, err := OpenPool(l.name, func(c *pgxpool.Config) { c.MaxConns = 1 })
			must(t, err)
			defer pool.Close()
			run(t, l, "CREATE TABLE sales (way text, price integer)")
			prepared, err := l.Prepare(insert)
			must(t, err)
			ways := map[string]func(sale ...any) error{
				"exec":      func(sale ...any) error { _, err := l.Exec(insert, sale...); return err },
				"prepared":  func(sale ...any) error { _, err := prepared.Exec(sale...); return err },
				"returning": func(sale ...any) error { return l.QueryRow(insert+" RETURNING price", sale...).Scan(new(string)) },
				"pool":      func(sale ...any) error { _, err := pool.Exec(ctx, insert, sale...); return err },
				"transaction": func(sale ...any) error {
					return pgx.BeginFunc(ctx, pool, func(tx pgx.Tx) error { _, err := tx.Exec(ctx, insert, sale...); return err })
				},
				"batch": func(sale ...any) error {
					batch := &pgx.Batch{}
					batch.Queue(insert, sale...)
					for i := range 3 * mostDescriptions {
						batch.Queue(fmt.Sprint("SELECT $1 + ", i), 1)
					}
					return pool.SendBatch(ctx, batch).Close()
				},
				"after a ping": func(sale ...any) error {
					return pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
						pinged := conn.Ping(ctx)
						_, err := conn.Exec(ctx, insert, sale...)
						return errors.Join(pinged, err)
					})
				},
			}
			for way, sell := range ways {
				must(t, sell(way, 20.0))
			}
			if cloned {
				n.clone(l)
			}
			_, err = server.Exec(ctx, "ALTER TABLE "+n.fn.Name+".sales ALTER price TYPE numeric")
			must(t, err)
			for way, sell := range ways {
				must(t, sell(way, 19.99))
				if stored := ask(t, l, "SELECT min(price)::text FROM sales WHERE way = $1", way); stored != "19.99" {
					t.Errorf("%s stored 19.99 as %s", way, stored)
				}
			}
		})
	}
}

func TestTransactionFollowsItsOwnChangeOfTheSchema(t *testing.T) {
	tx, err := newNode(t, 1).start("r", false).Begin()
	must(t, err)
	run(t, tx, "CREATE TABLE sales (price integer)")
	run(t, tx, "INSERT INTO sales VALUES ($1)", 20.0)
	run(t, tx, "ALTER TABLE sales ALTER price TYPE numeric")
	run(t, tx, "INSERT INTO sales VALUES ($1)", 19.99)
	if stored := ask(t, tx, "SELECT min(price)::text FROM sales"); stored != "19.99" {
		t.Errorf("19.99 was stored as %s", stored)
	}
	must(t, tx.Rollback())
}

func TestTransactionFollowsAQueryThatChangesItsSearchPath(t *testing.T) {
	tx, err := newNode(t, 1).start("r", false).Begin()
	must(t, err)
	run(t, tx, "CREATE TABLE sales (price integer); CREATE SCHEMA exact CREATE TABLE sales (price numeric)")
	run(t, tx, "INSERT INTO sales VALUES ($1)", 20.0)
	run(t, tx, "SELECT set_config('search_path', $1, true)", "exact")
	run(t, tx, "INSERT INTO sales VALUES ($1)", 19.99)
	if stored := ask(t, tx, "SELECT price::text FROM exact.sales"); stored != "19.99" {
		t.Errorf("19.99 was stored as %s", stored)
	}
	must(t, tx.Rollback())
}

// A database that is restored from a dump has other numbers for its types.
func TestStatementOutlivesTheNumberOfItsType(t *testing.T) {
	l := newNode(t, 1).start("r", false)
	for range 2 {
		run(t, l, "DROP TYPE IF EXISTS state; CREATE TYPE state AS ENUM ('paid')")
		if got := ask(t, l, "SELECT $1::state", "paid"); got != "paid" {
			t.Errorf("got %s", got)
		}
	}
}

func TestAddressChoosesTheExecModeUnlessTheProgramDoes(t *testing.T) {
	n := newNode(t, 1)
	n.more = "&default_query_exec_mode=simple_protocol"
	l := n.start("r", false)
	const text = "SELECT current_query() WHERE $1 = 'seat'" // which only that mode fills in
	if ask(t, l, text, "seat") == text {
		t.Error("a *sql.DB ignored the address")
	}
	for mode, filled := range map[pgx.QueryExecMode]bool{pgx.QueryExecModeCacheStatement: true, pgx.QueryExecModeExec: false} {
		pool, err := OpenPool(l.name, func(c *pgxpool.Config) { c.ConnConfig.DefaultQueryExecMode = mode })
		must(t, err)
		var sent string
		if must(t, pool.QueryRow(t.Context(), text, "seat").Scan(&sent)); (sent != text) != filled {
			t.Errorf("a pool in the mode %v sent %s", mode, sent)
		}
		pool.Close()
	}
}

func TestFailureToConnectNamesItsCause(t *testing.T) {
	for more, cause := range map[string]string{
		"&target_session_attrs=standby":                                "the role that target_session_attrs asks for",
		"&host=127.0.0.1&sslmode=verify-full&sslrootcert=/no/such.crt": "cannot read a file",
	} {
		t.Run(cause, func(t *testing.T) {
			n := newNode(t, 1)
			n.more = more
			mustFail(t, n.start("r", false).Ping(), cause)
		})
	}
}

func TestNamedStatementKeepsNoOtherDescription(t *testing.T) {
	n, ctx := newNode(t, 1), t.Context()
	pool, err := OpenPool(n.start("r", false).name, func(c *pgxpool.Config) {
		c.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error {
			_, err := conn.Prepare(ctx, "clock", "SELECT now()")
			return err
		}
	})
	must(t, err)
	defer pool.Close()
	tx, err := pool.Begin(ctx)
	must(t, err)
	defer tx.Rollback(ctx)
	for _, step := range [][]any{
		{"CREATE TABLE sales (price integer)"}, {"INSERT INTO sales VALUES ($1)", 5.0}, {"clock"},
		{"ALTER TABLE sales ALTER price TYPE numeric"}, {"INSERT INTO sales VALUES ($1)", 19.99}, {"clock"},
	} {
		_, err := tx.Exec(ctx, step[0].(string), step[1:]...)
		must(t, err)
	}
	var stored string
	if must(t, tx.QueryRow(ctx, "SELECT max(price)::text FROM sales").Scan(&stored)); stored != "19.99" {
		t.Errorf("19.99 was stored as %s", stored)
	}
}
