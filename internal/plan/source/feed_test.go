package source

import (
	"testing"
	"time"
)

func TestLazyClonesWaitOutASlowLink(t *testing.T) {
	const quick, slow = 2 * time.Millisecond, 60 * time.Millisecond
	for what, ok := range map[string]bool{
		"quick faults start a clone at once": Feed{}.WorthStarting(quick, 1),
		"slow ones do not":                   !Feed{}.WorthStarting(slow, 0.9),
		"until little is missing":            Feed{}.WorthStarting(slow, 0.1),
		"or lazy clones were asked for":      Feed{Eager: true}.WorthStarting(slow, 1),
	} {
		if !ok {
			t.Error("not so:", what)
		}
	}
}
