package wasm_test

import (
	"strings"
	"testing"
)

func TestClosedConnOfAWrappedDriverHoldsNoSession(t *testing.T) {
	r := startCallerRig(t)
	fn := r.function("WRAPPED", "1")
	fn.DatabaseConnections = 1
	clone, err := r.deploy(t, fn)
	if err != nil {
		t.Fatal(err)
	}
	for i := range 2 {
		instance, err := clone()
		if err != nil {
			t.Fatal(err)
		}
		for range 2 {
			if got := get(t, instance, "/?use=1"); got != "77ms <nil>" {
				t.Fatalf("instance %d got %q", i, got)
			}
		}
	}
}

func TestLifetimeOfADatabaseOpenedByItsDriversNameHolds(t *testing.T) {
	r := startCallerRig(t)
	fn := r.function("AGED", "1")
	fn.DatabaseConnections = 1
	clone, err := r.deploy(t, fn)
	if err != nil {
		t.Fatal(err)
	}
	instance, err := clone()
	if err != nil {
		t.Fatal(err)
	}
	if first, second := get(t, instance, "/"), get(t, instance, "/"); first == second || !strings.HasSuffix(first, "<nil>") || !strings.HasSuffix(second, "<nil>") {
		t.Errorf("got %q and %q", first, second)
	}
}
