package calls

import (
	"context"
	"time"
)

// A request is out of time once it has run past its own timeout, or once its caller has both run out of time and hung up.
// The time that it inherited proves nothing by itself, since that caller may have answered and left the call to finish.

// left is how long until the request may be out of time. The caller's mu is held.
func (r *Request) left(now time.Time) time.Duration {
	own := r.caller.timeout
	if !r.untimed {
		own -= now.Sub(r.began)
	}
	inherited := r.inherited.asOf(now).Left
	if r.inherited.Depth > 0 && (inherited > 0 || !r.untimed && r.ctx.Err() != nil) {
		return min(own, inherited)
	}
	return own
}

// An alarm tells the calls that a request waits for when it is out of time.
type alarm struct {
	rung       context.Context
	ring       context.CancelFunc
	timer      *time.Timer
	stopHangUp func() bool
}

// outOfTime returns a context that ends then, and never if the request ends in time. The caller's mu is held.
func (r *Request) outOfTime(now time.Time) context.Context {
	if r.alarm == nil {
		review := func() {
			r.caller.mu.Lock()
			defer r.caller.mu.Unlock()
			r.reviewAlarm()
		}
		r.alarm = &alarm{timer: time.AfterFunc(r.left(now), review), stopHangUp: context.AfterFunc(r.ctx, review)}
		r.alarm.rung, r.alarm.ring = context.WithCancel(context.Background())
	}
	return r.alarm.rung
}

// reviewAlarm needs the caller's mu.
func (r *Request) reviewAlarm() {
	if r.alarm == nil || r.untimed {
		return
	}
	if left := r.left(time.Now()); left > 0 {
		r.alarm.timer.Reset(left)
	} else {
		r.alarm.ring()
	}
}

// endAlarm needs the caller's mu.
func (r *Request) endAlarm() {
	if r.reviewAlarm(); r.alarm != nil {
		r.alarm.timer.Stop()
		r.alarm.stopHangUp()
		r.alarm = nil
	}
}
