package main

import (
	"net/http"
	"sync"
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

// newLockedShop has a queue with no channel for each of three paths, whose loops also reload, or begin as a reload does.
func newLockedShop() http.Handler {
	var mu sync.Mutex
	queues := map[string][]string{}
	store := func(path string, most int) {
		mu.Lock()
		buyers := queues[path][:min(most, len(queues[path]))]
		queues[path] = queues[path][len(buyers):]
		mu.Unlock()
		for _, buyer := range buyers {
			db.Exec("INSERT INTO sales VALUES ($1)", buyer)
		}
	}
	reload := func() { db.Exec("SELECT $1::timestamptz", time.Now()) }
	const period = 100 * time.Millisecond
	every(period, func() { reload(); store("/beside", 1) })
	sdk.AfterClone(func() {
		every(time.Hour, reload)
		every(time.Hour, func() { store("/hourly", 100) })
		every(period, func() { go store("/delegated", 1) })
	})
	return http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		queues[r.URL.Path] = append(queues[r.URL.Path], r.FormValue("buyer"))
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
