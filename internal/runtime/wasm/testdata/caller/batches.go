package main

import (
	"net/http"
	"time"

	"github.com/forktree/forktree/sdk"
)

// newBatchingShop queues each /queue?buyer=, and stores them all every hour. Its hook starts that loop and a reload through one helper.
func newBatchingShop() http.Handler {
	queue := make(chan string, 100)
	sdk.AfterClone(func() {
		every(10*time.Minute, func() { db.Exec("SELECT 1") })
		every(time.Hour, func() {
			for len(queue) > 0 {
				db.Exec("INSERT INTO sales VALUES ($1)", <-queue)
			}
		})
	})
	return http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/queue" {
			queue <- r.FormValue("buyer")
		}
	})
}

//go:noinline
func every(period time.Duration, work func()) {
	go func() {
		for range time.Tick(period) {
			work()
		}
	}()
}
