package mesh

import (
	"context"
	"net"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// overTCP returns a mesh that has had a call answered by "peer".
func overTCP(t *testing.T) *Mesh {
	caller, server := New(Config{}), New(Config{Exchange: whole(func(context.Context, string, []byte) []byte { return nil })})
	t.Cleanup(caller.Close)
	t.Cleanup(server.Close)
	listener, err := transport.TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	go caller.Accept(dialled, "peer")
	go server.Accept(accepted, "caller")
	for err = ErrNotSent; err == ErrNotSent; _, err = caller.Call(t.Context(), "peer", time.Minute) {
		time.Sleep(time.Millisecond)
	}
	if err != nil {
		t.Fatal(err)
	}
	return caller
}

// The link is loopback at 2 Mbit/s, and datagrams keep its queue full for 3 s.
func TestHealthyPeerBehindAFullLinkIsNotLost(t *testing.T) {
	t.Parallel()
	tc := testenv.Tool(t, "tc")
	if !testenv.Isolated(t) {
		return
	}
	bug := testenv.KnownBug(t, "K17")
	var callers []*Mesh
	for range 20 {
		callers = append(callers, overTCP(t))
	}
	for _, queue := range []string{"root handle 1: tbf rate 2mbit burst 2k limit 1", "parent 1:1 pfifo limit 10"} {
		if out, err := exec.Command(tc, strings.Fields("qdisc add dev lo "+queue)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	flood, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer flood.Close()
	var calling sync.WaitGroup
	var lost atomic.Int64
	end := time.Now().Add(3 * time.Second)
	for _, caller := range callers {
		calling.Go(func() {
			for ; time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				if _, err := caller.Call(t.Context(), "peer", time.Minute); err != nil {
					lost.Add(1)
					return
				}
			}
		})
	}
	for datagram := make([]byte, 1400); time.Now().Before(end); time.Sleep(time.Millisecond) {
		flood.WriteTo(datagram, flood.LocalAddr())
	}
	if calling.Wait(); lost.Load() > 0 {
		bug.Errorf("%d of %d peers were given up", lost.Load(), len(callers))
	}
}
