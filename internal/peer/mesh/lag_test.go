package mesh

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// A distantConn takes a little time over each write.
type distantConn struct{ net.Conn }

func (c distantConn) Write(p []byte) (int, error) {
	time.Sleep(100 * time.Microsecond)
	return c.Conn.Write(p)
}

func TestLagIsTheWaitOnTheWayAndNotTheWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms, work = time.Millisecond, 300 * time.Millisecond
		near, far := net.Pipe()
		out, back := &stallingConn{Conn: near}, &stallingConn{Conn: distantConn{far}}
		var seen time.Duration
		caller, server := New(Config{}), New(Config{Exchange: whole(func(ctx context.Context, _ string, _ []byte) []byte {
			seen = LagOf(ctx)
			time.Sleep(work)
			return nil
		})})
		defer time.Sleep(time.Minute)
		defer caller.Close()
		defer server.Close()
		go caller.Accept(out, "peer")
		time.Sleep(ms) // so that the ends' ages differ
		go server.Accept(back, "caller")
		for _, c := range []struct{ out, back time.Duration }{{0, 0}, {0, 0}, {400 * ms, 0}, {0, 200 * ms}, {0, 0}} {
			time.Sleep(100 * ms)
			out.until.Store(time.Now().Add(c.out).UnixNano())
			if c.back > 0 {
				time.AfterFunc(work-ms, func() { back.until.Store(time.Now().Add(c.back + ms).UnixNano()) })
			}
			if _, err := caller.Call(t.Context(), "peer", time.Minute); err != nil {
				t.Fatal(err)
			}
			if whole := caller.Lag("peer"); (seen-c.out).Abs() > 2*ms || (whole-c.out-c.back).Abs() > 2*ms {
				t.Errorf("held up for %v and %v, the call had a lag of %v, and with its reply %v", c.out, c.back, seen, whole)
			}
		}
	})
}

func TestAClockThatStoodStillIsNoLag(t *testing.T) {
	const oneWay, paused = 5 * time.Millisecond, 10 * time.Second
	var clock peerClock
	clock.lagOf(0, oneWay)
	behind := func(age time.Duration) time.Duration { return age - paused }
	clock.check(time.Minute, behind(time.Minute+oneWay), 2*oneWay)
	if lag := clock.lagOf(behind(time.Hour), time.Hour+oneWay); lag != 0 {
		t.Errorf("after a pong, the lag is %v", lag)
	}
	clock.check(2*time.Hour, behind(2*time.Hour+time.Second), 2*oneWay)
	if lag := clock.lagOf(behind(3*time.Hour), 3*time.Hour+oneWay+time.Second); lag != time.Second {
		t.Errorf("after a ping that was held up, a lag of a second is %v", lag)
	}
}

func TestAnOlderNodesCallHasNoLag(t *testing.T) {
	c := &conn{}
	c.clock.lagOf(0, 0)
	if lag := LagOf(c.contextFor(frame{kind: kindCall, id: 7, arrived: time.Hour})); lag != 0 {
		t.Errorf("the lag is %v", lag)
	}
}
