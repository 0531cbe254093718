package spill

import (
	"slices"
	"testing"
	"time"
)

func TestMatch(t *testing.T) {
	inARow := func(from, to int) time.Duration { return time.Duration(max(from-to, to-from)) }
	for name, c := range map[string]struct {
		sites []Site
		want  []Flow
	}{
		"nearest first":            {[]Site{{30, 10}, {5, 10}, {0, 10}, {0, 10}}, []Flow{{0, 1, 5}, {0, 2, 10}, {0, 3, 5}}},
		"small excess stays close": {[]Site{{12, 10}, {8, 10}, {30, 10}, {0, 50}}, []Flow{{0, 1, 2}, {2, 3, 20}}},
		"a shortage is shared":     {[]Site{{20, 10}, {0, 20}, {40, 10}}, []Flow{{0, 1, 5}, {2, 1, 15}}},
		"nowhere to go":            {[]Site{{20, 10}, {10, 10}}, nil},
	} {
		if got := Match(c.sites, inARow); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
