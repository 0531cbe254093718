package site

// hasTurnToSucceed says whether a node with an older snapshot may start on the newest, beside so many other copies.
// As a rule all go at once, and pass the chunks on to each other.
func (s *survey) hasTurnToSucceed(n *surveyed, running int) bool {
	// A node without the memory for both images gives the older up first, so the others must stay ready meanwhile.
	roomForBoth := n.Heat.FreeMemory >= 2*s.fn.ImageBytes
	return n.Urgent || roomForBoth || running < backgroundCopies(len(s.members))
}
