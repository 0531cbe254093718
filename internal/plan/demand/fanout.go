package demand

import (
	"math"
	"time"
)

const (
	// A FanOut goes by about the last fanOutRequests, however long ago those were, and by no less than the last fanOutTime.
	fanOutRequests, fanOutTime = 100, 2 * time.Second
	// fewRequests say nothing yet.
	fewRequests = 5
)

// A FanOut learns how many calls to one function each request of another makes. Its zero value is ready to use.
type FanOut struct {
	requests, calls float64
	at              time.Duration
}

// Learn takes the caller's rates, at every step.
func (f *FanOut) Learn(now time.Duration, answered, made Trend) {
	elapsed := min(now-f.at, smoothing).Seconds()
	requests := answered.Once * elapsed
	kept := math.Exp(-min(requests/fanOutRequests, elapsed/fanOutTime.Seconds()))
	f.requests, f.calls, f.at = f.requests*kept+requests, f.calls*kept+made.Once*elapsed, now
}

// Each is the calls for one request, or 0 while that is not known.
func (f *FanOut) Each() float64 {
	if f.requests < fewRequests {
		return 0
	}
	return f.calls / f.requests
}

// Unmade returns the calls that a caller would add to those it makes, if it kept up with the requests that it is offered.
func (f *FanOut) Unmade(offered, made Trend) Trend {
	due := Trend{offered.Once * f.Each(), offered.Twice * f.Each()}
	if due.Once <= made.Once {
		return Trend{}
	}
	return due.Sub(made)
}
