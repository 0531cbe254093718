package process

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/process/egress"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A connection to a host is dead in every clone. This file ends the parent's, and finds those that it has all the same.

const (
	// settleTime lets the server notice that its connections have closed.
	settleTime = 100 * time.Millisecond
	// longestPause is how long a client may take to open a lost connection again.
	longestPause = 2 * time.Second
	// longPause is one that a checkpoint fits in.
	longPause  = 500 * time.Millisecond
	severTries = 3
)

// errDiedOfSevering is worth a second warm-up, whose parent has time to close its idle connections itself.
var errDiedOfSevering = errors.New("handle the loss of an idle connection, as with pool.on('error') in Node.js, " +
	"or close connections in the before_checkpoint hook")

// hostCounts are by host and port.
type hostCounts map[string]int

func (c hostCounts) hosts() []string { return slices.Sorted(maps.Keys(c)) }

func (c hostCounts) calls() (calls []preflight.Call) {
	for _, host := range c.hosts() {
		calls = append(calls, preflight.Call{To: host})
	}
	return calls
}

// since returns what has been added to an earlier count.
func (c hostCounts) since(before hostCounts) hostCounts {
	added := hostCounts{}
	for host, count := range c {
		if count > before[host] {
			added[host] = count - before[host]
		}
	}
	return added
}

func (c hostCounts) total() (sum int) {
	for _, count := range c {
		sum += count
	}
	return sum
}

// lowered returns no more for each host than other has.
func (c hostCounts) lowered(other hostCounts) hostCounts {
	least := hostCounts{}
	for host, count := range c {
		if other[host] > 0 {
			least[host] = min(count, other[host])
		}
	}
	return least
}

// A callLog counts each connection that an instance begins, and each piece that it sends. Its routes bound the hosts.
type callLog struct {
	mu     sync.Mutex
	counts hostCounts
}

func newCallLog() *callLog { return &callLog{counts: hostCounts{}} }

func (l *callLog) add(host string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts[host]++
}

func (l *callLog) tap() egress.Tap {
	return egress.Tap{Dial: l.add, Copy: func(host string, _ []byte) { l.add(host) }}
}

func (l *callLog) soFar() hostCounts {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.counts)
}

// heldConnections counts the server's sockets to its hosts, whether those are connecting, open or dead.
func (in *instance) heldConnections() hostCounts {
	routes, held, seen := in.calls.Routes(), hostCounts{}, map[string]bool{}
	in.cell.EachFile(func(_ jail.Descriptor, fd int, name string) {
		peer := peerOf(fd)
		if i := slices.IndexFunc(routes, func(r egress.Route) bool { return r.Inside == peer }); i >= 0 && !seen[name] {
			held[routes[i].Target()]++
			seen[name] = true
		}
	})
	return held
}

// peerOf is the zero value for any file but an IP socket. Unlike getpeername, it answers before the handshake and after a reset.
func peerOf(fd int) netip.AddrPort {
	const portAt, ipv4At, ipv6At = 2, 4, 8 // in a socket's address
	var raw [unix.SizeofSockaddrInet6]byte
	size, address := uint32(unix.SizeofSockaddrInet4), raw[ipv4At:][:4]
	switch family, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN); family {
	case unix.AF_INET:
	case unix.AF_INET6: // Java's, even for IPv4
		size, address = unix.SizeofSockaddrInet6, raw[ipv6At:][:16]
	default:
		return netip.AddrPort{}
	}
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_PEERNAME,
		uintptr(unsafe.Pointer(&raw)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return netip.AddrPort{}
	}
	ip, _ := netip.AddrFromSlice(address)
	return netip.AddrPortFrom(ip.Unmap(), uint16(raw[portAt])<<8|uint16(raw[portAt+1]))
}

// awaitConnections gives clients that connect again after a pause the time for that.
func (in *instance) awaitConnections(ctx context.Context, want hostCounts, limit time.Duration) {
	until := time.Now().Add(limit)
	for len(want.since(in.calls.Open())) > 0 && in.cell.Err() == nil && time.Now().Before(until) && poll.Sleep(ctx, restPeriod) {
	}
}

// awaitIdleClose gives a server the time to close its idle connections itself.
func (in *instance) awaitIdleClose(ctx context.Context) {
	until := time.Now().Add(in.fn.WarmupTimeout / 3)
	for len(in.calls.Open()) > 0 && time.Now().Before(until) && poll.Sleep(ctx, settleTime) {
	}
}

// liveConnections are those that both the server and the relay have.
func (in *instance) liveConnections() hostCounts {
	return in.heldConnections().lowered(in.calls.Open())
}

// sever ends the parent's calls and connections as a restarting host would, and waits for it to come to rest.
// It returns those that the parent opened again each time, unasked.
func (in *instance) sever(ctx context.Context) (reopened hostCounts, rested bool, err error) {
	reopened = in.liveConnections()
	had := reopened.hosts()
	var slow hostCounts
	// A timer may happen to make a new connection meanwhile. A pool does so every time.
	for try := 0; try == 0 || try < severTries && rested && len(in.liveConnections()) > 0; try++ {
		lost := in.liveConnections()
		in.calls.Sever(hostCounts(in.calls.Open()).hosts())
		time.Sleep(settleTime)
		in.awaitConnections(ctx, lost, longPause-settleTime)
		slow = lost.since(in.calls.Open())
		in.awaitConnections(ctx, lost, longestPause-longPause)
		rested = in.awaitRest(ctx, parentRestLimit)
		reopened = reopened.lowered(in.liveConnections())
	}
	// A frequent timer is better off with no connection than with a dead one, and leaves the time for a checkpoint without.
	if slow = slow.lowered(reopened); rested && len(slow) > 0 {
		in.calls.Sever(slow.hosts())
		time.Sleep(settleTime)
		rested = in.awaitRest(ctx, parentRestLimit)
	}
	if err := in.cell.Err(); err != nil && len(had) > 0 {
		return nil, false, fmt.Errorf("after its connections to %s were closed, as they are in every clone, %w; %w",
			strings.Join(had, " and "), err, errDiedOfSevering)
	} else if err != nil {
		return nil, false, fmt.Errorf("while it came to rest: %w", err)
	}
	if !rested { // its connections may be those of calls that happen to be open
		return nil, false, nil
	}
	return reopened, true, nil
}
