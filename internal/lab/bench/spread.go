package bench

import (
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/telemetry/event"
)

// Arrivals says when one node first had each snapshot's image whole in its memory. A disk cache does not count.
type Arrivals map[string]time.Time

// ArrivalsOf takes a node's events, the oldest first.
func ArrivalsOf(events []event.Event) Arrivals {
	arrivals := Arrivals{}
	for _, e := range slices.Backward(events) {
		if e.Kind == event.FetchDone {
			arrivals[e.Snapshot] = e.Time
		}
	}
	return arrivals
}

// DescribeSpread says how long each snapshot took from its publish into the nodes' memory. It leaves out the
// first ones of several functions, which wait for each other.
func DescribeSpread(published []Published, nodes []Arrivals) (notes []string) {
	several := slices.ContainsFunc(published, func(p Published) bool { return p.Function != published[0].Function })
	for _, p := range published {
		var took []float64
		for _, arrivals := range nodes {
			if at, held := arrivals[p.Snapshot]; held {
				took = append(took, max(0, at.Sub(p.Ended).Seconds()))
			}
		}
		if len(took) == 0 || several && p.Version == 1 {
			continue
		}
		slices.Sort(took)
		by := func(percent int) float64 { return took[(len(took)*percent+99)/100-1] }
		notes = append(notes, fmt.Sprintf("%d of %d nodes came to hold version %d of %s in memory: half %.1f s after its publish, 90%% after %.1f s, and the last after %.1f s",
			len(took), len(nodes), p.Version, p.Function, by(50), by(90), by(100)))
	}
	return notes
}
