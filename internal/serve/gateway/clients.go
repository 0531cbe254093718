package gateway

import (
	"context"
	"hash/maphash"
	"net/netip"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/peer/lobby"
	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/runtime/calls"
)

// clientKeyHeader carries the value of Options.ClientHeader to whichever node runs the request.
const clientKeyHeader = calls.ClientKeyHeader

const (
	// What a gateway answers by itself, such as a health check, passes no admission. A client gets one such
	// answer in ownInterval, beyond ownBurst's worth. None waits longer than ownPause, since a balancer's
	// checks may share their address with a flood.
	ownInterval, ownBurst, ownPause = 2 * time.Millisecond, 100 * time.Millisecond, 500 * time.Millisecond
)

// clientSeed keeps clients from choosing their places in package fair's tables.
var clientSeed = maphash.MakeSeed()

// clientOf tells whose an encoded request is, on any node.
func clientOf(request []byte) fair.Client {
	if key := abi.RequestField(request, []byte(clientKeyHeader)); key != nil {
		return clientBy(key, netip.Addr{})
	}
	socket, _ := netip.ParseAddrPort(string(abi.RequestField(request, []byte(abi.ClientAddrHeader))))
	return clientBy(nil, socket.Addr())
}

// clientBy goes by the key, if there is one.
func clientBy(key []byte, ip netip.Addr) fair.Client {
	if len(key) > 0 {
		return fair.Client(maphash.Bytes(clientSeed, key))
	}
	return fair.Client(maphash.Comparable(clientSeed, lobby.Subscriber(ip).As16()))
}

// identify tells who sent a request, and makes its connection count for that client.
func (g *Gateway) identify(x *Exchange, host string) (sender, fair.Client) {
	if x.from != nil {
		return sender{}, 0
	}
	from := g.options.Proxies.senderOf(x, host)
	if name := g.options.ClientHeader; name != "" {
		from.key = x.request.Header.Peek(name)
	}
	client := clientBy(from.key, from.ip)
	if x.account.assign(x.account.budget.shareOf(client)); from.proxied && g.options.Proxies.include(from.ip) && len(from.key) == 0 {
		x.account.assign(nil) // the proxy has named no client
	}
	return from, client
}

// paceOwnAnswer keeps a client with many connections from taking the processor with requests that reach no function.
// A connection's first is free, as that is all that most balancers' checks have.
func (g *Gateway) paceOwnAnswer(x *Exchange, host string) {
	if !x.account.hadOwnAnswer {
		x.account.hadOwnAnswer = true
		return
	}
	_, client := g.identify(x, host)
	g.pacing.Lock()
	ahead, _ := g.ownAnswers.Reserve(g.now(), client, ownInterval, ownBurst+ownPause)
	g.pacing.Unlock()
	if ahead > ownBurst {
		x.endStream()
		x.account.pause(ahead - ownBurst)
	}
}

// withinRateLimit counts a request against its client's limit, of so many in a
// second. A client that has been quiet may send a second's worth at once.
func (f *Function) withinRateLimit(request []byte, limit int) bool {
	if limit == 0 {
		return true
	}
	client, interval := clientOf(request), time.Second/time.Duration(limit)
	f.mu.Lock()
	defer f.mu.Unlock()
	_, ok := f.rates.Reserve(f.gateway.now(), client, interval, time.Duration(limit-1)*interval+1)
	return ok
}

// pause holds back a client that was refused for its own excess, and returns for how
// long. It does not wait if the node is short of memory for clients, nor for a call, which holds its caller's instance.
func (f *Function) pause(ctx context.Context, client fair.Client) time.Duration {
	wait := f.reserveRefusal(client)
	if terms, _ := calls.TermsOf(ctx); wait > 0 && !f.gateway.budget.tight() && terms.Depth == 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return wait
}

func (f *Function) reserveRefusal(client fair.Client) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	wait, _ := f.refusals.Reserve(f.gateway.now(), client, fair.RefusalInterval, fair.LongestPause)
	return wait
}
