package connlimit

import (
	"context"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/sys/poll"
)

// A host counts a connection of the node's earlier process until it closes its own side, as a database does when the statement
// ends. The kernel shows that for about a minute, and resets a host that sends anything sooner. Until either, the permit stays in use.
const leftoverPeriod, lookupTimeout = 500 * time.Millisecond, 2 * time.Second

// A socket has its addresses in the form of net.IP.String.
type socket struct {
	own, peer         string
	ownPort, peerPort uint64
}

// halfClosed returns the sockets that no process has, and whose peers have yet to close them.
func halfClosed() map[socket]bool {
	found := map[socket]bool{}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return found
	}
	for _, list := range []func() (procfs.NetTCP, error){proc.NetTCP, proc.NetTCP6} { //nolint:staticcheck // slower than netlink, but read only just after a restart
		lines, _ := list() // a machine may lack IPv6
		for _, s := range lines {
			if s.Inode == 0 && (s.St == unix.BPF_TCP_FIN_WAIT1 || s.St == unix.BPF_TCP_FIN_WAIT2) {
				found[socket{s.LocalAddr.String(), s.RemAddr.String(), s.LocalPort, s.RemPort}] = true
			}
		}
	}
	return found
}

// leadingTo picks a host's sockets. If its name is not found, the port alone decides.
func leadingTo(ctx context.Context, target string, sockets map[socket]bool) (picked []socket) {
	name, port, _ := net.SplitHostPort(target) // otherwise no port matches
	for s := range sockets {
		if strconv.FormatUint(s.peerPort, 10) == port {
			picked = append(picked, s)
		}
	}
	if len(picked) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	addresses, err := net.DefaultResolver.LookupIP(ctx, "ip", name)
	return slices.DeleteFunc(picked, func(s socket) bool { return err == nil && !slices.ContainsFunc(addresses, net.ParseIP(s.peer).Equal) })
}

// inherit returns the permits of the node's earlier process, each once its connection is over.
func (l *Limiter) inherit() {
	names, _ := l.catalog.PermitHosts(l.ctx) // it keeps trying until the node stops
	var sockets map[socket]bool
	if len(names) > 0 {
		sockets = halfClosed()
	}
	var left []*leftover
	for _, name := range names {
		o := &leftover{sockets: leadingTo(l.ctx, name, sockets)}
		o.permits = l.keep(name, len(o.sockets))
		l.mu.Lock()
		o.host = l.host(name)
		o.host.inUse += o.permits
		l.mu.Unlock()
		left = append(left, o)
	}
	close(l.inherited)
	for slices.ContainsFunc(left, func(o *leftover) bool { return o.permits > 0 }) && poll.Sleep(l.ctx, leftoverPeriod) {
		sockets = halfClosed()
		l.mu.Lock()
		for _, o := range left {
			o.sockets = slices.DeleteFunc(o.sockets, func(s socket) bool { return !sockets[s] })
			for ; o.permits > len(o.sockets); o.permits-- {
				o.host.inUse--
				o.host.grant()
			}
		}
		l.mu.Unlock()
	}
}

// A leftover is what the earlier process has left at one host. Some of the sockets may have needed no permit.
type leftover struct {
	host    *host
	sockets []socket
	permits int // that count as in use for them
}

// keep returns how many permits the node holds for a host, up to most. It takes none.
func (l *Limiter) keep(name string, most int) int {
	if most == 0 {
		return 0
	}
	valid, excess, _ := l.catalog.SetPermits(l.ctx, name, 0, func() (want, inUse int) { return 0, most }) // it too keeps trying
	return min(valid+excess, most)
}
