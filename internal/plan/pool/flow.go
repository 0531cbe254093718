package pool

import (
	"math"
	"time"
)

// A Flow is what instances got done over their last measurement. Those of nodes and sites add up.
type Flow struct {
	Answers float64 // a second, that were no failures
	Spent   float64 // seconds that those took, each second
	Running float64 // requests, at its end
}

// Add returns the flow of both together.
func (f Flow) Add(other Flow) Flow {
	return Flow{f.Answers + other.Answers, f.Spent + other.Spent, f.Running + other.Running}
}

// Times scales a flow.
func (f Flow) Times(factor float64) Flow {
	return Flow{factor * f.Answers, factor * f.Spent, factor * f.Running}
}

// A FlowMeter counts answers between measurements. Its zero value is ready to use.
type FlowMeter struct {
	answers int
	spent   time.Duration
	last    Flow
}

// Answered takes a request that did not fail.
func (m *FlowMeter) Answered(took time.Duration) { m.answers, m.spent = m.answers+1, m.spent+took }

// Measure ends a span.
func (m *FlowMeter) Measure(span time.Duration, running int) {
	*m = FlowMeter{last: Flow{float64(m.answers) / span.Seconds(), m.spent.Seconds() / span.Seconds(), float64(running)}}
}

// Flow is that of the last span.
func (m *FlowMeter) Flow() Flow { return m.last }

// Window is the most requests that so many instances may run at once, where the fleet allows each only a part of its lanes.
// It is 0 for no limit.
func Window(ready int, lanesEach float64) int {
	if lanesEach == 0 {
		return 0
	}
	return max(1, int(math.Round(float64(ready)*lanesEach)))
}
