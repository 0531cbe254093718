package sim

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/scenario"
	rules "github.com/forktree/forktree/internal/plan/node"
)

// The same schedules as without standby, on nodes with room for a small image, for any
// one, or for all.
func TestRandomFaultSchedulesWithStandby(t *testing.T) {
	const filling = "a standby copy"
	situations := map[string]func(*world) bool{filling: func(w *world) bool {
		for n := range w.nodes {
			if slices.ContainsFunc(n.deployments, (*deployment).filling) {
				return true
			}
		}
		return false
	}}
	met := make([]map[string]bool, *seeds)
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i := range met {
		seed := *firstSeed + uint64(i)
		s, err := scenario.Parse("schedule.yaml", []byte(randomSchedule(seed)))
		if err != nil {
			t.Fatal(err)
		}
		s.Fleet.StandbyMB, met[i] = new([]int{150, 750, 2048}[seed%3]), map[string]bool{}
		workers.Go(func() error {
			o := Options{Scenario: s, Policy: policy.All()[0], Costs: FleetCosts(), Standby: policy.StandbyOn}
			if found := flawsOf(t, o, situations, met[i]); len(found) > 0 {
				t.Errorf("seed %d: %s", seed, strings.Join(found, "; "))
			}
			return nil
		})
	}
	workers.Wait()
	count := len(slices.DeleteFunc(met, func(in map[string]bool) bool { return !in[filling] }))
	if t.Logf("%d runs had %s after the faults began", count, filling); count == 0 && *seeds >= 300 {
		t.Errorf("no run had %s, so the schedules no longer test it", filling)
	}
}

func (d *deployment) filling() bool {
	img := d.image(d.newest)
	return img != nil && img.purpose == rules.Standby && !img.whole
}
