package wasm

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// A tray holds the request that a worker is to run next. It is a datagram socket
// whose reading end both processes have. The kernel gives a datagram to one
// reader, so a request that the node gets back has certainly not started.
type tray struct{ writer, reader *os.File }

func newTray() (tray, error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return tray{}, os.NewSyscallError("socketpair", err)
	}
	t := tray{os.NewFile(uintptr(fds[0]), "tray"), os.NewFile(uintptr(fds[1]), "tray")}
	// Even one of a pair can send to any address, which would be a way out of the sandbox.
	if err := unix.Shutdown(fds[1], unix.SHUT_WR); err != nil {
		t.close()
		return tray{}, os.NewSyscallError("shutdown", err)
	}
	return t, nil
}

// put reports false if the request is too large, or the tray is not empty.
func (t tray) put(ticket wire.Ticket, request []byte) bool {
	if len(ticket)+len(request) > wire.TrayBytes || t.read(unix.MSG_PEEK) != unix.EAGAIN {
		return false
	}
	return use(t.writer, func(fd int) error {
		_, err := unix.SendmsgBuffers(fd, [][]byte{ticket[:], request}, nil, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
		return err
	}) == nil
}

// takeBack reports false if the worker may have taken the request.
func (t tray) takeBack() bool { return t.read(0) == nil }

func (t tray) read(flags int) error {
	return use(t.reader, func(fd int) error {
		var first [1]byte // the rest of a datagram goes with it
		_, _, err := unix.Recvfrom(fd, first[:], flags|unix.MSG_DONTWAIT)
		return err
	})
}

func (t tray) close() {
	t.writer.Close()
	t.reader.Close()
}

// use keeps the file's number from being closed and reused during the call.
func use(file *os.File, call func(fd int) error) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { err = call(int(fd)) }); closed != nil {
		return closed
	}
	return err
}
