package check

import (
	"time"

	"github.com/forktree/forktree/internal/lab/load"
)

// Record is Attempt for one of the load generator's records, whose times count
// from start. Records may be replayed from their file after the load has ended.
func (c *Checker) Record(start time.Time, r load.Record) {
	for _, a := range attemptsOf(start, r) {
		c.Attempt(a)
	}
}

// attemptsOf returns the buyer's, and one for each call that it led to.
func attemptsOf(start time.Time, r load.Record) []Attempt {
	attempts := []Attempt{attemptOf(start, r)}
	for _, call := range r.Calls {
		call.Node = CallersNode
		attempts = append(attempts, attemptOf(start, call))
	}
	return attempts
}

func attemptOf(start time.Time, r load.Record) Attempt {
	a := Attempt{
		Function: r.Function, Node: r.Node, Sent: start.Add(r.Sent), Ended: start.Add(r.Done),
		Status: r.Status, RequestID: r.RequestID, Instance: r.Instance, Snapshot: r.Snapshot,
		RetryAfter: r.RetryAfter, Surplus: r.ExtraBytes > 0 || r.RepeatedHeader, MayHaveRun: r.MayHaveRun, OrderID: r.OrderID,
	}
	switch r.Transport {
	case load.Answered:
		a.Outcome = Answered
	case load.NoConnection:
		a.Outcome = NotSent
	case load.Broken:
		a.Outcome = Broken
	case load.TimedOut:
		a.Outcome, a.Detail = Silent, r.Why
	case load.Unseen:
		a.Outcome = Unseen
	default:
		a.Outcome = Garbled
	}
	if r.Problem {
		a.Code = r.Code
	}
	if r.Verdict != load.Unchecked {
		a.Versions = []uint64{r.MinVersion, r.MaxVersion}
	}
	if r.Verdict == load.Incorrect {
		a.Wrong = "the oracle says: " + r.Why
	}
	return a
}
