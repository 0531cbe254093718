package runtime

// A Fit says whether a node can clone a snapshot, and at what price.
type Fit struct {
	// Err is why it cannot, and the cure.
	Err error
	// CopyBytes is how much of the image each clone may come to hold a copy of.
	// It is 0 if clones share the node's.
	CopyBytes int64
}

// Known returns the answer of a Runtime.Fit that has nothing to find out.
func Known(fit Fit) <-chan Fit {
	answer := make(chan Fit, 1)
	answer <- fit
	return answer
}
