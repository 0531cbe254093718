package gateway

import (
	"context"
	"hash/maphash"
	"net/netip"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/lobby"
	"github.com/forktree/forktree/internal/plan/fair"
)

// clientKeyHeader carries the value of Options.ClientHeader to whichever node runs the request.
const clientKeyHeader = "Forktree-Client-Key"

const (
	// A client that is refused for its own excess hears so once in refusalInterval, and
	// within longestPause. A bot that asks again at once thus costs little CPU.
	refusalInterval, longestPause = 10 * time.Millisecond, time.Second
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
// long. It does not wait if the node is short of memory for clients.
func (f *Function) pause(ctx context.Context, client fair.Client) time.Duration {
	wait := f.reserveRefusal(client)
	if wait > 0 && !f.gateway.budget.tight() {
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
	wait, _ := f.refusals.Reserve(f.gateway.now(), client, refusalInterval, longestPause)
	return wait
}
