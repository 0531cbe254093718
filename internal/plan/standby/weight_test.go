package standby

import (
	"maps"
	"strings"
	"testing"
)

func TestACalledFunctionWeighsAsMuchAsItsCallers(t *testing.T) {
	got := Weigh(map[string]Declared{
		"checkout": {Priority: 1000, Quota: 20, Scheduled: 12, Calls: []string{"pricing", "undeployed"}},
		"pricing":  {Priority: 1000, Quota: 30, Calls: []string{"rates"}},
		"rates":    {Priority: 1000, Quota: 2, Calls: []string{"pricing"}},
		"queue":    {Priority: 1, Quota: 5},
		"browse":   {Quota: 80},
	})
	want := map[string]Weight{
		"checkout": {1, 20, 12}, "pricing": {1, 30, 12}, "rates": {1, 30, 12}, "queue": {0.5, 5, 0}, "browse": {0, 80, 0},
	}
	if !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestPriorityDecidesWhatIsKept(t *testing.T) {
	for _, c := range []struct {
		nodes   int
		demands []float64
		want    int // copies of the first function, which has the higher priority
	}{
		{1, []float64{1, 1000}, 1},
		{2, []float64{1000, 1}, 1}, // no second copy comes before another function's first
		{10, []float64{10, 10}, 8},
	} {
		s := parse(1, c.demands, strings.Repeat(".. ", c.nodes))
		s.Functions[0].Rank = 1
		s.settle(t)
		if got := s.supplies()[0].copies; got != c.want {
			t.Errorf("with demands %v the site holds %v, want %d of the first", c.demands, s, c.want)
		}
	}
}
