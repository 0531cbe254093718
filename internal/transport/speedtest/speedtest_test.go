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

// A limited connection sends at a rate, after a free burst.
type limited struct {
	net.Conn
	rate, burst float64
	sent        float64
}

func (c *limited) Write(p []byte) (int, error) {
	c.sent += float64(len(p))
	time.Sleep(time.Duration(min(float64(len(p)), max(0, c.sent-c.burst)) / c.rate * float64(time.Second)))
	return c.Conn.Write(p)
}

func TestRateIsFoundQuicklyDespiteABurst(t *testing.T) {
	for _, link := range []limited{{rate: 1e6}, {rate: 1e7}, {rate: 1e8, burst: 1e6}, {rate: 1.25e9}} {
		synctest.Test(t, func(t *testing.T) {
			var client net.Conn
			client, link.Conn = net.Pipe()
			go Serve(&link, "peer")
			began := time.Now()
			got, err := Run(client)
			if took := time.Since(began); err != nil || math.Abs(got/link.rate-1) > 0.05 || took > 150*time.Millisecond {
				t.Errorf("a link of %g bytes/s measured %g after %v (%v)", link.rate, got, took, err)
			}
		})
	}
}

func TestServerSendsNoMoreThanATestNeeds(t *testing.T) {
	client, server := net.Pipe()
	go Serve(server, "peer")
	go func() {
		for binary.Write(client, binary.BigEndian, uint32(lastBytes)) == nil {
		}
	}()
	if sent, _ := io.Copy(io.Discard, client); sent > 2*lastBytes {
		t.Errorf("it sent %d bytes", sent)
	}
}
