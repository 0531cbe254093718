package load

import "time"

// A Record is what one attempt sent and got back. Its times count from the
// start of the run.
type Record struct {
	Buyer   uint64 // counts from 0 in each generator; a buyer's attempts share it
	Attempt int    // 0 for the first, then one more after each refusal
	// Due is when the attempt should have been sent. Sent is just before its
	// first byte was written, or NotSent. Done is when the last byte of the
	// response was read, or when the generator gave up.
	Due, Sent, Done time.Duration

	Function string
	Node     string // the entry node: the one it was written to, or last tried
	Key      uint64

	Transport Transport // Answered, or why there is no response
	Status    int       // 0 without a response
	// ExtraBytes counts what the node sent on the connection after the end
	// of this response, unasked.
	ExtraBytes int

	RequestID string // the Forktree-Request-Id header
	Instance  string // Forktree-Instance
	Snapshot  string // Forktree-Snapshot
	// RepeatedHeader is true if one of those three came more than once.
	RepeatedHeader bool

	// Problem is true for a well-formed platform error: application/problem+json
	// with a code, may_have_run, and the response's own status.
	Problem    bool
	Code       string
	MayHaveRun bool
	RetryAfter bool // it had a Retry-After in whole seconds

	Verdict Verdict
	Why     string // what the oracle or the transport found wrong
	OrderID string
	// MinVersion and MaxVersion span the data versions that the answer's
	// lookups read. They differ if the answer mixes two states.
	MinVersion, MaxVersion uint64

	// Calls has a record for each call that the attempt made or may have made, at all depths, in the order that they began.
	// These have the attempt's times, no Node and no Calls.
	Calls []Record
	Path  string // of a call; see scenario.CallPath
}

// CouldHaveRun is false if the request was never sent, or the platform said that it did not run.
func (r *Record) CouldHaveRun() bool {
	return r.Transport != NoConnection && (!r.Problem || r.MayHaveRun)
}

// NotSent is the Sent of an attempt of which no byte was written.
const NotSent time.Duration = -1

// Transport says how an attempt ended on the wire.
type Transport uint8

const (
	Answered     Transport = iota // a whole response came
	NoConnection                  // it was never written: no node took a connection
	Broken                        // the connection ended before a whole response
	Malformed                     // what came back was not an HTTP/1.1 response
	TimedOut                      // nothing whole came within the generator's patience
	Unseen                        // of a call: its caller did not say what became of it
)

func (t Transport) String() string {
	if t > Unseen {
		return "unknown"
	}
	return [...]string{"answered", "no connection", "broken", "malformed", "timed out", "unseen"}[t]
}

// A Verdict is the oracle's word on a response.
type Verdict uint8

const (
	Unchecked Verdict = iota // there was no response, or it was the platform's error or a failed payment or call
	Correct
	Incorrect // an instance's own error counts, since every request is valid
)

func (v Verdict) String() string {
	if v > Incorrect {
		return "unknown"
	}
	return [...]string{"unchecked", "correct", "incorrect"}[v]
}
