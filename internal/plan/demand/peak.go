package demand

import (
	"slices"
	"time"
)

// A Peak is the highest count of a recent span. It holds one mark for each lower count that
// has come since, so never more than that count. Its zero value is ready to use.
type Peak struct {
	marks []mark // the oldest, and so the highest, first
}

type mark struct {
	count int
	at    time.Duration
}

// Update takes the present count, and returns the highest of those that are younger than the span.
func (p *Peak) Update(now time.Duration, count int, span time.Duration) int {
	p.marks = slices.DeleteFunc(p.marks, func(m mark) bool { return m.count <= count || now-m.at >= span })
	p.marks = append(p.marks, mark{count, now})
	return p.marks[0].count
}
