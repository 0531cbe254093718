// Till confirms an order at /WAY?ORDER, and only then takes it to a database, a function and a host.
package main

import (
	"io"
	"log"
	"net/http"
	"net/url"
	"os"
	"sync"
)

var (
	goroutines sync.WaitGroup
	host       = os.Getenv("HOST")
	buffered   = make(chan string, 100)
)

func get(address string) {
	response, err := http.Get(address)
	if err != nil || response.StatusCode != http.StatusOK {
		log.Print(address, response, err)
	}
}

func finish(order string) {
	if _, err := db.Exec("INSERT INTO orders SELECT $1 FROM gate()", order); err != nil {
		log.Print(err)
	}
	get("http://ledger.forktree.internal/?last=" + url.QueryEscape(host+"/arrived?ledger-"+order))
	get(host + "/arrived?host-" + order)
}

func flush() {
	var orders sync.WaitGroup
	for len(buffered) > 0 {
		order := <-buffered
		get(host + "/stopping")
		orders.Go(func() { finish(order) })
	}
	orders.Wait()
}

func confirm(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Length", "2")
	io.WriteString(w, "ok")
	switch order := r.URL.RawQuery; r.URL.Path {
	case "/hook":
		buffered <- order
	case "/goroutine":
		goroutines.Go(func() { finish(order) })
	case "/handler":
		w.(http.Flusher).Flush()
		finish(order)
	}
}
