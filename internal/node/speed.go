package node

import (
	"context"
	"net"
	"slices"
	"sync"

	"github.com/forktree/forktree/internal/peer/transport/speedtest"
)

// With less than leastIdleShare of the cores idle, a test measures those, and must not narrow the windows of copies.
const leastIdleShare = 0.1

// testSpeed measures the node's link, for the agent. Peers that are down, or too old to
// know the test, are left out.
func (l *loop) testSpeed(peers []string) {
	conns := make([]net.Conn, len(peers))
	var dialling sync.WaitGroup
	for i, peer := range peers {
		dialling.Go(func() { conns[i], _ = l.dialer(speedtest.Protocol)(context.Background(), peer) })
	}
	dialling.Wait()
	if rate, err := speedtest.Run(slices.DeleteFunc(conns, func(c net.Conn) bool { return c == nil })); err == nil {
		if *l.idleCores.Load() >= leastIdleShare*l.machine.Count() {
			l.transport.Tested(rate)
		}
		l.do(func() { l.agent.Tested(l.now(), rate) })
	}
}
