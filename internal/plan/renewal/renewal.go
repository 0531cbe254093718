// Package renewal decides when a snapshot of bounded age is replaced by one from a fresh start.
package renewal

import (
	"time"

	"github.com/forktree/forktree/internal/plan/calendar"
)

const (
	// leastChance is the shortest time in which a renewal ahead of a sale may begin.
	leastChance = 10 * time.Second
	// A failed renewal is tried again after a pause that doubles, within these.
	firstPause, longestPause = 30 * time.Second, 15 * time.Minute
	shortestPause            = 2 * time.Second
)

// A Snapshot is described by the agreed time of day.
type Snapshot struct {
	Started time.Time     // when the start that made it began
	Took    time.Duration // from then until it was published
	MaxAge  time.Duration // 0 is no bound
}

// Due says why the snapshot should be renewed now, and is empty if it should not.
func (s Snapshot) Due(now time.Time, sales []calendar.Window) (why string) {
	if s.MaxAge == 0 {
		return ""
	}
	if !now.Before(s.halfAge()) {
		return "at half its max_age"
	}
	return s.aheadOf(now, sales)
}

func (s Snapshot) aheadOf(now time.Time, sales []calendar.Window) (why string) {
	for _, sale := range sales {
		from, until := s.chanceBefore(sale)
		if s.Started.Before(from) && !now.Before(from) && now.Before(until) {
			return "ahead of window " + sale.ID
		}
	}
	return ""
}

// Overdue reports whether a renewal should have been published by now, even one that has waited out a peak.
func (s Snapshot) Overdue(now time.Time) bool {
	return s.MaxAge != 0 && now.After(s.latest().Add(2*s.Took+leastChance))
}

func (s Snapshot) halfAge() time.Time { return s.Started.Add(s.MaxAge / 2) }

// chanceBefore returns when a renewal for a sale may begin. Early enough, and the images that are staged are the new
// one's; too early, and the next renewal falls into the sale's opening. Any later, and it would replace the sale's
// instances as they start.
func (s Snapshot) chanceBefore(sale calendar.Window) (from, until time.Time) {
	until = sale.Start.Add(-calendar.Lead - 2*s.Took)
	return until.Add(-max(min(sale.Stage, s.MaxAge/4), leastChance)), until
}

// Pause returns the wait after a failed start, given the last wait or 0. It leaves room for
// several tries before a snapshot with that maxAge expires.
func Pause(last, maxAge time.Duration) time.Duration {
	longest := longestPause
	if maxAge != 0 {
		longest = min(longest, max(maxAge/8, shortestPause))
	}
	return min(max(2*last, firstPause), longest)
}
