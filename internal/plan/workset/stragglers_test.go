package workset

import (
	"testing"
	"time"
)

func TestOnlyASetsLastChunksThatOthersOvertakeAreLate(t *testing.T) {
	for name, c := range map[string]struct {
		setMissing, others int
		after              time.Duration
		want               bool
	}{
		"overtaken":            {10, 500, lateAfter, true},
		"only just":            {10, 500, lateAfter / 2, false},
		"a slow link":          {10, 15, time.Second, false},
		"most is yet to come":  {900, 5000, time.Second, false},
		"the whole set's here": {0, 500, time.Second, false},
	} {
		var s Stragglers
		a := Arrival{Chunks: 10000, Missing: 8000, SetChunks: 1600, SetMissing: c.setMissing}
		first := s.AreLate(a)
		a.Missing, a.Elapsed = a.Missing-c.others, c.after
		if got := s.AreLate(a); first || got != c.want {
			t.Errorf("%s: late at first %v, and then %v", name, first, got)
		}
	}
}
