package check

import "time"

// A moment is one reading of both clocks.
type moment struct {
	steady time.Time // compared by its monotonic reading
	wall   time.Time // has none
}

func thisMoment() moment {
	now := time.Now()
	return moment{now, now.Round(0)}
}

// stampLag is how far the coarse clock that stamps files may be behind.
const stampLag = 10 * time.Millisecond

// dateBetween puts a wall-clock stamp, made between two moments, on the
// monotonic clock. If the wall clock was set meanwhile, the stamp is by either
// its old or its new setting. The latest reading that falls between the moments
// is taken, and failing that the second moment, so that no setting of the clock
// makes a copy older than it is. before is zero if nothing is known of it.
func dateBetween(stamp time.Time, before, after moment) time.Time {
	byNew := after.steady.Add(stamp.Sub(after.wall))
	if before.steady.IsZero() {
		return earlier(byNew, after.steady)
	}
	var date time.Time
	for _, t := range []time.Time{byNew, before.steady.Add(stamp.Sub(before.wall))} {
		if t.After(before.steady.Add(-stampLag)) && !t.After(after.steady) && t.After(date) {
			date = t
		}
	}
	switch stepped := after.wall.Sub(before.wall) - after.steady.Sub(before.steady); {
	case !date.IsZero():
		return date
	case stepped.Abs() < stampLag && byNew.Before(before.steady): // the rename was held up after its stamp
		return before.steady
	}
	return after.steady
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
