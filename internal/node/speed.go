package node

import (
	"context"

	"github.com/forktree/forktree/internal/transport/speedtest"
)

// testSpeed measures the link from a peer, for the agent. A peer that is down, or too
// old to know the test, gives no result; the next test goes to another.
func (l *loop) testSpeed(peer string) {
	conn, err := l.dialer(speedtest.Protocol)(context.Background(), peer)
	if err != nil {
		return
	}
	if rate, err := speedtest.Run(conn); err == nil {
		l.do(func() { l.agent.Tested(l.now(), rate) })
	}
}
