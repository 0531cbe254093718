package check

import (
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"pgregory.net/rapid"

	"github.com/forktree/forktree/internal/lab/report"
)

// TestQuotaAgreesWithPorcupine holds the sweep to a search through every order
// in which the processes could have started and ended.
func TestQuotaAgreesWithPorcupine(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		quota := rapid.IntRange(1, 4).Draw(t, "quota")
		var census Census
		var ops []porcupine.Operation
		for range rapid.IntRange(1, 7).Draw(t, "processes") {
			var times [4]int64 // After, FirstSeen, LastSeen, Before
			last := rapid.Int64Range(0, 100).Draw(t, "start")
			for i := range times {
				last += rapid.Int64Range(1, 30).Draw(t, "gap")
				// Starts are seen at even times and ends at odd ones, so none ties.
				times[i] = 2*last + int64(i/2)
			}
			second := func(i int) float64 { return float64(times[i]) }
			census = append(census, Process{After: at(second(0)), FirstSeen: at(second(1)), LastSeen: at(second(2)), Before: at(second(3))})
			ops = append(ops, porcupine.Operation{Input: 1, Call: times[0], Return: times[1]}, porcupine.Operation{Input: -1, Call: times[2], Return: times[3]})
		}
		boundedCounter := porcupine.Model{
			Init: func() any { return 0 },
			Step: func(state, change, _ any) (bool, any) {
				next := state.(int) + change.(int)
				return next <= quota, next
			},
		}
		v := Verdict{Instances: map[string]Census{"f": census}}
		judgeQuota(&History{Config: Config{Functions: []Function{{Name: "f", Quota: quota}}}}, &v)
		if want := porcupine.CheckOperations(boundedCounter, ops); v.Kept() != want {
			t.Fatalf("porcupine says %v, and the sweep: %v", want, v)
		}
	})
}

func TestCensusFigures(t *testing.T) {
	c := Census{alive("aa", 1, 5), alive("aa", 2, 3), alive("aa", 8, 20)}
	for _, window := range []struct {
		from, to float64
		peak     int
	}{{0, 30, 2}, {2.2, 2.4, 2}, {4, 10, 1}, {6, 7, 0}} {
		if got := c.Peak(at(window.from), at(window.to)); got != window.peak {
			t.Errorf("the peak in %v is %d", window, got)
		}
	}
}

// A process may be gone by the end of the scan that finds its snapshot. It was
// then last seen alive in the scan before, or never.
func TestFleetingProcessesDoNotLowerTheCount(t *testing.T) {
	c := Census{alive("aa", 1, 5), {FirstSeen: at(2)}, alive("aa", 4, 3)}
	want := []report.InstanceSample{{At: time.Second, Count: 1}, {At: 5 * time.Second, Count: 0}}
	if got := c.OverTime(at(0)); !slices.Equal(got, want) {
		t.Errorf("the count goes %v, want %v", got, want)
	}
}
