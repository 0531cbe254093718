package main

import (
	"net/http"
	"sync"
	"time"

	"github.com/forktree/forktree/sdk"
)

// newShop queues each /queue?buyer=, and one loop stores them one at a time while others
// reload. So it is at three more paths, whose loops differ. /buy?buyer= is stored at once,
// from a cache that it starts to reload.
func newShop(priceURL string) http.Handler {
	http.Get(priceURL)
	store := func(buyer string) { db.Exec("INSERT INTO sales VALUES ($1)", buyer) }
	queues := map[string]chan string{}
	for _, path := range []string{"/queue", "/first-use", "/hook", "/delegated"} {
		queues[path] = make(chan string, 100)
	}
	reload := func() {
		for now := range time.Tick(10 * time.Minute) {
			db.Exec("SELECT $1::timestamptz", now)
		}
	}
	drain := func(queue chan string, store func(buyer string)) {
		for range time.Tick(50 * time.Millisecond) {
			if len(queue) > 0 {
				store(<-queue)
			}
		}
	}
	go reload()
	go drain(queues["/queue"], store)
	go drain(queues["/delegated"], func(buyer string) { go store(buyer) })
	sdk.AfterClone(func() {
		go reload()
		go drain(queues["/hook"], store)
		go func() {
			for range time.Tick(24 * time.Hour) {
				store("a daily job")
			}
		}()
	})
	var firstUse sync.Once
	return http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/first-use" {
			firstUse.Do(func() { go drain(queues["/first-use"], store) })
		}
		if queue := queues[r.URL.Path]; queue != nil {
			queue <- r.FormValue("buyer")
		} else if r.URL.Path == "/buy" {
			go http.Get(priceURL)
			store(r.FormValue("buyer"))
		}
	})
}
