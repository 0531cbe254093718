// Command seats-go sells seats from a table that takes a while to build.
package main

import (
	"cmp"
	secure "crypto/rand"
	"crypto/sha256"
	"fmt"
	"log"
	"math/rand"
	"net/http"
	"os"
	"runtime/debug"
	"strconv"

	"github.com/go-chi/chi/v5"
)

func main() {
	count, err := strconv.Atoi(cmp.Or(os.Getenv("SEATS"), "500000"))
	if err != nil {
		log.Fatal("set SEATS to a whole number")
	}
	prices := map[string]int{}
	for seat := range count {
		prices[fmt.Sprint("seat-", seat)] = 1500 + seat*7919%18500
	}

	router := chi.NewRouter()
	router.Get("/healthz", func(http.ResponseWriter, *http.Request) {})
	router.Post("/orders/{seat}", func(w http.ResponseWriter, r *http.Request) {
		seat := chi.URLParam(r, "seat")
		cents, ok := prices["seat-"+seat]
		if !ok {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"order":%q,"raffle":"%x","seat":%s,"cents":%d}`+"\n", secure.Text(), rand.Uint64(), seat, cents)
	})
	router.Get("/checksum", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("collect") {
			debug.FreeOSMemory()
		}
		sum := sha256.New()
		for seat := range count {
			fmt.Fprintf(sum, "seat-%d=%d\n", seat, prices[fmt.Sprint("seat-", seat)])
		}
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"checksum":"%x"}`+"\n", sum.Sum(nil))
	})
	router.Post("/after-clone", afterClone)
	log.Fatal(http.ListenAndServe("127.0.0.1:"+cmp.Or(os.Getenv("PORT"), "8080"), router))
}
