package renewal

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/calendar"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// A renewal takes cores for its warm-up, and replaces every clone. So it keeps off a peak for as long as max_age allows.

// lastTries is the least time that a renewal which has waited leaves for trying again, beside the starts themselves.
const lastTries = time.Minute

// A Load is one function's, in instances of the whole fleet.
type Load struct {
	Busy, Quota int
	Sales       []calendar.Window
}

// AtPeak says that a sale is open, or that requests keep half of a function's quota busy, or a good part of the fleet's room.
func AtPeak(now time.Time, loads []Load, room int) bool {
	busy := 0
	for _, l := range loads {
		beyondTrickle := max(0, l.Busy-1)
		open := slices.ContainsFunc(l.Sales, func(sale calendar.Window) bool { return sale.Phase(now) == calendar.Open })
		if busy += beyondTrickle; open || 2*beyondTrickle > l.Quota {
			return true
		}
	}
	return float64(busy) > tuning.SpikeShare*float64(room)
}

// CanWait reports whether a renewal that is Due may be put off. One ahead of a sale has no later chance.
func (s Snapshot) CanWait(now time.Time, sales []calendar.Window) bool {
	return now.Before(s.latest()) && s.aheadOf(now, sales) == ""
}

// latest is when a renewal begins, peak or not.
func (s Snapshot) latest() time.Time {
	return s.Started.Add(max(s.MaxAge/2, s.MaxAge-max(s.MaxAge/4, 4*s.Took+lastTries)))
}
