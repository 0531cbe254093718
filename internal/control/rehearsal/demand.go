package rehearsal

import (
	"slices"

	"github.com/forktree/forktree/internal/telemetry/score"
)

// demands finds the highest rate that each function would be offered if none that calls it were short of anything.
func demands(e Evidence) map[string]float64 {
	peak, ran, ended, callees := map[string]float64{}, map[string]float64{}, map[string]float64{}, map[string][]string{}
	for _, m := range e.Moments {
		for name, s := range m.Functions {
			peak[name], callees[name] = max(peak[name], s.Offered), s.Calls
			ran[name] += s.Answered + s.Failed
			ended[name] += s.Answered + s.Dropped
		}
	}
	for callers := []string{e.Function}; len(callers) > 0; callers = callers[1:] {
		caller, next := callers[0], callees[callers[0]]
		delete(callees, caller) // so that a circle of calls ends
		for _, callee := range next {
			if _, ahead := callees[callee]; ahead && !slices.Contains(callers, callee) {
				peak[callee] = max(peak[callee], peak[caller]*score.Ratio(ended[callee], ran[caller]))
				callers = append(callers, callee)
			}
		}
	}
	return peak
}
