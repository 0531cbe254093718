package gateway

import (
	"fmt"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// statusBesideFlood has the addresses send more than the budget holds, in requests that are not stalled. Then a buyer sends one like theirs.
func statusBesideFlood(t *testing.T, addresses int) int {
	const requests, bodyBytes = 500, 30_000
	p := newPrinter(t, Options{Memory: 16 << 20})
	post := func(from int, path string) caller {
		return callFrom(t, p.Server, from, fmt.Sprintf("POST /function/f%s HTTP/1.1\r\nHost: shop\r\nContent-Length: %d\r\n\r\n%s",
			path, bodyBytes, strings.Repeat("a", bodyBytes)))
	}
	var refused atomic.Int64
	for i := 0; i < requests && refused.Load() < 32; i++ {
		c := post(i%addresses, "/wait")
		go func() {
			c.in.Peek(1)
			c.Close()
			refused.Add(1)
		}()
		await(t, "it runs or is refused", func() bool { return p.waiting.Load()+refused.Load() > int64(i) })
	}
	if refused.Load() == 0 {
		t.Fatal("the flood has not filled the budget")
	}
	return post(addresses, "/cart").status(t)
}

func TestBuyerIsServedBesideAFloodFromManyAddresses(t *testing.T) {
	if got := statusBesideFlood(t, 24); got != http.StatusOK {
		t.Errorf("the buyer got %d", got)
	}
}

func TestBuyerIsServedBesideAFloodWithAnAddressForEachRequest(t *testing.T) {
	bug := testenv.KnownBug(t, "K32")
	if got := statusBesideFlood(t, 500); got == http.StatusTooManyRequests {
		bug.Errorf("the buyer was refused")
	} else if got != http.StatusOK {
		t.Errorf("the buyer got %d", got)
	}
}

func TestStreamsFromManyAddressesLeaveABuyerRoom(t *testing.T) {
	const addresses = 50
	room := newStreamRoom(DefaultStreamMemory, newBudget(DefaultMemory))
	for i := range DefaultStreamMemory >> 20 {
		if s := (&openStream{client: fair.Client(i % addresses), fixed: 1 << 20, grace: -1, abort: func() {}}); room.invites(s.client) {
			room.enter(s)
			defer room.leave(s)
		}
	}
	if room.invites(0) || !room.invites(addresses) {
		t.Errorf("the flood is invited: %v, and the buyer: %v", room.invites(0), room.invites(addresses))
	}
}

func TestOneOfManyHeavyClientsIsRefusedAndKeepsItsConnection(t *testing.T) {
	p := newPrinter(t, Options{Memory: 16 << 20})
	b, own := p.budget, p.budget.shareOf(clientBy(nil, netip.MustParseAddr("127.0.0.1")))
	f := frameTo(t, p.Server, 1<<20)
	f.ask("GET", "/function/f/wait", true)
	await(t, "it runs", func() bool { return p.waiting.Load() == 1 })
	for i, owner := 0, own; !b.strained(); i, owner = i+1, b.shareOf(fair.Client(i)) {
		if i == 0 || owner != own {
			b.noteCaller(owner)
			defer b.close(b.enter(&account{owner: owner}, 1<<20))
		}
	}
	f.ask("GET", "/function/f/cart", true)
	if got := f.outcome(); got != "429" {
		t.Errorf("got %s", got)
	}
}
