package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/runtime/exchange"
)

// One stall has a full node take a client's requests for long ones, and it believes that for as long as the client asks.
func TestHeldBuyerLeavesAnInstanceWhoseNodeRefusesItsShare(t *testing.T) {
	layouts := map[string]layout{"two lanes on each node": {rights: []int{2, 2}, min: 4, start: 10 * ms}}
	onEach(t, layouts, func(t *testing.T, p *plannedFleet) {
		f := p.functions[0]
		p.clients.Go(func() { p.stream(80, 20*time.Second, 50*ms, 500, 2) })
		defer p.take()
		ask := func(cost string, bond *route.Bond) exchange.Request {
			return exchange.Request{Head: abi.AppendRequest(nil, "GET", "/"+cost, "shop", http.Header{abi.ClientAddrHeader: {"10.9.9.9:1"}}, nil), Bond: bond}
		}
		time.Sleep(3 * time.Second)
		stalled := ask("2s", nil)
		first, err := f.pool.Exchange(t.Context(), clientOf(stalled.Head), nil, stalled, time.Now().Add(5*time.Second), false)
		if err != nil {
			t.Fatal(err)
		}
		held, began := &Exchange{buyer: buyer{calling: true}}, time.Now()
		next, trouble := f.placeOrHold(t.Context(), held, ask("1ms", &route.Bond{Affine: true, Instance: first.Instance}), began.Add(time.Second), false)
		if took := time.Since(began); trouble != nil || next.Instance == first.Instance || took < 500*ms {
			t.Errorf("after %s, %q answered in %v (%v)", first.Instance, next.Instance, took, trouble)
		}
	})
}
