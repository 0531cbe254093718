package runtime

import "time"

// A Fit says whether a node can clone a snapshot, and at what price.
type Fit struct {
	// Err is why it cannot, and the cure.
	Err error
	// CopyBytes is the memory of its own that a new clone needs, beside its function's
	// dirty budget. It is 0 if that budget covers everything.
	CopyBytes int64
	// Lanes is what the deploy found for manifest.AutoConcurrency, or else the manifest's. It is 0 if that was not recorded.
	Lanes int
	// Concurrency is how many times more a clone gets done with all its lanes busy
	// than with one. It is 0 if that is not known.
	Concurrency float64
	// CostlyForks says that a fork keeps a core busy for as long as it takes.
	CostlyForks bool
	// ColdOnly says that the snapshot gives replicas alone.
	ColdOnly bool
	// Replica is what a start took at the deploy. It is zero if that was not recorded.
	Replica StartCost
}

// A StartCost is what it takes a replica to start itself.
type StartCost struct {
	Time  time.Duration `json:"time,omitempty"`  // until it is ready
	Bytes int64         `json:"bytes,omitempty"` // of its own memory by then
}

// Known returns the answer of a Runtime.Fit that has nothing to find out.
func Known(fit Fit) <-chan Fit {
	answer := make(chan Fit, 1)
	answer <- fit
	return answer
}
