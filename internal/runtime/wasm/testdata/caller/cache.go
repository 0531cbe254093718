package main

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/forktree/forktree/sdk/postgres"
)

// newCache answers with the number of sales, from a cache that ?reload=1 starts to reload, through
// "sql" or a "pool". ?first=1 asks something else before that, ?sell=1 sells in a query, and ?buyer= is stored after it.
func newCache(through string) http.Handler {
	const query = "-- name: Sales :one\nSELECT count(*) FROM sales WHERE buyer <> $1"
	var sales int
	load := func() { db.QueryRow(query, "nobody").Scan(&sales) }
	if through == "pool" {
		pool, _ := postgres.OpenPool("orders")
		load = func() { pool.QueryRow(context.Background(), query, "nobody").Scan(&sales) }
	}
	if through == "a ticker" {
		load = func() { db.QueryRow("SELECT count(*) FROM sales, pg_sleep(0.3)").Scan(&sales) }
		go func() {
			for range time.Tick(8 * time.Second) {
				load()
			}
		}()
	}
	load()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("first") != "" {
			db.QueryRow("SELECT 1").Scan(new(int))
		}
		if r.FormValue("sell") != "" {
			db.QueryRow("SELECT sell('eve')").Scan(new(int))
		}
		known := sales
		if r.FormValue("reload") != "" {
			go load()
		}
		if buyer := r.FormValue("buyer"); buyer != "" {
			db.Exec("INSERT INTO sales VALUES ($1)", buyer)
		}
		fmt.Fprint(w, known)
	})
}
