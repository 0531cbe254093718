package egress

import (
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"
)

// A lender is a network whose server has one socket.
type lender struct {
	Network
	lend func(use func(fd int)) bool
}

func (l lender) WithSocket(_, _ netip.AddrPort, use func(fd int)) bool { return l.lend(use) }

func TestServersSocketIsSoughtOnlyWhileItsHostIsInDoubt(t *testing.T) {
	for name, doubt := range map[string]unix.TCPInfo{
		"silent":            {Last_data_recv: 1000},
		"not acknowledging": {Retransmits: 1},
		"not reading":       {Notsent_bytes: 1},
	} {
		c, server, _, _ := carryLimited(t)
		control(server, func(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_USER_TIMEOUT, 7000) })
		copier, searches := newTimeoutCopier(), 0
		network := lender{lend: func(use func(fd int)) bool {
			searches++
			if searches > 1 { // the first misses
				control(server, use)
			}
			return searches > 1
		}}
		for range 1000 {
			copier.look(network, c, unix.TCPInfo{Last_data_recv: 900})
		}
		if searches != 0 {
			t.Fatalf("a host that answers cost %d searches", searches)
		}
		for range 10 {
			copier.look(network, c, doubt)
		}
		got := 0
		control(c.outside.Load(), func(fd int) { got, _ = unix.GetsockoptInt(fd, unix.SOL_TCP, unix.TCP_USER_TIMEOUT) })
		if got != 7000 || searches != 2 {
			t.Errorf("%s: the user time-out is %d after %d searches", name, got, searches)
		}
	}
}

func TestDialsForOpenRequestsAreNotPaced(t *testing.T) {
	const requests = 1000
	var relay Relay
	for open := range requests {
		if wait, ok := relay.pace("till:443", open, requests); wait != 0 || !ok {
			t.Fatalf("the call of request %d is put off", open)
		}
	}
}
