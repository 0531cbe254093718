package chain

import "time"

// A Rest is how long a function's requests go on after their first call to one callee has ended. Its zero value knows of none.
//
// It follows the upper quartile in steps of its own size, so a few requests that run far longer, as exports do, hardly move it.
type Rest struct{ took time.Duration }

// Add takes one request's.
func (r *Rest) Add(took time.Duration) {
	switch step := r.took/32 + 10*time.Microsecond; {
	case r.took == 0:
		r.took = took
	case took > r.took:
		r.took += 3 * step
	case took < r.took/4: // the first was a slow one
		r.took /= 2
	default:
		r.took = max(0, r.took-step)
	}
}

// Sooner returns Terms.Sooner for a call with that budget, whose caller should answer within so long.
// A caller that will be late whatever the call does is in no hurry: it may be meant to take long.
func (r Rest) Sooner(budget, answerWithin time.Duration) time.Duration {
	if answerWithin <= r.took {
		return 0
	}
	return max(0, budget-(answerWithin-r.took))
}
