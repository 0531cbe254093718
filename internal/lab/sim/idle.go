package sim

import rules "github.com/forktree/forktree/internal/plan/node"

// heldBytes is what package depot would hold on the node: its images, the
// compressed chunks of those in use and, room allowing, a blank for the largest image that it lacks.
// The blank is only counted here. Copies cost the same with it and without.
func (n *node) heldBytes(reserve bool) (held float64) {
	free, _ := n.memory()
	_, standby := n.standbyImages()
	for _, img := range n.images {
		held += img.snapshot.memoryBytes
		if payloads := img.snapshot.payloadBytes(); payloads <= free && !img.idle() && img.purpose != rules.Standby {
			held, free = held+payloads, free-payloads
		}
	}
	var next imageSize
	for _, f := range n.functions {
		if reserve && !n.holdsWhole(f) && f.published.memoryBytes > next.memoryBytes {
			next = f.published.imageSize
		}
	}
	for _, blank := range []float64{next.memoryBytes + next.payloadBytes(), next.memoryBytes} {
		if blank <= min(free, n.standbyLimit()-standby) {
			return held + blank
		}
	}
	return held
}
