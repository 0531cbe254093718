package gateway

import (
	"context"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/sys/poll"
)

// dropSYN is a socket filter, which sees a TCP segment from its header on.
var dropSYN = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 13}, // the flags
	{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: 0x02, Jf: 1},
	{Code: unix.BPF_RET | unix.BPF_K, K: 0},
	{Code: unix.BPF_RET | unix.BPF_K, K: 1<<32 - 1},
}

// emptyBacklog lets no more connections begin, and waits until those that have are
// accepted. Closing the listener would reset them, though their requests are sent.
// A client whose SYN is dropped sends it again, and is then cleanly refused.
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
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(dropSYN)), Filter: &dropSYN[0]})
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
