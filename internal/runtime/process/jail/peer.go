package jail

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// Peer is the address that the node's connections to a server come from. It is not on
// loopback, so that what a server keeps for local callers is closed to its clients.
var Peer = netip.MustParseAddr("169.254.7.1")

// AddRoute makes another host's IPv4 address part of the cell's network.
func (c *Cell) AddRoute(addr netip.Addr) error {
	return c.InNetwork(func() error { return addRoute(addr) })
}

// CallFromOwnAddress has the server's sockets to some hosts show the address from SetAddress. The kernel would choose the host's, or 127.0.0.1.
func (c *Cell) CallFromOwnAddress(hosts []netip.Prefix) error {
	return c.InNetwork(func() (err error) {
		for _, to := range hosts {
			err = errors.Join(err, setRoute(to, c.address))
		}
		return err
	})
}

// addRoute takes a route and not an interface's address, which programs would take for
// their own and make ids from, the same in every instance.
func addRoute(addr netip.Addr) error {
	return setRoute(netip.PrefixFrom(addr, addr.BitLen()), netip.IPv4Unspecified())
}

func setRoute(to netip.Prefix, from netip.Addr) error {
	addr := to.Addr()
	if !addr.Is4() {
		return unix.EAFNOSUPPORT
	}
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return err
	}
	kernel := os.NewFile(uintptr(fd), "rtnetlink")
	defer kernel.Close()
	const loopbackIndex, attributeBytes = 1, unix.SizeofRtAttr + 4
	request := struct {
		Header      unix.NlMsghdr
		Route       unix.RtMsg
		To          unix.RtAttr
		Destination [4]byte
		By          unix.RtAttr
		Interface   uint32
		From        unix.RtAttr
		Source      [4]byte
	}{
		Route: unix.RtMsg{Family: unix.AF_INET, Dst_len: uint8(to.Bits()), Table: unix.RT_TABLE_LOCAL, Protocol: unix.RTPROT_STATIC, Scope: unix.RT_SCOPE_HOST, Type: unix.RTN_LOCAL},
		To:    unix.RtAttr{Len: attributeBytes, Type: unix.RTA_DST}, Destination: addr.As4(),
		By: unix.RtAttr{Len: attributeBytes, Type: unix.RTA_OIF}, Interface: loopbackIndex,
		From: unix.RtAttr{Len: attributeBytes, Type: unix.RTA_PREFSRC}, Source: from.As4(),
	}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.RTM_NEWROUTE}
	request.Header.Flags = unix.NLM_F_REQUEST | unix.NLM_F_CREATE | unix.NLM_F_REPLACE | unix.NLM_F_ACK
	var reply struct {
		Header unix.NlMsghdr
		Error  int32
	}
	if err = binary.Write(kernel, binary.NativeEndian, request); err == nil {
		err = binary.Read(kernel, binary.NativeEndian, &reply)
	}
	if err == nil && reply.Error != 0 {
		err = fmt.Errorf("adding a route to %v: %w", addr, unix.Errno(-reply.Error))
	}
	return err
}

// peerSocket returns a TCP socket that connects from Peer. It takes no port until then.
func peerSocket() (int, error) { return socketFrom(Peer) }

func socketFrom(address netip.Addr) (int, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	err = errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_NODELAY, 1), // a second frame would wait 40 ms for the first one's acknowledgement
		unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1), unix.Bind(fd, &unix.SockaddrInet4{Addr: address.As4()}),
	)
	if err != nil {
		unix.Close(fd)
		return 0, err
	}
	return fd, nil
}
