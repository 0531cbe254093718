package speedtest

import (
	"encoding/binary"
	"io"
	"math"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// A limited connection receives at a rate, after a free burst.
type limited struct {
	net.Conn
	rate, burst float64
	received    float64
}

func (c *limited) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received += float64(n)
	time.Sleep(time.Duration(min(float64(n), max(0, c.received-c.burst)) / c.rate * float64(time.Second)))
	return n, err
}

func TestConnectionsAreAddedUpQuicklyDespiteABurst(t *testing.T) {
	for _, links := range [][]limited{
		{{rate: 1e6}}, {{rate: 1e8, burst: 1e6}}, {{rate: 1.25e9}}, {{rate: 2e8}, {rate: 1e8}, {rate: 1e7}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var conns []net.Conn
			want := 0.0
			for _, link := range links {
				var server net.Conn
				link.Conn, server = net.Pipe()
				go Serve(server, "peer")
				conns, want = append(conns, &link), want+link.rate
			}
			began := time.Now()
			got, err := Run(conns)
			if took := time.Since(began); err != nil || math.Abs(got/want-1) > 0.05 || took > 300*time.Millisecond {
				t.Errorf("links of %g bytes/s measured %g after %v (%v)", want, got, took, err)
			}
		})
	}
}

func TestFrozenPeerGivesNoResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := net.Pipe()
		if rate, err := Run([]net.Conn{client}); err == nil {
			t.Errorf("it measured %g", rate)
		}
	})
}

func TestServerSendsNoMoreThanATestNeeds(t *testing.T) {
	client, server := net.Pipe()
	go Serve(server, "peer")
	go func() {
		for binary.Write(client, binary.BigEndian, uint32(mostBytes)) == nil {
		}
	}()
	if sent, _ := io.Copy(io.Discard, client); sent > 3*halfBytes {
		t.Errorf("it sent %d bytes", sent)
	}
}
