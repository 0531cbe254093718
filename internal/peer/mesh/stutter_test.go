package mesh

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A stallingConn writes nothing until a given time.
type stallingConn struct {
	net.Conn
	until atomic.Int64
}

func (c *stallingConn) Write(p []byte) (int, error) {
	time.Sleep(time.Until(time.Unix(0, c.until.Load())))
	return c.Conn.Write(p)
}

func TestStarvedPeerIsNotTakenForDead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		starved := &stallingConn{Conn: far}
		caller, server := New(Config{}), New(Config{Exchange: whole(func(context.Context, string, []byte) []byte { return nil })})
		defer time.Sleep(time.Minute)
		defer caller.Close()
		defer server.Close()
		go caller.Accept(near, "peer")
		go server.Accept(starved, "caller")
		callThrough := func(stall, limit time.Duration) error {
			time.Sleep(50 * time.Millisecond)
			starved.until.Store(time.Now().Add(stall).UnixNano())
			link := caller.conn("peer")
			go func() { // as a planner's messages would, these show the peer that the caller is alive
				for range stall / watchTick {
					link.sendLater(kindAlive, 0, nil)
					time.Sleep(watchTick)
				}
			}()
			_, err := caller.Call(t.Context(), "peer", limit)
			return err
		}
		for stall := 500 * time.Millisecond; stall <= 4*time.Second; stall += 500 * time.Millisecond {
			if err := callThrough(stall, time.Minute); err != nil {
				t.Fatalf("a stall of %v, after shorter ones, gave %v", stall, err)
			}
		}
		began := time.Now()
		if err := callThrough(6*time.Second, 5*time.Second); !errors.Is(err, ErrNoReply) || time.Since(began) > 4*time.Second {
			t.Errorf("a call with a limit of 5 s gave %v after %v", err, time.Since(began))
		}
		time.Sleep(time.Minute)
		if err := callThrough(deadAfter+time.Second, time.Minute); !errors.Is(err, ErrNoReply) {
			t.Errorf("a minute later, a freeze gave %v", err)
		}
	})
}
