package scenario

import (
	"slices"
	"time"
)

// Troubles are what one function's payment provider has been told to do. Times count from any fixed moment.
type Troubles struct{ open []trouble }

type trouble struct {
	Event
	until time.Duration
}

// Begin takes an event of which IsTrouble is true.
func (t *Troubles) Begin(now time.Duration, e Event) {
	t.open = append(t.open, trouble{e, now + e.For})
}

// Charge takes one payment. It says how much longer that takes, or else for how long the instance that made it is to fail.
func (t *Troubles) Charge(now time.Duration) (delay, fails time.Duration) {
	if len(t.open) == 0 {
		return 0, 0
	}
	t.open = slices.DeleteFunc(t.open, func(o trouble) bool { return now >= o.until })
	for i := range t.open {
		o := &t.open[i]
		if delay = max(delay, o.Delay); o.Do == FailInstances && o.Count > 0 {
			o.Count--
			return 0, o.until - now
		}
	}
	return delay, 0
}
