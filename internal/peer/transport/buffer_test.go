package transport

import (
	"io"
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

func TestAShortWindowOutlastsTheKernelsTuning(t *testing.T) {
	dialed, accepted := connect(t, nil, Pages)
	start(t, "c", nil).KeepQueuesShort(dialed.(*Conn), true)
	const sent = 64 << 20
	go accepted.Write(make([]byte, sent))
	_, err := io.CopyN(io.Discard, dialed, sent)
	must(t, err)
	raw, err := accepted.(*Conn).NetConn().(syscall.Conn).SyscallConn()
	must(t, err)
	var info *unix.TCPInfo
	must(t, raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) }))
	must(t, err)
	if info.Snd_wnd > 2*ShortWindow { // the kernel doubles a buffer's size
		t.Errorf("the sender may have %d bytes on their way", info.Snd_wnd)
	}
}
