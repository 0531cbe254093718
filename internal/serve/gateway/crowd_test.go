package gateway

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"
)

func TestConnectionsWithinTheirAllowanceAreKeptThoughTheBudgetIsFull(t *testing.T) {
	s := serve(t, echo, func(s *Server) {
		s.budget.limit.Store(256 << 10)
		s.budget.AllowConnections(1 << 20)
	})
	var buyers []caller
	for range 100 {
		buyers = append(buyers, call(t, s, get))
		buyers[len(buyers)-1].expect(t, "GET", 200, "")
	}
	time.Sleep(2 * stallTime)
	s.budget.add(300 << 10)
	s.budget.add(-300 << 10)
	for _, buyer := range buyers {
		io.WriteString(buyer, get)
		buyer.expect(t, "GET", 200, "")
	}
	s.Close()
	await(t, "all is given back", func() bool { return s.budget.held.Load() == 0 && s.budget.ofConnections.Load() == 0 })
}

func TestACrowdedNodeSaysWhichConnectionsItWillNotKeep(t *testing.T) {
	s := serve(t, echo, func(s *Server) { s.budget.limit.Store(1 << 20) })
	var kept []caller
	for range 200 {
		buyer := call(t, s, get)
		if buyer.expect(t, "GET", 200, "").Close {
			buyer.Close()
			await(t, "it has gone", func() bool { return s.connections() == len(kept) })
		} else {
			kept = append(kept, buyer)
		}
	}
	time.Sleep(2 * stallTime)
	s.budget.shed(s.budget.maxConnections)
	for _, buyer := range kept {
		io.WriteString(buyer, get)
		buyer.expect(t, "GET", 200, "")
	}
	if len(kept) < 100 {
		t.Errorf("only %d were kept", len(kept))
	}

	await(t, "buyers who have left long ago make room", func() bool {
		s.budget.mu.Lock()
		for a := range s.budget.accounts {
			a.mu.Lock()
			a.since = a.since.Add(-abandonedAfter)
			a.mu.Unlock()
		}
		s.budget.abandonedAt = time.Time{}
		s.budget.mu.Unlock()
		s.budget.shedAbandoned()
		return s.connections() == 0
	})
}

// A farConn's second write, which ends a handshake, takes until arrived is closed.
type farConn struct {
	net.Conn
	writes  int
	arrived <-chan struct{}
}

func (c *farConn) Write(p []byte) (int, error) {
	if c.writes++; c.writes == 2 {
		<-c.arrived
	}
	return c.Conn.Write(p)
}

func TestAStormOfHandshakesWaitsItsTurnAndNoneIsCutOff(t *testing.T) {
	const buyers, limit = 60, 1 << 20
	s := serveTLS(t)
	s.budget.limit.Store(limit)
	arrived, answers := make(chan struct{}), make(chan error)
	for range buyers {
		conn := tls.Client(&farConn{Conn: call(t, s, "").TCPConn, arrived: arrived}, offering(0))
		go func() {
			defer conn.Close()
			io.WriteString(conn, get)
			_, err := bufio.NewReader(conn).Peek(1)
			answers <- err
		}()
	}
	await(t, "the budget is full", func() bool { return s.budget.held.Load() > limit })
	// However slow this machine is, they stay as old as after one round trip on a poor link.
	for range 10 {
		s.budget.mu.Lock()
		for a := range s.budget.accounts {
			a.mu.Lock()
			a.since = time.Now().Add(-newcomerTime / 5)
			a.mu.Unlock()
		}
		s.budget.mu.Unlock()
		s.budget.shed(s.budget.maxConnections)
		time.Sleep(shedPause)
	}
	if s.budget.strained() {
		t.Errorf("handshakes hold %d bytes", s.budget.held.Load())
	}
	close(arrived)
	for range buyers {
		if err := <-answers; err != nil {
			t.Errorf("a buyer was cut off: %v", err)
		}
	}
}

func TestAHogsIdleConnectionsCannotKeepANodeCrowded(t *testing.T) {
	s := serve(t, echo, func(s *Server) { s.budget.maxConnections = 64 })
	s.budget.noteCaller(s.budget.shareOf(1))
	s.budget.noteCaller(s.budget.shareOf(2))
	for range 60 {
		call(t, s, get).expect(t, "GET", 200, "")
	}
	time.Sleep(hogsAbandonedAfter)
	await(t, "a buyer's connection is kept", func() bool {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).Dial("tcp", s.listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		io.WriteString(conn, get)
		return !caller{in: bufio.NewReader(conn)}.expect(t, "GET", 200, "").Close
	})
}
