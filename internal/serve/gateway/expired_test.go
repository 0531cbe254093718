package gateway

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/peer/mesh"
	"github.com/forktree/forktree/internal/plan/route"
)

// A laggingConn holds each write up.
type laggingConn struct {
	net.Conn
	lag atomic.Int64
}

func (c *laggingConn) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(c.lag.Load()))
	return c.Conn.Write(p)
}

func TestARequestThatExpiredOnTheWayDoesNotRun(t *testing.T) {
	img := smallImage(t)
	synctest.Test(t, func(t *testing.T) {
		f := newPerfectFleet(t, img, 1).functions[0]
		near, far := net.Pipe()
		link, entry, peer := &laggingConn{Conn: near}, mesh.New(mesh.Config{}), mesh.New(mesh.Config{Exchange: f.gateway.ExchangePeer})
		defer time.Sleep(time.Second) // for the watchdogs to end
		defer entry.Close()
		defer peer.Close()
		go entry.Accept(link, "peer")
		go peer.Accept(far, "entry")
		for lag, runs := range map[time.Duration]uint64{perfectDeadline / 2: 1, 2 * perfectDeadline: 0} {
			link.lag.Store(0)
			time.Sleep(time.Second)
			link.lag.Store(int64(lag))
			before, call := f.pool.Status().Executed, handOver{function: "f", origin: route.OtherSite, budget: perfectDeadline}
			payload, _, err := entry.Exchange(t.Context(), "peer", time.Minute, nil, call.appendHeader(nil), abi.AppendRequest(nil, "GET", "/1ms", "shop", nil, nil))
			reply, _ := parseHandBack(payload)
			if ran := f.pool.Status().Executed - before; err != nil || ran != runs || (reply.problem == overloaded) != (runs == 0) {
				t.Errorf("after a lag of %v it ran %d times, and ended as %+v, %v", lag, ran, reply.problem, err)
			}
		}
	})
}
