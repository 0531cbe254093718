package lobby

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A talker never stops sending.
type talker struct {
	net.Conn
	from   netip.Addr
	closed atomic.Bool
}

func (c *talker) Read(p []byte) (int, error) { return len(p), nil }
func (c *talker) Close() error               { c.closed.Store(true); return nil }
func (c *talker) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.from, 1))
}

func TestAFloodFromOneSubscriberCostsOnlyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(time.Hour, 1<<20)
		slow := &talker{from: netip.MustParseAddr("10.0.0.1")}
		l.Enter(slow).Read(make([]byte, 4096))
		var flood []*talker
		for from := netip.MustParseAddr("2001:db8::"); len(flood) < 5000; from = from.Next() {
			time.Sleep(time.Millisecond)
			flood = append(flood, &talker{from: from})
			l.Enter(flood[len(flood)-1]).Read(make([]byte, 1000))
		}
		synctest.Wait()
		if slow.closed.Load() || !flood[0].closed.Load() || flood[len(flood)-1].closed.Load() || l.held > Capacity+2*nodeBytes {
			t.Errorf("the other address's guest was closed: %v, and the lobby holds %d bytes", slow.closed.Load(), l.held)
		}
		time.Sleep(2 * time.Hour)
		synctest.Wait()
		if !slow.closed.Load() || l.held != 0 || len(l.hosts) != 0 {
			t.Errorf("after everybody's time the lobby holds %d bytes of %d hosts", l.held, len(l.hosts))
		}
	})
}

func TestOnlyAGuestThatHasLeftMayStayAndSendOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(time.Second, 1000)
		stranger, own := &talker{}, &talker{}
		if n, err := io.CopyN(io.Discard, l.Enter(stranger), 2000); n != 1000 || !errors.Is(err, ErrTooMuch) {
			t.Errorf("a stranger sent %d bytes, and then got %v", n, err)
		}
		g := l.Enter(own)
		g.Leave()
		time.Sleep(time.Minute)
		if _, err := io.CopyN(io.Discard, g, 2*Capacity); err != nil || own.closed.Load() || !stranger.closed.Load() {
			t.Errorf("one that had left got %v, and was closed: %v", err, own.closed.Load())
		}
	})
}

func TestEveryNodeOfALargeFleetMayShakeHandsAtOnce(t *testing.T) {
	const nodes, helloBytes = 1600, 256
	l := New(time.Hour, 1<<20)
	var guests []*Guest
	for from := netip.MustParseAddr("10.0.0.1"); len(guests) < nodes; from = from.Next() {
		g := l.Enter(&talker{from: from})
		defer g.Leave()
		g.Read(make([]byte, helloBytes))
		guests = append(guests, g)
	}
	if stayed := l.guests.Len(); stayed < nodes {
		t.Errorf("%d of %d may finish their handshakes", stayed, nodes)
	}
}

func TestAnyNumberOfAddressesHoldsABoundedAmount(t *testing.T) {
	for l, most := range map[*Lobby]int{New(time.Hour, 1<<20): Capacity + maxFleet*nodeBytes, ForHTTP(nil).(listener).lobby: Capacity} {
		for from, n := netip.MustParseAddr("10.0.0.1"), 0; n < maxFleet*3/2; from, n = from.Next(), n+1 {
			g := l.Enter(&talker{from: from})
			defer g.Leave()
			g.Read(make([]byte, 2000))
		}
		if l.held > most {
			t.Errorf("the lobby holds %d bytes, and may hold %d", l.held, most)
		}
	}
}
