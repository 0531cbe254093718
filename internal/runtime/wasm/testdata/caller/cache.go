package main

import (
	"context"
	"fmt"
	"net/http"
	"os"

	"github.com/forktree/forktree/sdk"
	"github.com/forktree/forktree/sdk/postgres"
)

// newCache answers with the number of sales, from a cache that each request starts to reload, through
// "sql" or a "pool". With RECIPE set, each instance reloads it first.
func newCache(through string) http.Handler {
	const query = "SELECT count(*) FROM sales WHERE buyer <> $1"
	var sales int
	load := func() { db.QueryRow(query, "nobody").Scan(&sales) }
	if through == "pool" {
		pool, _ := postgres.OpenPool("orders")
		load = func() { pool.QueryRow(context.Background(), query, "nobody").Scan(&sales) }
	}
	load()
	if os.Getenv("RECIPE") != "" {
		sdk.AfterClone(load)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, sales)
		go load()
	})
}
