package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
)

func lateBuyers(rate float64) []scenario.Point {
	return []scenario.Point{{}, {At: 8 * time.Second}, {At: 9 * time.Second, Rate: rate}, {At: 25 * time.Second, Rate: rate}}
}

// fillWithMin plays a market whose first function has all room for its min before its buyers come.
// It returns the fewest instances that the function then had ready at any time.
func fillWithMin(t *testing.T, w *world, places int, rate float64) (fewest int) {
	t.Helper()
	w.Scenario.Functions[0].Traffic.RPS = lateBuyers(rate)
	w.minimums, fewest = map[string]int{"checkout": places}, math.MaxInt
	w.atSecond(7, func() {
		if ready := readyInFleet(w.functions[0]); ready != places {
			t.Errorf("%d of %d are ready at first", ready, places)
		}
		w.every(10*time.Millisecond, nil, func() bool {
			fewest = min(fewest, readyInFleet(w.functions[0]))
			return true
		})
	})
	w.mustPlay(t)
	return fewest
}

func TestMinLendsEachCalleeOnePlaceInTheWholeFleet(t *testing.T) {
	t.Parallel()
	for _, fleet := range []struct {
		sites        string
		room, places int
	}{{"[1, 1, 1]", 2, 6}, {"[1, 1, 1]", 1, 3}, {"[2, 1, 1]", 1, 4}} {
		for i, calls := range []string{"pricing", "pricing, tax"} {
			for _, replicas := range []bool{false, true} {
				t.Run(fmt.Sprint(fleet, calls, replicas), func(t *testing.T) {
					callees := i + 1
					w := market{sites: fleet.sites, room: fleet.room, seconds: 25, replicas: replicas, functions: []stall{
						{name: "checkout", calls: calls, quota: 12, serviceMS: 2, rps: 30},
						{name: "pricing", quota: 12, serviceMS: 1},
						{name: "tax", quota: 12, serviceMS: 1},
					}[:1+callees]}.world(t)
					fewest := fillWithMin(t, w, fleet.places, 30)
					if lost := w.report().Functions["checkout"].LostPct; lost > 0 || fewest < fleet.places-callees {
						t.Errorf("the min fell to %d, and %.0f%% are lost", fewest, lost)
					}
				})
			}
		}
	}
}

func TestCalleesInDifferentSitesLeaveTheirCallerAnInstance(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := market{seed: seed, sites: "[1, 1]", room: 1, seconds: 25, replicas: seed%2 == 0, functions: []stall{
			{name: "checkout", calls: "pricing, tax", quota: 12, serviceMS: 2, rps: 30},
			{name: "pricing", quota: 12, serviceMS: 1, rps: 30},
			{name: "tax", quota: 12, serviceMS: 1, rps: 30},
		}}.world(t)
		for i := 1; i <= 2; i++ {
			w.Scenario.Functions[i].Traffic.RPS = lateBuyers(30)
		}
		if fewest := fillWithMin(t, w, 2, 30); fewest != 1 {
			t.Errorf("seed %d: the min fell to %d", seed, fewest)
		}
	}
}

func TestCalleeBorrowsAgainWhenTheSiteThatLentIsLost(t *testing.T) {
	t.Parallel()
	for _, replicas := range []bool{false, true} {
		w := market{sites: "[1, 1, 1]", room: 2, seconds: 35, replicas: replicas, functions: []stall{
			{name: "checkout", calls: "pricing", quota: 12, serviceMS: 2, rps: 30},
			{name: "pricing", quota: 12, serviceMS: 1},
		}}.world(t)
		w.Scenario.Functions[0].Traffic.RPS = append(lateBuyers(30), scenario.Point{At: 35 * time.Second, Rate: 30})
		w.minimums = map[string]int{"checkout": 6}
		w.atSecond(14, w.loseSite)
		w.mustPlay(t)
		if lost := w.report().Functions["checkout"].LostPct; lost > 0 {
			t.Errorf("as replicas %v, %.0f%% are lost", replicas, lost)
		}
	}
}

func TestCalleeBorrowsInASiteThatHasNoneOfItsCalls(t *testing.T) {
	t.Parallel()
	for _, replicas := range []bool{false, true} {
		w := market{sites: "[1, 1, 1, 1]", room: 1, seconds: 25, replicas: replicas, functions: []stall{
			{name: "checkout", calls: "pricing", quota: 12, serviceMS: 2, rps: 10},
			{name: "pricing", calls: "tax", quota: 12, serviceMS: 1},
			{name: "tax", quota: 12, serviceMS: 1},
		}}.world(t)
		fewest := fillWithMin(t, w, 4, 10)
		if lost := w.report().Functions["checkout"].LostPct; lost > 0 || fewest < 4-2 {
			t.Errorf("as replicas %v: the min fell to %d, and %.0f%% are lost", replicas, fewest, lost)
		}
	}
}
