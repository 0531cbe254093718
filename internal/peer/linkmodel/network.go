package linkmodel

import (
	"context"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// healPoll is how often something held by a partition looks for its end.
const healPoll = 5 * time.Millisecond

// A dialer says who it is through its source address, 127.KIND.HIGH.LOW, the
// last two bytes being its index. So Accept has nothing to read, and ss(8)
// shows which node owns a connection.
const (
	kindPlain = 77
	kindLazy  = 78
)

// Network is one node's way onto the modelled links.
type Network struct {
	model *Model
	self  int
	err   error // the node is unknown
}

// Network returns the named node's network. If the model has no such node,
// Dial and Listen say so.
func (m *Model) Network(node string) *Network {
	m.inUse.Store(true)
	self, err := m.node(node)
	return &Network{model: m, self: self, err: err}
}

// Dial connects to addr after a handshake's round trip. An address that belongs
// to no other node of the model is dialled as it is.
func (n *Network) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if n.err != nil {
		return nil, n.err
	}
	var dialer net.Dialer
	peer, ok := n.model.nodeAt(addr)
	if !ok || peer == n.self {
		return dialer.DialContext(ctx, "tcp", addr)
	}
	if err := n.handshake(ctx, peer); err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	kind := byte(kindPlain)
	if isLazy(ctx) {
		kind = kindLazy
	}
	dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, kind, byte(n.self>>8), byte(n.self))}
	dialer.Control = choosePortOnConnect
	dialer.KeepAlive = -1
	socket, err := dialer.DialContext(ctx, "tcp4", addr)
	if err != nil {
		return nil, err
	}
	return n.wrap(socket.(*net.TCPConn), peer, kind, true)
}

// handshake takes as long as a SYN and its answer.
func (n *Network) handshake(ctx context.Context, peer int) error {
	m := n.model
	cut := func() bool { return m.cut(n.self, peer) || m.cut(peer, n.self) }
	for {
		if cut() {
			if err := sleepUntil(ctx, now()+healPoll); err != nil {
				return err
			}
			continue
		}
		there, back := m.path(n.self, peer), m.path(peer, n.self)
		start := now()
		if err := sleepUntil(ctx, start+there.backlog(start)+back.backlog(start)+2*there.latency); err != nil {
			return err
		}
		if !cut() {
			return nil
		}
	}
}

// choosePortOnConnect keeps bind from reserving a port for all destinations.
func choosePortOnConnect(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		// Without it dialling still works, from a smaller supply of ports.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
}

// leaveUnpaced keeps the kernel from pacing again, as BBR would, what the model has paced.
func leaveUnpaced(socket *net.TCPConn) {
	if raw, err := socket.SyscallConn(); err == nil {
		// Every kernel has Reno, and permits it to every user.
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") })
	}
}

func (m *Model) nodeAt(addr string) (node int, ok bool) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil || host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return 0, false
	}
	node, ok = m.nodeByPort[port]
	return node, ok
}

// Listen listens on addr. Connections from outside the model are not modelled.
func (n *Network) Listen(addr string) (net.Listener, error) {
	if n.err != nil {
		return nil, n.err
	}
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	if node, ok := n.model.nodeAt(addr); ok && node == n.self {
		// The port was free, so the node's last process is gone, and its links with it.
		n.model.nodes[n.self].lazyLinks.Store(0)
	}
	return &listener{Listener: l, network: n}, nil
}

type listener struct {
	net.Listener
	network *Network
}

func (l *listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	ip := socket.RemoteAddr().(*net.TCPAddr).IP.To4()
	if ip == nil || ip[0] != 127 || ip[1] != kindPlain && ip[1] != kindLazy {
		return socket, nil
	}
	peer := int(ip[2])<<8 | int(ip[3])
	if peer >= len(l.network.model.nodes) {
		return socket, nil
	}
	return l.network.wrap(socket.(*net.TCPConn), peer, ip[1], false)
}
