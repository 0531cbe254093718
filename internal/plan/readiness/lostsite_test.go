package readiness

import (
	"slices"
	"testing"
	"time"
)

func TestWhatALostSiteLeaves(t *testing.T) {
	four := func(room int, requests ...uint64) (sites Sites) {
		for i, name := range []string{"a", "b", "c", "d"} {
			sites = append(sites, Site{Name: name, Nodes: 8, Room: room, Requests: requests[i]})
		}
		return sites
	}
	for _, c := range []struct {
		Loss
		want string
	}{
		{four(64, 0, 0, 0, 0).Lose(96, 0, 96), "a peak of 72 survives the loss of site a (one of 96 would need a quota of 128)"},
		{four(64, 0, 0, 0, 0).Lose(128, 0, 96), "a peak of 96 survives the loss of site a"},
		{four(64, 10, 50, 20, 20).Lose(96, 0, 96), "a peak of 64 survives the loss of site b (one of 96 would need a quota of 144)"},
		{four(40, 0, 0, 9, 0).Lose(96, 0, 96), "a peak of 56 survives the loss of site c (one of 96 would need a quota of 136)"},
		{four(24, 0, 0, 0, 0).Lose(96, 0, 96), "a peak of 72 survives the loss of site a (one of 96 would need more room in the other sites)"},
		{four(64, 0, 0, 0, 0).Lose(96, 16, 72), "a peak of 60 survives the loss of site a (one of 72 would need a quota of 112)"},
		{four(64, 0, 0, 0, 0).LoseAt(96, 21120, 4*time.Millisecond), "a peak of 15,840 requests a second survives the loss of site a " +
			"(one of 21,120 requests a second would need a quota of 128); a request holds an instance for 4 ms"},
		{four(64, 0, 0, 0, 0).Lose(1, 0, 1), "a peak of 0 survives the loss of site a (one of 1 would need a quota of 2)"},
		{Sites{{"small", 1, 50, 0}, {"large", 9, 450, 0}}.Lose(100, 0, 20),
			"a peak of 10 survives the loss of site large (one of 20 would need a quota of 200)"},
	} {
		if got := c.String(); got != c.want {
			t.Errorf("got  %s\nwant %s", got, c.want)
		}
	}
}

func TestRoomIsCountedOnce(t *testing.T) {
	claims := []Claim{{Priority: 10, Most: 10}, {Most: 10}, {Most: 2}, {Most: 10}, {Priority: -1, Min: 1, Most: 6}}
	for room, want := range map[int][]int{
		0: {0, 0, 0, 0, 0}, 8: {7, 0, 0, 0, 1}, 19: {10, 3, 2, 3, 1}, 35: {10, 10, 2, 10, 3}, 100: {10, 10, 2, 10, 6},
	} {
		if got := Together(room, claims); !slices.Equal(got, want) {
			t.Errorf("room for %d is divided as %v, want %v", room, got, want)
		}
	}
}
