package gateway

import (
	"strings"
	"testing"
	"time"
)

func TestAPassIsForOneFunctionAndOneTime(t *testing.T) {
	now := time.Unix(1000, 0)
	passes := Passes{Key: []byte("ours"), Now: func() time.Time { return now }, Valid: func(string) bool { return false }}
	pass := passes.Issue("shop", "", false, time.Minute)
	if samples, ok := passes.check(pass, "shop"); samples || !ok {
		t.Errorf("its own pass gives %v, %v", samples, ok)
	}
	for name, bad := range map[string]string{
		"another function's": passes.Issue("fraud", "", false, time.Minute),
		"another cluster's":  Passes{Key: []byte("theirs"), Now: passes.Now}.Issue("shop", "", false, time.Minute),
		"a revoked token's":  passes.Issue("shop", "ci", false, time.Minute),
		"a disowned":         strings.Replace(passes.Issue("shop", "ci", false, time.Minute), ".ci.", "..", 1),
		"an expired":         passes.Issue("shop", "", false, -time.Second),
		"a prolonged":        strings.Replace(pass, "1060.", "9060.", 1),
		"a widened":          strings.Replace(pass, "false", "true", 1),
	} {
		if _, ok := passes.check(bad, "shop"); ok {
			t.Errorf("%s pass is accepted", name)
		}
	}
}
