package egress

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// A gate is a listener that completes a handshake only when told to. Otherwise a
// server's connect would succeed before the real host had answered, and what the
// server then wrote could arrive long after it had given up.
//
// The listener's filter drops every SYN. A raw socket sees them, and sends one
// again, with a mark that only root can set, to let it through.
type gate struct {
	listener *net.TCPListener
	raw      *net.IPConn
}

const (
	admitted = 1 // the mark

	// Offsets into a TCP header, and its flags.
	tcpDestination, tcpSequence, tcpAck, tcpOffset, tcpFlags, tcpChecksum = 2, 4, 8, 12, 13, 16
	flagSYN, flagRST, flagACK                                             = 0x02, 0x04, 0x10

	ipSource, ipDestination = 12, 16
	leastHeader, mostHeader = 20, 60 // bytes, of IP and of TCP alike
)

var keep, drop = bpf.RetConstant{Val: 1 << 30}, bpf.RetConstant{}

// openGate must run in the function's network. The gate is for connections to at, which may be steered to it.
// With allPorts it also sees those to the address's other ports, which the kernel refuses.
func openGate(at, listenAt netip.AddrPort, allPorts bool) (*gate, error) {
	otherPort := bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: uint32(at.Port()), SkipTrue: 3}
	if allPorts {
		otherPort.SkipTrue = 0
	}
	filtered := net.ListenConfig{KeepAlive: -1, Control: withFilter([]bpf.Instruction{
		bpf.LoadAbsolute{Off: tcpFlags, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpBitsNotSet, Val: flagSYN, SkipTrue: 2},
		bpf.LoadExtension{Num: bpf.ExtMark},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: admitted, SkipTrue: 1},
		keep, drop,
	}, func(int) error { return nil })}
	filtered.SetMultipathTCP(false) // which takes no filter
	listener, err := filtered.Listen(context.Background(), "tcp4", listenAt.String())
	if err != nil {
		return nil, err
	}
	raw, err := (&net.ListenConfig{Control: withFilter([]bpf.Instruction{
		bpf.LoadMemShift{Off: 0}, // this filter begins at the IP header
		bpf.LoadIndirect{Off: tcpFlags, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpBitsNotSet, Val: flagSYN, SkipTrue: 5},
		bpf.LoadIndirect{Off: tcpDestination, Size: 2},
		otherPort,
		bpf.LoadExtension{Num: bpf.ExtMark},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: admitted, SkipTrue: 1},
		keep, drop,
	}, func(fd int) error {
		return errors.Join(unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_HDRINCL, 1), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MARK, admitted))
	})}).ListenPacket(context.Background(), "ip4:6", at.Addr().String())
	if err != nil {
		listener.Close()
		return nil, err
	}
	return &gate{listener.(*net.TCPListener), raw.(*net.IPConn)}, nil
}

func withFilter(program []bpf.Instruction, also func(fd int) error) func(_, _ string, c syscall.RawConn) error {
	return func(_, _ string, c syscall.RawConn) error {
		assembled, err := bpf.Assemble(program)
		if err != nil {
			return err
		}
		filter := make([]unix.SockFilter, len(assembled))
		for i, in := range assembled {
			filter[i] = unix.SockFilter{Code: in.Op, Jt: in.Jt, Jf: in.Jf, K: in.K}
		}
		controlErr := c.Control(func(fd uintptr) {
			err = errors.Join(also(int(fd)),
				unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}))
		})
		return errors.Join(controlErr, err)
	}
}

// A syn is the headers of a connection's first packet.
type syn struct{ ip, tcp []byte }

func (s syn) from() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(s.ip[ipSource:])), binary.BigEndian.Uint16(s.tcp))
}

func (s syn) port() uint16 { return binary.BigEndian.Uint16(s.tcp[tcpDestination:]) }

// next waits for a server to begin a connection, or to try again, and gives its SYN
// to handle. That stays unread meanwhile, so that waiting never misses it.
func (g *gate) next(handle func(syn)) error {
	raw, err := g.raw.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Read(func(fd uintptr) bool {
		packet := make([]byte, 2*mostHeader)
		_, _, err := unix.Recvfrom(int(fd), packet, unix.MSG_PEEK)
		if err == nil { // the kernel wrote both headers, since a function has no raw socket
			ip, rest := packet[:packet[0]&0xf*4], packet[packet[0]&0xf*4:]
			handle(syn{ip, rest[:rest[tcpOffset]>>4*4]})
			_, _, _ = unix.Recvfrom(int(fd), nil, 0)
		}
		return err != unix.EAGAIN
	})
}

// waiting reports whether a SYN has yet to be handled.
func (g *gate) waiting() (yes bool) {
	control(g.raw, func(fd int) {
		size, _ := unix.IoctlGetInt(fd, unix.SIOCINQ)
		yes = size > 0
	})
	return yes
}

// admit lets the handshake go on. If the server has given up, its kernel ends it.
func (g *gate) admit(s syn) { g.send(s.ip, s.tcp) }

// refuse fails the server's connect, as a closed port does.
func (g *gate) refuse(s syn) {
	ip, tcp := append([]byte(nil), s.ip...), make([]byte, leastHeader)
	copy(ip[ipSource:], s.ip[ipDestination:][:4])
	copy(ip[ipDestination:], s.ip[ipSource:][:4])
	copy(tcp, s.tcp[tcpDestination:][:2])
	copy(tcp[tcpDestination:], s.tcp[:2])
	binary.BigEndian.PutUint32(tcp[tcpAck:], binary.BigEndian.Uint32(s.tcp[tcpSequence:])+1)
	tcp[tcpOffset], tcp[tcpFlags] = leastHeader/4<<4, flagRST|flagACK
	g.send(ip, tcp)
}

// send fills in TCP's checksum, and the kernel IP's length and checksum.
func (g *gate) send(ip, tcp []byte) {
	packet := append(append([]byte(nil), ip...), tcp...)
	tcp = packet[len(ip):]
	clear(tcp[tcpChecksum:][:2])
	sum := uint32(unix.IPPROTO_TCP + len(tcp))
	for _, part := range [][]byte{ip[ipSource:][:8], tcp} {
		for ; len(part) > 0; part = part[2:] {
			sum += uint32(binary.BigEndian.Uint16(part))
		}
	}
	for sum > 0xffff {
		sum = sum&0xffff + sum>>16
	}
	binary.BigEndian.PutUint16(tcp[tcpChecksum:], ^uint16(sum))
	_, _ = g.raw.WriteToIP(packet, &net.IPAddr{IP: ip[ipDestination:][:4]}) // the server sends a lost SYN again
}
