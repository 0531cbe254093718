package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// /card reads under row-level security, with a setting of the session.
var _ = route("/card", func(r *http.Request) []any {
	ctx := r.Context()
	conn, err := db.Conn(ctx)
	if err != nil {
		return []any{err}
	}
	defer conn.Close()
	_, err = conn.ExecContext(ctx, "SELECT set_config('shop.buyer', $1, false), set_config('role', 'buyer', false)", r.FormValue("buyer"))
	defer conn.ExecContext(ctx, "RESET ROLE")
	post(ctx, "/price", "") // others use the database meanwhile
	var card string
	return []any{errors.Join(err, conn.QueryRowContext(ctx, "SELECT card FROM cards").Scan(&card)), card}
})

var _ = route("/lock", func(r *http.Request) []any {
	tx, err := db.BeginTx(r.Context(), nil)
	if err != nil {
		return []any{err}
	}
	defer tx.Rollback()
	if _, err := tx.Exec("SELECT pg_advisory_xact_lock(7)"); err != nil || r.FormValue("then") != "panic" {
		return []any{err}
	}
	panic("on purpose")
})

const note = "INSERT INTO notes VALUES ($1)"

var _ = route("/expire", func(r *http.Request) []any {
	ctx, cancel := context.WithTimeout(r.Context(), 100*time.Millisecond)
	defer cancel()
	tx, err := db.BeginTx(ctx, nil)
	if err != nil {
		return []any{expired(err)}
	}
	tx.Exec(note, "expired")
	post(ctx, "/stall", "")
	_, late := db.ExecContext(ctx, note, "late")
	return []any{tx.Commit() != nil && expired(late)}
})

var _ = route("/slow-query", func(r *http.Request) []any {
	ctx, cancel := context.WithTimeout(r.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := db.ExecContext(ctx, "SELECT pg_sleep(600)")
	return []any{expired(err)}
})

var _ = route("/beside", func(r *http.Request) []any {
	tx, err := db.BeginTx(r.Context(), nil)
	if err != nil {
		return []any{err}
	}
	_, inside := tx.Exec(note, "rolled back")
	beside := make(chan error)
	go func() {
		_, err := db.Exec(note, "beside")
		beside <- err
	}()
	return []any{inside, <-beside, tx.Rollback()}
})

var _ = route("/commit-later", func(*http.Request) []any {
	tx, err := db.Begin()
	if err != nil {
		return []any{err}
	}
	_, err = tx.Exec(note, "committed later")
	time.AfterFunc(50*time.Millisecond, func() { tell("/told", tx.Commit()) })
	return []any{err}
})

type seatState int

func (seatState) String() string { return "held" }

var _ = route("/values", func(*http.Request) (results []any) {
	for _, c := range []struct {
		query    string
		argument any
	}{
		{"SELECT '2027-01-01 10:00Z'::timestamptz + $1::interval", 10 * time.Minute},
		{"SELECT $1::text", seatState(1)},
		{"SELECT $1::int4", []byte("1250")},
		{"SELECT $1::jsonb", map[string]int{"seats": 2}},
		{"SELECT $1::int8[]", []int64{1, 2}},
		{"SELECT $1::numeric", "12.50"},
		{"SELECT $1::timestamp", time.Date(2027, 7, 1, 10, 0, 0, 0, time.Local)},
		{"SELECT $1::bytea", []byte{0, 255}},
		{"SELECT $1::float4", 0.1},
		{"SELECT 1 / $1::int", 0},
		{"SELECT $1::text", nil},
	} {
		var value any
		err := db.QueryRow(c.query, c.argument).Scan(&value)
		refusal, _ := errors.AsType[*pgconn.PgError](err)
		results = append(results, fmt.Sprintf("%s: %T %v, %v, %t\n", c.query, value, value, err, refusal != nil))
	}
	return append(results, "a row with no columns:", !errors.Is(db.QueryRow("SELECT FROM cards").Scan(), sql.ErrNoRows), statementTimeout())
})

func statementTimeout() (timeout string) {
	tx, err := db.Begin()
	if err != nil {
		return err.Error()
	}
	defer tx.Rollback()
	tx.QueryRow("SHOW statement_timeout").Scan(&timeout)
	return timeout
}

var _ = route("/sell", func(r *http.Request) []any {
	at := time.Date(2030, 3, 4, 19, 30, 0, 0, time.UTC)
	_, err := db.Exec("INSERT INTO sales (id, price, at) VALUES ($1, $2, $3) ON CONFLICT DO NOTHING", r.FormValue("id"), 19.99, at)
	return []any{err}
})
