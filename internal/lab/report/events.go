package report

import (
	"time"

	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/telemetry/score"
)

// A LoggedEvent is an event and the node that logged it.
type LoggedEvent struct {
	LoggedBy string `json:"logged_by"`
	event.Event
}

// FirstCopy tells how a node first got an image, from one function's events in
// order of time. It is nil if the node began to fetch none before end, but may be whole later. Times count from zero.
func FirstCopy(node, site string, events []LoggedEvent, zero time.Time, end time.Duration) (h *Holder) {
	for _, e := range events {
		at := e.Time.Sub(zero)
		if e.LoggedBy != node || at >= end && e.Kind != event.FetchDone {
			continue
		}
		switch {
		case e.Kind == event.FetchStarted && (h == nil || h.WholeS == 0):
			h = &Holder{Node: node, Site: site, Parent: e.Parent, Mode: e.Mode, StartS: Seconds(at)}
		case h == nil, h.WholeS != 0 && e.Kind != event.InstanceReady:
		case e.Kind == event.FetchDone:
			h.Parent, h.Mode, h.WholeS, h.Fed = e.Parent, e.Mode, Seconds(at), e.Reason
		case e.Kind != event.Placed: // those are about other nodes
			h.Note(e.Kind, at)
		}
	}
	if h != nil && (h.Parent == node || h.Parent == "") { // loaded from its own disk
		h.Parent, h.Mode = "", ""
	}
	return h
}

// CountForks counts new instances by how they got their memory.
func CountForks(events []LoggedEvent) Forks {
	byMode := map[string]int{}
	for _, e := range events {
		if e.Kind == event.InstanceStarted {
			byMode[e.Mode]++
		}
	}
	return Forks{Local: byMode["local"], Lazy: byMode["lazy"], Full: byMode["full"], Cold: byMode["cold"]}
}

// CloneTimes lists the milliseconds that instances took to give their first answer, on nodes that held the image.
func CloneTimes(events []LoggedEvent) (times []float64) {
	for _, e := range events {
		if e.Kind == event.InstanceReady && e.Mode == event.ModeLocal {
			times = append(times, score.Millis(e.Took))
		}
	}
	return times
}

// CountOrphans counts a node's image once, however many parents it lost.
func CountOrphans(events []LoggedEvent) (orphans Orphans) {
	fate := map[[2]string]event.Kind{}
	for _, e := range events {
		image := [2]string{e.LoggedBy, e.Snapshot}
		orphaned := fate[image] != ""
		if fate[image] != event.ImageLost && (e.Kind == event.Orphaned || e.Kind == event.ImageLost || orphaned && e.Kind == event.Rescued) {
			fate[image] = e.Kind
		}
	}
	for _, last := range fate {
		orphans.Seen++
		switch last {
		case event.Rescued:
			orphans.Rescued++
		case event.ImageLost:
			orphans.Killed++
		}
	}
	return orphans
}
