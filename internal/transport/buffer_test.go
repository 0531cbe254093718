package transport

import (
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestPagesGetTheLargerOfThePermittedAndTheTunedBuffer(t *testing.T) {
	_, accepted := connect(t, nil, Pages)
	raw, err := accepted.(*Conn).NetConn().(syscall.Conn).SyscallConn()
	must(t, err)
	var size int
	must(t, raw.Control(func(fd uintptr) { size, err = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF) }))
	must(t, err)
	permitted := min(2*lastSysctlField("net/core/wmem_max"), maxSendBuffer)
	if permitted > lastSysctlField("net/ipv4/tcp_wmem") && size != permitted {
		t.Errorf("the send buffer is %d bytes; %d are permitted", size, permitted)
	}
}
