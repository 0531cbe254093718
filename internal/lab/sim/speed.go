package sim

import (
	"cmp"
	"time"

	"github.com/forktree/forktree/internal/plan"
)

// testSpeed stands in for package speedtest. It gives what the peers can send between
// them, as far as the node's link can take it, and up to a fifth less by chance. Its few
// megabytes are charged to nobody.
func (n *node) testSpeed(peers []string) {
	rate := 0.0
	for _, name := range plan.Distinct(peers, "") {
		if peer := n.named[name]; peer.running() && n.joined(n.machine, peer) {
			rate += min(peer.out.perSecond, cmp.Or(peer.hardware.PeerMbit*1e6/8, peer.out.perSecond))
		}
	}
	if rate = min(rate, n.in.perSecond); rate == 0 {
		return
	}
	rate *= 1 - 0.2*n.random.Float64()
	n.after(50*time.Millisecond, func() {
		n.agent.Tested(n.age(), rate)
		n.turn()
	})
}
