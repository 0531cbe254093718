package criu

import (
	"math"
	"time"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/timerfd"
)

// advanceTimerfd counts the ticks that fall in the time, and sets the timer for the next on its schedule.
// It reports whether the entry needs this at each restore.
func advanceTimerfd(t *timerfd.TimerfdEntry, by time.Duration) bool {
	// Given a point in time, CRIU would drop the fraction of the present second, and set a timer that is off for now.
	wasAbsolute := t.GetSettimeFlags() != 0
	*t.SettimeFlags = 0
	left, period := durationOf(*t.Vsec, *t.Vnsec), durationOf(*t.Isec, *t.Insec)
	if left == 0 && *t.Ticks > 0 { // the kernel sets a repeating one again only when it is asked
		left = period
	}
	if left == 0 {
		return wasAbsolute
	}
	if left -= by; left <= 0 && period == 0 {
		*t.Ticks, left = *t.Ticks+1, 0
	} else if left <= 0 {
		*t.Ticks, left = *t.Ticks+1+uint64(-left/period), period+left%period
	}
	*t.Vsec, *t.Vnsec = uint64(left/time.Second), uint64(left%time.Second)
	return true
}

// durationOf cuts a time that stands for never down to some 290 years.
func durationOf(seconds, nanoseconds uint64) time.Duration {
	return time.Duration(min(seconds, math.MaxInt64/uint64(time.Second)-1))*time.Second + time.Duration(nanoseconds)
}
