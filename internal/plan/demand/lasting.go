package demand

import (
	"slices"
	"time"
)

// Lasting is the part of a reading that has been there throughout a recent span. It holds one mark
// for each step of that span at most. Its zero value is ready to use, and has read nothing but 0.
type Lasting struct {
	marks []reading // the oldest, and so the lowest, first
}

type reading struct {
	value float64
	until time.Duration // when the next was taken
}

// Update takes the present reading, at every step, and returns the lowest of the span.
func (l *Lasting) Update(now time.Duration, value float64, span time.Duration) float64 {
	if len(l.marks) == 0 {
		l.marks = append(l.marks, reading{})
	}
	l.marks[len(l.marks)-1].until = now
	l.marks = slices.DeleteFunc(l.marks, func(m reading) bool { return m.value >= value || m.until <= now-span })
	l.marks = append(l.marks, reading{value: value})
	return l.marks[0].value
}
