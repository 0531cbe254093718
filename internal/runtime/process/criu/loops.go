package criu

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/jail"
)

// CRIU is told to close every TCP connection. This file brings back the loops: those
// of which the server holds both ends.

// A LoopEnd is the socket at one end of a loop.
type LoopEnd struct {
	Held      []jail.Descriptor
	Own, Peer netip.AddrPort
}

// readLoops needs the server to be stopped.
func readLoops(cell *jail.Cell) (loops []LoopEnd, err error) {
	type addresses struct{ own, peer netip.AddrPort }
	held, unsettled := map[addresses][]jail.Descriptor{}, map[addresses]bool{}
	cell.EachFile(func(d jail.Descriptor, fd int, _ string) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
		peer, _ := unix.Getpeername(fd)
		if err != nil || peer == nil {
			return
		}
		own, _ := unix.Getsockname(fd)
		unread, _ := unix.IoctlGetInt(fd, unix.SIOCINQ)
		at := addresses{jail.AddressOf(own), jail.AddressOf(peer)}
		held[at], unsettled[at] = append(held[at], d), info.State != unix.BPF_TCP_ESTABLISHED || unread > 0 || info.Notsent_bytes > 0
	})
	for at, descriptors := range held {
		if held[addresses{at.peer, at.own}] == nil {
			continue
		}
		if unsettled[at] {
			return nil, fmt.Errorf("the server's TCP connection to itself, between %v and %v, is half closed or has unread data, which clones would lose; "+
				"read that or close both ends before it reports ready, or use a Unix socket", at.own, at.peer)
		}
		loops = append(loops, LoopEnd{descriptors, at.own, at.peer})
	}
	return loops, nil
}

// joinLoops connects them again in a clone that has not run yet.
func joinLoops(cell *jail.Cell, loops []LoopEnd) (err error) {
	if len(loops) == 0 {
		return nil
	}
	each := func(step func(fd int, end LoopEnd) error) {
		left := len(loops)
		cell.EachFile(func(d jail.Descriptor, fd int, _ string) {
			if i := slices.IndexFunc(loops, func(end LoopEnd) bool { return end.Held[0] == d }); i >= 0 && err == nil {
				err, left = step(fd, loops[i]), left-1
			}
		})
		if err == nil && left > 0 {
			err = errors.New("its sockets cannot be reached; the node may be out of descriptors")
		}
	}
	each(establish)
	// Leaving repair sends a packet, which must find the other end established.
	each(func(fd int, _ LoopEnd) error {
		return unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_OFF)
	})
	if err != nil {
		return fmt.Errorf("restoring the server's TCP connection to itself: %w", err)
	}
	return nil
}

// establish uses TCP's repair mode, in which connecting needs no handshake. Both ends get the same numbers.
func establish(fd int, end LoopEnd) error {
	const receiveQueue, sendQueue, sequence, segmentBytes, windowScale = 1, 2, 1, 65495, 7
	set := func(name, value int) error { return unix.SetsockoptInt(fd, unix.SOL_TCP, name, value) }
	return errors.Join(
		jail.Disconnect(fd), set(unix.TCP_REPAIR, unix.TCP_REPAIR_ON),
		set(unix.TCP_REPAIR_QUEUE, receiveQueue), set(unix.TCP_QUEUE_SEQ, sequence),
		set(unix.TCP_REPAIR_QUEUE, sendQueue), set(unix.TCP_QUEUE_SEQ, sequence),
		unix.Bind(fd, jail.SockaddrFor(fd, end.Own)), unix.Connect(fd, jail.SockaddrFor(fd, end.Peer)),
		unix.SetsockoptTCPRepairOpt(fd, unix.SOL_TCP, unix.TCP_REPAIR_OPTIONS, []unix.TCPRepairOpt{
			{Code: unix.TCPOPT_MAXSEG, Val: segmentBytes}, {Code: unix.TCPOPT_WINDOW, Val: windowScale<<16 | windowScale},
		}),
	)
}
