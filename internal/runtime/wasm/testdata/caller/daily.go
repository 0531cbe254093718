package main

import (
	"context"
	"os"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/forktree/forktree/sdk/postgres"
)

var dailyWays = map[string]func(text string){
	"alone": func(text string) { db.Exec(text) },
	"batch": func(text string) {
		var batch pgx.Batch
		batch.Queue("SELECT 1")
		batch.Queue(text)
		pool, _ := postgres.OpenPool("orders")
		defer pool.Close()
		pool.SendBatch(context.Background(), &batch).Close()
	},
	"copy": func(string) {
		pool, _ := postgres.OpenPool("orders")
		defer pool.Close()
		pool.CopyFrom(context.Background(), pgx.Identifier{"sales"}, []string{"buyer"}, pgx.CopyFromRows([][]any{{"a refund"}}))
	},
}

// With DAILY, start-up reads the sales in a transaction, and a ticker runs that statement in one each day.
// With DAILY_IF_SOLD the ticker reads them as start-up did, and runs its statement only if there are any, in the way that DAILY_WAY names.
func init() {
	if text := os.Getenv("DAILY_IF_SOLD"); text != "" {
		anySold := func() bool { return db.QueryRow("SELECT buyer FROM sales").Scan(new(string)) == nil }
		anySold()
		go func() {
			for range time.Tick(24 * time.Hour) {
				if anySold() {
					dailyWays[os.Getenv("DAILY_WAY")](text)
				}
			}
		}()
	}
	text := os.Getenv("DAILY")
	if text == "" {
		return
	}
	run := func(text string) {
		if tx, err := db.Begin(); err == nil {
			tx.Exec(text)
			tx.Commit()
		}
	}
	run("SELECT * FROM sales")
	go func() {
		for range time.Tick(24 * time.Hour) {
			run(text)
		}
	}()
}
