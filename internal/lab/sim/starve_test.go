package sim

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
)

func TestStarvedNodesLoseBuyersOnlyWhileTheyAre(t *testing.T) {
	o := market{sites: "[2]", room: 16, seconds: 12, functions: []stall{{name: "shop", quota: 32, serviceMS: 5, rps: 1000}}}.world(t).Options
	o.Scenario.Events = []scenario.Event{{At: 4 * time.Second, For: 2 * time.Second, Do: scenario.Starve, Target: scenario.All, Count: 1, Cores: 0.05}}
	w := newWorld(o)
	if err := w.play(t.Context()); err != nil {
		t.Fatal(err)
	}
	seconds := w.report().Functions["shop"].Seconds
	if before, during, after := seconds[2], seconds[5], seconds[11]; before.Good < before.Offered || during.Good > during.Offered/2 || after.Good < after.Offered {
		t.Errorf("before: %+v; during: %+v; after: %+v", before, during, after)
	}
}
