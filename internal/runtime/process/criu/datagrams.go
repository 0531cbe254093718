package criu

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/jail"
)

// CRIU leaves out what waits in a UDP socket. So the node sends that again in each clone's network.

// A Datagram is one that the server had yet to read. The sockets' buffers bound them.
type Datagram struct {
	From, To netip.AddrPort
	Data     []byte
}

// readDatagrams needs the server to be stopped, and leaves them for it.
func readDatagrams(cell *jail.Cell) (all []Datagram, err error) {
	seen := map[string]bool{}
	cell.EachFile(func(_ jail.Descriptor, fd int, name string) {
		if protocol, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PROTOCOL); protocol == unix.IPPROTO_UDP && !seen[name] {
			waiting, failure := peekAll(fd)
			all, err, seen[name] = append(all, waiting...), errors.Join(err, failure), true
		}
	})
	if err != nil {
		return nil, fmt.Errorf("reading what waits in the server's UDP sockets: %w", err)
	}
	return all, nil
}

func peekAll(fd int) (waiting []Datagram, _ error) {
	own, err := unix.Getsockname(fd)
	_, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR) // or the refusal of something that it sent would come first
	if err := errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF, 0)); err != nil {
		return nil, err
	}
	for buffer := make([]byte, 1<<16); ; {
		n, from, err := unix.Recvfrom(fd, buffer, unix.MSG_PEEK|unix.MSG_DONTWAIT)
		if err == unix.EAGAIN {
			return waiting, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF, -1)
		} else if err != nil {
			return nil, err
		}
		d := Datagram{jail.AddressOf(from), jail.AddressOf(own), append([]byte(nil), buffer[:n]...)}
		if d.To.Addr().IsUnspecified() { // every address in a cell is local
			d.To = netip.AddrPortFrom(d.From.Addr(), d.To.Port())
		}
		waiting = append(waiting, d)
	}
}

// resendDatagrams is for a clone that has not run yet, and has its sockets' options.
func resendDatagrams(cell *jail.Cell, datagrams []Datagram) error {
	if len(datagrams) == 0 {
		return nil
	}
	return cell.InNetwork(func() error {
		for _, d := range datagrams {
			if err := d.send(); err != nil {
				return fmt.Errorf("giving the UDP socket at %v what waited in it: %w", d.To, err)
			}
		}
		return nil
	})
}

// send takes a raw socket, since the server may hold the sender's port.
func (d Datagram) send() error {
	const headerBytes, checksumAt = 8, 6
	family := unix.AF_INET
	if d.To.Addr().Is6() {
		family = unix.AF_INET6
	}
	fd, err := unix.Socket(family, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_UDP)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	if family == unix.AF_INET6 { // IPv4 does without one
		err = unix.SetsockoptInt(fd, unix.SOL_IPV6, unix.IPV6_CHECKSUM, checksumAt)
	}
	var packet []byte
	for _, field := range []uint16{d.From.Port(), d.To.Port(), uint16(headerBytes + len(d.Data)), 0} {
		packet = binary.BigEndian.AppendUint16(packet, field)
	}
	host := func(at netip.AddrPort) unix.Sockaddr { return jail.SockaddrFor(fd, netip.AddrPortFrom(at.Addr(), 0)) }
	return errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BROADCAST, 1),
		unix.Bind(fd, host(d.From)), unix.Sendto(fd, append(packet, d.Data...), 0, host(d.To)))
}
