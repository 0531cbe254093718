package egress

import (
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A host that is out of reach does not hear that a connection has ended, and goes on counting it. So the
// permit is kept until the host answers a new connection from the same port. That cannot be opened beside
// the old one: a host that still has it acknowledges the old numbers, and is sent a reset (RFC 9293, 3.5.1).
// If only another port is answered, the old connection's way has failed for good, as in a failover.
const (
	// resendMargin is added to the time in which the kernel must have resent a closed connection's last bytes.
	resendMargin = 5 * time.Second
	// knockTimeout allows for the second SYN, which follows that reset.
	knockTimeout, knockPause = 2 * time.Second, 250 * time.Millisecond
)

// sharePort lets a port be bound again while the kernel remembers a closed connection from it.
func sharePort(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) }

// noteResending is for a connection that is about to be closed. If its host is silent and lacks only its end, the kernel
// soon gives up, which frees the port. Bytes are resent for as long as on any machine, since the server takes them for delivered.
func (c *connection) noteResending(outside *net.TCPConn) {
	info := infoOf(outside)
	if info.Retransmits == 0 {
		return
	}
	c.resendPause.Store(int64(time.Duration(info.Rto) * time.Microsecond))
	if isDelivered(outside) {
		control(outside, func(fd int) {
			_ = unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_USER_TIMEOUT, int(hostLinger.Milliseconds()))
		})
	}
}

// releaseOnceHeard takes a connection that is closed, and does not wait. The limit bounds its goroutines.
func (r *Relay) releaseOnceHeard(c *connection, release func()) {
	if !c.unheard || c.severed.Load() || !c.limited {
		release()
		return
	}
	go func() {
		if r.awaitHost(c.target, c.outside.Load().LocalAddr().(*net.TCPAddr).Port, time.Duration(c.resendPause.Load())) {
			release()
		}
	}()
}

// awaitHost returns false if the relay is closed first. While the kernel is resending, the port is taken. Its pauses
// double, up to a limit, so a host that is back gets the bytes within as long again as it was silent.
func (r *Relay) awaitHost(target string, port int, resendPause time.Duration) bool {
	const longestPause = 2 * time.Minute
	began := time.Now()
	for silent := began; ; {
		err := r.knock(target, port)
		resending := errors.Is(err, unix.EADDRINUSE) || errors.Is(err, unix.EADDRNOTAVAIL)
		switch {
		case err == nil:
			return true
		case r.knock(target, 0) != nil:
			silent = time.Now()
		case !resending:
			_ = r.knock(target, port) // the host may have come back between the two
			return true
		case time.Since(silent) > min(silent.Sub(began)+2*resendPause, longestPause)+resendMargin:
			return true
		}
		select {
		case <-r.Closed:
			return false
		case <-time.After(knockPause):
		}
	}
}

// knock begins a connection from a port, or from any if that is 0. A refusal is an answer too. The host's program
// gets no connection to count: the kernel puts off the handshake's last step, and a reset goes in its place.
func (r *Relay) knock(target string, port int) error {
	dialer := net.Dialer{Timeout: knockTimeout, Resolver: r.Resolver, LocalAddr: &net.TCPAddr{Port: port}, Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) {
			sharePort(int(fd))
			_ = unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_DEFER_ACCEPT, 1)
		})
	}}
	if port == 0 {
		dialer.Timeout = dialTimeout // a permit must not be kept from a host that is only slow
	}
	conn, err := dialer.Dial("tcp", target)
	if err == nil {
		reset(conn.(*net.TCPConn))
	} else if !errors.Is(err, unix.ECONNREFUSED) {
		return err
	}
	return nil
}
