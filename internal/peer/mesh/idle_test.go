package mesh

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAConnectionThatNeitherEndUsesIsClosed(t *testing.T) {
	for _, c := range []struct {
		name      string
		transient bool
		use       func(closer, other *Mesh)
		stays     bool
	}{
		{"unused", true, func(_, _ *Mesh) {}, false},
		{"unused, but to be kept", false, func(_, _ *Mesh) {}, true},
		{"in this end's routes", true, func(closer, _ *Mesh) { closer.Connect("other") }, true},
		{"in the other's routes", true, func(_, other *Mesh) { other.Connect("closer") }, true},
		{"carrying notes one way", true, func(closer, _ *Mesh) { closer.Send("other", []byte("note")) }, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			closer := New(Config{ClosesIdle: func(string) bool { return c.transient }})
			other := New(Config{Note: func(string, []byte) {}})
			defer time.Sleep(time.Minute)
			defer closer.Close()
			defer other.Close()
			near, far := net.Pipe()
			go closer.Accept(near, "other")
			go other.Accept(far, "closer")
			for range 2 * idleAfter / time.Second {
				time.Sleep(time.Second)
				c.use(closer, other)
			}
			if here, there := closer.conn("other") != nil, other.conn("closer") != nil; here != c.stays || there != c.stays {
				t.Errorf("%s: its ends are open: %v and %v", c.name, here, there)
			}
		})
	}
}
