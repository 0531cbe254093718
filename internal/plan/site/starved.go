package site

// sheds says that the node has asked its balancer for less than half of its buyers. Its requests are slow for want of
// processors, which further instances would not mend, and a right answers more of them elsewhere.
func (n *surveyed) sheds() bool { return n.Heat.Weight.Share() < 0.5 }
