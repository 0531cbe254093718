package gateway

import (
	"context"
	"math"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/sys/poll"
)

// noInterface is an index that no network interface has. A listener that is bound to it gets no SYN, which takes no privilege.
const noInterface = math.MaxInt32

// emptyBacklog lets no more connections begin, and waits until those that have are
// accepted. Closing the listener would reset them, though their requests are sent.
// Later clients are cleanly refused, and handshakes that are under way still end.
func (s *Server) emptyBacklog(ctx context.Context) {
	listener, ok := s.listener.(syscall.Conn)
	if !ok {
		return
	}
	raw, err := listener.SyscallConn()
	if err != nil {
		return
	}
	raw.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, noInterface)
	})
	// The last wait begins with an empty backlog, so that what was accepted is also served.
	for waiting := err == nil; waiting; {
		waiting = false
		raw.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			waiting = err == nil && info.Unacked > 0 // on a listener, the length of its backlog
		})
		waiting = poll.Sleep(ctx, drainGrace) && waiting
	}
}
