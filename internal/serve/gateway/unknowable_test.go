package gateway

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/peer/mesh"
	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// In these cases the gateway is not shown what it would need to know.

func TestAbortShowsInHTTP10BehindAProxyThatIsNotTrusted(t *testing.T) {
	bug, s := testenv.KnownBug(t, "K12"), newStreamShop(t, false, Options{})
	upstream := call(t, s.Server, "GET /function/f/feed HTTP/1.0\r\nHost: shop\r\n\r\n")
	client, proxy := net.Pipe()
	go func() {
		defer proxy.Close() // as HAProxy does, also after a reset
		io.Copy(proxy, upstream.in)
	}()
	events := <-s.feeds
	events.send([]byte("half"), nil)
	expectText(t, client, "HTTP/1.1 200")
	events.send(nil, io.ErrUnexpectedEOF)
	if _, err := io.ReadAll(client); err == nil {
		bug.Errorf("an aborted answer ended cleanly")
	}
}

func TestBuyerIsServedBesideAFloodFromManyAddresses(t *testing.T) {
	bug, s := testenv.KnownBug(t, "K32"), newShop(t, false, Options{})
	const addresses = 2 * hogOneIn
	b, refused := s.budget, 0
	b.limit.Store(4 << 20)
	for i := 0; refused < addresses; i++ { // requests that wait for a processor, and so are not stalled
		owner := b.shareOf(fair.Client(i % addresses))
		b.noteCaller(owner)
		a := b.enter(&account{owner: owner}, 0)
		defer b.close(a)
		if !a.hold(leastExchangeBytes) {
			refused++
		}
	}
	if !b.admits(leastExchangeBytes) && !b.isHog(b.shareOf(0), 0) {
		bug.Errorf("a buyer is refused, and no address of the flood goes first")
	}
}

// starvedPeers never answer, and their caller gets its processor back half a second late.
type starvedPeers struct{ Peers }

func (starvedPeers) Exchange(_ context.Context, _ string, timeout time.Duration, _ mesh.Body, _ ...[]byte) ([]byte, mesh.Body, error) {
	time.Sleep(timeout + time.Second/2)
	return nil, nil, mesh.ErrNoReply
}

func TestNodeLostComesInTimeOnAStarvedEntryNode(t *testing.T) {
	t.Parallel()
	bug, s := testenv.KnownBug(t, "K19"), newStreamShop(t, true, Options{})
	spec := *s.front.spec.Load()
	spec.Deadline, spec.Timeout = time.Second, time.Millisecond
	s.entry.peers = starvedPeers{s.entry.peers}
	s.front.SetSpec(spec)
	began := time.Now()
	status := s.visitor(t, 1, false).post(t, "/count", nil).StatusCode
	if late := time.Since(began) - spec.Deadline - spec.Timeout - time.Second; late > 0 {
		bug.Errorf("the %d came %v late", status, late)
	}
}
