package wasm_test

import "testing"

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
