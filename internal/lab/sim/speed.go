package sim

import "time"

// testSpeed stands in for package speedtest. One connection gets the slower of the two
// links, or what one core can decrypt, and up to a fifth less by chance. Its few
// megabytes are charged to nobody.
func (n *node) testSpeed(peer *machine) {
	if !peer.running() || !n.joined(n.machine, peer) {
		return
	}
	rate := min(n.in.perSecond, peer.out.perSecond, 1e6/n.hardware.slowed(n.Costs.SendMB).Seconds())
	if peer.hardware.PeerMbit > 0 {
		rate = min(rate, peer.hardware.PeerMbit*1e6/8)
	}
	rate *= 1 - 0.2*n.random.Float64()
	n.after(min(seconds(5e6/rate), 100*time.Millisecond), func() {
		n.agent.Tested(n.age(), rate)
		n.turn()
	})
}
