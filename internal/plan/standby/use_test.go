package standby

import (
	"testing"
	"time"
)

// A recent use would keep a canary, or an image that is too large, outside the limit.
func TestPreloadRanksBelowDemandAndIsNoUse(t *testing.T) {
	var demanded, preloaded Use
	worthy := Use{Worth: 1}
	demanded.Demanded(0)
	preloaded.Preloading(time.Second)
	now := 2 * time.Second
	preloaded.Observe(now, false, time.Minute)
	if preloaded.Recent(now) || preloaded.Kept(now, false, true) {
		t.Error("a preload counts as a use")
	}
	if Compare(now, &demanded, &preloaded) >= 0 || Compare(now, &preloaded, &worthy) >= 0 || Compare(time.Minute, &worthy, &preloaded) >= 0 {
		t.Error("a preload must rank just below demand, and only for a while")
	}
}
