package main

import (
	"fmt"
	"math/rand/v2"
	"net/http"
)

// newLottery can start only once. Then it takes a number for its generator's seed.
func newLottery() http.Handler {
	if _, err := db.Exec("CREATE TABLE lottery ()"); err != nil {
		panic(err)
	}
	var number uint64
	if err := db.QueryRow("SELECT nextval('tries') + $1", 1<<40).Scan(&number); err != nil {
		panic(err)
	}
	generator := rand.NewPCG(number, 1)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/draw" {
			fmt.Fprint(w, generator.Uint64())
		}
	})
}
