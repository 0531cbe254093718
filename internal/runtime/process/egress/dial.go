package egress

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/forktree/forktree/internal/runtime/outbound"
)

// firstTurn is how long one of a host's several addresses may be silent before the next is tried. It doubles with each round.
const firstTurn = 500 * time.Millisecond

// dialHost does for a server what its own client would, since that sees only one address. It has one
// connection under way at a time, so that one permit covers it.
func (r *Relay) dialHost(ctx context.Context, target string, ports outbound.ServerPorts) (conn net.Conn, err error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	host, port, _ := net.SplitHostPort(target) // which a Route has joined
	prepare := func(network, address string, socket syscall.RawConn) error {
		return cmp.Or(r.Screen.Control(host)(network, address, socket), socket.Control(func(fd uintptr) { ports.Confine(int(fd)) }))
	}
	left, err := r.Resolver.LookupNetIP(ctx, "ip", host)
	slices.SortStableFunc(left, func(a, b netip.Addr) int { return cmp.Compare(a.Unmap().BitLen(), b.Unmap().BitLen()) })
	for turn := firstTurn; len(left) > 0 && ctx.Err() == nil; turn = min(2*turn, dialTimeout) {
		if len(left) == 1 {
			turn = dialTimeout
		}
		var silent []netip.Addr
		for _, address := range left {
			dialer := net.Dialer{Timeout: turn, Control: prepare}
			conn, err = dialer.DialContext(ctx, "tcp", net.JoinHostPort(address.Unmap().String(), port))
			if err == nil {
				return conn, nil
			}
			if os.IsTimeout(err) {
				silent = append(silent, address)
			}
		}
		left = silent
	}
	return nil, cmp.Or(err, ctx.Err())
}
