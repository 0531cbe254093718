package process

import (
	"maps"
	"slices"
)

// sources are the hosts that answered a parent, and so may have data in its snapshot.
// Each has the number of calls that a healthy server leaves open there, as long polls.
type sources map[string]int

// overdue returns a source that has left more calls unanswered than that, or "".
func (s sources) overdue(unanswered map[string]int) string {
	for _, host := range slices.Sorted(maps.Keys(unanswered)) {
		if usual, known := s[host]; known && unanswered[host] > usual {
			return host
		}
	}
	return ""
}

// allow takes the calls that the parent or a trial clone left open for long polls.
func (s sources) allow(unanswered map[string]int) {
	for host, usual := range s {
		s[host] = max(usual, unanswered[host])
	}
}
