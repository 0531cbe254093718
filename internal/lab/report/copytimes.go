package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/telemetry/event"
)

// Orders returns when each node was first chosen to take an image, standby copies
// aside, from one function's events in order of time. Planners log those.
func Orders(events []LoggedEvent, zero time.Time) map[string]float64 {
	orders := map[string]float64{}
	for _, e := range events {
		forDemand := e.Kind == event.Placed && e.Mode != event.ModeStandby && e.Mode != event.ModeCached
		if _, known := orders[e.Node]; !known && forDemand && e.Time.After(zero) {
			orders[e.Node] = Seconds(e.Time.Sub(zero))
		}
	}
	return orders
}

// Note records a step of the holder's copy, if it is the first of its kind.
func (h *Holder) Note(kind event.Kind, at time.Duration) {
	step := map[event.Kind]*float64{
		event.Placed: &h.OrderedS, event.Connected: &h.ConnectedS, event.FirstByte: &h.FirstByteS,
		event.WorkingSet: &h.WorkingSetS, event.InstanceReady: &h.FirstAnswerS,
	}[kind]
	if step != nil && *step == 0 {
		*step = Seconds(at)
	}
}

var copySteps = [...]string{"ordered", "connected", "first byte", "working set", "whole", "first answer"}

func (h Holder) steps() [len(copySteps)]float64 {
	return [...]float64{h.OrderedS, h.ConnectedS, h.FirstByteS, h.WorkingSetS, h.WholeS, h.FirstAnswerS}
}

// copies returns the holders whose images came from other nodes during the run.
func (f *Function) copies() []Holder {
	return slices.DeleteFunc(slices.Clone(f.Tree), func(h Holder) bool { return h.Parent == "" || h.StartS <= 0 })
}

// copyFigures gives the median and the latest time of each step, among the copies that reached it.
func (f *Function) copyFigures() []figure {
	var figures []figure
	copies := f.copies()
	for step, name := range copySteps {
		var times []float64
		for _, h := range copies {
			if at := h.steps()[step]; at > 0 {
				times = append(times, at)
			}
		}
		value := "-"
		if slices.Sort(times); len(times) > 0 {
			value = fmt.Sprintf("%.2f / %.2f s (%d)", times[len(times)/2], times[len(times)-1], len(times))
		}
		figures = append(figures, figure{name + ": median / worst", value})
	}
	return figures
}

// copyTable has a row of headings, and one for each copy.
func (f *Function) copyTable() (rows [][]string) {
	for _, h := range f.copies() {
		row := []string{h.Node}
		for _, at := range h.steps() {
			if row = append(row, "-"); at > 0 {
				row[len(row)-1] = fmt.Sprintf("%.2f", at)
			}
		}
		rows = append(rows, row)
	}
	if rows == nil {
		return nil
	}
	return slices.Insert(rows, 0, append([]string{"node"}, copySteps[:]...))
}
