//go:debug randseednop=0

package main

import (
	"math/rand"
	"net/http"
	"strconv"
)

// afterClone is the only change for forktree. Gateways strip the header from
// clients' requests. crypto/rand needs no help, and math/rand/v2's own source
// cannot be given any.
func afterClone(w http.ResponseWriter, r *http.Request) {
	digits := r.Header.Get("Forktree-Seed")
	seed, err := strconv.ParseInt(digits[:min(len(digits), 15)], 16, 64)
	if err != nil {
		http.NotFound(w, r)
		return
	}
	//lint:ignore SA1019 there is no other way to move the shared source
	rand.Seed(seed)
}
