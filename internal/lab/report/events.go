package report

import "github.com/forktree/forktree/internal/event"

// A LoggedEvent is an event and the node that logged it.
type LoggedEvent struct {
	LoggedBy string `json:"logged_by"`
	event.Event
}

// CountForks counts new instances by how they got their memory.
func CountForks(events []LoggedEvent) Forks {
	byMode := map[string]int{}
	for _, e := range events {
		if e.Kind == event.InstanceStarted {
			byMode[e.Mode]++
		}
	}
	return Forks{Local: byMode["local"], Lazy: byMode["lazy"], Full: byMode["full"]}
}

// CountOrphans counts a node's image once, however many of its stripes lost a parent.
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
