package main

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/forktree/forktree/sdk/postgres"
)

// newCache answers with the number of sales, from a cache that ?reload=1 starts to reload, through
// "sql" or a "pool". ?first=1 asks something else before that, ?sell=1 sells in a query, and ?buyer= is stored after it.
// ?think=1 has a goroutine compute before it stores that, and ?await=1 waits for the reload and answers with its result.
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
		var reload, thought sync.WaitGroup
		if r.FormValue("reload") != "" {
			reload.Go(load)
		}
		store := func() {
			if buyer := r.FormValue("buyer"); buyer != "" {
				db.Exec("INSERT INTO sales VALUES ($1)", buyer)
			}
		}
		if r.FormValue("think") == "" {
			store()
		} else {
			thought.Go(func() {
				for began := time.Now(); time.Since(began) < 300*time.Millisecond; {
				}
				store()
			})
			thought.Wait()
		}
		if r.FormValue("await") != "" {
			reload.Wait()
			known = sales
		}
		fmt.Fprint(w, known)
	})
}
