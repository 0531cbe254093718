// Package testenv tells tests what the machine offers.
package testenv

import (
	"os"
	"testing"
)

// Need skips the test unless ok, saying what is missing. CI installs
// everything, so there a missing prerequisite is a failure.
func Need(t testing.TB, ok bool, missing string) {
	t.Helper()
	if ok {
		return
	}
	if os.Getenv("CI") == "true" {
		t.Fatalf("CI must not skip this test, which needs %s", missing)
	}
	t.Skipf("needs %s", missing)
}
