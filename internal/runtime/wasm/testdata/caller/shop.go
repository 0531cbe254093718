package main

import (
	"net/http"
	"time"
)

// newShop queues each /queue?buyer=, and one loop stores them one at a time while another
// reloads. /buy?buyer= is stored at once, from a cache that it starts to reload.
func newShop(priceURL string) http.Handler {
	http.Get(priceURL)
	store := func(buyer string) { db.Exec("INSERT INTO sales VALUES ($1)", buyer) }
	queue := make(chan string, 100)
	go func() {
		for now := range time.Tick(10 * time.Minute) {
			db.Exec("SELECT $1::timestamptz", now)
		}
	}()
	go func() {
		for range time.Tick(50 * time.Millisecond) {
			if len(queue) > 0 {
				store(<-queue)
			}
		}
	}()
	return http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/queue":
			queue <- r.FormValue("buyer")
		case "/buy":
			go http.Get(priceURL)
			store(r.FormValue("buyer"))
		}
	})
}
