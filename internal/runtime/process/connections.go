package process

import (
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/egress"
	"github.com/forktree/forktree/internal/runtime/process/jail"
)

// A heldConnection is one to an allowed host that the parent had at its checkpoint.
type heldConnection struct {
	jail.Descriptor
	port  int // its own
	route egress.Route
}

func heldConnections(cell *jail.Cell, routes []egress.Route) (held []heldConnection) {
	cell.EachFile(func(d jail.Descriptor, fd int, _ string) {
		own, _ := unix.Getsockname(fd) // nil if it is no socket
		peer, _ := unix.Getpeername(fd)
		if i := slices.IndexFunc(routes, func(r egress.Route) bool { return r.Inside == jail.AddressOf(peer) }); i >= 0 {
			held = append(held, heldConnection{d, int(jail.AddressOf(own).Port()), routes[i]})
		}
	})
	return held
}

// reconnect leads a stopped trial clone's dead connections back to the node, from the
// ports that they had. A timer's call on one would otherwise fail unseen.
func reconnect(cell *jail.Cell, held []heldConnection) {
	cell.EachFile(func(d jail.Descriptor, fd int, _ string) {
		i := slices.IndexFunc(held, func(c heldConnection) bool { return c.Descriptor == d })
		if i < 0 {
			return
		}
		at := func(port int) unix.Sockaddr {
			return jail.SockaddrFor(fd, netip.AddrPortFrom(held[i].route.Inside.Addr(), uint16(port)))
		}
		// Binding fails if another descriptor has led here already.
		if unix.Bind(fd, at(held[i].port)) == nil && jail.Disconnect(fd) == nil &&
			unix.Connect(fd, at(int(held[i].route.Inside.Port()))) == unix.EINPROGRESS {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, int(time.Second.Milliseconds()))
		}
	})
}

// warnOfFloods looks at the connections that the parent had open after its warm-up,
// since each clone will want about as many.
func (w *warmup) warnOfFloods(open map[string]int) {
	// PostgreSQL's default max_connections, and the usual ports of it, PgBouncer, MySQL, MongoDB and Redis.
	const few = 100
	databasePorts := []string{"5432", "6432", "3306", "27017", "6379"}
	for _, target := range slices.Sorted(maps.Keys(open)) {
		_, port, _ := net.SplitHostPort(target)
		each, limit := open[target], egress.LimitOf(w.fn.ConnectionLimits, target)
		switch all := each * w.fn.Quota; {
		case limit == 0 && all > few && slices.Contains(databasePorts, port):
			w.warn(fmt.Sprintf("the server keeps %d open to %s, so its quota of %d would open %d connections there. Bound them with `connection_limits: {%[2]s: N}`", each, target, w.fn.Quota, all))
		case limit > 0 && all > limit:
			w.warn(fmt.Sprintf("the server keeps %d open to %s, so the limit of %d connections suits %d instances, and its quota is %d. Further connections will be refused. "+
				"Have its pool close idle connections soon, or put a pooler such as PgBouncer before the database", each, target, limit, limit/each, w.fn.Quota))
		}
	}
}
