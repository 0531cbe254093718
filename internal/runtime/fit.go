package runtime

// A Fit says whether a node can clone a snapshot, and at what price.
type Fit struct {
	// Err is why it cannot, and the cure.
	Err error
	// CopyBytes is the memory of its own that a new clone needs, beside its function's
	// dirty budget. It is 0 if that budget covers everything.
	CopyBytes int64
	// Concurrency is how many times more a clone gets done with all its lanes busy
	// than with one. It is 0 if that is not known.
	Concurrency float64
	// CostlyForks says that a fork keeps a core busy for as long as it takes.
	CostlyForks bool
}

// Known returns the answer of a Runtime.Fit that has nothing to find out.
func Known(fit Fit) <-chan Fit {
	answer := make(chan Fit, 1)
	answer <- fit
	return answer
}
