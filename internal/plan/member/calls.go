package member

import (
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/demand"
)

// callMeters follow a function's plan.CallCounts.
type callMeters struct {
	answered demand.Meter
	made     map[string]*demand.Meter
}

// observe returns nil for a function that has never called another, or is at rest.
func (m *callMeters) observe(now time.Duration, counts plan.CallCounts) *plan.Calls {
	answered := m.answered.Observe(now, counts.Answered)
	if len(counts.Made) == 0 {
		return nil
	}
	if m.made == nil {
		m.made = map[string]*demand.Meter{}
	}
	calls := &plan.Calls{Answered: answered, Made: map[string]demand.Trend{}}
	for callee, count := range counts.Made {
		if m.made[callee] == nil {
			m.made[callee] = &demand.Meter{}
		}
		if made := m.made[callee].Observe(now, count); made.Active() {
			calls.Made[callee] = made
		}
	}
	if !answered.Active() && len(calls.Made) == 0 {
		return nil
	}
	return calls
}
