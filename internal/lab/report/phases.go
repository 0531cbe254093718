package report

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// Staffing is when a node got its instances of a function, from the scored window's start. Each is nil if it never did.
type Staffing struct {
	FirstS *float64 `json:"first_s,omitempty"` // one was ready
	UsualS *float64 `json:"usual_s,omitempty"` // as many were as it usually had at the peak
}

// StaffingOf takes one node's events of one function in order of time, those before the run too.
func StaffingOf(s *scenario.Scenario, events []LoggedEvent, zero time.Time) Staffing {
	ready, counts := map[string]bool{}, []InstanceSample{{At: math.MinInt64}}
	for _, e := range events {
		switch e.Kind {
		case event.InstanceReady:
			ready[e.Instance] = true
		case event.InstanceGone:
			delete(ready, e.Instance)
		default:
			continue
		}
		counts = append(counts, InstanceSample{At: e.Time.Sub(zero), Count: len(ready)})
	}
	holding := func(at time.Duration) int { // the sample that is in force then
		after, _ := slices.BinarySearchFunc(counts, at+1, func(c InstanceSample, at time.Duration) int { return cmp.Compare(c.At, at) })
		return after - 1
	}
	reached := func(count int) *float64 {
		for _, c := range counts[holding(s.Score.From):] {
			if count > 0 && c.Count >= count && c.At < s.Score.To {
				return new(Seconds(max(c.At, s.Score.From) - s.Score.From))
			}
		}
		return nil
	}
	var atPeak []int
	for _, at := range peakMoments(s) {
		atPeak = append(atPeak, counts[holding(at)].Count)
	}
	slices.Sort(atPeak)
	return Staffing{FirstS: reached(1), UsualS: reached(atPeak[len(atPeak)/2])}
}

// peakMoments are the scored steps in which buyers come at nine tenths of their highest rate, or more.
func peakMoments(s *scenario.Scenario) []time.Duration {
	rates, peak := map[time.Duration]float64{}, 0.0
	for at := s.Score.From; at < s.Score.To; at += Step {
		rates[at] = 0
		for _, f := range s.Functions {
			rates[at] += f.Traffic.Rate(at)
		}
		peak = max(peak, rates[at])
	}
	maps.DeleteFunc(rates, func(_ time.Duration, rate float64) bool { return rate < 0.9*peak })
	return slices.Sorted(maps.Keys(rates))
}

// A phase has the seconds after the scored window's start at which each node that took part was done, or unfinished.
type phase struct {
	name  string
	doneS map[string]float64
}

var unfinished = math.Inf(1)

// phasesOf leaves out those in which no node took part.
func phasesOf(s *scenario.Scenario, name string, f *Function, o FunctionObservations) []phase {
	copying := func(done string, when func(Holder) float64) phase {
		p := phase{name + ": " + done, map[string]float64{}}
		for _, h := range f.copies() {
			p.doneS[h.Node] = unfinished
			if at := when(h); at > 0 && at < s.Score.To.Seconds() {
				p.doneS[h.Node] = max(0, at-s.Score.From.Seconds())
			}
		}
		return p
	}
	begun := copying("has the first byte of its copy", func(h Holder) float64 { return h.FirstByteS })
	whole := copying("has the whole image", func(h Holder) float64 { return h.WholeS })
	first, usual := phase{name + ": has a ready instance", map[string]float64{}}, phase{name + ": has its usual count for the peak", map[string]float64{}}
	for _, h := range f.copies() {
		first.doneS[h.Node] = unfinished
	}
	for node, staffing := range o.Staffing {
		if staffing.FirstS != nil {
			first.doneS[node] = *staffing.FirstS
		}
		if staffing.UsualS != nil {
			usual.doneS[node] = *staffing.UsualS
		}
	}
	return slices.DeleteFunc([]phase{begun, whole, first, usual}, func(p phase) bool { return len(p.doneS) == 0 })
}

// by is when the given share of the nodes were done.
func (p phase) by(share float64) float64 {
	return quantile(slices.Collect(maps.Values(p.doneS)), share)
}

// tail is the last tenth of the nodes, the very last first.
func (p phase) tail() []string {
	nodes := largestFirst(p.doneS)
	return nodes[:(len(nodes)+9)/10]
}

func quantile(values []float64, share float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[int(math.Ceil(share*float64(len(values))))-1]
}

func largestFirst[V cmp.Ordered](values map[string]V) []string {
	return slices.SortedFunc(maps.Keys(values), func(a, b string) int { return cmp.Or(cmp.Compare(values[b], values[a]), cmp.Compare(a, b)) })
}
