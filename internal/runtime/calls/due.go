package calls

import (
	"context"
	"slices"
	"time"
)

// A call is needed when its request is due, less the time that such requests go on after such a call.

type dueKey struct{}

// WithDue says when a request that may make calls should be answered, if its buyer is to be in time.
func WithDue(ctx context.Context, due time.Time) context.Context {
	return context.WithValue(ctx, dueKey{}, due)
}

// A firstCall is a request's first to one of the caller's callees.
type firstCall struct {
	callee int       // its place among those
	ended  time.Time // zero until it has been answered
}

// Hurry sets Terms.Sooner, for a call to a function with that deadline.
//
// It does so only for a request's first call to that function, since one that calls again and again may be meant to take long.
// A call whose request is not known is in no hurry either, nor is a start's or a stopping instance's.
func (c *Call) Hurry(callee string, deadline time.Duration) {
	r, at := c.request, slices.Index(c.caller.callees, callee)
	if r == nil || r.due.IsZero() || at < 0 || c.Terms.Starting || c.Terms.Finishing {
		return
	}
	c.caller.mu.Lock()
	defer c.caller.mu.Unlock()
	if !slices.ContainsFunc(r.firstCalls, func(earlier *firstCall) bool { return earlier.callee == at }) {
		c.first = &firstCall{callee: at}
		r.firstCalls = append(r.firstCalls, c.first)
		c.Terms.Sooner = c.caller.rests[at].Sooner(deadline, time.Until(r.due))
	}
}

// Answered says that the callee has answered.
func (c *Call) Answered() {
	if c.first != nil {
		c.caller.mu.Lock()
		defer c.caller.mu.Unlock()
		c.first.ended = time.Now()
	}
}

// learnRests is for a request that has ended, and needs the caller's mu. One whose call was not answered has probably stopped short.
func (r *Request) learnRests() {
	if slices.ContainsFunc(r.firstCalls, func(c *firstCall) bool { return c.ended.IsZero() }) {
		return
	}
	for _, c := range r.firstCalls {
		r.caller.rests[c.callee].Add(time.Since(c.ended))
	}
}
