package source

import (
	"testing"
	"time"
)

func TestLazyClonesWaitOutASlowLink(t *testing.T) {
	const quick, slow = 2 * time.Millisecond, 60 * time.Millisecond
	for what, ok := range map[string]bool{
		"quick faults start a clone at once":    Feed{}.WorthStarting(quick, 1, false),
		"slow ones do not":                      !Feed{}.WorthStarting(slow, 0.9, false),
		"until little is missing":               Feed{}.WorthStarting(slow, 0.1, false),
		"a started one outlasts a slower fault": Feed{}.WorthStarting(6*quick, 1, true),
		"but not a slow link":                   !Feed{}.WorthStarting(slow, 0.9, true),
		"or lazy clones were asked for":         Feed{Eager: true}.WorthStarting(slow, 1, false),
	} {
		if !ok {
			t.Error("not so:", what)
		}
	}
}
