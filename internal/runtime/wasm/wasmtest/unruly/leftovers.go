package main

import (
	"fmt"
	oldrand "math/rand"
	"math/rand/v2"
	"net/http"
)

type ownSource struct{}

func (ownSource) Int63() int64 { return rand.Int64() }
func (ownSource) Seed(int64)   {}

// readers each have six bytes left over from start-up.
var readers = func() []func([]byte) (int, error) {
	seeded := oldrand.New(oldrand.NewSource(1))
	all := []func([]byte) (int, error){
		oldrand.Read, //nolint:staticcheck // users' code calls it
		oldrand.New(ownSource{}).Read,
		func(p []byte) (int, error) { seeded.Int63(); return seeded.Read(p) },
	}
	for _, read := range all {
		_, _ = read(make([]byte, 8))
	}
	return all
}()

func leftovers(w http.ResponseWriter, _ *http.Request) {
	for _, read := range readers {
		code := make([]byte, 6)
		_, _ = read(code)
		fmt.Fprintf(w, "%x ", code)
	}
}
