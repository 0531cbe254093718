package agent

import (
	"testing"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestLaterAndSmallerScaleAcrossACutWins(t *testing.T) {
	bug, h := testenv.KnownBug(t, "K15"), holds{byFunction: map[string]functionHolds{}}
	earlier, later := plan.Sequence{Given: 8000}, plan.Sequence{Given: 9000, Replaces: plan.Earlier{Before: 7000}}
	h.learn(0, []plan.Hold{unordered(1, 5, earlier), ordered(2, 1, later)})
	if held := h.Current(0, "f").Instances; held == 5 {
		bug.Errorf("the request of a second before holds")
	} else if held != 1 {
		t.Errorf("%d instances are held, which nobody asked for", held)
	}
}
