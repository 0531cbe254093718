package quota

import "testing"

func TestSurplusLeavesSomethingToServeWith(t *testing.T) {
	for _, c := range []struct {
		what                          string
		minted, quota, stranded, want int
	}{
		{"all nodes answer", 12, 4, 0, 8},
		{"the others give up more than their share", 12, 4, 3, 8},
		{"the stranded rights fill the quota", 12, 4, 4, 4},
		{"they exceed it", 12, 4, 6, 2},
		{"the others are within it", 12, 4, 9, 0},
		{"a deleted function keeps nothing", 12, 0, 5, 7},
		{"the quota was not lowered", 12, 12, 12, 0},
	} {
		if got := Surplus(c.minted, c.quota, c.stranded); got != c.want {
			t.Errorf("%s: %d rights are to go; want %d", c.what, got, c.want)
		}
	}
}
